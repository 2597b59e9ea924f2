// How a split directory's names are divided among partitions. See journal/directory-split.md.
//
// The directory's inode is its first partition. Each other one is a directory inode without a name,
// so sessions, grants, locks and transactions need not know about splits. A partition lists only
// the splits that it made itself, and a name is routed down that tree. Splits only ever advance.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "proto/feed_record.pb.h"
#include "proto/inode.pb.h"
#include "runtime/task_scope.h"

namespace epochfs {

using DirectorySplits = google::protobuf::RepeatedPtrField<pb::DirectorySplit>;

// Returns a hash in whose order a temporary name is next to its final name, so that a split rarely
// separates them. Part of the disk format and of the protocol: a change needs new versions of both.
uint64_t ComputeRoutingKey(std::string_view name);

// Returns the partition to which one of `splits` has moved `name`, or 0.
InodeId FindReceivingPartition(const DirectorySplits& splits, std::string_view name);

inline bool IsInKeyRange(const pb::PartitionState& partition, uint64_t routing_key) {
  return partition.min_key() <= routing_key && routing_key <= partition.max_key();
}

inline bool BelongsToSplitDirectory(const pb::Attributes& attributes) {
  return attributes.split_count() > 0 || attributes.is_partition();
}

// Returns the id that users see for a partition, and any other inode's own.
inline InodeId GetDirectoryId(const pb::Attributes& attributes) {
  return InodeId{attributes.is_partition() ? attributes.parent() : attributes.inode()};
}

// Copies the fields that are the same in all partitions of a directory.
void CopyReplicatedAttributes(const pb::Attributes& source, pb::Attributes& destination);

// Adds a partition's share of the version, link count and times to `directory`, in any order.
void AddPartitionAttributes(const pb::Attributes& partition, pb::Attributes& directory);

// Returns the shard that holds the new entry of a RENAME record.
inline ShardId GetNewEntryShard(const pb::FeedRecord& record) {
  return record.has_new_entry_shard() ? ShardId{record.new_entry_shard()}
                                      : GetShard(InodeId{record.new_parent()});
}

// Returns the starting point of VisitPartitions for a directory's first partition.
pb::DirectorySplit MakeRootSplit(InodeId directory);

// Awaits `visit(split)`, a Task<Result<DirectorySplits>> with the splits of split.partition(), once
// for each partition. Those of `splits` are visited concurrently, and each other one after the
// partition that names it. An entry that is moving is therefore seen at least once, provided that
// `splits` has only finished splits and that `visit` waits for split.moved_cookie() to arrive.
template <typename Visitor>
Task<Status> VisitPartitions(std::vector<pb::DirectorySplit> splits, Visitor visit) {
  absl::flat_hash_set<uint64_t> visited;
  while (!splits.empty()) {
    const std::vector<pb::DirectorySplit> round = std::exchange(splits, {});
    std::vector<Task<Result<DirectorySplits>>> visits;
    for (const pb::DirectorySplit& split : round) {
      if (visited.insert(split.partition()).second) visits.push_back(visit(split));
    }
    const auto results = co_await WaitForAll(std::move(visits));
    for (const Result<DirectorySplits>& result : results) {
      if (!result) co_return std::unexpected(result.error());
      splits.insert(splits.end(), result->begin(), result->end());
    }
  }
  co_return {};
}

}  // namespace epochfs
