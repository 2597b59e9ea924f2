// The journaled state of the erasure coding of one shard's segments.
#pragma once

#include "metadata/files/segment_ledger.h"
#include "metadata/tables/inode_table.h"
#include "proto/stripe.pb.h"
#include "shard/shard_context.h"

namespace epochfs {

// The partitions of Table::kCodingQueue. Their owners are part of the disk format.

// The time that a task waits after each of its failures. The last one repeats.
inline constexpr std::array<Duration, 5> kCodingRetryDelays = {1s, 4s, 15s, 1min, 10min};

// Tasks that wait, keyed by ids from Transaction::AllocateId. Each partition has one delay, so its
// first task is the first to be due.
constexpr Partition GetWaitingPartition(size_t failure_count) {
  return {Table::kCodingQueue, std::min(failure_count, kCodingRetryDelays.size())};
}
// Tasks with an attempt, keyed by stripe id: before its commit, and until the release of the
// replicas.
inline constexpr Partition kPendingAttemptPartition{Table::kCodingQueue, 100};
inline constexpr Partition kCommittedAttemptPartition{Table::kCodingQueue, 101};
inline constexpr Partition kCodingScanPartition{Table::kCodingQueue, 102};

// Returns the policy while the shard queues and codes segments, and otherwise nullptr.
const pb::CodingPolicy* FindActiveCodingPolicy(const ShardContext& shard);

// True if the segment is the shard's own, complete, not coded, and large enough for the policy.
bool ShouldCodeSegment(const ShardContext& shard, const pb::SegmentUsage& usage);

void EnqueueCodingTask(const ShardContext& shard, Transaction& transaction, uint64_t segment_id,
                       uint32_t failure_count = 0);

// SegmentLedger::DeregisterSegment, which also queues the segment if ShouldCodeSegment.
Status DeregisterAndQueueSegment(const ShardContext& shard, Transaction& transaction,
                                 SegmentLedger& ledger, SegmentId segment_id, bool is_unused);

}  // namespace epochfs
