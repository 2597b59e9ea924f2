#pragma once

#include <string>
#include <vector>

#include "bench/backends/file_system.h"
#include "bench/bench_options.h"
#include "bench/workloads/task_plan.h"

namespace epochfs::bench {

// The file system calls of one task of the main job. Each step is one job.
class PipelineTask {
 public:
  // After `deadline`, Produce and Verify stop before their next file.
  PipelineTask(const BenchOptions& options, uint64_t run_seed, TaskPlan plan,
               TimePoint deadline = TimePoint::max());

  // Makes the task directory, then creates, writes, closes and renames each file.
  Task<Status> Produce(FileSystem& file_system, TimePoint arrival_time);
  // Lists the directory, looks up and reads each file, and reads a reference file.
  Task<Status> Verify(FileSystem& file_system);
  // Removes the files and the task directory, or what a failed Produce left of them.
  Task<Status> Delete(FileSystem& file_system) const;

  const TaskPlan& plan() const { return plan_; }
  bool is_produced() const { return is_produced_; }
  bool is_abandoned() const { return is_abandoned_; }
  // Create-to-close of each small file. The first includes the delay of Produce after its arrival.
  const std::vector<Duration>& small_file_latencies() const { return small_file_latencies_; }

 private:
  Status CheckDeadline();
  std::string GetFilePath(NameKind kind, uint32_t file_index) const;
  Task<Status> VerifyListing(FileSystem& file_system) const;
  Task<Status> VerifyLookups(FileSystem& file_system, uint32_t file_index) const;

  const BenchOptions& options_;
  uint64_t run_seed_;
  TaskPlan plan_;
  std::string directory_path_;
  TimePoint deadline_;
  bool is_produced_ = false;
  bool is_abandoned_ = false;
  std::vector<Duration> small_file_latencies_;
};

}  // namespace epochfs::bench
