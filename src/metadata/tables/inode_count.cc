#include "metadata/tables/inode_count.h"

#include "metadata/tables/inode_scan.h"
#include "metadata/tables/usage_table.h"

namespace epochfs {
namespace {

// An InodeScan whose value is the number of the inodes that are not pending.
constexpr Partition kCountPartition{Table::kQuotaUsage, 2};

void CountInode(Transaction& transaction, const pb::StoredInode& inode, InodeScan& scan) {
  ++scan.value;
  ChangeStoredFileCount(transaction, inode, 1);
}

Task<Result<bool>> CountNextPage(const ShardContext& shard) {
  CO_RETURN_IF_ERROR(co_await shard.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(const auto scan, LoadInodeScan(transaction, kCountPartition));
    if (!scan) StartInodeScan(transaction, kCountPartition, shard.shard_id, /*value=*/0);
    return {};
  }));
  CO_ASSIGN_OR_RETURN(const bool is_complete,
                      co_await ScanNextInodes(shard, kCountPartition, CountInode));
  if (!is_complete) shard.runtime.ReachTracePoint("inode_count.page_counted");
  co_return is_complete;
}

}  // namespace

void ChangeInodeCount(Transaction& transaction, const pb::StoredInode& inode, int64_t delta) {
  const pb::Attributes& attributes = inode.attributes();
  if (attributes.is_partition()) return;
  auto scan = LoadInodeScan(transaction, kCountPartition).value_or(std::nullopt);
  if (!scan) return;
  if (!scan->IsPending(attributes.inode())) {
    scan->value += delta;
    ChangeStoredFileCount(transaction, inode, delta);
  } else if (delta > 0) {
    ++scan->late_creation_count;
  }
  StoreInodeScan(transaction, kCountPartition, *scan);
}

Result<std::optional<uint64_t>> LoadInodeCount(Transaction& transaction) {
  ASSIGN_OR_RETURN(const auto scan, LoadInodeScan(transaction, kCountPartition));
  if (!scan || !scan->is_complete()) return std::nullopt;
  return scan->value;
}

Task<> CountExistingInodes(const ShardContext& shard) {
  return RunInitialCount(shard, [&shard] { return CountNextPage(shard); });
}

}  // namespace epochfs
