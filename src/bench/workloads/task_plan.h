// The definition of one task of the main job. Every choice follows from the run's seed and the
// task's id, so writers, verifiers and feed consumers compute the same plan independently.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/units.h"
#include "bench/workloads/file_content.h"

namespace epochfs::bench {

inline constexpr uint32_t kParentDirectoryCount = 256;
inline constexpr uint32_t kFilesPerTask = 8;
inline constexpr uint32_t kReferenceFileCount = 100;
inline constexpr uint64_t kReferenceFileSize = kMiB;
// Files up to this size are written in small calls, and their latency is reported.
inline constexpr uint64_t kMaxSmallFileSize = 64 * kKiB;

struct TaskId {
  uint32_t part_index = 0;
  uint64_t sequence = 0;  // From 0 within the part, without gaps.

  auto operator<=>(const TaskId&) const = default;
};

struct TaskPlan {
  TaskId id;
  // The name of the task directory, and the prefix of the file names. Unique across runs.
  std::string name;
  // nullopt: the files go into the shared output directory, and there is no task directory.
  std::optional<uint32_t> parent_index;
  uint32_t reference_index = 0;
  std::array<FilePlan, kFilesPerTask> files;
};

enum class NameKind : uint8_t { kDirectory, kTemporaryFile, kFinalFile };

// `file_index` is ignored for NameKind::kDirectory.
std::string FormatEntryName(const TaskPlan& plan, NameKind kind, uint32_t file_index);

struct ParsedName {
  TaskId task_id;
  NameKind kind = NameKind::kDirectory;
  uint32_t file_index = 0;
};

class TaskPlanner {
 public:
  TaskPlanner(uint64_t run_seed, double shared_directory_probability);

  TaskPlan PlanTask(TaskId id) const;
  // The inverse of FormatEntryName. Returns nullopt for a name that is not from this run.
  std::optional<ParsedName> ParseEntryName(std::string_view name) const;

 private:
  uint64_t run_seed_;
  double shared_directory_probability_;
  std::string name_prefix_;
};

}  // namespace epochfs::bench
