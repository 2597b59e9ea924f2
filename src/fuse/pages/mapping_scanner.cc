#include "fuse/pages/mapping_scanner.h"

#include <atomic>

#include "fuse/caller/active_reads.h"
#include "fuse/caller/process_mappings.h"
#include "runtime/compute_on_worker.h"

namespace epochfs::fuse {
namespace {

// Reading a process's mappings can wait for the page fault that caused the request.
constexpr Duration kMappingReadTimeout = 5s;
// A search for mappings gets another worker at this interval, in case the others are blocked.
constexpr Duration kScanWorkerInterval = 500ms;
constexpr int kMaxScanWorkerCount = 8;
// Afterwards, the watch must keep every page, which can end in SIGBUS.
constexpr Duration kActiveReadScanTimeout = 30s;

// Thread-safe.
class MappingScan {
 public:
  MappingScan(dev_t device, InodeId inode, std::vector<pid_t> process_ids)
      : device_(device), inode_(inode), process_ids_(std::move(process_ids)) {}

  // Returns another process with a writable mapping of the inode, or nullopt if none is left.
  std::optional<pid_t> FindNextProcess() {
    for (size_t index = next_index_++; index < process_ids_.size(); index = next_index_++) {
      const auto mappings = ReadWritableMappings(process_ids_[index], device_);
      if (std::ranges::count(mappings, ToInteger(inode_), &SharedMapping::inode_number) != 0)
        return process_ids_[index];
    }
    return std::nullopt;
  }

 private:
  const dev_t device_;
  const InodeId inode_;
  const std::vector<pid_t> process_ids_;
  std::atomic<size_t> next_index_ = 0;
};

}  // namespace

Task<bool> ProcMappingScanner::MayHaveWritableMapping(pid_t thread_id, InodeId inode) {
  const auto read_mappings = [thread_id, inode] {
    const auto mappings = ReadSharedMappings(thread_id);
    return !mappings || std::ranges::any_of(*mappings, [&](const auto& mapping) {
      return mapping.is_writable && mapping.inode_number == ToInteger(inode);
    });
  };
  const std::optional<bool> may_have_mapping = co_await runtime_.RunWithTimeout(
      ComputeOnWorker(workers_, read_mappings), kMappingReadTimeout);
  co_return may_have_mapping.value_or(true);
}

Task<std::optional<PagesByInode>> ProcMappingScanner::ScanForActiveReads(
    absl::flat_hash_set<pid_t> known_processes) {
  if (!scans_.empty()) co_return std::nullopt;  // The last one is blocked.
  const auto buffers = std::make_shared<PagesByInode>();
  scans_.Spawn(workers_.RunOnWorker([device = device_, known_processes, buffers] {
    *buffers = FindActiveReadBuffers(device, known_processes);
  }));
  if (!co_await RunUntil(scans_.Join(), runtime_.Sleep(kActiveReadScanTimeout)))
    co_return std::nullopt;
  co_return std::move(*buffers);
}

Task<std::vector<pid_t>> ProcMappingScanner::ListProcesses() {
  return ComputeOnWorker(workers_, ListProcessIds);
}

Task<> ProcMappingScanner::FindMappingProcesses(InodeId inode,
                                                std::function<void(pid_t)> handle_process) {
  const auto scan = std::make_shared<MappingScan>(device_, inode, co_await ListProcesses());
  const auto run_worker = [&]() -> Task<> {
    const auto find_next_process = [scan] { return scan->FindNextProcess(); };
    while (const auto process_id = co_await ComputeOnWorker(search_workers_, find_next_process))
      handle_process(*process_id);
  };
  TaskScope workers;
  for (int worker_count = 0; worker_count < kMaxScanWorkerCount; ++worker_count) {
    workers.Spawn(run_worker());
    if (co_await RunUntil(workers.Join(), runtime_.Sleep(kScanWorkerInterval))) co_return;
  }
  co_await workers.Join();
}

}  // namespace epochfs::fuse
