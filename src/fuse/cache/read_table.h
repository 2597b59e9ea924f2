// Answers direct reads of cached file data on any thread, without their handler.
//
// A file's ranges belong to one content version. They answer reads only while the file is valid:
// from Publish until its lease expires or the next Suspend, which precedes every change of the
// content. See journal/hot-files.md.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <optional>
#include <vector>

#include "base/adaptive_mutex.h"
#include "client/cache/cached_range.h"
#include "client/client_types.h"
#include "fuse/cache/content_version.h"

namespace epochfs::fuse {

// FindData and RecordHit are thread-safe. All other methods are for the event loop.
class ReadTable {
 public:
  // A read from more ranges is a miss.
  static constexpr size_t kMaxPartCount = 512;
  // Of all files. Each takes about 70 bytes.
  static constexpr size_t kMaxRangeCount = 1 << 18;

  struct Read {
    FileHandle handle{};
    uint32_t open_flags = 0;
    uint64_t offset = 0;
    uint64_t size = 0;
  };
  struct FileState {
    InodeId inode{};
    ContentVersion version;
    uint64_t size = 0;
    TimePoint expiry;
  };
  // The hits of one handle.
  struct Usage {
    uint64_t byte_count = 0;
    uint64_t end_offset = 0;  // Of the last hit.
  };

  // `time` follows the request's receipt. The result is short at the end of the file. `may_read`
  // gets its size before any data is copied, and can make the read a miss.
  std::optional<BytesList> FindData(const Read& read, TimePoint time,
                                    absl::FunctionRef<bool(uint64_t size)> may_read);
  void RecordHit(FileHandle handle, uint64_t offset, uint64_t size);

  // Lets reads with the handle and flags of `read` hit until `time_limit`. If the table lacks the
  // data of `read`, it adds the result of `list_ranges`.
  void Publish(const Read& read, const FileState& state, TimePoint time_limit,
               absl::FunctionRef<std::vector<CachedRange>()> list_ranges);
  void Suspend(InodeId inode);
  // Ends the hits of each handle until its own next Publish. After an eviction, a new handle's
  // Publish must not enable the older handles of its file, whose reads fail.
  void SuspendAll();
  // Ends the hits of `handle` until its next Publish, and returns those since the previous one.
  Usage DisableHandle(FileHandle handle);
  // Returns whether `handle` has been passed to this method before.
  bool RecordRead(FileHandle handle, InodeId inode);
  void RemoveHandle(FileHandle handle);

 private:
  using RangeList = absl::InlinedVector<CachedRange, 2>;

  struct File {
    FileState state;
    uint32_t handle_count = 0;
    absl::btree_map<uint64_t, CachedRange> ranges;  // Disjoint, by end offset.
  };
  struct Handle {
    File* file = nullptr;
    uint32_t open_flags = 0;
    TimePoint expiry;
    std::atomic<uint64_t> byte_count = 0;
    std::atomic<uint64_t> end_offset = 0;
  };

  // Returns nullopt unless the file's ranges cover `read` up to the end of the file.
  static std::optional<RangeList> FindRanges(const File& file, const Read& read);
  void AddRange(File& file, CachedRange range);
  void ClearRanges(File& file);

  AdaptiveMutex mutex_;  // Only the event loop changes the maps, so it reads them unlocked.
  absl::node_hash_map<InodeId, File> files_;
  absl::node_hash_map<FileHandle, Handle> handles_;
  size_t range_count_ = 0;
  bool may_have_enabled_handle_ = false;
};

}  // namespace epochfs::fuse
