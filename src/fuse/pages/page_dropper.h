#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "fuse/pages/internal_file.h"
#include "fuse/pages/page_watch.h"
#include "runtime/system/worker_pool.h"

namespace epochfs::fuse {

// Runs the kernel calls of PageCache that block until other requests are answered.
class PageDropper {
 public:
  using InternalFilePointer = std::shared_ptr<const InternalFile>;

  PageDropper(SystemRuntime& runtime, const KernelSession& session,
              const std::filesystem::path& mount_point)
      : runtime_(runtime), session_(session), mount_point_(mount_point) {}

  // Call directly after mounting.
  Status RecordDevice();
  dev_t device() const { return device_; }

  // If the mount point is gone, this uses a descriptor or a mapping of `thread_id`.
  Task<Result<InternalFilePointer>> OpenFile(KernelNode node, pid_t thread_id);
  // Returns the node that the thread is opening for OpenFile, if any.
  std::optional<KernelNode> FindOpeningNode(pid_t thread_id) const;
  Task<> StartWriteback(InternalFilePointer file, PageSet pages);
  Task<> FinishWriteback(InternalFilePointer file);
  void StartDiscard(InternalFilePointer file, PageRange range);
  // The result ends before the first page that the kernel has already dropped.
  Task<PageReferences> ReferencePages(InternalFilePointer file, uint64_t offset, size_t length);
  // For ReferencePages in a writeback, of which thousands can arrive at once. A load needs none: on
  // Linux 6.12, its pages could be dropped while it waits.
  Semaphore& writeback_permits() { return writeback_permits_; }

  // Returns false only if the thread's process has no shared mapping of `inode` with PROT_WRITE.
  Task<bool> MayHaveWritableMapping(pid_t thread_id, InodeId inode);

  // See FindActiveReadBuffers. Returns nullopt after a timeout.
  Task<std::optional<PagesByInode>> ScanForActiveReads(absl::flat_hash_set<pid_t> known_processes);
  Task<std::vector<pid_t>> ListProcesses();
  // Calls `handle_process` for each process with a writable mapping of `inode`, as soon as it is
  // found. There is no timeout, but a process whose mappings are locked does not block the others.
  Task<> FindMappingProcesses(InodeId inode, std::function<void(pid_t)> handle_process);

  // See PageGate::Backend.
  Task<> DropPages(KernelNode node, PageSet pages);
  Task<> WaitForInodeLock(KernelNode node);
  Task<> ReceiveQueuedRequests(KernelNode node);
  // Call for each request that KernelSession::QueueBarrier has caused.
  void RecordBarrier();

  // Call before the session is destroyed, while it still serves requests.
  Task<> Stop();

 private:
  // The call continues if its caller is cancelled. It is skipped after Stop.
  std::shared_ptr<Event> StartCall(WorkerPool& workers, std::move_only_function<void()> call);
  Status OpenOnWorker(InternalFile& file, KernelNode node, pid_t thread_id);
  Task<> RunCall(std::move_only_function<void()> call);

  SystemRuntime& runtime_;
  const KernelSession& session_;
  const std::filesystem::path& mount_point_;
  dev_t device_ = 0;
  mutable std::mutex opening_nodes_mutex_;
  absl::flat_hash_map<pid_t, uint64_t> opening_nodes_;
  std::shared_ptr<Event> scan_ended_;  // Null before the first scan.
  bool is_stopped_ = false;
  uint64_t queued_barrier_count_ = 0;
  uint64_t received_barrier_count_ = 0;
  Condition barrier_received_;
  // The runtime's workers can all be blocked on pages whose reads wait for these calls.
  WorkerPool workers_{runtime_, /*max_thread_count=*/64};
  // Those in turn can all be blocked on writebacks that wait for ReferencePages.
  WorkerPool reference_workers_{runtime_, /*max_thread_count=*/256};
  // For FindMappingProcesses, which can block on any process.
  WorkerPool scan_workers_{runtime_, /*max_thread_count=*/64};
  // For FinishWriteback, which waits for writebacks that need the other pools.
  WorkerPool writeback_workers_{runtime_, /*max_thread_count=*/64};
  Semaphore writeback_permits_{8};
  TaskScope calls_;
};

}  // namespace epochfs::fuse
