// The directories and reference files that all parts of a run share.
#pragma once

#include <string>
#include <vector>

#include "bench/run_context.h"
#include "bench/workloads/file_content.h"

namespace epochfs::bench {

std::string GetParentPath(const BenchOptions& options, uint32_t parent_index);
std::string GetSharedDirectoryPath(const BenchOptions& options);
std::string GetReferencePath(const BenchOptions& options, uint32_t reference_index);
FilePlan PlanReferenceFile(uint64_t run_seed, uint32_t reference_index);

// Directories that already exist are used and kept, so that an administrator can prepare them, for
// example by pinning the parents to another file system's metadata servers.
class DirectoryTree {
 public:
  explicit DirectoryTree(RunContext& context) : context_(context) {}

  // Failures are counted in the context's result.
  Task<> Create();
  // Removes what Create created.
  Task<> Remove();

 private:
  Task<Status> CreateDirectory(std::string path, std::vector<std::string>& created_paths);
  Task<Status> CreateReferenceFile(uint32_t reference_index);
  Task<> RemovePaths(const std::vector<std::string>& paths,
                     Task<Status> (FileSystem::*remove)(const std::string&));

  RunContext& context_;
  std::vector<std::string> root_paths_;  // At most one.
  std::vector<std::string> directory_paths_;
  std::vector<std::string> file_paths_;
};

}  // namespace epochfs::bench
