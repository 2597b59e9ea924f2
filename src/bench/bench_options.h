#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/units.h"
#include "bench/backends/posix_file_system.h"

namespace epochfs::bench {

enum class Workload : uint8_t {
  kMainJob,
  kSmallFiles,      // Each worker writes many files of `size_bytes`.
  kSequentialFiles  // Each worker writes one file, in calls of `size_bytes`.
};

struct BenchCase {
  std::string_view name;
  Workload workload;
  uint32_t default_concurrency;
  uint64_t default_size_bytes = 0;
  bool has_single_directory = false;
  bool has_temporary_names = true;
  bool are_temporary_names_random = false;  // As from mkstemp, unrelated to the final names.
  bool is_each_write_synced = false;        // Otherwise `should_fsync` applies once, before close.
  bool is_read_phase_primary = false;
  std::string_view write_operation = "create to rename";  // What one latency sample covers.
  std::string_view read_operation = "open to close";
};

inline constexpr std::array<BenchCase, 8> kBenchCases = {{
    {.name = "main",
     .workload = Workload::kMainJob,
     .default_concurrency = 128,
     .write_operation = "create to close, up to 64 KiB",
     .read_operation = "verification of a task"},
    {.name = "private-directories",
     .workload = Workload::kSmallFiles,
     .default_concurrency = 256,
     .default_size_bytes = 16 * kKiB},
    {.name = "shared-directory",
     .workload = Workload::kSmallFiles,
     .default_concurrency = 64,
     .default_size_bytes = 16 * kKiB,
     .has_single_directory = true},
    {.name = "mkstemp",
     .workload = Workload::kSmallFiles,
     .default_concurrency = 64,
     .default_size_bytes = 16 * kKiB,
     .has_single_directory = true,
     .are_temporary_names_random = true},
    {.name = "creates",
     .workload = Workload::kSmallFiles,
     .default_concurrency = 512,
     .has_single_directory = true,
     .has_temporary_names = false,
     .write_operation = "create to close"},
    {.name = "small-reads",
     .workload = Workload::kSmallFiles,
     .default_concurrency = 256,
     .default_size_bytes = 16 * kKiB,
     .is_read_phase_primary = true},
    {.name = "appends",
     .workload = Workload::kSequentialFiles,
     .default_concurrency = 1,
     .default_size_bytes = 4 * kKiB,
     .is_each_write_synced = true,
     .write_operation = "one durable append"},
    {.name = "streams",
     .workload = Workload::kSequentialFiles,
     .default_concurrency = 8,
     .default_size_bytes = kMiB,
     .write_operation = "one write"},
}};

struct BenchOptions {
  // Returns the probability that a task of the main job uses the shared output directory.
  double GetSharedDirectoryProbability() const {
    if (is_shared_directory_disabled) return 0;
    return is_only_shared_directory ? 1 : 0.1;
  }

  BenchCase bench_case = kBenchCases.front();
  std::string config_path;                // Needed only for EpochFS.
  std::vector<std::string> mount_points;  // If empty, `client_count` library clients are used.
  MountOpener open_mount = OpenPosixFileSystem;
  uint32_t client_count = 8;
  uint32_t thread_count = 0;             // Event loops for the library clients.
  bool has_private_connections = false;  // For each library client, as on a host of its own.
  std::string directory;                 // Relative to the root of the file system.

  double seconds = 20;
  uint32_t concurrency = 0;  // Tasks in flight or workers; ignored with `files_per_second`.
  bool should_fsync = false;
  uint32_t epochs_per_minute = 0;
  std::vector<pid_t> server_pids;  // Local processes whose CPU time is reported.

  // Several processes, usually on different hosts, each run one part of the same benchmark.
  uint32_t part_index = 0;
  uint32_t part_count = 1;

  // The main job only.
  double files_per_second = 0;  // The arrival rate of all parts together; 0 saturates.
  double warmup_seconds = 0;
  double ramp_seconds = 0;  // The start of the warm-up, in which the arrival rate rises linearly.
  // If positive, the tasks that still run this long after the last arrival are abandoned.
  double drain_timeout_seconds = 0;
  double interval_seconds = 0;  // If positive, each such part of `seconds` is also reported.
  bool should_alternate_epochs = false;  // Commits no epochs in the intervals 0, 2, 4 and so on.
  bool should_time_calls = false;        // Also reports the duration of each type of call.
  uint32_t consumer_count = 3;
  bool is_first_part_idle = false;  // It runs no tasks, so the consumers have a host of their own.
  bool is_shared_directory_disabled = false;
  // Gives the shared directory's shard the load that it has at ten times the rate.
  bool is_only_shared_directory = false;
  // Listing the shared directory costs time in proportion to the square of the rate, but it belongs
  // to the job. Disable it only to profile the rest; see journal/benchmark-method.md.
  bool is_shared_listing_disabled = false;

  // The other cases only.
  uint64_t size_bytes = 0;
  uint64_t max_total_bytes = 3 * kGiB;  // Ends the write phase before `seconds`.
};

}  // namespace epochfs::bench
