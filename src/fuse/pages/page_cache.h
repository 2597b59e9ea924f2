#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "client/client.h"
#include "fuse/caller/thread_record.h"
#include "fuse/pages/kernel_channel.h"
#include "fuse/pages/mapping_processes.h"
#include "fuse/pages/mapping_scanner.h"
#include "fuse/pages/retained_pages.h"
#include "fuse/session/page_lease_table.h"

namespace epochfs::fuse {

// The kernel's page cache. A file has two sets of pages, each behind a PageGate:
//  - Mappings and exec use those of its HiddenInode.
//  - On some kernels, sendfile and splice use those of the visible inode. So do mappings if there
//    is no hidden inode. No store can change them.
//
// No request announces a mapping or a store. So while a file is open with O_RDWR on this mount, all
// of its hidden pages count as writable. The kernel then has them only under the client's page
// grant, and never together with the visible page at the same offset. All other pages are dropped
// before another client's change returns. In case that client dies first, they are also checked
// once a second. No page outlasts the client's lease. See journal/shared-mappings.md and
// journal/hidden-inode.md.
class PageCache {
 public:
  // Ends an operation when it is destroyed.
  using Guard = std::shared_ptr<void>;
  // Is called at each check with the size of a file that is open for reading.
  using SizeObserver = std::function<Task<>(KernelNode, uint64_t size)>;

  PageCache(Runtime& runtime, Client& client, KernelChannel& kernel, MappingScanner& scanner,
            PageLeaseTable& leases, SizeObserver size_observer);
  PageCache(const PageCache&) = delete;
  ~PageCache();

  // For a kernel that can drop a page before its writeback arrives.
  void set_should_reference_loads(bool value) { should_reference_loads_ = value; }

  void RecordOpen(KernelNode node, FileHandle handle, int open_flags);
  // Follows RecordOpen, and returns the backing id for its reply, or 0 without a hidden inode.
  Task<Result<int>> PrepareOpenReply(FileHandle handle, pid_t thread_id);
  // Within that open, the thread opens the hidden inode. Returns nullopt for any other open of it.
  std::optional<FileHandle> RecordHiddenOpen(uint64_t node_id, pid_t thread_id);
  // A mapping keeps the hidden file, but not the visible one. So call the first at the release of
  // the visible file. It calls `close_file` once both are released.
  void RecordVisibleRelease(FileHandle handle, std::function<void()> close_file);
  void RecordHiddenRelease(FileHandle handle);
  bool IsAwaitingHiddenRelease() const { return !pending_closes_.empty(); }
  // If has_watched_pages(), this must directly precede RecordClose.
  Task<> PrepareClose(FileHandle handle);
  void RecordClose(FileHandle handle);
  // Drops the pages of all open files, and fails their later reads and writebacks. See FileNodes.
  // Keeps `guard` until the pages are gone.
  void RecordEviction(const Guard& guard);
  // Returns whether a visible page was read since the file was last closed by all.
  bool MayHaveVisiblePages(InodeId inode) const;
  // If not, the file's mappings use its visible pages.
  bool HasHiddenInode(InodeId inode) const;
  // Returns whether PrepareReadReply would drop pages for data of `version`.
  bool MayHaveOlderPages(InodeId inode, ContentVersion version) const;
  // Returns whether the thread's process has read a page through a file that is open with O_RDWR.
  bool MayHaveWritableMapping(pid_t thread_id) const { return processes_.HasThread(thread_id); }
  bool MayHaveAnyWritableMapping() const { return !processes_.empty() || has_watched_pages(); }

  // See PageWatch. If this cannot keep a store, or a program may have missed one, it fails and
  // sends SIGBUS.
  Task<Status> MergeLateStores(InodeId inode, uint64_t offset = 0, uint64_t length = INT64_MAX);
  bool has_watched_pages() const { return !watch_.empty(); }
  PageWatch& watch() { return watch_; }

  // Call these three at the request's arrival, and reply directly after their end. See
  // PageGate::LoadPages. A failed read is SIGBUS for a mapping.
  Task<Result<BytesList>> ReadVisiblePages(FileHandle handle, uint64_t offset, uint64_t length,
                                           PageGate::DataReader read_data,
                                           absl::FunctionRef<bool()> is_answered);
  // Returns `length` bytes. Fails if a page is beyond the end of the file.
  Task<Result<BytesList>> ReadHiddenPages(FileHandle handle, uint64_t offset, uint64_t length,
                                          ThreadRecord& thread,
                                          absl::FunctionRef<bool()> is_answered);
  // Calls `reply` with the result. On failure, it first sends SIGBUS to the processes that may have
  // lost a store.
  Task<> WriteBack(FileHandle handle, uint64_t offset, Bytes data,
                   absl::FunctionRef<void(const Status&)> reply);
  // Waits for those reads that are in progress.
  Task<> WaitForPageReads(InodeId inode);
  // Call after the reply to a read of hidden pages.
  void RecordLoadedPages(FileHandle handle, uint64_t offset, const BytesList& data);
  // Call after failing a read through the mount's own descriptor.
  void RecordMissingPages(uint64_t hidden_node_id, uint64_t offset, uint64_t length);
  // Serves the fsync of a hidden file, before which the kernel has written its pages back.
  Task<Status> SyncHiddenFile(FileHandle handle);

  // Call before any use of a file's content, and before an unlock or a change of the mtime.
  Task<Status> WriteBackStores(InodeId inode, uint64_t offset = 0, uint64_t length = INT64_MAX);
  // The same for an fsync or a close. It also reports each failed writeback once to each handle.
  Task<Status> SyncFile(FileHandle handle);
  // For a write, which may turn out to be an append, or for a hole. It includes the last page.
  Task<Result<Guard>> BeginChange(FileHandle handle, uint64_t offset, uint64_t length);
  // The file need not be open.
  Task<Result<Guard>> BeginTruncation(InodeId inode, uint64_t size);
  // Waits until one of those is in progress, unless the file is closed.
  Task<> WaitForChange(InodeId inode);

  // Drops the pages that another client has outdated. Continues if it is cancelled.
  Task<> DropOutdatedPages(InodeId inode);
  Task<> DropVisiblePages(InodeId inode);
  // Call before the reply to a direct read, so that no page is older than its data.
  Task<Status> PrepareReadReply(InodeId inode);
  // Call before a program can learn that another client has extended the file to `size`.
  Task<> WaitForSmallFileOpens(InodeId inode, uint64_t size);
  // Call before a stat or a seek returns `size`, so that no hidden page has zeros for an append
  // below it. That append's client may not have asked for the drop of the pages yet.
  Task<> PrepareSizeReply(InodeId inode, uint64_t size);

  // Writes back and drops all writable pages, and fails later reads of them. Call before
  // unmounting.
  Task<> Stop();

 private:
  class File;
  using FilePointer = std::shared_ptr<File>;
  struct OpenFile {
    FilePointer file;
    int open_flags = 0;
    pid_t opening_thread_id = 0;
    Guard size_limit;  // Until the hidden open.
    bool is_hidden_file_open = false;
    uint64_t reported_failure_count = 0;
  };
  // The kernel requires one backing file for all opens of a node, also across an eviction.
  struct OpenNode {
    uint32_t open_count = 0;
    std::shared_ptr<HiddenInode> hidden_inode;
  };

  FilePointer FindFile(InodeId inode) const;
  Task<> ReuseRetainedPages(FileHandle handle);
  void SetHiddenInode(File& file, std::shared_ptr<HiddenInode> hidden_inode);
  Task<Result<Guard>> BeginChange(FilePointer file, uint64_t offset, uint64_t length);
  Task<Status> CheckStoresAllowed(File& file, FileHandle handle, pid_t thread_id);
  // Runs `evict` for the file, if it is open. Continues if it is cancelled.
  Task<> StartEviction(InodeId inode, Task<> (File::*evict)());
  void StartTrim();
  Task<> TrimWatch();
  Task<> ScanForActiveReads();
  Task<Semaphore::Permit> AcquireWritebackPermit();

  Runtime& runtime_;
  Client& client_;
  KernelChannel& kernel_;
  MappingScanner& scanner_;
  PageLeaseTable& leases_;
  SizeObserver size_observer_;
  MappingProcesses processes_;
  PageWatch watch_;
  RetainedPages retained_pages_;
  bool should_reference_loads_ = false;
  bool is_trimming_watch_ = false;
  bool is_scanning_ = false;
  Condition scan_ended_;
  Timer scan_timer_;
  Semaphore writeback_permits_{8};  // For references, because thousands can arrive at once.
  bool is_stopped_ = false;
  // The releases of evicted files by node id. The other keys are inodes.
  PendingOperations evicted_releases_;
  PendingOperations mapping_scans_;  // The searches after failed writebacks.
  PendingOperations truncations_;
  absl::flat_hash_map<InodeId, File*> files_;  // The open ones, unless they are evicted.
  absl::flat_hash_map<uint64_t, InodeId> inodes_by_hidden_node_;
  absl::flat_hash_map<uint64_t, OpenNode> open_nodes_;
  absl::flat_hash_map<FileHandle, OpenFile> open_files_;
  // The threads that have yet to open the hidden inode.
  absl::flat_hash_map<pid_t, FileHandle> opening_threads_;
  absl::flat_hash_map<FileHandle, std::function<void()>> pending_closes_;
  TaskScope tasks_;
};

}  // namespace epochfs::fuse
