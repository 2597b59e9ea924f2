#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "metadata/tables/usage_table.h"
#include "shard/shard_context.h"

namespace epochfs {

// What one shard may admit under each quota. The allowances of all shards sum to at most the limit.
// They are in memory only: without one, the shard admits nothing until it has asked the authority.
class AllowanceTable {
 public:
  explicit AllowanceTable(const ShardContext& shard) : shard_(shard) {}

  // Fails with kVersionMismatch if `round` is from a deposed authority.
  Status CheckRound(const pb::QuotaRound& round);
  void SuspendAllowance(uint64_t quota_id, const pb::QuotaRound& round);
  void SetAllowances(const pb::SetAllowancesRequest& request);
  // Lowers the allowance by usage that has moved to another quota: an enclosing one still counts
  // it.
  void DeductMovedUsage(uint64_t quota_id, int64_t bytes, int64_t file_count);

  // Until this call, every user counts as limited, and the authority decides.
  void SetLimitedUsers(const pb::LimitedUsers& users);
  // Returns 0 if the user has no quota.
  uint64_t FindUserQuotaId(uint32_t uid) const;
  // Call after a chown, which no limit refuses. Returns once no shard admits more than what the
  // quota of `uid` has left.
  Task<> ResetIfExceeded(uint32_t uid);

  // Sets the reservation of `stream` to `min_bytes`, which a QuotaAdmission must have admitted, or
  // to as much of `preferred_bytes` as its allowances can spare. The caller then writes `stream`.
  void ReserveBytes(Transaction& transaction, pb::StoredStream& stream, int64_t min_bytes,
                    int64_t preferred_bytes) const;

 private:
  friend class QuotaAdmission;

  struct Entry {
    std::optional<pb::QuotaAllowance> allowance;
    pb::QuotaRound round;  // Of the latest suspension.
    // Moved since then. The round's allowance was computed from a usage that included them.
    int64_t moved_bytes = 0;
    int64_t moved_file_count = 0;
  };

  // The latest refusal that waited in vain for the deletion of orphans.
  struct Refusal {
    TimePoint time;
    int64_t orphan_count = 0;
  };

  std::optional<pb::QuotaAllowance> FindAllowance(uint64_t quota_id) const;
  int GetMaxOrphanWaitCount(uint64_t quota_id, int64_t orphan_count) const;

  const ShardContext& shard_;
  absl::flat_hash_map<uint64_t, Entry> entries_;
  absl::flat_hash_map<uint64_t, Refusal> refusals_;  // By quota id.
  std::optional<absl::flat_hash_set<uint32_t>> limited_uids_;
  uint64_t authority_epoch_ = 0;
};

// Admits one request under a quota. It lasts across all runs of the transaction body.
class QuotaAdmission {
 public:
  explicit QuotaAdmission(AllowanceTable& table) : table_(table) {}

  // Succeeds if the transaction may charge this much more. Fails with kRetry while it asks the
  // authority, or with kQuotaExceeded.
  Status CheckAllowance(Transaction& transaction, uint64_t quota_id, int64_t bytes,
                        int64_t file_count);
  // The same for the quota of a user, if there is one.
  Status CheckUserAllowance(Transaction& transaction, uint32_t uid, int64_t bytes,
                            int64_t file_count);
  // The same for both quotas of `file`.
  Status CheckAddedBytes(Transaction& transaction, const pb::StoredInode& file, int64_t bytes);

 private:
  Task<> RequestAllowance(pb::RequestAllowanceRequest request);

  AllowanceTable& table_;
  Status status_;
  int orphan_wait_count_ = 0;
  int max_orphan_wait_count_ = 0;
};

}  // namespace epochfs
