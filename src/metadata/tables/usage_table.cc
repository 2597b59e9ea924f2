#include "metadata/tables/usage_table.h"

#include "base/log.h"
#include "metadata/tables/xattr_charges.h"
#include "protocol/quota_methods.h"
#include "shard/keys.h"

namespace epochfs {
namespace {

constexpr Partition kUsagePartition{Table::kQuotaUsage};  // The keys are quota ids.
constexpr Partition kRenameCountPartition{Table::kQuotaUsage, 1};
constexpr Partition kUserPartition{Table::kQuotaUsage, 3};  // The keys are quota ids too.

Partition GetUsagePartition(uint64_t quota_id) {
  return IsUserQuota(quota_id) ? kUserPartition : kUsagePartition;
}

Result<pb::QuotaUsage> LoadRow(Transaction& transaction, uint64_t quota_id) {
  ASSIGN_OR_RETURN(const auto value,
                   transaction.Get(GetUsagePartition(quota_id), EncodeKey(quota_id)));
  return ParseValue<pb::QuotaUsage>(value.value_or(""));
}

void ChangeUsage(Transaction& transaction, uint64_t quota_id, const pb::QuotaUsage& delta) {
  UpdateQuotaUsage(transaction, quota_id,
                   [&](pb::QuotaUsage& usage) { AddQuotaUsage(delta, usage); });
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
  ASSIGN_OR_RETURN(pb::QuotaUsage usage, LoadRow(transaction, quota_id));
  ASSIGN_OR_RETURN(const int64_t xattr_bytes, LoadXattrBytes(transaction, quota_id));
  usage.set_bytes(usage.bytes() + xattr_bytes);
  return usage;
}

Status ScanUserRows(Transaction& transaction, uint64_t begin_uid,
                    absl::FunctionRef<bool(uint32_t uid, const pb::QuotaUsage&)> visitor) {
  Status status;
  const auto visit_row = [&](std::string_view key, std::string_view value) {
    pb::QuotaUsage usage;
    status = ParseValue(value, usage);
    return status && visitor(GetQuotaUid(DecodeKey(key)), usage);
  };
  RETURN_IF_ERROR(
      transaction.Scan(kUserPartition, EncodeKey(kUserQuotaFlag | begin_uid), visit_row));
  return status;
}

void UpdateQuotaUsage(Transaction& transaction, uint64_t quota_id,
                      absl::FunctionRef<void(pb::QuotaUsage&)> update) {
  if (quota_id == 0) return;
  Result<pb::QuotaUsage> usage = LoadRow(transaction, quota_id);
  if (HasErrorCode(usage, ErrorCode::kRetry)) return;
  CHECK(usage, "quota_id={}: {}", quota_id, usage.error().message);
  update(*usage);
  if (!IsUserQuota(quota_id)) usage->DiscardUnknownFields();  // Those of earlier releases.
  if (std::string value = usage->SerializeAsString(); value.empty()) {
    transaction.Delete(GetUsagePartition(quota_id), EncodeKey(quota_id));
  } else {
    transaction.Put(GetUsagePartition(quota_id), EncodeKey(quota_id), std::move(value));
  }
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
  for (const uint64_t quota_id : GetQuotaIds(stream)) ChangeUsage(transaction, quota_id, delta);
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
