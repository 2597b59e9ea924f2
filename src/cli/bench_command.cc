// `epochfs bench`.
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/size.h"
#include "bench/bench.h"
#include "bench/results/report.h"
#include "cli/commands.h"

namespace epochfs {
namespace {

using bench::BenchOptions;

constexpr uint64_t kMaxSizeOption = 64 * kMiB;
constexpr int kMaxIntervalCount = 1000;
constexpr double kMaxSeconds = 1e7;

struct BenchArguments {
  BenchOptions options;
  std::string case_name{options.bench_case.name};
  std::vector<std::string> server_pids;
  bool is_json = false;
};

Status ValidateOptions(const BenchOptions& options) {
  const auto reject = [](std::string_view message) {
    return MakeError(ErrorCode::kInvalidArgument, "{}", message);
  };
  if (options.part_index >= options.part_count) return reject("--part must be less than --parts");
  if (options.directory.starts_with('/')) return reject("--directory must be a relative path");
  if (options.part_count > 1 && options.directory.empty()) {
    return reject("--parts requires the same new --directory for every part");
  }
  if (options.is_first_part_idle &&
      (options.part_count == 1 || options.bench_case.workload != bench::Workload::kMainJob)) {
    return reject("--idle-first-part requires --case main and at least 2 --parts");
  }
  if (options.ramp_seconds > 0 && options.files_per_second == 0) {
    return reject("--ramp requires --rate");
  }
  if (options.drain_timeout_seconds > 0 && options.files_per_second == 0) {
    return reject("--drain-timeout requires --rate");
  }
  if (options.should_alternate_epochs &&
      (options.interval_seconds == 0 || options.epochs_per_minute == 0)) {
    return reject("--alternate-epochs requires --interval and --epochs-per-minute");
  }
  if (options.bench_case.workload == bench::Workload::kMainJob) {
    if (options.size_bytes != 0 || options.max_total_bytes != BenchOptions().max_total_bytes) {
      return reject("--size and --max-bytes do not apply to --case main");
    }
    if (options.interval_seconds > 0 &&
        options.seconds / options.interval_seconds > kMaxIntervalCount) {
      return reject(
          fmt::format("--seconds must be at most {} times --interval", kMaxIntervalCount));
    }
    return {};
  }
  if (options.files_per_second > 0 || options.warmup_seconds > 0 || options.interval_seconds > 0 ||
      options.is_shared_directory_disabled || options.is_only_shared_directory ||
      options.is_shared_listing_disabled) {
    return reject("--rate, --warmup, --interval and --*-shared-* apply only to --case main");
  }
  if (options.size_bytes > std::min(kMaxSizeOption, options.max_total_bytes)) {
    return reject("--size must not exceed --max-bytes or " + FormatExactSize(kMaxSizeOption));
  }
  return {};
}

// Fills in the defaults that depend on other options.
Result<BenchOptions> ResolveOptions(Runtime& runtime, const BenchArguments& arguments) {
  BenchOptions options = arguments.options;
  options.bench_case =
      *std::ranges::find(bench::kBenchCases, arguments.case_name, &bench::BenchCase::name);
  if (options.size_bytes == 0) options.size_bytes = options.bench_case.default_size_bytes;
  RETURN_IF_ERROR(ValidateOptions(options));
  for (const std::string& text : arguments.server_pids) {
    if (pid_t& pid = options.server_pids.emplace_back();
        !absl::SimpleAtoi(text, &pid) || pid <= 0) {
      return MakeError(ErrorCode::kInvalidArgument, "--server-pids has the invalid pid {:?}", text);
    }
  }
  if (options.concurrency == 0) options.concurrency = options.bench_case.default_concurrency;
  if (options.thread_count == 0) {
    options.thread_count = std::clamp(std::thread::hardware_concurrency() / 2, 1U, 8U);
  }
  if (options.directory.empty()) {
    options.directory = fmt::format("epochfs-bench-{:08x}", runtime.GetRandom(UINT32_MAX));
  }
  return options;
}

Task<Status> RunBenchCommand(SystemRuntime& runtime, const BenchArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const BenchOptions options, ResolveOptions(runtime, arguments));
  if (options.mount_points.size() == 1 || options.client_count == 1) {
    fmt::print(stderr, "Warning: with one client, each file is verified by its own writer.\n");
  }
  CO_ASSIGN_OR_RETURN(const bench::BenchResult result, co_await bench::RunBench(runtime, options));
  fmt::print("{}", arguments.is_json ? FormatJsonReport(options, result)
                                     : FormatTextReport(options, result));
  const bench::Failures failures = result.CollectFailures();
  if (failures.empty()) co_return {};
  co_return MakeError(ErrorCode::kIo, "{} errors and {} verification failures, including:\n  {}",
                      failures.error_count, failures.verify_failure_count,
                      fmt::join(failures.messages, "\n  "));
}

void AddClientOptions(Command command, BenchOptions& options) {
  command.AddOptionalConfigOption(&options.config_path);
  const Option mounts = command.AddOption("--mounts", &options.mount_points,
                                          "Mount points of any file system, comma-separated");
  command.AddOption("--clients", &options.client_count, "Library clients, instead of mounts")
      .SetRange(1, 100'000)
      .SetExclusiveWith(mounts);
  command
      .AddOption("--threads", &options.thread_count,
                 "Event loops for the library clients (default: half the cores, at most 8)")
      .SetRange(1, 256)
      .SetExclusiveWith(mounts);
  command
      .AddFlag("--private-connections", &options.has_private_connections,
               "Give each library client its own connections, instead of each event loop")
      .SetExclusiveWith(mounts);
  command.AddOption("--directory", &options.directory,
                    "Where to work, relative to the root (default: a new directory)");
  command.AddFlag("--fsync", &options.should_fsync,
                  "Call fsync before close, which other file systems need for durability");
  command.AddOption("--parts", &options.part_count, "Processes that run this benchmark together")
      .SetRange(1, 10'000);
  command.AddOption("--part", &options.part_index,
                    "This process's index; part 0 runs the consumers and reports the sum");
  command.AddFlag("--idle-first-part", &options.is_first_part_idle,
                  "Run no tasks of the main job in part 0, only its consumers");
  command.AddFlag("--time-calls", &options.should_time_calls,
                  "Report the main job's latency by type of call, and its slowest calls");
}

void AddLoadOptions(Command command, BenchOptions& options) {
  command.AddOption("--seconds", &options.seconds, "The measured duration")
      .SetRange(0.01, kMaxSeconds);
  command.AddOption("--warmup", &options.warmup_seconds, "Unmeasured seconds before that")
      .SetRange(0, kMaxSeconds);
  command
      .AddOption("--drain-timeout", &options.drain_timeout_seconds,
                 "Seconds after the last arrival at which unfinished tasks fail the run")
      .SetRange(0, kMaxSeconds);
  command
      .AddOption("--ramp", &options.ramp_seconds,
                 "Seconds from the start in which arrivals rise to --rate")
      .SetRange(0, kMaxSeconds);
  command
      .AddOption("--interval", &options.interval_seconds,
                 "Also report each period of this many seconds")
      .SetRange(0.01, kMaxSeconds);
  const Option rate = command
                          .AddOption("--rate", &options.files_per_second,
                                     "Arrivals in files/s, over all parts (default: saturate)")
                          .SetRange(1, 1e7);
  command
      .AddOption("--concurrency", &options.concurrency,
                 "Tasks or workers that saturate (default: depends on the case)")
      .SetRange(1, 100'000)
      .SetExclusiveWith(rate);
  command.AddOption("--epochs-per-minute", &options.epochs_per_minute, "Map epochs to commit")
      .SetRange(0, 1e6);
  command.AddFlag("--alternate-epochs", &options.should_alternate_epochs,
                  "Commit epochs only in every second --interval");
  command.AddOption("--consumers", &options.consumer_count, "Feed consumers of the main job")
      .SetRange(0, 16);
  const Option no_shared_directory =
      command.AddFlag("--no-shared-directory", &options.is_shared_directory_disabled,
                      "Give every task a directory of its own");
  command
      .AddFlag("--only-shared-directory", &options.is_only_shared_directory,
               "Run every task in the shared output directory")
      .SetExclusiveWith(no_shared_directory);
  command.AddFlag("--no-shared-listing", &options.is_shared_listing_disabled,
                  "Do not list the shared output directory");
  command.AddSizeOption("--size", &options.size_bytes,
                        "Bytes per file, or per call for appends and streams");
  command.AddSizeOption("--max-bytes", &options.max_total_bytes,
                        "Ends the write phase of the cases other than main");
}

}  // namespace

BenchOptions& AddBenchCommand(Command root) {
  Command command =
      root.AddCommand("bench", "Run a verified workload on EpochFS or on any mounted file system",
                      "epochfs bench --clients 200 --seconds 60 --rate 2000");
  BenchArguments& arguments = command.SetHandler(RunBenchCommand);
  std::vector<std::string> case_names(bench::kBenchCases.size());
  std::ranges::transform(bench::kBenchCases, case_names.begin(), &bench::BenchCase::name);
  command.AddOption("--case", &arguments.case_name, "The workload").SetChoices(case_names);
  AddClientOptions(command, arguments.options);
  AddLoadOptions(command, arguments.options);
  command.AddOption("--server-pids", &arguments.server_pids,
                    "Local processes whose CPU time per file is reported, comma-separated");
  command.AddJsonFlag(&arguments.is_json);
  return arguments.options;
}

}  // namespace epochfs
