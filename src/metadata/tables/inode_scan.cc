#include "metadata/tables/inode_scan.h"

#include "base/log.h"
#include "shard/keys.h"

namespace epochfs {
namespace {

constexpr size_t kPageSize = 256;
constexpr Duration kRetryDelay = 30s;

// `inodes` were listed from the begin_inode of `scan` on, and some may be deleted by now.
Status VisitPage(Transaction& transaction, const std::vector<uint64_t>& inodes,
                 InodeScanVisitor visitor, InodeScan& scan) {
  Status status;
  for (const uint64_t inode_id : inodes) {
    if (inode_id >= scan.end_inode) break;
    const auto inode = GetMessage<pb::StoredInode>(transaction, {Table::kInode, inode_id}, "");
    if (!inode) status = std::unexpected(inode.error());  // The other reads start meanwhile.
    if (inode && *inode && !(*inode)->attributes().is_partition())
      visitor(transaction, **inode, scan);
  }
  RETURN_IF_ERROR(status);
  scan.begin_inode = inodes.empty() ? scan.end_inode : inodes.back() + 1;
  return transaction.ReserveOverwriteSpace();
}

}  // namespace

Result<std::optional<InodeScan>> LoadInodeScan(Transaction& transaction, Partition partition) {
  ASSIGN_OR_RETURN(const auto value, transaction.Get(partition, ""));
  if (!value) return std::nullopt;
  return InodeScan{.value = DecodeKey(*value, 0),
                   .begin_inode = DecodeKey(*value, 1),
                   .end_inode = DecodeKey(*value, 2),
                   .late_creation_count = DecodeKey(*value, 3)};
}

void StoreInodeScan(Transaction& transaction, Partition partition, const InodeScan& scan) {
  transaction.Put(
      partition, "",
      EncodeKey(scan.value, scan.begin_inode, scan.end_inode, scan.late_creation_count));
}

void StartInodeScan(Transaction& transaction, Partition partition, ShardId shard_id,
                    uint64_t value) {
  const InodeId end_inode = MakeInodeId(shard_id, transaction.GetFirstUnissuedId());
  StoreInodeScan(transaction, partition, {.value = value, .end_inode = ToInteger(end_inode)});
}

Task<Result<bool>> ScanNextInodes(const ShardContext& shard, Partition partition,
                                  InodeScanVisitor visitor) {
  std::optional<InodeScan> listed_scan;
  CO_RETURN_IF_ERROR(co_await shard.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(listed_scan, LoadInodeScan(transaction, partition));
    return {};
  }));
  if (!listed_scan || listed_scan->is_complete()) co_return true;
  CO_ASSIGN_OR_RETURN(
      const std::vector<uint64_t> inodes,
      co_await shard.store.ListOwners(Table::kInode, listed_scan->begin_inode, kPageSize));
  CO_RETURN_IF_ERROR(co_await shard.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(auto scan, LoadInodeScan(transaction, partition));
    if (!scan || scan->late_creation_count != listed_scan->late_creation_count) return {};
    RETURN_IF_ERROR(VisitPage(transaction, inodes, visitor, *scan));
    StoreInodeScan(transaction, partition, *scan);
    return {};
  }));
  co_return false;
}

Task<> RunInitialCount(const ShardContext& shard,
                       std::function<Task<Result<bool>>()> count_next_page) {
  co_await shard.journal_manifest.WaitForFeatureLevel(FeatureLevel::kLevel2);
  while (true) {
    const Result<bool> is_complete = co_await count_next_page();
    if (is_complete.value_or(false)) co_return;
    if (is_complete) continue;
    LOG(kWarning, "shard={} pauses counting its inodes: {}", shard.shard_id,
        is_complete.error().message);
    co_await shard.runtime.Sleep(kRetryDelay);
  }
}

}  // namespace epochfs
