#pragma once

#include <map>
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
  // one block of a listing. mkdir and rmdir are no file changes: in a split directory, each stat
  // may delay them, so they must not cause an early split.
  void CountRequest(InstanceId client_id, uint64_t partition, std::string_view name,
                    bool is_file_change = false);

 private:
  struct Sample {
    InstanceId client_id;
    InodeId partition;
    std::optional<uint64_t> routing_key;
    bool is_file_change;
  };

  // Consecutive windows in which a partition had too much of the cluster's load.
  struct Overload {
    int high_rate_count = 0;          // Of the latest ones, those with min_requests_per_second.
    std::set<InstanceId> writer_ids;  // At most kMinWriterCount.
  };

  Task<> EvaluateWindows();
  // Adds a window to `overload`, and returns whether its load calls for a split.
  bool ExtendOverload(Overload& overload, std::span<const Sample> samples,
                      double requests_per_second) const;
  // `is_busy` is the result of ExtendOverload.
  Task<Status> SplitIfNeeded(InodeId partition_id, std::span<const Sample> samples, bool is_busy);
  static bool HasClients(std::span<const Sample> samples, size_t min_client_count);
  // The rates are those of the partition and of the whole shard in the last window.
  Task<bool> IsOverloading(std::span<const Sample> samples, double requests_per_second,
                           double shard_requests_per_second);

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
