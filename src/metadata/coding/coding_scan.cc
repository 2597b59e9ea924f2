#include "metadata/coding/coding_scan.h"

#include "metadata/files/coding_queue.h"
#include "metadata/files/segment_lookup.h"
#include "runtime/for_each.h"
#include "shard/keys.h"

namespace epochfs {
namespace {

// A usage moves only from its inode to a row, so this order misses none.
constexpr std::array kScannedTables = {Table::kInode, Table::kSegment};
constexpr size_t kPageSize = 256;
constexpr size_t kReadConcurrency = 16;
constexpr Duration kPagePause = 20ms;  // At most 12,800 rows a second.
constexpr Duration kPollInterval = 1s;

Status QueueSegmentsOfOwner(const ShardContext& shard, InodeTable& inodes, Transaction& transaction,
                            Table table, uint64_t owner) {
  google::protobuf::RepeatedPtrField<pb::SegmentUsage> usages;
  if (table == Table::kInode) {
    ASSIGN_OR_RETURN(const auto inode, inodes.Find(transaction, InodeId{owner}, LockMode::kNone));
    if (inode) usages = inode->content().embedded_segments();
  } else {
    ASSIGN_OR_RETURN(auto usage, FindSegmentUsage(transaction, inodes, SegmentId{owner}));
    if (usage) usages.Add(*std::move(usage));
  }
  for (const pb::SegmentUsage& usage : usages) {
    if (!ShouldCodeSegment(shard, usage)) continue;
    RETURN_IF_ERROR(transaction.ReserveOptionalSpace());
    EnqueueCodingTask(shard, transaction, usage.segment_id());
  }
  return {};
}

// Returns whether the scan for `scan_epoch` is complete. A repeated page queues duplicates, which
// the coder drops.
Task<Result<bool>> ScanNextPage(const ShardContext& shard, InodeTable& inodes,
                                uint64_t scan_epoch) {
  pb::StoredCodingScan scan;
  CO_RETURN_IF_ERROR(co_await shard.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(const auto stored,
                     GetMessage<pb::StoredCodingScan>(transaction, kCodingScanPartition, ""));
    if (stored && stored->scan_epoch() == scan_epoch) scan = *stored;
    return {};
  }));
  if (scan.table_index() >= kScannedTables.size()) co_return true;
  const Table table = kScannedTables[scan.table_index()];
  CO_ASSIGN_OR_RETURN(const std::vector<uint64_t> owners,
                      co_await shard.store.ListOwners(table, scan.next_owner(), kPageSize));
  CO_RETURN_IF_ERROR(
      co_await ForEachConcurrently(owners, kReadConcurrency, [&](uint64_t owner) -> Task<Status> {
        co_return co_await shard.store.Execute([&](Transaction& transaction) {
          return QueueSegmentsOfOwner(shard, inodes, transaction, table, owner);
        });
      }));
  scan.set_scan_epoch(scan_epoch);
  scan.set_next_owner(owners.empty() ? 0 : owners.back() + 1);
  if (owners.empty()) scan.set_table_index(scan.table_index() + 1);
  CO_RETURN_IF_ERROR(co_await shard.store.Execute([&](Transaction& transaction) -> Status {
    RETURN_IF_ERROR(transaction.ReserveOptionalSpace());
    PutMessage(transaction, kCodingScanPartition, "", scan);
    return {};
  }));
  co_return false;
}

}  // namespace

Task<> RunCodingScans(const ShardContext& shard, InodeTable& inodes) {
  for (uint64_t completed_epoch = 0;;) {
    const pb::CodingPolicy* policy = FindActiveCodingPolicy(shard);
    if (policy == nullptr || policy->scan_epoch() == completed_epoch) {
      co_await shard.runtime.Sleep(kPollInterval);
      continue;
    }
    const uint64_t scan_epoch = policy->scan_epoch();
    const Result<bool> is_complete = co_await ScanNextPage(shard, inodes, scan_epoch);
    if (is_complete.value_or(false)) completed_epoch = scan_epoch;
    co_await shard.runtime.Sleep(is_complete ? kPagePause : kPollInterval);
  }
}

}  // namespace epochfs
