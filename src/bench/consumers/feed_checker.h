#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <span>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "bench/results/bench_result.h"
#include "bench/workloads/task_plan.h"

namespace epochfs::bench {

// The fields of a feed record that the main job determines.
struct ObservedChange {
  enum class Type : uint8_t { kOther, kMkdir, kCreate, kWrite, kRename, kUnlink, kRmdir };

  ShardId shard_id{};
  uint64_t record_number = 0;
  Type type = Type::kOther;
  InodeId inode_id{};
  InodeId parent_id{};
  std::string_view name;
  InodeId new_parent_id{};
  std::string_view new_name;
  uint64_t size = 0;
};

// Checks one consumer's records against the operations of the main job. It ignores the records of
// other applications, and accepts any interleaving of shards. Its memory grows with the tasks that
// are not deleted yet, plus one bit per task.
//
// A task must yield exactly one mkdir and one rmdir, unless it uses the shared directory. Each of
// its files must yield one create, one rename and one unlink, in that order and in the task's
// directory, and at least one write before the unlink, the last of which has the planned size.
class FeedChecker {
 public:
  explicit FeedChecker(TaskPlanner planner) : planner_(std::move(planner)) {}

  // Fails with kCorrupt if `change` cannot follow the earlier ones.
  Status CheckChange(const ObservedChange& change);
  // Call after the last record. Counts each task of `histories`, which is indexed by part, as
  // verified or as a failure in `result`.
  void CheckCompleteness(std::span<const TaskHistory> histories, ConsumerResult& result) const;

 private:
  using Type = ObservedChange::Type;

  struct FileState {
    Type last_name_change = Type::kOther;
    InodeId inode_id{};
  };
  struct TaskState {
    TaskPlan plan;
    InodeId directory_id{};
    bool has_mkdir = false;
    bool has_rmdir = false;
    uint32_t unlinked_file_count = 0;
    std::array<FileState, kFilesPerTask> files;
  };

  Status CheckNameChange(const ObservedChange& change, const ParsedName& name);
  static Status CheckDirectoryChange(const ObservedChange& change, TaskState& task);
  Status CheckFileChange(const ObservedChange& change, const ParsedName& name, TaskState& task);
  bool IsComplete(TaskId task_id) const;

  TaskPlanner planner_;
  absl::flat_hash_map<ShardId, uint64_t> last_record_numbers_;
  absl::flat_hash_map<InodeId, uint64_t> written_sizes_;  // Of the files that exist.
  std::map<TaskId, TaskState> incomplete_tasks_;
  // Bit `sequence % 64` of the entry {part_index, sequence / 64} marks a complete task.
  std::map<TaskId, uint64_t> complete_task_bits_;
  uint64_t complete_task_count_ = 0;
};

}  // namespace epochfs::bench
