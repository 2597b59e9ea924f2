#include "bench/workloads/pipeline_task.h"

#include <fmt/format.h>

#include <algorithm>

#include "bench/workloads/directory_tree.h"
#include "bench/workloads/file_operations.h"

namespace epochfs::bench {
namespace {

constexpr size_t kSmallFileWriteSize = 8 * kKiB;
constexpr size_t kLargeFileWriteSize = 128 * kKiB;
constexpr uint32_t kLookupsPerFile = 10;
constexpr uint32_t kLookupsPerMissingName = 4;

}  // namespace

PipelineTask::PipelineTask(const BenchOptions& options, uint64_t run_seed, TaskPlan plan,
                           TimePoint deadline)
    : options_(options),
      run_seed_(run_seed),
      plan_(std::move(plan)),
      directory_path_(plan_.parent_index
                          ? GetParentPath(options, *plan_.parent_index) + "/" + plan_.name
                          : GetSharedDirectoryPath(options)),
      deadline_(deadline) {}

Task<Status> PipelineTask::Produce(FileSystem& file_system, TimePoint arrival_time) {
  Duration start_delay = Clock::now() - arrival_time;
  CO_RETURN_IF_ERROR(CheckDeadline());
  if (plan_.parent_index) CO_RETURN_IF_ERROR(co_await file_system.MakeDirectory(directory_path_));
  for (uint32_t index = 0; index < kFilesPerTask; ++index) {
    CO_RETURN_IF_ERROR(CheckDeadline());
    const std::string temporary_path = GetFilePath(NameKind::kTemporaryFile, index);
    const bool is_small = plan_.files[index].size <= kMaxSmallFileSize;
    const TimePoint create_time = Clock::now();
    CO_RETURN_IF_ERROR(co_await WriteFile(file_system, temporary_path, plan_.files[index],
                                          is_small ? kSmallFileWriteSize : kLargeFileWriteSize,
                                          options_.should_fsync));
    if (is_small) {
      small_file_latencies_.push_back(Clock::now() - create_time + std::exchange(start_delay, {}));
    }
    CO_RETURN_IF_ERROR(
        co_await file_system.Rename(temporary_path, GetFilePath(NameKind::kFinalFile, index)));
  }
  is_produced_ = true;
  co_return {};
}

Task<Status> PipelineTask::Verify(FileSystem& file_system) {
  CO_RETURN_IF_ERROR(CheckDeadline());
  if (plan_.parent_index || !options_.is_shared_listing_disabled) {
    CO_RETURN_IF_ERROR(co_await VerifyListing(file_system));
  }
  for (uint32_t index = 0; index < kFilesPerTask; ++index) {
    CO_RETURN_IF_ERROR(CheckDeadline());
    CO_RETURN_IF_ERROR(co_await VerifyLookups(file_system, index));
    CO_RETURN_IF_ERROR(co_await VerifyFile(file_system, GetFilePath(NameKind::kFinalFile, index),
                                           plan_.files[index]));
  }
  co_return co_await VerifyFile(file_system, GetReferencePath(options_, plan_.reference_index),
                                PlanReferenceFile(run_seed_, plan_.reference_index));
}

Task<Status> PipelineTask::Delete(FileSystem& file_system) const {
  const auto check_removal = [&](const Status& status) {
    return is_produced_ ? RequireExistence(status) : IgnoreErrorCode(status, ErrorCode::kNotFound);
  };
  for (uint32_t index = 0; index < kFilesPerTask; ++index) {
    for (const NameKind kind : {NameKind::kTemporaryFile, NameKind::kFinalFile}) {
      if (kind == NameKind::kTemporaryFile && is_produced_) continue;
      CO_RETURN_IF_ERROR(check_removal(co_await file_system.RemoveFile(GetFilePath(kind, index))));
    }
  }
  if (!plan_.parent_index) co_return {};
  co_return check_removal(co_await file_system.RemoveDirectory(directory_path_));
}

Status PipelineTask::CheckDeadline() {
  is_abandoned_ = Clock::now() > deadline_;
  if (!is_abandoned_) return {};
  return MakeError(ErrorCode::kBusy,
                   "rate={} is not sustainable: tasks still ran {} s after the last arrival; the "
                   "directory {:?} remains",
                   options_.files_per_second, options_.drain_timeout_seconds, options_.directory);
}

std::string PipelineTask::GetFilePath(NameKind kind, uint32_t file_index) const {
  return directory_path_ + "/" + FormatEntryName(plan_, kind, file_index);
}

Task<Status> PipelineTask::VerifyListing(FileSystem& file_system) const {
  // In the shared directory, the names of other tasks come and go.
  const std::string name_prefix = plan_.parent_index ? "" : plan_.name + ".";
  std::vector<std::string> names;
  const FileSystem::NameVisitor collect_name = [&](std::string_view name) {
    if (name.starts_with(name_prefix)) names.emplace_back(name);
  };
  CO_RETURN_IF_ERROR(
      RequireExistence(co_await file_system.ListDirectory(directory_path_, collect_name)));
  std::ranges::sort(names);

  std::vector<std::string> expected_names(kFilesPerTask);
  for (uint32_t index = 0; index < kFilesPerTask; ++index) {
    expected_names[index] = FormatEntryName(plan_, NameKind::kFinalFile, index);
  }
  if (names == expected_names) co_return {};
  co_return MakeError(ErrorCode::kCorrupt, "{}: listed [{}], expected [{}]", directory_path_,
                      fmt::join(names, " "), fmt::join(expected_names, " "));
}

Task<Status> PipelineTask::VerifyLookups(FileSystem& file_system, uint32_t file_index) const {
  const std::string path = GetFilePath(NameKind::kFinalFile, file_index);
  for (uint32_t index = 0; index < kLookupsPerFile; ++index) {
    if ((file_index * kLookupsPerFile + index + 1) % kLookupsPerMissingName == 0) {
      const std::string missing_path = fmt::format("{}.missing{}", path, index);
      const Result<uint64_t> size = co_await file_system.GetSize(missing_path);
      if (size) co_return MakeError(ErrorCode::kCorrupt, "{}: expected no such file", missing_path);
      if (size.error().code != ErrorCode::kNotFound) co_return std::unexpected(size.error());
      continue;
    }
    CO_ASSIGN_OR_RETURN(const uint64_t size, RequireExistence(co_await file_system.GetSize(path)));
    if (size != plan_.files[file_index].size) {
      co_return MakeError(ErrorCode::kCorrupt, "{}: stat returned size={}, expected {}", path, size,
                          plan_.files[file_index].size);
    }
  }
  co_return {};
}

}  // namespace epochfs::bench
