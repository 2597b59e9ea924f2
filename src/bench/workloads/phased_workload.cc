#include "bench/workloads/directory_tree.h"
#include "bench/workloads/file_operations.h"
#include "bench/workloads/task_plan.h"
#include "bench/workloads/workloads.h"

namespace epochfs::bench {
namespace {

constexpr size_t kMaxWriteSize = kMiB;

// Ends the write phase of all workers together. Thread-safe.
class WriteBudget {
 public:
  explicit WriteBudget(const RunContext& context)
      : context_(context), deadline_(Clock::now() + FromSeconds(context.options.seconds)) {}

  // Returns whether another `size_bytes` may be written.
  bool ReserveWrite() {
    return Clock::now() < deadline_ && !context_.is_stop_requested &&
           (reserved_bytes_ += context_.options.size_bytes) <= context_.options.max_total_bytes;
  }

 private:
  const RunContext& context_;
  TimePoint deadline_;
  std::atomic<uint64_t> reserved_bytes_ = 0;
};

// One closed loop of calls. Each phase is one job.
class Worker {
 public:
  Worker(RunContext& context, uint32_t worker_index)
      : context_(context),
        options_(context.options),
        seed_(GetRandomWord(GetRandomWord(context.seed, options_.part_index), worker_index)) {
    const uint32_t parent_index = worker_index % kParentDirectoryCount;
    directory_path_ = options_.bench_case.has_single_directory
                          ? GetSharedDirectoryPath(options_)
                          : fmt::format("{}/{:016x}", GetParentPath(options_, parent_index), seed_);
  }

  Task<Status> MakeDirectory(FileSystem& file_system) {
    if (options_.bench_case.has_single_directory) co_return {};
    co_return co_await file_system.MakeDirectory(directory_path_);
  }

  Task<Status> WriteSmallFiles(FileSystem& file_system, WriteBudget& budget, PhaseResult& phase) {
    file_size_ = options_.size_bytes;
    while (budget.ReserveWrite()) {
      const std::string path = GetFilePath(file_count_);
      const std::string initial_path =
          options_.bench_case.has_temporary_names ? GetTemporaryPath(file_count_) : path;
      const TimePoint start_time = Clock::now();
      CO_RETURN_IF_ERROR(co_await WriteFile(file_system, initial_path, PlanFile(file_count_),
                                            kMaxWriteSize, options_.should_fsync));
      if (initial_path != path) CO_RETURN_IF_ERROR(co_await file_system.Rename(initial_path, path));
      RecordOperation(phase, start_time, file_size_);
      phase.file_count = ++file_count_;
    }
    co_return {};
  }

  Task<Status> WriteSequentialFile(FileSystem& file_system, WriteBudget& budget,
                                   PhaseResult& phase) {
    CO_ASSIGN_OR_RETURN(const std::unique_ptr<File> file,
                        co_await file_system.CreateFile(GetFilePath(0)));
    for (; budget.ReserveWrite(); file_size_ += options_.size_bytes) {
      Bytes data = GenerateContent(PlanFile(0).content_seed, file_size_, options_.size_bytes);
      const TimePoint start_time = Clock::now();
      CO_RETURN_IF_ERROR(co_await file->Write(file_size_, std::move(data)));
      if (options_.should_fsync && options_.bench_case.is_each_write_synced) {
        CO_RETURN_IF_ERROR(co_await file->Sync());
      }
      RecordOperation(phase, start_time, options_.size_bytes);
    }
    if (options_.should_fsync) CO_RETURN_IF_ERROR(co_await file->Sync());
    CO_RETURN_IF_ERROR(co_await file->Close());
    phase.file_count = file_count_ = 1;
    co_return {};
  }

  Task<Status> VerifyFiles(FileSystem& file_system, PhaseResult& phase) {
    for (uint64_t index = 0; index < file_count_; ++index) {
      const TimePoint start_time = Clock::now();
      CO_RETURN_IF_ERROR(co_await VerifyFile(file_system, GetFilePath(index), PlanFile(index)));
      RecordOperation(phase, start_time, file_size_);
      ++phase.file_count;
    }
    co_return {};
  }

  Task<Status> DeleteFiles(FileSystem& file_system) {
    for (uint64_t index = 0; index < file_count_; ++index) {
      CO_RETURN_IF_ERROR(co_await file_system.RemoveFile(GetFilePath(index)));
      ++context_.step_item_count;
    }
    // What a failed write may have left.
    for (const std::string& path : {GetFilePath(file_count_), GetTemporaryPath(file_count_)}) {
      CO_RETURN_IF_ERROR(
          IgnoreErrorCode(co_await file_system.RemoveFile(path), ErrorCode::kNotFound));
    }
    if (options_.bench_case.has_single_directory) co_return {};
    co_return co_await file_system.RemoveDirectory(directory_path_);
  }

 private:
  std::string GetFilePath(uint64_t file_index) const {
    return fmt::format("{}/{:016x}-{}", directory_path_, seed_, file_index);
  }

  std::string GetTemporaryPath(uint64_t file_index) const {
    if (!options_.bench_case.are_temporary_names_random) return GetFilePath(file_index) + ".tmp";
    return fmt::format("{}/tmp{:016x}", directory_path_, GetRandomWord(seed_, file_index));
  }

  FilePlan PlanFile(uint64_t file_index) const {
    return {file_size_, GetRandomWord(seed_, file_index)};
  }

  void RecordOperation(PhaseResult& phase, TimePoint start_time, uint64_t byte_count) {
    phase.latency.Record(Clock::now() - start_time);
    phase.byte_count += byte_count;
    ++context_.step_item_count;
  }

  RunContext& context_;
  const BenchOptions& options_;
  uint64_t seed_;
  std::string directory_path_;
  uint64_t file_count_ = 0;  // Completely written files, each of file_size_ bytes.
  uint64_t file_size_ = 0;
};

// Runs `run_worker` for all workers at once, worker N on client N + `client_offset`.
Task<PhaseResult> RunPhase(
    RunContext& context, std::vector<Worker>& workers, uint32_t client_offset,
    std::function<Task<Status>(Worker&, FileSystem&, PhaseResult&)> run_worker) {
  PhaseResult total;
  const double start_cpu_seconds = context.ReadServerCpuSeconds();
  const TimePoint start_time = Clock::now();
  co_await context.RunConcurrently(
      workers.size(), workers.size(), [&](size_t index) -> Task<Status> {
        PhaseResult phase;
        const Status status =
            co_await context.backend.RunJob(index + client_offset, [&](FileSystem& file_system) {
              return run_worker(workers[index], file_system, phase);
            });
        total.Merge(phase);
        co_return status;
      });
  total.seconds = ToSeconds(Clock::now() - start_time);
  total.server_cpu_seconds = context.ReadServerCpuSeconds() - start_cpu_seconds;
  co_return total;
}

}  // namespace

Task<> RunPhasedWorkload(RunContext& context) {
  const bool is_sequential = context.options.bench_case.workload == Workload::kSequentialFiles;
  std::vector<Worker> workers;
  workers.reserve(context.options.concurrency);
  for (uint32_t index = 0; index < context.options.concurrency; ++index) {
    workers.emplace_back(context, index);
  }
  co_await RunPhase(context, workers, 0, [](Worker& worker, FileSystem& file_system, PhaseResult&) {
    return worker.MakeDirectory(file_system);
  });

  context.StartStep(is_sequential ? "writes" : "written files");
  WriteBudget budget(context);
  context.result.write = co_await RunPhase(
      context, workers, 0, [&](Worker& worker, FileSystem& file_system, PhaseResult& phase) {
        return is_sequential ? worker.WriteSequentialFile(file_system, budget, phase)
                             : worker.WriteSmallFiles(file_system, budget, phase);
      });

  context.StartStep("verified files");
  context.result.read = co_await RunPhase(context, workers, 1, &Worker::VerifyFiles);

  context.StartStep("deleted files");
  co_await RunPhase(context, workers, 0, [](Worker& worker, FileSystem& file_system, PhaseResult&) {
    return worker.DeleteFiles(file_system);
  });
}

}  // namespace epochfs::bench
