#include "metadata/tables/inode_count.h"

#include "base/log.h"
#include "metadata/tables/usage_table.h"
#include "shard/keys.h"

namespace epochfs {
namespace {

constexpr Partition kCountPartition{Table::kQuotaUsage, 2};
constexpr size_t kPageSize = 256;
constexpr Duration kRetryDelay = 30s;

struct CountRow {
  bool is_complete() const { return begin_inode >= end_inode; }

  uint64_t inode_count = 0;
  // The ids that inode_count does not cover yet.
  uint64_t begin_inode = 0;
  uint64_t end_inode = 0;
  // Counts the additions to that range. A prepared transaction may have taken an id before the
  // count.
  uint64_t late_creation_count = 0;
};

Result<std::optional<CountRow>> LoadRow(Transaction& transaction) {
  ASSIGN_OR_RETURN(const auto value, transaction.Get(kCountPartition, ""));
  if (!value) return std::nullopt;
  return CountRow{.inode_count = DecodeKey(*value, 0),
                  .begin_inode = DecodeKey(*value, 1),
                  .end_inode = DecodeKey(*value, 2),
                  .late_creation_count = DecodeKey(*value, 3)};
}

void StoreRow(Transaction& transaction, const CountRow& row) {
  transaction.Put(
      kCountPartition, "",
      EncodeKey(row.inode_count, row.begin_inode, row.end_inode, row.late_creation_count));
}

// `inodes` were listed from the begin_inode of `row` on, and some may be deleted by now.
Status AddPage(Transaction& transaction, const std::vector<uint64_t>& inodes, CountRow row) {
  Status status;
  for (const uint64_t inode_id : inodes) {
    if (inode_id >= row.end_inode) break;
    const auto inode = GetMessage<pb::StoredInode>(transaction, {Table::kInode, inode_id}, "");
    if (!inode) status = std::unexpected(inode.error());  // The other reads start meanwhile.
    if (!inode || !*inode || (*inode)->attributes().is_partition()) continue;
    ++row.inode_count;
    ChangeStoredFileCount(transaction, **inode, 1);
  }
  RETURN_IF_ERROR(status);
  RETURN_IF_ERROR(transaction.ReserveOverwriteSpace());
  row.begin_inode = inodes.empty() ? row.end_inode : inodes.back() + 1;
  StoreRow(transaction, row);
  return {};
}

Task<Status> CountRemainingInodes(const ShardContext& shard) {
  while (true) {
    CountRow row;
    CO_RETURN_IF_ERROR(co_await shard.store.Execute([&](Transaction& transaction) -> Status {
      ASSIGN_OR_RETURN(const auto stored_row, LoadRow(transaction));
      row = stored_row.value_or(CountRow{
          .end_inode = ToInteger(MakeInodeId(shard.shard_id, transaction.GetFirstUnissuedId()))});
      if (!stored_row) StoreRow(transaction, row);
      return {};
    }));
    if (row.is_complete()) co_return {};
    CO_ASSIGN_OR_RETURN(const std::vector<uint64_t> inodes,
                        co_await shard.store.ListOwners(Table::kInode, row.begin_inode, kPageSize));
    CO_RETURN_IF_ERROR(co_await shard.store.Execute([&](Transaction& transaction) -> Status {
      ASSIGN_OR_RETURN(const auto current_row, LoadRow(transaction));
      if (!current_row || current_row->late_creation_count != row.late_creation_count) return {};
      return AddPage(transaction, inodes, *current_row);
    }));
    shard.runtime.ReachTracePoint("inode_count.page_counted");
  }
}

}  // namespace

void ChangeInodeCount(Transaction& transaction, const pb::StoredInode& inode, int64_t delta) {
  const pb::Attributes& attributes = inode.attributes();
  if (attributes.is_partition()) return;
  std::optional<CountRow> row = LoadRow(transaction).value_or(std::nullopt);
  if (!row) return;
  if (attributes.inode() < row->begin_inode || attributes.inode() >= row->end_inode) {
    row->inode_count += delta;
    ChangeStoredFileCount(transaction, inode, delta);
  } else if (delta > 0) {
    ++row->late_creation_count;
  }
  StoreRow(transaction, *row);
}

Result<std::optional<uint64_t>> LoadInodeCount(Transaction& transaction) {
  ASSIGN_OR_RETURN(const auto row, LoadRow(transaction));
  if (!row || !row->is_complete()) return std::nullopt;
  return row->inode_count;
}

Task<> CountExistingInodes(const ShardContext& shard) {
  co_await shard.journal_manifest.WaitForFeatureLevel(FeatureLevel::kLevel2);
  while (true) {
    const Status status = co_await CountRemainingInodes(shard);
    if (status) co_return;
    LOG(kWarning, "shard={} pauses counting its inodes: {}", shard.shard_id,
        status.error().message);
    co_await shard.runtime.Sleep(kRetryDelay);
  }
}

}  // namespace epochfs
