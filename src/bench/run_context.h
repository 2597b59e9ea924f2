#pragma once

#include <atomic>
#include <functional>
#include <string>

#include "bench/backends/backend.h"
#include "bench/bench_options.h"
#include "bench/results/bench_result.h"

namespace epochfs::bench {

// The state of one part's run. Jobs may use only its constant and atomic members.
struct RunContext {
  // Names the step that the progress output shows.
  void StartStep(std::string name);

  // Calls `run_item` for each index below `item_count`, at most `concurrency` at a time, and counts
  // the failures in `result`.
  Task<> RunConcurrently(size_t item_count, size_t concurrency,
                         std::function<Task<Status>(size_t)> run_item);

  // Returns the CPU time that options.server_pids have used. A missing process counts as a failure.
  double ReadServerCpuSeconds();

  SystemRuntime& runtime;
  Backend& backend;
  const BenchOptions& options;
  uint64_t seed = 0;  // New for each run, and the same in all of its parts.
  PartResult result;

  std::string step_name;
  std::atomic<uint64_t> step_item_count = 0;  // Files or calls completed in the current step.
  std::atomic<bool> is_stop_requested = false;
};

constexpr Duration FromSeconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace epochfs::bench
