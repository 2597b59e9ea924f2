#include "fuse/pages/mapping_scanner.h"

#include <atomic>

#include "fuse/caller/process_mappings.h"
#include "fuse/pages/active_reads.h"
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
struct MappingScan {
  // Returns another process with a writable mapping of `node`, or nullopt if none is left.
  std::optional<ProcessIdentity> FindNextProcess() {
    for (size_t index = next_index++; index < process_ids.size(); index = next_index++) {
      // If the id is reused after this, the signal reaches no process.
      const std::optional<ProcessIdentity> process = ProcessIdentity::Read(process_ids[index]);
      if (!process) continue;
      for (const SharedMapping& mapping : ReadWritableMappings(process_ids[index], device)) {
        if (mapping.inode_number == ToInteger(node.inode()) &&
            ReadMappedNodeId(process_ids[index], mapping) == node.id) {
          return process;
        }
      }
    }
    return std::nullopt;
  }

  const dev_t device;
  const KernelNode node;
  const std::vector<pid_t> process_ids;
  std::atomic<size_t> next_index = 0;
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

Task<> ProcMappingScanner::FindMappingProcesses(
    KernelNode node, std::function<void(ProcessIdentity)> handle_process) {
  const auto scan = std::make_shared<MappingScan>(
      device_, node, co_await ComputeOnWorker(workers_, ListProcessIds));
  const auto run_worker = [&]() -> Task<> {
    const auto find_next_process = [scan] { return scan->FindNextProcess(); };
    while (const auto process = co_await ComputeOnWorker(search_workers_, find_next_process))
      handle_process(*process);
  };
  TaskScope workers;
  for (int worker_count = 0; worker_count < kMaxScanWorkerCount; ++worker_count) {
    workers.Spawn(run_worker());
    if (co_await RunUntil(workers.Join(), runtime_.Sleep(kScanWorkerInterval))) co_return;
  }
  co_await workers.Join();
}

}  // namespace epochfs::fuse
