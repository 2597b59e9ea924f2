#include "bench/results/progress.h"

#include <cstdlib>

namespace epochfs::bench {
namespace {

constexpr Duration kProgressInterval = 2s;
constexpr Duration kStallTimeout = 5min;

[[noreturn]] void ExitWithoutCleanup(const RunContext& context, std::string_view cause) {
  fmt::print(stderr, "epochfs: {}; the directory {:?} remains\n", cause, context.options.directory);
  std::_Exit(EXIT_FAILURE);
}

}  // namespace

Task<> ReportProgress(RunContext& context) {
  const TimePoint start_time = context.runtime.GetTime();
  TimePoint last_completion_time = start_time;
  while (true) {
    const std::string previous_step_name = context.step_name;
    const uint64_t previous_count = context.step_item_count;
    const TimePoint previous_time = context.runtime.GetTime();
    co_await context.runtime.Sleep(kProgressInterval);

    const TimePoint now = context.runtime.GetTime();
    const uint64_t count = context.step_item_count;
    const Failures& failures = context.result.failures;
    std::string line =
        fmt::format("{:5.0f} s  {}: {}", ToSeconds(now - start_time), context.step_name, count);
    const bool is_same_step = context.step_name == previous_step_name;
    if (is_same_step) {
      line += fmt::format(" ({:.0f}/s)", static_cast<double>(count - previous_count) /
                                             ToSeconds(now - previous_time));
    }
    if (!failures.empty()) {
      line += fmt::format(", {} errors, {} verification failures", failures.error_count,
                          failures.verify_failure_count);
    }
    fmt::print(stderr, "{}\n", line);

    if (!is_same_step || count != previous_count) last_completion_time = now;
    if (now - last_completion_time > kStallTimeout) {
      ExitWithoutCleanup(context, fmt::format("no progress for {} s", ToSeconds(kStallTimeout)));
    }
  }
}

Task<> HandleTerminationSignals(RunContext& context) {
  co_await context.runtime.WaitForTerminationSignal();
  context.is_stop_requested = true;
  fmt::print(stderr, "Stopping and cleaning up. Interrupt again to exit at once.\n");
  co_await context.runtime.WaitForTerminationSignal();
  ExitWithoutCleanup(context, "interrupted");
}

}  // namespace epochfs::bench
