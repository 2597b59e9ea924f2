// One shard's part of each quota's usage. It changes in the same transaction as the inodes and
// streams that it sums, so it is exact after any failover.
#pragma once

#include <array>

#include "proto/quota.pb.h"
#include "proto/stored_inode.pb.h"
#include "shard/shard_store.h"

namespace epochfs {

inline bool IsQuotaRoot(const pb::StoredInode& inode) {
  return inode.quota_id() == inode.attributes().inode();
}

inline bool IsChargedAsFile(const pb::StoredInode& inode) {
  return inode.quota_id() != 0 && !inode.has_partition() && !IsQuotaRoot(inode);
}

// Either may be 0.
inline std::array<uint64_t, 2> GetQuotaIds(const pb::StoredStream& stream) {
  return {stream.quota_id(), stream.user_quota_id()};
}

void AddQuotaUsage(const pb::QuotaUsage& usage, pb::QuotaUsage& total);
// Unlike the rows, its bytes include the charges of extended attributes.
Result<pb::QuotaUsage> LoadQuotaUsage(Transaction& transaction, uint64_t quota_id);
// Visits the rows of the users from `begin_uid` on in ascending order, until `visitor` returns
// false.
Status ScanUserRows(Transaction& transaction, uint64_t begin_uid,
                    absl::FunctionRef<bool(uint32_t uid, const pb::QuotaUsage&)> visitor);

// These do nothing without a quota. They return no kRetry, because a body that missed the cache
// runs again in any case.

void UpdateQuotaUsage(Transaction& transaction, uint64_t quota_id,
                      absl::FunctionRef<void(pb::QuotaUsage&)> update);
void ChargeFiles(Transaction& transaction, uint64_t quota_id, int64_t file_count);
// Changes stored_file_count; see metadata/tables/inode_count.h.
void ChangeStoredFileCount(Transaction& transaction, const pb::StoredInode& inode, int64_t delta);
// Charges the change of allocated_bytes since the last call. The caller then writes `inode`.
void ChargeContent(Transaction& transaction, pb::StoredInode& inode);
// Removes all that the usage includes for `inode`.
void ReleaseCharges(Transaction& transaction, const pb::StoredInode& inode);
// Charges the difference between `reserved_bytes` and the reservation of `stream` to its quotas.
void ChargeReservation(Transaction& transaction, const pb::StoredStream& stream,
                       int64_t reserved_bytes);

// See CollectUsageResponse.unassigned_rename_count.
Result<uint64_t> LoadUnassignedRenameCount(Transaction& transaction);
Status CountUnassignedRename(Transaction& transaction);

}  // namespace epochfs
