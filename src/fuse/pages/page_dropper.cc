#include "fuse/pages/page_dropper.h"

#include <unistd.h>

#include <atomic>

#include "base/text_file.h"
#include "fuse/caller/active_reads.h"
#include "fuse/caller/process_mappings.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kWorkerCheckInterval = 20ms;
// For the case that abandoned workers fill the pool.
constexpr Duration kReferenceTimeout = 2s;
// Reading a process's mappings can wait for the page fault that caused the request.
constexpr Duration kMappingReadTimeout = 5s;
// A search for mappings gets another worker at this interval, in case the others are blocked.
constexpr Duration kScanWorkerInterval = 500ms;
constexpr int kMaxScanWorkerCount = 8;
// Afterwards, the watch must keep every page, which can end in SIGBUS.
constexpr Duration kActiveReadScanTimeout = 30s;

bool IsWaitingForPage(pid_t thread_id) {
  const std::string function =
      ReadTextFile(fmt::format("/proc/self/task/{}/wchan", thread_id)).value_or("");
  return function.starts_with("folio_") || function.starts_with("fuse_");
}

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

Status PageDropper::RecordDevice() {
  ASSIGN_OR_RETURN(const FileIdentity root, ReadFileIdentity(mount_point_));
  device_ = root.device;
  return {};
}

Task<Result<PageDropper::InternalFilePointer>> PageDropper::OpenFile(KernelNode node,
                                                                     pid_t thread_id) {
  // Closing the last file of a detached mount waits for the notifications in progress.
  const std::shared_ptr<InternalFile> file(new InternalFile(), [this](InternalFile* unused_file) {
    StartCall(workers_,
              [owner = std::unique_ptr<InternalFile>(unused_file)]() mutable { owner.reset(); });
  });
  const auto status = std::make_shared<Status>();
  co_await RunCall([=, this] { *status = OpenOnWorker(*file, node, thread_id); });
  CO_RETURN_IF_ERROR(*status);
  co_return file;
}

Status PageDropper::OpenOnWorker(InternalFile& file, KernelNode node, pid_t thread_id) {
  std::unique_lock lock(opening_nodes_mutex_);
  opening_nodes_[gettid()] = node.id;
  lock.unlock();
  Status status = file.Open(mount_point_, node);
  if (!status && file.TryOpenThroughThread(thread_id, device_, node.inode())) status = {};
  lock.lock();
  opening_nodes_.erase(gettid());
  return status;
}

std::optional<KernelNode> PageDropper::FindOpeningNode(pid_t thread_id) const {
  const std::scoped_lock lock(opening_nodes_mutex_);
  const auto entry = opening_nodes_.find(thread_id);
  return entry == opening_nodes_.end() ? std::nullopt : std::optional<KernelNode>(entry->second);
}

Task<std::optional<PagesByInode>> PageDropper::ScanForActiveReads(
    absl::flat_hash_set<pid_t> known_processes) {
  if (scan_ended_ && !scan_ended_->is_set()) co_return std::nullopt;  // The last one is blocked.
  const auto buffers = std::make_shared<PagesByInode>();
  scan_ended_ = StartCall(workers_, [device = device_, known_processes, buffers] {
    *buffers = FindActiveReadBuffers(device, known_processes);
  });
  if (!co_await RunUntil(scan_ended_->Wait(), runtime_.Sleep(kActiveReadScanTimeout)))
    co_return std::nullopt;
  co_return std::move(*buffers);
}

Task<std::vector<pid_t>> PageDropper::ListProcesses() {
  const auto process_ids = std::make_shared<std::vector<pid_t>>();
  co_await RunCall([process_ids] { *process_ids = ListProcessIds(); });
  co_return std::move(*process_ids);
}

Task<> PageDropper::FindMappingProcesses(InodeId inode, std::function<void(pid_t)> handle_process) {
  const auto scan = std::make_shared<MappingScan>(device_, inode, co_await ListProcesses());
  const auto run_worker = [&]() -> Task<> {
    while (true) {
      const auto process_id = std::make_shared<std::optional<pid_t>>();
      const std::shared_ptr<Event> ended =
          StartCall(scan_workers_, [scan, process_id] { *process_id = scan->FindNextProcess(); });
      co_await ended->Wait();
      if (!*process_id) co_return;
      handle_process(**process_id);
    }
  };
  TaskScope workers;
  for (int worker_count = 0; worker_count < kMaxScanWorkerCount; ++worker_count) {
    workers.Spawn(run_worker());
    if (co_await RunUntil(workers.Join(), runtime_.Sleep(kScanWorkerInterval))) co_return;
  }
  co_await workers.Join();
}

Task<> PageDropper::StartWriteback(InternalFilePointer file, PageSet pages) {
  return RunCall(
      [file = std::move(file), pages = std::move(pages)] { file->StartWriteback(pages); });
}

Task<> PageDropper::FinishWriteback(InternalFilePointer file) {
  const std::shared_ptr<Event> ended =
      StartCall(writeback_workers_, [file = std::move(file)] { file->FinishWriteback(); });
  co_await ended->Wait();
}

void PageDropper::StartDiscard(InternalFilePointer file, PageRange range) {
  StartCall(workers_, [file = std::move(file), range] { file->DiscardUnusedPages(range); });
}

// If a page was dropped meanwhile, a new one at its offset can stay locked until the caller goes
// on. So a worker that waits for a page is abandoned.
Task<PageReferences> PageDropper::ReferencePages(InternalFilePointer file, uint64_t offset,
                                                 size_t length) {
  struct Job {
    std::atomic<pid_t> thread_id = 0;  // While it runs.
    PageReferences references;
  };
  const TimePoint deadline = runtime_.GetDeadline(kReferenceTimeout);
  const auto job = std::make_shared<Job>();
  const auto ended = StartCall(reference_workers_, [file = std::move(file), offset, length, job] {
    job->thread_id = gettid();
    job->references = file->ReferencePages(offset, length);
    job->thread_id = 0;
  });
  while (!co_await RunUntil(ended->Wait(), runtime_.Sleep(kWorkerCheckInterval))) {
    if (runtime_.GetTime() > deadline) co_return {};
    if (IsWaitingForPage(job->thread_id) && job->thread_id != 0) co_return {};
  }
  co_return std::move(job->references);
}

Task<bool> PageDropper::MayHaveWritableMapping(pid_t thread_id, InodeId inode) {
  const auto may_have_mapping = std::make_shared<std::atomic<bool>>(true);
  const auto read_mappings = [thread_id, inode, may_have_mapping] {
    const auto mappings = ReadSharedMappings(thread_id);
    *may_have_mapping = !mappings || std::ranges::any_of(*mappings, [&](const auto& mapping) {
      return mapping.is_writable && mapping.inode_number == ToInteger(inode);
    });
  };
  co_await RunUntil(RunCall(read_mappings), runtime_.Sleep(kMappingReadTimeout));
  co_return *may_have_mapping;
}

Task<> PageDropper::DropPages(KernelNode node, PageSet pages) {
  return RunCall([this, node, pages = std::move(pages)] {
    for (const PageRange& range : pages)
      session_.InvalidatePages(node, range.lower(), boost::icl::length(range));
  });
}

Task<> PageDropper::WaitForInodeLock(KernelNode node) {
  return RunCall([this, node] { session_.WaitForInodeLock(node); });
}

Task<> PageDropper::ReceiveQueuedRequests(KernelNode node) {
  if (is_stopped_ || !session_.QueueBarrier(node)) co_return;
  const uint64_t barrier_count = ++queued_barrier_count_;
  while (received_barrier_count_ < barrier_count) co_await barrier_received_.Wait();
}

void PageDropper::RecordBarrier() {
  ++received_barrier_count_;
  barrier_received_.NotifyAll();
}

Task<> PageDropper::Stop() {
  is_stopped_ = true;
  co_await calls_.Join();
}

std::shared_ptr<Event> PageDropper::StartCall(WorkerPool& workers,
                                              std::move_only_function<void()> call) {
  auto ended = std::make_shared<Event>();
  calls_.Spawn([this, &workers, call = std::move(call), ended]() mutable -> Task<> {
    if (!is_stopped_) co_await workers.RunOnWorker(std::move(call));
    ended->Set();
  });
  return ended;
}

Task<> PageDropper::RunCall(std::move_only_function<void()> call) {
  const std::shared_ptr<Event> ended = StartCall(workers_, std::move(call));
  co_await ended->Wait();
}

}  // namespace epochfs::fuse
