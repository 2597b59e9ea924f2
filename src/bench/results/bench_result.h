#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "bench/results/histogram.h"

namespace epochfs::bench {

struct PhaseResult {
  // Adds a phase that ran at the same time.
  void Merge(const PhaseResult& other);

  uint64_t file_count = 0;
  uint64_t byte_count = 0;
  double seconds = 0;
  double server_cpu_seconds = 0;  // Of BenchOptions::server_pids, during `seconds`.
  Histogram latency;
};

struct Failures {
  // Counts a failed `status`, and returns whether it is a success. ErrorCode::kCorrupt denotes a
  // wrong answer, and any other code a failed call.
  bool Check(const Status& status);
  void Merge(const Failures& other);
  bool empty() const { return error_count + verify_failure_count + abandoned_task_count == 0; }

  uint64_t error_count = 0;
  uint64_t no_space_count = 0;  // The errors that were ENOSPC.
  uint64_t verify_failure_count = 0;
  uint64_t abandoned_task_count = 0;  // See BenchOptions::drain_timeout_seconds.
  std::vector<std::string> messages;  // The first few of each kind.
};

// The tasks of the main job that one part ran.
struct TaskHistory {
  uint64_t started_count = 0;
  // Tasks in which a change failed, and which may therefore lack feed records.
  std::vector<uint64_t> failed_sequences;
};

// The calls of one type, with BenchOptions::should_time_calls.
struct CallStatistics {
  double total_seconds = 0;
  Histogram latency;
};

struct SlowCall {
  std::string name;
  std::string path;
  uint32_t client_index = 0;
  double start_time = 0;  // Seconds since 1970.
  double seconds = 0;
};

// What one part measured, or the sum of several parts.
struct PartResult {
  void Merge(const PartResult& other);

  uint32_t client_count = 0;
  PhaseResult write;
  PhaseResult read;
  std::vector<PhaseResult> intervals;  // `write`, by BenchOptions::interval_seconds.
  Failures failures;
  std::vector<TaskHistory> task_histories;  // One per part, in the order of merging.
  std::map<std::string, CallStatistics, std::less<>> calls;

  // These describe one part, and are neither serialized nor merged.
  std::vector<SlowCall> slowest_calls;
  std::map<std::string, double, std::less<>> milestones;  // Seconds since 1970.
};

std::string SerializePartResult(const PartResult& result);
Result<PartResult> ParsePartResult(std::string_view text);

struct ConsumerResult {
  uint64_t record_count = 0;
  uint64_t verified_task_count = 0;
  Failures failures;
  Histogram lag;  // See FeedBatch::GetLag.
};

struct BenchResult {
  // Those of the clients and of the consumers.
  Failures CollectFailures() const;

  PartResult total;
  std::vector<ConsumerResult> consumers;
  double epochs_per_minute = 0;  // Caused by the benchmark.
};

}  // namespace epochfs::bench
