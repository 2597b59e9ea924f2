#include <cmath>
#include <deque>

#include "bench/backends/timed_file_system.h"
#include "bench/workloads/directory_tree.h"
#include "bench/workloads/file_operations.h"
#include "bench/workloads/pipeline_task.h"
#include "bench/workloads/workloads.h"

namespace epochfs::bench {
namespace {

constexpr Duration kTaskRetention = 10s;
constexpr Duration kDelayAfterFailure = 100ms;
constexpr size_t kFinalDeletionConcurrency = 128;
// Bounds the memory of a run whose arrival rate is far above what the file system sustains.
constexpr uint64_t kMaxRunningTaskCount = 50'000;
constexpr size_t kMaxSlowCallCount = 100;

void RecordWriteLatencies(const PipelineTask& task, PhaseResult& phase) {
  for (const Duration latency : task.small_file_latencies()) phase.latency.Record(latency);
}

void CountFiles(const PipelineTask& task, PhaseResult& phase) {
  phase.file_count += kFilesPerTask;
  for (const FilePlan& file : task.plan().files) phase.byte_count += file.size;
}

// Returns when a task arrives that would arrive after `seconds` at a constant rate.
double ApplyRamp(double seconds, double ramp_seconds) {
  return 2 * seconds < ramp_seconds ? std::sqrt(2 * seconds * ramp_seconds)
                                    : seconds + (ramp_seconds / 2);
}

// Decides when and where each PipelineTask runs, and keeps the statistics.
class MainJob {
 public:
  explicit MainJob(RunContext& context)
      : context_(context),
        options_(context.options),
        planner_(context.seed, options_.GetSharedDirectoryProbability()),
        history_(context.result.task_histories.emplace_back()) {}

  Task<> Run() {
    context_.StartStep("verified files");
    RecordMilestone("started");
    if (options_.interval_seconds > 0) {
      context_.result.intervals.resize(
          FromSeconds(options_.seconds) / FromSeconds(options_.interval_seconds),
          {.seconds = options_.interval_seconds});
    }
    TaskScope deletion_scheduler;
    deletion_scheduler.Spawn(ScheduleDeletions());
    TaskScope cpu_measurement;
    cpu_measurement.Spawn(MeasureServerCpu());
    if (options_.part_index < idle_part_count_) {
      co_await WaitForEndOfArrivals();
    } else {
      co_await (options_.files_per_second > 0 ? RunOpenLoop() : RunClosedLoop());
    }
    tasks_finished_.Set();
    RecordMilestone("verified");
    co_await cpu_measurement.Join();
    context_.result.write.seconds = context_.result.read.seconds = ToSeconds(
        std::clamp(Clock::now(), window_start_time_, window_end_time_) - window_start_time_);

    deletion_scheduler.Cancel();
    context_.StartStep("deleted files");
    is_finishing_ = true;
    co_await context_.RunConcurrently(retained_tasks_.size(), kFinalDeletionConcurrency,
                                      [&](size_t) { return DeleteOldestTask(); });
    co_await deletions_.Join();
    RecordMilestone("deleted");
  }

 private:
  struct RetainedTask {
    PipelineTask task;
    TimePoint deletion_time;
  };

  Task<> WaitForEndOfArrivals() {
    context_.StartStep("idle seconds");
    while (Clock::now() < arrival_end_time_ && !context_.is_stop_requested) {
      co_await SleepUntil(std::min(Clock::now() + 1s, arrival_end_time_));
      ++context_.step_item_count;
    }
  }

  Task<> RunOpenLoop() {
    const double interval_seconds = kFilesPerTask / options_.files_per_second;
    TaskScope tasks;
    // The parts take turns in one arrival sequence.
    for (uint64_t index = options_.part_index - idle_part_count_;;
         index += options_.part_count - idle_part_count_) {
      const TimePoint arrival_time =
          start_time_ + FromSeconds(ApplyRamp(interval_seconds * index, options_.ramp_seconds));
      co_await SleepUntil(std::min(arrival_time, arrival_end_time_));
      if (arrival_time >= arrival_end_time_ || context_.is_stop_requested) break;
      if (running_task_count_ == kMaxRunningTaskCount) {
        context_.result.failures.Check(
            MakeError(ErrorCode::kBusy, "rate={} is not sustainable: {} tasks are in flight",
                      options_.files_per_second, running_task_count_));
        break;
      }
      tasks.Spawn(RunTask(arrival_time));
    }
    co_await tasks.Join();
  }

  Task<> RunClosedLoop() {
    TaskScope workers;
    for (uint32_t index = 0; index < options_.concurrency; ++index) {
      workers.Spawn([this]() -> Task<> {
        while (Clock::now() < arrival_end_time_ && !context_.is_stop_requested) {
          co_await RunTask(Clock::now());
        }
      });
    }
    co_await workers.Join();
  }

  Task<> RunTask(TimePoint arrival_time) {
    const Backend& backend = context_.backend;
    const uint64_t sequence = history_.started_count++;  // Also the writer's client index.
    const uint64_t verifier_index =
        sequence + 1 + context_.runtime.GetRandom(std::max(backend.client_count() - 1, 1U));
    PipelineTask task(options_, context_.seed, planner_.PlanTask({options_.part_index, sequence}),
                      drain_end_time_);

    ++running_task_count_;
    Status status = co_await RunJob(
        sequence, [&](FileSystem& file_system) { return task.Produce(file_system, arrival_time); });
    const TimePoint verification_start_time = Clock::now();
    RecordMilestone("produced");
    if (status) {
      status = co_await RunJob(verifier_index,
                               [&](FileSystem& file_system) { return task.Verify(file_system); });
    }
    --running_task_count_;

    if (task.is_abandoned()) {
      RecordAbandonedTask(task, arrival_time, status.error());
    } else if (context_.result.failures.Check(status)) {
      context_.step_item_count += kFilesPerTask;
      RecordVerifiedTask(task, verification_start_time);
    }
    retained_tasks_.push_back({std::move(task), Clock::now() + kTaskRetention});
    if (!status) co_await context_.runtime.Sleep(kDelayAfterFailure);
  }

  Task<Status> RunJob(uint64_t client_index, Backend::Job job) {
    if (!options_.should_time_calls) return context_.backend.RunJob(client_index, std::move(job));
    return RunTimedJob(client_index, std::move(job));
  }

  Task<Status> RunTimedJob(uint64_t client_index, Backend::Job job) {
    std::vector<CallSample> samples;
    const Status status = co_await context_.backend.RunJob(
        client_index, [&](FileSystem& file_system) -> Task<Status> {
          const auto timed_file_system = CreateTimedFileSystem(file_system, samples);
          co_return co_await job(*timed_file_system);
        });
    for (const CallSample& sample : samples) {
      RecordCall(sample, client_index % context_.backend.client_count());
    }
    co_return status;
  }

  // Counts the calls that overlap the window. Those in the shared directory are types of their own.
  void RecordCall(const CallSample& sample, uint32_t client_index) {
    if (sample.start_time + sample.duration < window_start_time_) return;
    if (sample.start_time > window_end_time_) return;
    const std::string name = fmt::format(
        "{}{}", sample.path.starts_with(shared_directory_path_) ? "shared_" : "", sample.name);
    const double seconds = ToSeconds(sample.duration);
    CallStatistics& statistics = context_.result.calls[name];
    statistics.total_seconds += seconds;
    statistics.latency.Record(sample.duration);

    std::vector<SlowCall>& calls = context_.result.slowest_calls;
    if (calls.size() == kMaxSlowCallCount) {
      if (seconds <= calls.back().seconds) return;
      calls.pop_back();
    }
    calls.insert(std::ranges::upper_bound(calls, seconds, std::greater(), &SlowCall::seconds),
                 {name, sample.path, client_index, ToWallSeconds(sample.start_time), seconds});
  }

  void RecordMilestone(const std::string& name) {
    context_.result.milestones[name] = ToWallSeconds(Clock::now());
  }

  double ToWallSeconds(TimePoint time) const {
    return ToSeconds(start_wall_time_ + (time - start_time_));
  }

  void RecordVerifiedTask(const PipelineTask& task, TimePoint verification_start_time) {
    const TimePoint now = Clock::now();
    if (now < window_start_time_) return;
    PartResult& result = context_.result;
    RecordWriteLatencies(task, result.write);
    result.read.latency.Record(now - verification_start_time);
    if (now > window_end_time_) return;
    CountFiles(task, result.write);
    CountFiles(task, result.read);
    result.read.byte_count += kReferenceFileSize;
    if (result.intervals.empty()) return;
    const size_t index = (now - window_start_time_) / FromSeconds(options_.interval_seconds);
    if (index >= result.intervals.size()) return;
    RecordWriteLatencies(task, result.intervals[index]);
    CountFiles(task, result.intervals[index]);
  }

  // Its latencies are lower bounds.
  void RecordAbandonedTask(const PipelineTask& task, TimePoint arrival_time, const Error& error) {
    PartResult& result = context_.result;
    if (++result.failures.abandoned_task_count == 1)
      result.failures.messages.push_back(error.message);
    RecordWriteLatencies(task, result.write);
    result.read.latency.Record(Clock::now() - arrival_time);
  }

  Task<> MeasureServerCpu() {
    co_await RunUntil(SleepUntil(window_start_time_), tasks_finished_.Wait());
    const double start_cpu_seconds = context_.ReadServerCpuSeconds();
    if (options_.warmup_seconds > 0) {
      co_await RunUntil(SleepUntil(window_end_time_), tasks_finished_.Wait());
    } else {
      co_await tasks_finished_.Wait();
    }
    context_.result.write.server_cpu_seconds = context_.result.read.server_cpu_seconds =
        context_.ReadServerCpuSeconds() - start_cpu_seconds;
  }

  Task<> ScheduleDeletions() {
    while (true) {
      const TimePoint now = Clock::now();
      if (retained_tasks_.empty() || retained_tasks_.front().deletion_time > now) {
        co_await SleepUntil(retained_tasks_.empty() ? now + kTaskRetention
                                                    : retained_tasks_.front().deletion_time);
        continue;
      }
      deletions_.Spawn(
          [this]() -> Task<> { context_.result.failures.Check(co_await DeleteOldestTask()); });
    }
  }

  Task<Status> DeleteOldestTask() {
    const PipelineTask task = std::move(retained_tasks_.front().task);
    retained_tasks_.pop_front();
    const uint64_t sequence = task.plan().id.sequence;
    if (context_.result.failures.abandoned_task_count > 0) {
      history_.failed_sequences.push_back(sequence);
      co_return {};
    }
    const Status status = co_await RunJob(
        sequence, [&](FileSystem& file_system) { return task.Delete(file_system); });
    if (!status || !task.is_produced()) history_.failed_sequences.push_back(sequence);
    if (is_finishing_) context_.step_item_count += kFilesPerTask;
    co_return status;
  }

  Task<> SleepUntil(TimePoint time) {
    if (const TimePoint now = Clock::now(); now < time) co_await context_.runtime.Sleep(time - now);
  }

  RunContext& context_;
  const BenchOptions& options_;
  const uint32_t idle_part_count_ = options_.is_first_part_idle ? 1 : 0;
  const TaskPlanner planner_;
  TaskHistory& history_;
  const TimePoint start_time_ = Clock::now();
  const Duration start_wall_time_{context_.runtime.GetWallTimeNs()};
  const std::string shared_directory_path_ = GetSharedDirectoryPath(options_);
  const TimePoint window_start_time_ = start_time_ + FromSeconds(options_.warmup_seconds);
  const TimePoint arrival_end_time_ = window_start_time_ + FromSeconds(options_.seconds);
  // The rate counts the tasks that are verified within the window. A window that starts with tasks
  // in flight also ends with some; one that starts with none lasts until the last task is verified.
  const TimePoint window_end_time_ = options_.warmup_seconds > 0 ? arrival_end_time_
                                                                 : TimePoint::max();
  const TimePoint drain_end_time_ = options_.drain_timeout_seconds > 0
                                        ? arrival_end_time_ +
                                              FromSeconds(options_.drain_timeout_seconds)
                                        : TimePoint::max();
  uint64_t running_task_count_ = 0;
  bool is_finishing_ = false;
  Event tasks_finished_;
  std::deque<RetainedTask> retained_tasks_;  // In the order of deletion_time.
  TaskScope deletions_;
};

}  // namespace

Task<> RunMainJob(RunContext& context) { co_await MainJob(context).Run(); }

}  // namespace epochfs::bench
