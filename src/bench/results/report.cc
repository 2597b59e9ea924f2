#include "bench/results/report.h"

#include <nlohmann/json.hpp>

#include "base/size.h"

namespace epochfs::bench {
namespace {

using Json = nlohmann::ordered_json;

double GetRate(uint64_t count, double seconds) {
  return seconds > 0 ? static_cast<double>(count) / seconds : 0;
}

double GetQuantileMs(const Histogram& histogram, double quantile) {
  return histogram.GetQuantile(quantile) / std::chrono::duration<double, std::milli>(1);
}

double GetServerCpuMsPerFile(const PhaseResult& phase) {
  if (phase.file_count == 0) return 0;
  return 1000 * phase.server_cpu_seconds / static_cast<double>(phase.file_count);
}

std::string FormatLatency(const Histogram& histogram) {
  return fmt::format("p50 {:.2f} ms, p99 {:.2f} ms, p99.9 {:.2f} ms, max {:.2f} ms",
                     GetQuantileMs(histogram, 0.5), GetQuantileMs(histogram, 0.99),
                     GetQuantileMs(histogram, 0.999), GetQuantileMs(histogram, 1));
}

std::string FormatParameters(const BenchOptions& options, const BenchResult& result) {
  std::string text = fmt::format("{}, {} {}", options.bench_case.name, result.total.client_count,
                                 options.mount_points.empty() ? "library clients" : "mounts");
  text += options.files_per_second > 0
              ? fmt::format(", arrivals of {} files/s", options.files_per_second)
              : fmt::format(", concurrency {}", options.concurrency);
  if (options.ramp_seconds > options.warmup_seconds) text += ", measured during a ramp";
  if (options.has_private_connections) text += ", private connections";
  if (options.size_bytes > 0) text += ", size " + FormatSize(options.size_bytes);
  if (options.should_fsync) text += ", fsync";
  if (options.is_shared_directory_disabled) text += ", no shared directory";
  if (options.GetSharedDirectoryProbability() == 1) text += ", only the shared directory";
  if (options.is_shared_listing_disabled) text += ", shared directory not listed";
  if (options.consumer_count != BenchOptions().consumer_count) {
    text += fmt::format(", {} consumers", options.consumer_count);
  }
  if (result.epochs_per_minute > 0) {
    text += fmt::format(", {:.0f} epochs/min", result.epochs_per_minute);
  }
  if (options.part_count > 1) {
    text += options.part_index == 0 ? fmt::format(", sum of {} parts", options.part_count)
                                    : fmt::format(", part {} only", options.part_index);
  }
  return text;
}

std::string FormatPhase(std::string_view name, const PhaseResult& phase, std::string_view operation,
                        bool should_count_calls) {
  const uint64_t count = should_count_calls ? phase.latency.CountSamples() : phase.file_count;
  return fmt::format(
      "{0:<10}{1:.0f} {2}/s, {3:.1f} MiB/s ({4} {2} in {5:.1f} s)\n{6:<10}{7}: {8}\n", name,
      GetRate(count, phase.seconds), should_count_calls ? "calls" : "files",
      GetRate(phase.byte_count, phase.seconds) / kMiB, count, phase.seconds, "", operation,
      FormatLatency(phase.latency));
}

Json DescribePhase(const PhaseResult& phase) {
  Json value = {{"files_per_s", GetRate(phase.file_count, phase.seconds)},
                {"mib_per_s", GetRate(phase.byte_count, phase.seconds) / kMiB},
                {"operations_per_s", GetRate(phase.latency.CountSamples(), phase.seconds)},
                {"file_count", phase.file_count},
                {"seconds", phase.seconds}};
  value.update(DescribeLatency(phase.latency));
  if (phase.server_cpu_seconds > 0) value["server_cpu_ms_per_file"] = GetServerCpuMsPerFile(phase);
  return value;
}

Json DescribeCalls(const PartResult& result) {
  Json value = {{"calls", Json::object()},
                {"slowest_calls", Json::array()},
                {"milestones", result.milestones}};
  for (const auto& [name, statistics] : result.calls) {
    Json& row = value["calls"][name] = DescribeLatency(statistics.latency);
    row.update({{"call_count", statistics.latency.CountSamples()},
                {"total_seconds", statistics.total_seconds}});
  }
  for (const SlowCall& call : result.slowest_calls) {
    value["slowest_calls"].push_back({{"name", call.name},
                                      {"path", call.path},
                                      {"client_index", call.client_index},
                                      {"start_time", call.start_time},
                                      {"seconds", call.seconds}});
  }
  return value;
}

Json DescribeParameters(const BenchOptions& options) {
  return {{"case", options.bench_case.name},
          {"backend", options.mount_points.empty() ? "library" : "mounts"},
          {"private_connections", options.has_private_connections || !options.mount_points.empty()},
          {"seconds", options.seconds},
          {"warmup_seconds", options.warmup_seconds},
          {"rate", options.files_per_second},
          {"ramp_seconds", options.ramp_seconds},
          {"concurrency", options.files_per_second > 0 ? Json() : Json(options.concurrency)},
          {"size_bytes", options.size_bytes},
          {"fsync", options.should_fsync},
          {"shared_directory_probability", options.GetSharedDirectoryProbability()},
          {"shared_listing", !options.is_shared_listing_disabled},
          {"part", options.part_index},
          {"parts", options.part_count}};
}

}  // namespace

Json DescribeLatency(const Histogram& histogram) {
  return {{"p50_ms", GetQuantileMs(histogram, 0.5)},
          {"p99_ms", GetQuantileMs(histogram, 0.99)},
          {"p999_ms", GetQuantileMs(histogram, 0.999)},
          {"max_ms", GetQuantileMs(histogram, 1)}};
}

std::string FormatTextReport(const BenchOptions& options, const BenchResult& result) {
  const BenchCase& bench_case = options.bench_case;
  std::string text = fmt::format("{:<10}{}\n", "case", FormatParameters(options, result));
  text += FormatPhase("write", result.total.write, bench_case.write_operation,
                      bench_case.workload == Workload::kSequentialFiles);
  text += FormatPhase("read", result.total.read, bench_case.read_operation, false);
  for (size_t index = 0; index < result.total.intervals.size(); ++index) {
    const PhaseResult& interval = result.total.intervals[index];
    text += fmt::format("{:<10}{}: {:.0f} files/s; {}\n", "interval", index,
                        GetRate(interval.file_count, interval.seconds),
                        FormatLatency(interval.latency));
  }
  for (const auto& [name, statistics] : result.total.calls) {
    text += fmt::format("{:<10}{}: {} calls in {:.1f} s; {}\n", "call", name,
                        statistics.latency.CountSamples(), statistics.total_seconds,
                        FormatLatency(statistics.latency));
  }
  if (!options.server_pids.empty()) {
    text +=
        fmt::format("{:<10}{:.3f} ms of CPU time per file\n", "servers",
                    GetServerCpuMsPerFile(bench_case.is_read_phase_primary ? result.total.read
                                                                           : result.total.write));
  }
  for (const ConsumerResult& consumer : result.consumers) {
    text += fmt::format("{:<10}{} records, {} tasks matched; lag: {}\n", "consumer",
                        consumer.record_count, consumer.verified_task_count,
                        FormatLatency(consumer.lag));
  }
  const Failures failures = result.CollectFailures();
  return text + fmt::format("{:<10}{} errors, {} verification failures\n", "result",
                            failures.error_count, failures.verify_failure_count);
}

std::string FormatJsonReport(const BenchOptions& options, const BenchResult& result) {
  const PartResult& total = result.total;
  const Failures failures = result.CollectFailures();
  Json report = DescribePhase(options.bench_case.is_read_phase_primary ? total.read : total.write);
  // A stall in either phase shows at the top level.
  report["max_ms"] =
      std::max(GetQuantileMs(total.write.latency, 1), GetQuantileMs(total.read.latency, 1));
  report.update({{"error_count", failures.error_count},
                 {"no_space_count", failures.no_space_count},
                 {"verify_failure_count", failures.verify_failure_count},
                 {"abandoned_task_count", failures.abandoned_task_count},
                 {"client_count", total.client_count},
                 {"epochs_per_minute", result.epochs_per_minute},
                 {"parameters", DescribeParameters(options)},
                 {"write", DescribePhase(total.write)},
                 {"read", DescribePhase(total.read)},
                 {"consumers", Json::array()}});
  if (options.should_time_calls) report.update(DescribeCalls(total));
  for (const PhaseResult& interval : total.intervals)
    report["intervals"].push_back(DescribePhase(interval));
  for (const ConsumerResult& consumer : result.consumers) {
    report["consumers"].push_back({{"record_count", consumer.record_count},
                                   {"verified_task_count", consumer.verified_task_count},
                                   {"verify_failure_count", consumer.failures.verify_failure_count},
                                   {"lag", DescribeLatency(consumer.lag)}});
  }
  return report.dump(2) + "\n";
}

}  // namespace epochfs::bench
