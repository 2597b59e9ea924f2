#include "bench/run_context.h"

#include <absl/time/time.h>

#include <ctime>

namespace epochfs::bench {

void RunContext::StartStep(std::string name) {
  step_name = std::move(name);
  step_item_count = 0;
}

Task<> RunContext::RunConcurrently(size_t item_count, size_t concurrency,
                                   std::function<Task<Status>(size_t)> run_item) {
  size_t next_index = 0;
  TaskScope workers;
  for (size_t worker_index = 0; worker_index < concurrency; ++worker_index) {
    workers.Spawn([&]() -> Task<> {
      while (next_index < item_count) result.failures.Check(co_await run_item(next_index++));
    });
  }
  co_await workers.Join();
}

double RunContext::ReadServerCpuSeconds() {
  absl::Duration total;
  for (const pid_t pid : options.server_pids) {
    clockid_t clock_id{};
    timespec cpu_time{};
    if (clock_getcpuclockid(pid, &clock_id) != 0 || clock_gettime(clock_id, &cpu_time) != 0) {
      result.failures.Check(MakeError(ErrorCode::kNotFound, "server pid={} does not exist", pid));
    }
    total += absl::DurationFromTimespec(cpu_time);
  }
  return absl::ToDoubleSeconds(total);
}

}  // namespace epochfs::bench
