// The parameter and result types of Client.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "client/path_protections.h"
#include "proto/inode.pb.h"
#include "proto/metadata.pb.h"
#include "protocol/grant_key.h"
#include "runtime/network.h"

namespace epochfs {

using Credentials = pb::Credentials;

// In the load reports, stands for requests without a user, and for a client's excess users.
inline constexpr uint32_t kUnattributedUid = UINT32_MAX;

// For a cache of directories outside the client. Its methods must not call the client.
class DirectoryObserver {
 public:
  virtual ~DirectoryObserver() = default;

  // Runs before a grant on a directory or on one of its entries is
  // released. If the grant was lost, it runs before the next operation at that shard succeeds.
  virtual void HandleGrantRelease(const GrantKey& key) = 0;
};

// For a copy of the cache outside the client; see Client::ExportAttributes. Each method runs before
// the exported state stops being a valid answer, and must not call the client.
class ExportObserver {
 public:
  virtual ~ExportObserver() = default;

  virtual void InvalidateAttributes(InodeId inode) = 0;
  virtual void InvalidateEntry(InodeId directory, std::string_view name) = 0;
  virtual void InvalidateAllEntries(InodeId directory) = 0;
};

// All exported state of `shard_id` may answer the calls that start before `expiry`. It replaces the
// shard's previous lease, even if that ends later.
struct ExportLease {
  ShardId shard_id{};
  TimePoint expiry;
};

struct ExportedAttributes {
  pb::Attributes attributes;
  bool is_exact = false;  // Otherwise they have Freshness::kDirectoryPermissions.
  ExportLease lease;
};

struct ExportedEntry {
  InodeId inode{};  // 0 if the name does not exist.
  ExportLease lease;
};

// No other name exists in the directory, except those of later calls of InvalidateEntry.
struct ExportedListing {
  std::vector<std::string_view> names;  // Valid until the client next runs. Some may be missing.
  ExportLease lease;
};

// Writes back and drops the pages of a file. It must continue if the client cancels the task.
using PageReleaseHandler = std::function<Task<>(InodeId)>;

// The newest attributes of a file that the client has seen.
struct KnownAttributes {
  pb::Attributes attributes;
  bool includes_own_writes = false;  // Is false only during a commit of an exclusive stream.
};
using KnownAttributesGetter = std::function<KnownAttributes()>;

// Updates a kernel's cache of an open file during another client's change, which waits for that.
// Its tasks may be cancelled. Those that update the cache must not wait for that client.
class KernelCacheObserver {
 public:
  virtual ~KernelCacheObserver() = default;

  // Waits for the reads into the page cache that are in progress, during which a file stays open.
  virtual Task<> WaitForPageReads(InodeId inode) = 0;
  virtual Task<> DropPages(InodeId inode) = 0;
  virtual Task<> UpdateAttributes(InodeId inode, KnownAttributesGetter get_attributes) = 0;
  // For a directory or a FIFO. Its shard reports a new owner only while the client has a session.
  virtual Task<> UpdateOwner(pb::Attributes attributes) = 0;
  virtual bool MayHaveOpenDirectoryOrFifo(ShardId shard_id) const = 0;
};

struct ClientOptions {
  std::vector<Address> map_addresses;
  std::string host_name;                   // Shown by `client list`.
  uint32_t process_id = 0;                 // Shown by `client list`.
  std::string software_version;            // Shown by `client list`.
  std::string mount_point;                 // Shown by `client list`; empty for a library client.
  uint64_t data_cache_bytes = 512 * kMiB;  // Allocated lazily. Also bounds the readahead.
  size_t max_grant_count = 65536;          // Above it, the least recently used are released.
  // Saves most journal commits of an owner that changes its locks many times a second, as SQLite
  // does. It is off because its independent test did not cover blocking locks or partitions; turn
  // it on for such programs. See RetainedLocks and journal/retained-locks.md.
  bool should_retain_locks = false;
  std::function<void(std::shared_ptr<void>)> on_eviction;  // See Client::SetEvictionHandler.
  std::function<void(InodeId)> on_read_release;            // See Client::SetReadReleaseHandler.
  std::function<bool()> has_queued_requests;               // See Client::SetRequestQueueProbe.
  std::function<Task<>()> wait_for_queued_requests;        // See Client::SetRequestQueueBarrier.
  DirectoryObserver* directory_observer = nullptr;
  ExportObserver* export_observer = nullptr;
  KernelCacheObserver* kernel_cache_observer = nullptr;  // Needs a mount_point.
  PageReleaseHandler release_pages;                      // See Client::SetPageReleaseHandler.
  PathProtections path_protections;
};

enum class FileHandle : uint64_t {};  // Positive, and never reused by a Client.

enum class Freshness : uint8_t {
  kExact,
  // Like a read, it also ends another client's page grant, so that its stores count as writes.
  kWithMappedStores,
  // Of a directory, only the type, mode, owner, ACLs and parent are current, as a path needs.
  kDirectoryPermissions,
};

// A write whose condition is false fails with kVersionMismatch, without effect.
enum class WriteCondition : uint8_t {
  kNone,
  // The offset is the file's size, so that the write is both positional and an append.
  kAtEnd,
  // The same, and no other client can write. This is known before any data is sent.
  kAtEndOfExclusiveStream,
};

struct FilePosition {
  FileHandle file{};
  uint64_t offset = 0;
};

// The mapping of a range at one moment.
struct MappedRange {
  uint64_t end_offset = 0;  // At most the file size, and at least the range's offset.
  uint64_t file_size = 0;
  std::vector<pb::Extent> extents;
};

struct OpenedFile {
  FileHandle handle{};
  pb::Attributes attributes;
};

struct DirectoryPage {
  struct Entry {
    std::string name;
    InodeId inode{};
    uint32_t file_type = 0;  // The S_IFMT bits.
    uint64_t cookie = 0;     // Resumes the listing after this entry. In [3, 2^63).
  };
  std::vector<Entry> entries;
  InodeId parent{};  // The inode of "..".
  bool is_end = false;
};

inline pb::FileLock MakeWholeFileLock(pb::FileLock::Type type, uint64_t owner, bool is_flock) {
  pb::FileLock lock;
  lock.set_type(type);
  lock.set_owner(owner);
  lock.set_is_flock(is_flock);
  lock.set_end(std::numeric_limits<uint64_t>::max());
  return lock;
}

// See pb::SpaceUsageResponse.
struct SpaceUsage {
  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;
  uint64_t total_file_count = 0;
  uint64_t available_file_count = 0;
};

}  // namespace epochfs
