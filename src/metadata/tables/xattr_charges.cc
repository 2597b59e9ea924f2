#include "metadata/tables/xattr_charges.h"

#include "base/log.h"
#include "protocol/quota_methods.h"
#include "shard/keys.h"

namespace epochfs {
namespace {

constexpr Partition kChargePartition{Table::kQuotaUsage, 5};  // The keys are inode ids.
constexpr Partition kSumPartition{Table::kQuotaUsage, 6};     // The keys are quota ids.
constexpr Duration kRetryDelay = 5s;

// A row of kChargePartition.
struct Charge {
  bool operator==(const Charge&) const = default;

  uint64_t bytes = 0;
  uint64_t quota_id = 0;
  uint64_t user_quota_id = 0;
  uint64_t inode_version = 0;  // Unless the inode has another, its attributes are unchanged.
};

Charge MakeCharge(const pb::StoredInode& inode, uint64_t bytes) {
  if (bytes == 0) return {};
  const pb::Attributes& attributes = inode.attributes();
  return {bytes, inode.quota_id(), MakeUserQuotaId(attributes.uid()), attributes.version()};
}

Result<Charge> LoadCharge(Transaction& transaction, uint64_t inode_id) {
  ASSIGN_OR_RETURN(const auto row, transaction.Get(kChargePartition, EncodeKey(inode_id)));
  if (!row) return Charge();
  return Charge{DecodeKey(*row), DecodeKey(*row, 1), DecodeKey(*row, 2), DecodeKey(*row, 3)};
}

Status AddToSums(Transaction& transaction, const Charge& charge, int64_t sign) {
  for (const uint64_t quota_id : {charge.quota_id, charge.user_quota_id}) {
    if (quota_id == 0) continue;
    ASSIGN_OR_RETURN(int64_t bytes, LoadXattrBytes(transaction, quota_id));
    bytes += sign * static_cast<int64_t>(charge.bytes);
    if (bytes == 0) {
      transaction.Delete(kSumPartition, EncodeKey(quota_id));
    } else {
      transaction.Put(kSumPartition, EncodeKey(quota_id), EncodeKey(bytes));
    }
  }
  return {};
}

Status ReplaceCharge(Transaction& transaction, uint64_t inode_id, const Charge& old_charge,
                     const Charge& charge) {
  if (charge == old_charge) return {};
  RETURN_IF_ERROR(AddToSums(transaction, old_charge, -1));
  RETURN_IF_ERROR(AddToSums(transaction, charge, 1));
  if (charge.bytes == 0) {
    transaction.Delete(kChargePartition, EncodeKey(inode_id));
  } else {
    transaction.Put(
        kChargePartition, EncodeKey(inode_id),
        EncodeKey(charge.bytes, charge.quota_id, charge.user_quota_id, charge.inode_version));
  }
  return {};
}

Result<uint64_t> CountChargedBytes(Transaction& transaction, const pb::Attributes& attributes) {
  if (attributes.xattr_count() == 0) return 0;
  uint64_t bytes = 0;
  RETURN_IF_ERROR(transaction.Scan({Table::kXattr, attributes.inode()}, "",
                                   [&](std::string_view name, std::string_view value) {
                                     bytes += name.size() + value.size();
                                     return true;
                                   }));
  return bytes - std::min(bytes, kUnchargedXattrBytes);
}

Status CorrectCharge(Transaction& transaction, uint64_t inode_id) {
  ASSIGN_OR_RETURN(const Charge charge, LoadCharge(transaction, inode_id));
  ASSIGN_OR_RETURN(const auto inode,
                   GetMessage<pb::StoredInode>(transaction, {Table::kInode, inode_id}, ""));
  if (!inode) return ReplaceCharge(transaction, inode_id, charge, {});
  uint64_t bytes = charge.bytes;
  if (inode->attributes().version() != charge.inode_version) {
    ASSIGN_OR_RETURN(bytes, CountChargedBytes(transaction, inode->attributes()));
  }
  return ReplaceCharge(transaction, inode_id, charge, MakeCharge(*inode, bytes));
}

Task<Status> CorrectAllCharges(const ShardContext& shard) {
  std::vector<uint64_t> inode_ids;
  CO_RETURN_IF_ERROR(co_await ScanPartition(shard.store, kChargePartition,
                                            [&](std::string_view key, std::string_view) {
                                              inode_ids.push_back(DecodeKey(key));
                                              return Status{};
                                            }));
  for (const uint64_t inode_id : inode_ids) {
    CO_RETURN_IF_ERROR(co_await shard.store.Execute([&](Transaction& transaction) -> Status {
      RETURN_IF_ERROR(transaction.ReserveOverwriteSpace());
      return CorrectCharge(transaction, inode_id);
    }));
    co_await shard.runtime.Sleep(0s);
  }
  co_return {};
}

}  // namespace

Status ChargeXattrs(Transaction& transaction, pb::StoredInode& inode,
                    absl::FunctionRef<Status(int64_t added_bytes)> admit) {
  const uint64_t inode_id = inode.attributes().inode();
  ASSIGN_OR_RETURN(const uint64_t bytes, CountChargedBytes(transaction, inode.attributes()));
  if (bytes == 0 && !inode.has_xattr_charge()) return {};
  ASSIGN_OR_RETURN(const Charge charge, LoadCharge(transaction, inode_id));
  if (bytes > charge.bytes) RETURN_IF_ERROR(admit(static_cast<int64_t>(bytes - charge.bytes)));
  inode.set_has_xattr_charge(bytes > 0);
  return ReplaceCharge(transaction, inode_id, charge, MakeCharge(inode, bytes));
}

void MoveXattrCharge(Transaction& transaction, const pb::StoredInode& inode) {
  if (!inode.has_xattr_charge()) return;
  const Result<Charge> old_charge = LoadCharge(transaction, inode.attributes().inode());
  if (!old_charge) return;
  Charge charge = MakeCharge(inode, old_charge->bytes);
  charge.inode_version = old_charge->inode_version;
  std::ignore = ReplaceCharge(transaction, inode.attributes().inode(), *old_charge, charge);
}

void ReleaseXattrCharge(Transaction& transaction, const pb::StoredInode& inode) {
  if (!inode.has_xattr_charge()) return;
  if (const Result<Charge> charge = LoadCharge(transaction, inode.attributes().inode()))
    std::ignore = ReplaceCharge(transaction, inode.attributes().inode(), *charge, {});
}

Result<int64_t> LoadXattrBytes(Transaction& transaction, uint64_t quota_id) {
  ASSIGN_OR_RETURN(const auto row, transaction.Get(kSumPartition, EncodeKey(quota_id)));
  return row ? static_cast<int64_t>(DecodeKey(*row)) : 0;
}

Task<> CorrectXattrCharges(const ShardContext& shard) {
  while (true) {
    const Status status = co_await CorrectAllCharges(shard);
    if (status) co_return;
    LOG(kWarning, "shard={} cannot check the charges of extended attributes: {}", shard.shard_id,
        status.error().message);
    co_await shard.runtime.Sleep(kRetryDelay);
  }
}

}  // namespace epochfs
