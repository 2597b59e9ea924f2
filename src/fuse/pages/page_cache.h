#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>

#include "client/client.h"
#include "fuse/cache/kernel_sizes.h"
#include "fuse/caller/thread_record.h"
#include "fuse/pages/mapping_processes.h"
#include "fuse/pages/page_dropper.h"
#include "fuse/pages/page_watch.h"
#include "fuse/session/kernel_probe.h"

namespace epochfs::fuse {

// The kernel's page cache, which mappings, exec and sendfile use in spite of direct_io.
//
// No request announces a mapping or a store. So while a file is open with O_RDWR on this mount, all
// of its pages count as writable, and the kernel has them only under the client's page grant. The
// pages of any other open file are dropped before another client's change returns. In case that
// client dies first, they and the size are also checked once a second.
// See journal/shared-mappings.md.
class PageCache {
 public:
  // Ends an operation when it is destroyed.
  using Guard = std::shared_ptr<void>;

  PageCache(Runtime& runtime, Client& client, PageDropper& dropper, KernelSizes& kernel_sizes);
  PageCache(const PageCache&) = delete;
  ~PageCache();

  void set_kernel_features(const KernelFeatures& features) { features_ = features; }
  const KernelFeatures& kernel_features() const { return features_; }

  // Call after the client's open. Delays one with O_RDWR until the processes that lost stores to
  // `inode` at an eviction have been signalled, or for at most 10 s. No later mapping of the
  // thread's process is taken for one of theirs.
  Task<> PrepareOpen(InodeId inode, int open_flags, pid_t thread_id);
  // RecordOpen precedes its reply. Unless the file's pages are under a page grant, that reply must
  // drop them.
  void RecordOpen(KernelNode node, FileHandle handle, int open_flags);
  // If has_watched_pages(), this must directly precede RecordClose.
  Task<> PrepareClose(FileHandle handle);
  void RecordClose(FileHandle handle, int open_flags);
  // Drops the pages of all open files, and fails their later reads and writebacks. See FileNodes.
  void RecordEviction();
  // Returns whether a page was read since the file was last closed by all.
  bool MayHavePages(InodeId inode) const;
  // Returns whether the file is open with O_RDWR.
  bool MayGetStores(InodeId inode) const;
  // Returns whether the thread's process has read a page through a file that is open with O_RDWR.
  bool MayHaveWritableMapping(pid_t thread_id) const { return processes_.HasThread(thread_id); }
  bool MayHaveAnyWritableMapping() const { return !processes_.empty(); }

  // See PageWatch. Call MergeLateStores before any use of a file's content. If it cannot keep a
  // store, or a program may have missed one, it fails and sends SIGBUS.
  bool has_watched_pages() const { return !watch_.empty(); }
  Task<Status> MergeLateStores(InodeId inode, uint64_t offset = 0, uint64_t length = INT64_MAX);
  PageWatch& watch() { return watch_; }

  // See PageGate. Call these three at the request's arrival. A failed read is SIGBUS for a mapping.
  // ReadPages fails with kNoSuchOffset if `truncated` is notified while it waits for a page grant.
  Task<Result<BytesList>> ReadPages(FileHandle handle, uint64_t offset, uint64_t length,
                                    ThreadRecord& thread, Condition& truncated);
  Guard BeginWriteback(FileHandle handle, uint64_t offset, uint64_t length);
  Task<> WriteBackFrom(FileHandle handle, uint64_t offset);
  // Call before setting the mtime, which the writeback of an earlier store would replace.
  Task<> WriteBackStores(InodeId inode);
  // Call before an unlock or a downgrade, so that no later eviction discards the stores that the
  // lock protected.
  Task<> PrepareUnlock(InodeId inode);
  // See TailRestorer. Call the second directly before the reply with the result of ReadPages.
  void RecordSizeReply(InodeId inode, uint64_t size, pid_t thread_id);
  void PreparePagesReply(InodeId inode, uint64_t offset, uint64_t length, const BytesList& data);
  // Call after that reply.
  void RecordLoadedPages(InodeId inode, uint64_t offset, const BytesList& data);
  // Call after failing a read of the InternalFile.
  void RecordMissingPages(KernelNode node, uint64_t offset, uint64_t length);
  // On failure, sends SIGBUS to the processes that may have lost a store.
  Task<Status> WriteBack(FileHandle handle, uint64_t offset, Bytes data);
  // For a write, which may turn out to be an append, or a hole. Not for a truncation, during which
  // the kernel holds back writebacks, and after which it drops the pages itself.
  Task<Result<Guard>> BeginChange(FileHandle handle, uint64_t offset, uint64_t length);

  // Drops the pages that another client has outdated. Continues if it is cancelled.
  Task<> DropOutdatedPages(InodeId inode);
  // Hold the result until the reply to a truncation or a hole punch. When its thread next runs, the
  // kernel zeroes the new range in the cached pages.
  PendingOperations::Guard BeginZeroing(InodeId inode) { return zeroings_.Begin(ToInteger(inode)); }
  // The kernel zeroes a partial page in place, even if it has meanwhile been loaded with another
  // client's later write. So these acquire the page grant if needed. See PageGate::RetainGrant.
  Task<Guard> RetainGrantForHole(InodeId inode, FileHandle handle, uint64_t offset,
                                 uint64_t length);
  Task<Guard> RetainGrantForTruncation(InodeId inode, uint64_t size);
  // Returns whether the kernel may have a page with stores between the file's end and that page's.
  Task<bool> MayHaveStoresAfterEnd(InodeId inode);
  // Call before the reply to a direct read, so that no page is older than its data, and no change
  // that it shows zeroes a later store.
  Task<Status> PrepareReadReply(InodeId inode);

  // Writes back and drops all writable pages, and fails later reads of them. Call before
  // unmounting.
  Task<> Stop();

 private:
  class File;
  using FilePointer = std::shared_ptr<File>;

  FilePointer FindFile(InodeId inode) const;
  Task<Status> CheckStoresAllowed(File& file, FileHandle handle, pid_t thread_id);
  Task<> StartRelease(InodeId inode, bool ends_grant = true);
  // Acquires no grant if `handle` is 0. The guard's end releases a grant that no mapping needs.
  Task<Guard> RetainGrant(FilePointer file, FileHandle handle, bool is_truncation);
  void StartTrim();
  Task<> TrimWatch();
  Task<> ScanForActiveReads();
  Task<> WaitForWatchCapacity();

  Runtime& runtime_;
  Client& client_;
  PageDropper& dropper_;
  KernelSizes& kernel_sizes_;
  MappingProcesses processes_;
  PageWatch watch_;
  KernelFeatures features_;
  bool is_trimming_watch_ = false;
  bool is_scanning_ = false;
  Condition scan_ended_;
  Timer scan_timer_;
  bool is_stopped_ = false;
  // A file exists while it is open or an operation uses it. This omits the evicted ones.
  absl::flat_hash_map<InodeId, File*> files_;
  // The evicted files that had pages and were open with O_RDWR.
  std::multimap<InodeId, File*> evicted_files_;
  absl::flat_hash_map<FileHandle, FilePointer> open_files_;
  // The releases of evicted_files_, and the searches after failed writebacks. The keys are inodes.
  PendingOperations evicted_releases_;
  PendingOperations mapping_scans_;
  PendingOperations zeroings_;
  TaskScope tasks_;
};

}  // namespace epochfs::fuse
