#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <memory>
#include <optional>

#include "fuse/names/kernel_node.h"
#include "fuse/pages/mapping_processes.h"
#include "fuse/pages/page_watch.h"
#include "runtime/system/worker_pool.h"

namespace epochfs::fuse {

// Finds the processes that map a mount's files, which no request tells. Each call may be cancelled.
class MappingScanner {
 public:
  virtual ~MappingScanner() = default;

  // Returns false only if the thread's process has no shared mapping of `inode` with PROT_WRITE.
  virtual Task<bool> MayHaveWritableMapping(pid_t thread_id, InodeId inode) = 0;
  // See FindActiveReadBuffers. Returns nullopt after a timeout.
  virtual Task<std::optional<PagesByInode>> ScanForActiveReads(
      absl::flat_hash_set<pid_t> known_processes) = 0;
  // Calls `handle_process` for each process with a writable mapping of `node`, as soon as it is
  // found. There is no timeout, but a process whose mappings are locked does not block the others.
  virtual Task<> FindMappingProcesses(KernelNode node,
                                      std::function<void(ProcessIdentity)> handle_process) = 0;
};

class ProcMappingScanner final : public MappingScanner {
 public:
  explicit ProcMappingScanner(SystemRuntime& runtime) : runtime_(runtime) {}

  void set_device(dev_t device) { device_ = device; }

  Task<bool> MayHaveWritableMapping(pid_t thread_id, InodeId inode) override;
  Task<std::optional<PagesByInode>> ScanForActiveReads(
      absl::flat_hash_set<pid_t> known_processes) override;
  Task<> FindMappingProcesses(KernelNode node,
                              std::function<void(ProcessIdentity)> handle_process) override;

 private:
  SystemRuntime& runtime_;
  dev_t device_ = 0;
  WorkerPool workers_{runtime_, /*max_thread_count=*/64};
  // For FindMappingProcesses, which can block on any process.
  WorkerPool search_workers_{runtime_, /*max_thread_count=*/64};
  TaskScope scans_;
};

}  // namespace epochfs::fuse
