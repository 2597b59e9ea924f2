// The asynchronous file system client, addressed by inode. The mount, the C API and the benchmark
// are adapters over it; client/paths.h resolves paths.
//
// Every operation is linearizable across clients, and a successful mutation or write is durable.
// Operations wait through failovers and partitions without a timeout. Each may be cancelled; a
// cancelled mutation or write may still take effect, completely. After an eviction, operations in
// progress and open files fail with kIo, and later operations use a new instance.
// If the cluster refuses the key of that instance, they fail with kUnauthenticated. Opens and
// mutations first wait until it has tried to reclaim the locks, and fail with kIo while one is
// lost. Not thread-safe. Arguments passed by reference or view must outlive the task.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "client/cache/cached_range.h"
#include "client/client_types.h"
#include "proto/metadata.pb.h"
#include "rpc/rpc_client.h"
#include "runtime/pending_operations.h"
#include "stream/write_data.h"

namespace epochfs {

namespace pb {
class LostLock;
}  // namespace pb

class InstanceSupervisor;
class MapFollower;
class SnapshotBrowser;

class Client {
 public:
  // `pool` may be shared by the clients of one event loop.
  Client(ConnectionPool& pool, ClientOptions options);
  // Without Stop, this is a crash to the cluster. Cancel the operations in progress first.
  ~Client();

  // Registers with the map service. It must succeed once, before any operation.
  Task<Status> Start();
  // Commits every stream, closes the sessions and ends the instance. No operation may follow.
  Task<> Stop();

  InstanceId instance_id() const;
  // The current instance's map. An eviction replaces the object.
  MapFollower& map_follower() const;
  // Reads, seeks, locks and Close also accept the files that it has opened.
  SnapshotBrowser& snapshots() const { return *snapshots_; }
  // Client itself does not apply them; see paths.h.
  const PathProtections& path_protections() const;
  // `handler`, which may be null, runs at each eviction, once all open files have become unusable.
  // The client confirms that its caches are dropped once no copy of `guard` is left.
  void SetEvictionHandler(std::function<void(std::shared_ptr<void> guard)> handler);

  Task<Result<pb::Attributes>> Lookup(const Credentials& caller, InodeId parent,
                                      std::string_view name,
                                      Freshness freshness = Freshness::kExact);
  // Here and below, `uid` names the user in the load report. By default it is the inode's last
  // user.
  Task<Result<pb::Attributes>> GetAttributes(InodeId inode, Freshness freshness = Freshness::kExact,
                                             uint32_t uid = kUnattributedUid);
  // Fails with kIo at an eviction, whereas the former waits for the next instance.
  Task<Result<pb::Attributes>> GetOpenFileAttributes(FileHandle file);
  // Returns whether the exact attributes of `directory` would cost no call to a shard now.
  bool HasTimesGrants(InodeId directory);
  // Reports path walks that cost additional work because HasTimesGrants was false. After many, the
  // client requests those grants in the background.
  void RecordTimesMisses(InodeId directory, uint32_t miss_count);
  // Makes a call that was answered from exported state count for busy polling.
  void RecordExportedCall();
  // `observer` may be null.
  void SetDirectoryObserver(DirectoryObserver* observer);
  // Return cached state that other threads may use as an answer until the ExportObserver
  // invalidates it, its lease expires or the eviction handler runs. Return nullopt unless the cache
  // could answer now, and for a file that is open or that an operation uses.
  std::optional<ExportedAttributes> ExportAttributes(InodeId inode);
  std::optional<ExportedEntry> ExportEntry(InodeId directory, std::string_view name);
  // The same for all entries of a directory that is not split, and has at most `max_name_count`.
  std::optional<ExportedListing> ExportListing(InodeId directory, size_t max_name_count);
  // The same for an open file, unless this client has it open for writing.
  std::optional<ExportedAttributes> ExportOpenFile(FileHandle file);
  // Must directly follow a success of that. Returns the cached data of a read of a positive
  // `length` and of the next reads, in ascending order. It belongs to the exported content version.
  std::vector<CachedRange> ExportCachedRanges(FileHandle file, uint64_t offset, uint64_t length);
  // Counts the reads that such data has answered. The last one has ended at `end_offset`.
  void RecordExportedReads(FileHandle file, uint64_t byte_count, uint64_t end_offset);
  // `observer` may be null.
  void SetExportObserver(ExportObserver* observer);
  // Returns whether a grant keeps other clients from changing a file with these `attributes`.
  bool HasReadGrant(const pb::Attributes& attributes);
  // `handler`, which may be null, runs before each release of such a grant.
  void SetReadReleaseHandler(std::function<void(InodeId)> handler);

  // Returns the entries after `cookie` (0 at first), without "." and "..". An entry that exists
  // throughout a listing appears exactly once. `should_prefetch` also caches their attributes.
  // Fails with kStale if the directory is deleted.
  Task<Result<DirectoryPage>> ReadDirectory(const Credentials& caller, InodeId directory,
                                            uint64_t cookie, bool should_prefetch = false);
  Task<Result<std::string>> ReadSymlink(InodeId inode, uint32_t uid = kUnattributedUid);

  // Creates a directory, regular file, FIFO, socket or device, by the file type in `mode`.
  Task<Result<pb::Attributes>> MakeNode(const Credentials& caller, InodeId parent,
                                        std::string_view name, uint32_t mode, uint64_t device = 0);
  Task<Result<pb::Attributes>> MakeSymlink(const Credentials& caller, InodeId parent,
                                           std::string_view name, std::string_view target);
  Task<Result<pb::Attributes>> Link(const Credentials& caller, InodeId inode, InodeId parent,
                                    std::string_view name);
  Task<Status> Unlink(const Credentials& caller, InodeId parent, std::string_view name);
  // Returns true only if a response to a recent mutation has shown that `inode` has no name left.
  bool HasRemovedLastLink(InodeId inode);
  // With an `expected_inode`, these fail with kStale rather than remove or replace anything else.
  Task<Status> RemoveDirectory(const Credentials& caller, InodeId parent, std::string_view name,
                               InodeId expected_inode = {});
  // If `is_deferrable`, it fails with kWouldBlock and without an effect, rather than wait long for
  // a client or for another shard than that of `parent`. WaitForRename waits for those.
  Task<Status> Rename(const Credentials& caller, InodeId parent, std::string_view name,
                      InodeId new_parent, std::string_view new_name, bool is_no_replace = false,
                      InodeId expected_inode = {}, bool is_deferrable = false);
  // Swaps the inodes of two existing names. Fails with kInvalidArgument below feature level 2.
  Task<Status> Exchange(const Credentials& caller, InodeId parent, std::string_view name,
                        InodeId new_parent, std::string_view new_name, bool is_deferrable = false);
  Task<Status> WaitForRename(const Credentials& caller, InodeId parent, std::string_view name,
                             InodeId new_parent, std::string_view new_name,
                             bool is_exchange = false);
  // With a `file` that is open for writing, a size change or a hole needs no write permission.
  Task<Result<pb::Attributes>> SetAttributes(const Credentials& caller, InodeId inode,
                                             const pb::AttributeChanges& changes,
                                             std::optional<FileHandle> file = std::nullopt);

  Task<Result<std::string>> GetXattr(const Credentials& caller, InodeId inode,
                                     std::string_view name);
  Task<Result<std::vector<std::string>>> ListXattrs(const Credentials& caller, InodeId inode);
  // A `value` of nullopt removes the attribute. `flags` is 0, XATTR_CREATE or XATTR_REPLACE.
  Task<Status> SetXattr(const Credentials& caller, InodeId inode, std::string_view name,
                        std::optional<std::string_view> value, uint32_t flags = 0);

  // Opens a regular file. Of `flags`, the access mode and O_TRUNC count.
  Task<Result<OpenedFile>> Open(const Credentials& caller, InodeId inode, int flags);
  // Creates and opens a regular file. Fails with kAlreadyExists if the name exists.
  Task<Result<OpenedFile>> Create(const Credentials& caller, InodeId parent, std::string_view name,
                                  uint32_t mode, int flags);
  // The same without a name, as O_TMPFILE does. Unless `flags` has O_EXCL, Link can name the file
  // while it is open. Fails with kUnsupported below feature level 2.
  Task<Result<OpenedFile>> CreateUnnamed(const Credentials& caller, InodeId directory,
                                         uint32_t mode, int flags);
  // Never waits: written data is already durable. Starts to remove the locks of each owner whose
  // latest lock request used `file`, even if that request was cancelled or is still in progress.
  Status Close(FileHandle file);
  // Waits until the feed has the record for the last Close of `inode`, or until the lease ends.
  Task<> FlushClose(InodeId inode);
  // Makes Stop report `inode`, if it is still open, to the feed as evicted instead of closed.
  void RecordInterruptedWriter(InodeId inode);
  // Queues the unlocks that Close would queue, and keeps the file open.
  void ReleaseLocks(FileHandle file);
  Result<InodeId> GetInodeId(FileHandle file) const;

  // Fails with kBadDescriptor unless `file` is open for the R_OK and W_OK bits of `access_mask`.
  Status CheckAccessMode(FileHandle file, uint32_t access_mask) const;
  // The result is shorter than `length` only at the end of the file.
  Task<Result<BytesList>> Read(FileHandle file, uint64_t offset, uint64_t length);
  // Applies all of `data` or, on kNoSpace or kQuotaExceeded, none of it. An `offset` of nullopt
  // appends atomically. Returns the offset of the first byte. A `condition` requires an `offset`.
  // `writer` decides which privileges the file loses. Null stands for the file's opener.
  Task<Result<uint64_t>> Write(FileHandle file, std::optional<uint64_t> offset, WriteData data,
                               WriteCondition condition = WriteCondition::kNone,
                               const Credentials* writer = nullptr);
  // Has the effect of a Read and a Write of a prefix of the range, but shares the source's extents.
  // Returns that prefix's length, or 0 if the caller must copy the next bytes instead, as it must
  // if fewer than `min_length` are left. The target must not have a page grant.
  Task<Result<uint64_t>> CloneRange(const Credentials& writer, FilePosition source,
                                    FilePosition target, uint64_t length, uint64_t min_length = 1);
  // `whence` is SEEK_DATA or SEEK_HOLE.
  Task<Result<uint64_t>> Seek(FileHandle file, uint64_t offset, int whence);
  // Returns all extents in ascending order.
  Task<Result<std::vector<pb::Extent>>> ListExtents(FileHandle file);

  // A page grant lets the caller keep writable copies of a file's pages: a read or change by
  // another client first waits for the release handler. It is granted on a full pool too.
  Task<Status> AcquirePageGrant(FileHandle file);
  // Returns whether the grant covers further pages. It may end at any suspension.
  bool HasPageGrant(InodeId inode) const;
  // Counts loaded pages against the file's quota, which can end HasPageGrant.
  void RecordPageRead(InodeId inode, uint64_t length);
  // Writes changed pages, up to the file's size, also on a pool that has filled since the grant.
  // Fails with kIo once the grant has ended.
  Task<Status> WriteBackPages(FileHandle file, uint64_t offset, Bytes data);
  // `handler`, which may be null, runs before each end of a page grant other than an eviction.
  void SetPageReleaseHandler(PageReleaseHandler handler);
  // Returns the time until which no eviction of this instance lets another client change `inode`.
  TimePoint GetLeaseExpiry(InodeId inode) const;
  // `observer` may be null. Cancels the tasks of the previous one.
  void SetKernelCacheObserver(KernelCacheObserver* observer);

  // Sets or removes a lock; fails with kWouldBlock on a conflict. Removing the locks of an owner
  // that has none costs no request. A blocking lock alternates SetLock and WaitForLock. A
  // nonblocking one alternates SetLock and TestLock, because the holder may have closed its file.
  // An unlock takes effect through a `file` from before an eviction too, but then fails with kIo
  // unless the locks were reclaimed.
  Task<Status> SetLock(FileHandle file, const pb::FileLock& lock);
  // For a mutation that continues after the end of its caller. Later unlocks wait for the guard.
  PendingOperations::Guard RecordAbandonedMutation();
  // The same for an asynchronous write, but only the unlocks through `file` wait.
  PendingOperations::Guard RecordAsynchronousWrite(FileHandle file);
  // Waits until `lock` has no conflict. Changes nothing, so an interrupt may cancel it.
  // With a random `wait_id`, it fails with kDeadlock in a cycle of such waits on one shard.
  Task<Status> WaitForLock(FileHandle file, const pb::FileLock& lock, uint64_t wait_id = 0);
  // Returns a lock that conflicts with `lock`, if any, and whose file was not closed before this
  // call. Waits until the holder has confirmed that or is evicted.
  Task<Result<std::optional<pb::FileLock>>> TestLock(FileHandle file, const pb::FileLock& lock);
  // For an adapter that learns of closes through a queue. `probe`, which may be null, returns
  // whether that queue has unread requests. The client lets the adapter read them before it
  // confirms a lock.
  void SetRequestQueueProbe(std::function<bool()> probe);
  // For a queue that other threads read. The client first awaits `barrier`, which may be null.
  void SetRequestQueueBarrier(std::function<Task<>()> barrier);
  // `recorder`, which may be null, runs before an owner requests its first lock on a file, and can
  // fail that request. The client keeps the returned guard while the owner relies on a lock there.
  void SetLockRecorder(std::function<Result<std::shared_ptr<void>>(InodeId)> recorder);
  // Replaces the locks of earlier clients that fence this one as lost locks do. No file may be open
  // unless `locks` is empty.
  void SetInheritedLocks(std::vector<pb::LostLock> locks);

  // Of the nearest quota of `inode`, or else of the file system.
  Task<Result<SpaceUsage>> GetSpaceUsage(InodeId inode = kRootInodeId,
                                         uint32_t uid = kUnattributedUid);

 private:
  std::unique_ptr<InstanceSupervisor> supervisor_;
  std::unique_ptr<SnapshotBrowser> snapshots_;
};

}  // namespace epochfs
