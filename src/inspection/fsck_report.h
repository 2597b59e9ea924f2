#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"

namespace epochfs {

// The progress and the result of a file system check.
struct FsckReport {
  static constexpr size_t kMaxListedProblemCount = 1000;

  template <typename... Args>
  void AddProblem(fmt::format_string<Args...> format, Args&&... args) {
    if (++problem_count <= kMaxListedProblemCount) {
      problems.push_back(fmt::format(format, std::forward<Args>(args)...));
    }
  }

  uint64_t inode_count = 0;
  uint64_t entry_count = 0;
  uint64_t extent_count = 0;
  // The metadata and the segments that only snapshots have.
  uint64_t undo_row_count = 0;
  uint64_t retained_segment_count = 0;
  uint64_t verified_replica_bytes = 0;
  // Inodes that a client changed while they were being checked, so that a check was inconclusive.
  uint64_t changed_inode_count = 0;
  // Replicas that repair or rebalancing has yet to copy from an intact one.
  uint64_t pending_replica_count = 0;
  uint64_t problem_count = 0;
  std::vector<std::string> problems;
  // The inodes, existing or not, with a problem of their names. See link_repairer.h.
  std::set<InodeId> mislinked_inodes;
  // The shards whose usage by user is wrong. See user_totals.h.
  std::set<ShardId> miscounted_shards;
};

}  // namespace epochfs
