#include "bench/consumers/feed_checker.h"

#include <set>

namespace epochfs::bench {
namespace {

constexpr uint64_t kBitsPerWord = 64;

TaskId GetWordKey(TaskId task_id) { return {task_id.part_index, task_id.sequence / kBitsPerWord}; }
uint64_t GetBitMask(TaskId task_id) { return uint64_t{1} << task_id.sequence % kBitsPerWord; }

}  // namespace

Status FeedChecker::CheckChange(const ObservedChange& change) {
  Status status;
  if (change.type == Type::kWrite) {
    const auto file = written_sizes_.find(change.inode_id);
    if (file != written_sizes_.end()) file->second = change.size;
  } else if (change.type != Type::kOther) {
    const std::optional<ParsedName> name = planner_.ParseEntryName(change.name);
    if (name) status = CheckNameChange(change, *name);
  }
  const uint64_t previous_number =
      std::exchange(last_record_numbers_[change.shard_id], change.record_number);
  if (previous_number != 0 && change.record_number != previous_number + 1) {
    status = MakeError(ErrorCode::kCorrupt, "expected record={}", previous_number + 1);
  }
  if (status) return {};
  return MakeError(ErrorCode::kCorrupt, "feed shard={} record={} name={:?}: {}", change.shard_id,
                   change.record_number, change.name, status.error().message);
}

void FeedChecker::CheckCompleteness(std::span<const TaskHistory> histories,
                                    ConsumerResult& result) const {
  uint64_t unexplained_task_count = complete_task_count_ + incomplete_tasks_.size();
  for (uint32_t part_index = 0; part_index < histories.size(); ++part_index) {
    const TaskHistory& history = histories[part_index];
    const std::set failed_sequences(history.failed_sequences.begin(),
                                    history.failed_sequences.end());
    for (TaskId id{part_index}; id.sequence < history.started_count; ++id.sequence) {
      if (IsComplete(id) || incomplete_tasks_.contains(id)) --unexplained_task_count;
      if (IsComplete(id)) {
        ++result.verified_task_count;
      } else if (!failed_sequences.contains(id.sequence)) {
        result.failures.Check(MakeError(ErrorCode::kCorrupt,
                                        "the feed lacks a name change or a final write of task {}",
                                        planner_.PlanTask(id).name));
      }
    }
  }
  if (unexplained_task_count > 0) {
    result.failures.Check(MakeError(ErrorCode::kCorrupt,
                                    "the feed has records of {} tasks that never ran",
                                    unexplained_task_count));
  }
}

Status FeedChecker::CheckNameChange(const ObservedChange& change, const ParsedName& name) {
  if (IsComplete(name.task_id)) return MakeError(ErrorCode::kCorrupt, "the task was deleted");
  const auto [entry, is_new] = incomplete_tasks_.try_emplace(name.task_id);
  TaskState& task = entry->second;
  if (is_new) task.plan = planner_.PlanTask(name.task_id);

  const bool is_directory = name.kind == NameKind::kDirectory;
  const InodeId directory_id = is_directory ? change.inode_id : change.parent_id;
  if (is_new) task.directory_id = directory_id;
  if (directory_id != task.directory_id) {
    return MakeError(ErrorCode::kCorrupt, "directory inode={}, but another record has {}",
                     directory_id, task.directory_id);
  }
  RETURN_IF_ERROR(is_directory ? CheckDirectoryChange(change, task)
                               : CheckFileChange(change, name, task));

  if (task.unlinked_file_count == kFilesPerTask &&
      (!task.plan.parent_index || (task.has_mkdir && task.has_rmdir))) {
    complete_task_bits_[GetWordKey(name.task_id)] |= GetBitMask(name.task_id);
    ++complete_task_count_;
    incomplete_tasks_.erase(entry);
  }
  return {};
}

Status FeedChecker::CheckDirectoryChange(const ObservedChange& change, TaskState& task) {
  // Different shards may emit the two records, so either may arrive first.
  bool& is_seen = change.type == Type::kMkdir ? task.has_mkdir : task.has_rmdir;
  if (!task.plan.parent_index || (change.type != Type::kMkdir && change.type != Type::kRmdir) ||
      std::exchange(is_seen, true)) {
    return MakeError(ErrorCode::kCorrupt, "a repeated or unexpected change of a task directory");
  }
  return {};
}

Status FeedChecker::CheckFileChange(const ObservedChange& change, const ParsedName& name,
                                    TaskState& task) {
  FileState& file = task.files[name.file_index];
  const Type previous_type = std::exchange(file.last_name_change, change.type);
  const bool is_final_name = name.kind == NameKind::kFinalFile;
  if (change.type == Type::kCreate && previous_type == Type::kOther && !is_final_name) {
    file.inode_id = change.inode_id;
    written_sizes_[file.inode_id] = 0;
    return {};
  }
  if (change.inode_id != file.inode_id ||
      previous_type != (is_final_name ? Type::kRename : Type::kCreate)) {
    return MakeError(ErrorCode::kCorrupt, "earlier records do not give this name to inode={}",
                     change.inode_id);
  }
  if (change.type == Type::kUnlink) {
    // Only a failed task deletes a file that is short or was not renamed. It stays incomplete.
    if (is_final_name && written_sizes_[file.inode_id] == task.plan.files[name.file_index].size) {
      ++task.unlinked_file_count;
    }
    written_sizes_.erase(file.inode_id);
    return {};
  }
  if (change.type == Type::kRename && !is_final_name && change.new_parent_id == change.parent_id &&
      change.new_name == FormatEntryName(task.plan, NameKind::kFinalFile, name.file_index)) {
    return {};
  }
  return MakeError(ErrorCode::kCorrupt, "a repeated or unexpected change of inode={}",
                   change.inode_id);
}

bool FeedChecker::IsComplete(TaskId task_id) const {
  const auto word = complete_task_bits_.find(GetWordKey(task_id));
  return word != complete_task_bits_.end() && (word->second & GetBitMask(task_id)) != 0;
}

}  // namespace epochfs::bench
