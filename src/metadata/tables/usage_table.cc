#include "metadata/tables/usage_table.h"

#include "base/log.h"
#include "shard/keys.h"

namespace epochfs {
namespace {

constexpr Partition kUsagePartition{Table::kQuotaUsage};  // The keys are quota ids.
constexpr Partition kRenameCountPartition{Table::kQuotaUsage, 1};

void ChangeUsage(Transaction& transaction, uint64_t quota_id, const pb::QuotaUsage& delta) {
  Result<pb::QuotaUsage> usage = LoadQuotaUsage(transaction, quota_id);
  if (HasErrorCode(usage, ErrorCode::kRetry)) return;
  CHECK(usage, "quota_id={}: {}", quota_id, usage.error().message);
  AddQuotaUsage(delta, *usage);
  usage->DiscardUnknownFields();
  if (std::string value = usage->SerializeAsString(); value.empty()) {
    transaction.Delete(kUsagePartition, EncodeKey(quota_id));
  } else {
    transaction.Put(kUsagePartition, EncodeKey(quota_id), std::move(value));
  }
}

}  // namespace

void AddQuotaUsage(const pb::QuotaUsage& usage, pb::QuotaUsage& total) {
  total.set_bytes(total.bytes() + usage.bytes());
  total.set_file_count(total.file_count() + usage.file_count());
  total.set_reserved_bytes(total.reserved_bytes() + usage.reserved_bytes());
  total.set_orphan_count(total.orphan_count() + usage.orphan_count());
  total.set_stored_file_count(total.stored_file_count() + usage.stored_file_count());
}

Result<pb::QuotaUsage> LoadQuotaUsage(Transaction& transaction, uint64_t quota_id) {
  ASSIGN_OR_RETURN(const auto value, transaction.Get(kUsagePartition, EncodeKey(quota_id)));
  return ParseValue<pb::QuotaUsage>(value.value_or(""));
}

void ChargeFiles(Transaction& transaction, uint64_t quota_id, int64_t file_count) {
  if (quota_id == 0) return;
  pb::QuotaUsage delta;
  delta.set_file_count(file_count);
  ChangeUsage(transaction, quota_id, delta);
}

void ChangeStoredFileCount(Transaction& transaction, const pb::StoredInode& inode, int64_t delta) {
  if (!IsChargedAsFile(inode)) return;
  pb::QuotaUsage usage;
  usage.set_stored_file_count(delta);
  ChangeUsage(transaction, inode.quota_id(), usage);
}

void ChargeContent(Transaction& transaction, pb::StoredInode& inode) {
  if (inode.quota_id() == 0) return;
  const pb::Attributes& attributes = inode.attributes();
  pb::QuotaUsage delta;
  delta.set_bytes(static_cast<int64_t>(attributes.allocated_bytes() - inode.charged_bytes()));
  inode.set_charged_bytes(attributes.allocated_bytes());
  // The stored link count of a split directory is only one term of a sum.
  const bool is_orphan = attributes.link_count() == 0 && attributes.split_count() == 0;
  if (is_orphan != inode.is_charged_as_orphan()) delta.set_orphan_count(is_orphan ? 1 : -1);
  inode.set_is_charged_as_orphan(is_orphan);
  if (delta.bytes() != 0 || delta.orphan_count() != 0)
    ChangeUsage(transaction, inode.quota_id(), delta);
}

void ReleaseCharges(Transaction& transaction, const pb::StoredInode& inode) {
  if (!IsChargedAsFile(inode)) return;
  pb::QuotaUsage delta;
  delta.set_bytes(-static_cast<int64_t>(inode.charged_bytes()));
  delta.set_file_count(-1);
  delta.set_orphan_count(inode.is_charged_as_orphan() ? -1 : 0);
  ChangeUsage(transaction, inode.quota_id(), delta);
}

void ChargeReservation(Transaction& transaction, const pb::StoredStream& stream,
                       int64_t reserved_bytes) {
  if (reserved_bytes == stream.reserved_bytes()) return;
  pb::QuotaUsage delta;
  delta.set_reserved_bytes(reserved_bytes - stream.reserved_bytes());
  ChangeUsage(transaction, stream.quota_id(), delta);
}

Result<uint64_t> LoadUnassignedRenameCount(Transaction& transaction) {
  ASSIGN_OR_RETURN(const auto value, transaction.Get(kRenameCountPartition, ""));
  return value ? DecodeKey(*value) : 0;
}

Status CountUnassignedRename(Transaction& transaction) {
  ASSIGN_OR_RETURN(const uint64_t count, LoadUnassignedRenameCount(transaction));
  transaction.Put(kRenameCountPartition, "", EncodeKey(count + 1));
  return {};
}

}  // namespace epochfs
