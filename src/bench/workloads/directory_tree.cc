#include "bench/workloads/directory_tree.h"

#include "bench/workloads/file_operations.h"
#include "bench/workloads/task_plan.h"

namespace epochfs::bench {
namespace {

constexpr size_t kConcurrency = 16;

std::string GetReferenceDirectoryPath(const BenchOptions& options) {
  return options.directory + "/reference";
}

}  // namespace

std::string GetParentPath(const BenchOptions& options, uint32_t parent_index) {
  return fmt::format("{}/{}", options.directory, parent_index);
}

std::string GetSharedDirectoryPath(const BenchOptions& options) {
  return options.directory + "/shared";
}

std::string GetReferencePath(const BenchOptions& options, uint32_t reference_index) {
  return fmt::format("{}/{}", GetReferenceDirectoryPath(options), reference_index);
}

FilePlan PlanReferenceFile(uint64_t run_seed, uint32_t reference_index) {
  return {kReferenceFileSize, GetRandomWord(~run_seed, reference_index)};
}

Task<> DirectoryTree::Create() {
  const BenchOptions& options = context_.options;
  context_.StartStep("preparing");
  if (!context_.result.failures.Check(co_await CreateDirectory(options.directory, root_paths_))) {
    co_return;
  }
  std::vector paths = {GetSharedDirectoryPath(options), GetReferenceDirectoryPath(options)};
  for (uint32_t index = 0; index < kParentDirectoryCount; ++index) {
    paths.push_back(GetParentPath(options, index));
  }
  co_await context_.RunConcurrently(paths.size(), kConcurrency, [&](size_t index) {
    return CreateDirectory(paths[index], directory_paths_);
  });
  if (options.bench_case.workload != Workload::kMainJob) co_return;
  co_await context_.RunConcurrently(kReferenceFileCount, kConcurrency,
                                    [&](size_t index) { return CreateReferenceFile(index); });
}

Task<> DirectoryTree::Remove() {
  context_.StartStep("cleaning up");
  co_await RemovePaths(file_paths_, &FileSystem::RemoveFile);
  co_await RemovePaths(directory_paths_, &FileSystem::RemoveDirectory);
  co_await RemovePaths(root_paths_, &FileSystem::RemoveDirectory);
}

Task<Status> DirectoryTree::CreateDirectory(std::string path,
                                            std::vector<std::string>& created_paths) {
  const Status status = co_await context_.backend.RunJob(
      0, [&](FileSystem& file_system) { return file_system.MakeDirectory(path); });
  if (status) created_paths.push_back(path);
  ++context_.step_item_count;
  co_return IgnoreErrorCode(status, ErrorCode::kAlreadyExists);
}

Task<Status> DirectoryTree::CreateReferenceFile(uint32_t reference_index) {
  const std::string path = GetReferencePath(context_.options, reference_index);
  const Status status = co_await context_.backend.RunJob(0, [&](FileSystem& file_system) {
    return WriteFile(file_system, path, PlanReferenceFile(context_.seed, reference_index),
                     kReferenceFileSize, context_.options.should_fsync);
  });
  if (!HasErrorCode(status, ErrorCode::kAlreadyExists)) file_paths_.push_back(path);
  ++context_.step_item_count;
  co_return status;
}

Task<> DirectoryTree::RemovePaths(const std::vector<std::string>& paths,
                                  Task<Status> (FileSystem::*remove)(const std::string&)) {
  co_await context_.RunConcurrently(paths.size(), kConcurrency, [&](size_t index) -> Task<Status> {
    const Status status = co_await context_.backend.RunJob(
        0, [&](FileSystem& file_system) { return (file_system.*remove)(paths[index]); });
    ++context_.step_item_count;
    co_return IgnoreErrorCode(status, ErrorCode::kNotFound);
  });
}

}  // namespace epochfs::bench
