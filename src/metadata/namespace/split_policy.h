#pragma once

#include <optional>
#include <set>
#include <span>
#include <vector>

#include "metadata/namespace/directory_placement.h"
#include "metadata/namespace/directory_splitter.h"

namespace epochfs {

// Decides which partition to split, where and to which shard, from a bounded sample of each
// window's requests. It keeps no state per directory. docs/namespace.md states the conditions.
class SplitPolicy {
 public:
  SplitPolicy(const ShardContext& context, InodeTable& inodes, DirectoryPlacement& placement,
              DirectorySplitter& splitter)
      : context_(context), inodes_(inodes), placement_(placement), splitter_(splitter) {}

  // Counts a request toward the load of `partition` and of this shard. An empty `name` stands for
  // one block of a listing.
  void CountRequest(InstanceId client_id, uint64_t partition, std::string_view name);

 private:
  struct Sample {
    InstanceId client_id;
    InodeId partition;
    std::optional<uint64_t> routing_key;
  };

  Task<> EvaluateWindows();
  // `is_busy` states that the load of `partition_id` has called for a split in two windows.
  Task<Status> SplitIfNeeded(InodeId partition_id, std::span<const Sample> samples, bool is_busy);
  Task<bool> IsOverloading(std::span<const Sample> samples, double requests_per_second);

  const ShardContext& context_;
  InodeTable& inodes_;
  DirectoryPlacement& placement_;
  DirectorySplitter& splitter_;
  uint64_t request_count_ = 0;  // In the current window.
  uint64_t sample_stride_ = 1;
  std::vector<Sample> samples_;
  TaskScope evaluation_;  // Runs only while requests arrive.
};

}  // namespace epochfs
