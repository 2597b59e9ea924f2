#include "metadata/capabilities/grant_log.h"

#include "proto/stored_session.pb.h"
#include "shard/keys.h"

namespace epochfs {
namespace {

// The keys are row ids, which come from Transaction::AllocateId.
constexpr Partition kLogPartition{Table::kGrantLog};

constexpr Duration kWriteInterval = 100ms;
constexpr int kMaxRowGrantCount = 256;
// A write copies this many held grants out of outdated rows for each change, and one row's more.
// So its cost follows the load, and the oldest rows are replaced first.
constexpr size_t kCopyCountPerChange = 2;

}  // namespace

Task<Status> GrantLog::Start() {
  return ScanPartition(shard_.store, kLogPartition, [this](std::string_view key, std::string_view) {
    inherited_row_ids_.push_back(DecodeKey(key));
    return Status{};
  });
}

void GrantLog::AddGrant(HeldGrant& grant) {
  unwritten_grants_.push_back(grant);
  if (IsCacheCapability(grant.capability)) grant.holder->last_log_position = ++last_position_;
  if (!unwritten_time_) unwritten_time_ = shard_.runtime.GetTime();
  if (!unrecorded_time_) unrecorded_time_ = unwritten_time_;
  ++change_count_;
  ScheduleWrite();
}

void GrantLog::RemoveGrant(HeldGrant& grant) {
  grant.log_hook.unlink();
  if (grant.log_row_id == 0) return;
  outdated_row_ids_.insert(grant.log_row_id);
  ++change_count_;
  ScheduleWrite();
}

Duration GrantLog::GetUnrecordedAge() const {
  return unrecorded_time_ ? shard_.runtime.GetTime() - *unrecorded_time_ : Duration{};
}

Task<Status> GrantLog::VisitInheritedGrants(
    absl::FunctionRef<void(InstanceId, uint64_t key_hash)> visitor) {
  const auto visit_row = [&](std::string_view key, std::string_view value) -> Status {
    if (!std::ranges::binary_search(inherited_row_ids_, DecodeKey(key))) return {};
    ASSIGN_OR_RETURN(const auto row, ParseValue<pb::StoredGrants>(value));
    if (row.instance_ids_size() != row.key_hashes_size()) {
      return MakeError(ErrorCode::kCorrupt, "grant row={} has {} instance_ids but {} key_hashes",
                       DecodeKey(key), row.instance_ids_size(), row.key_hashes_size());
    }
    for (int index = 0; index < row.key_hashes_size(); ++index)
      visitor(InstanceId{row.instance_ids(index)}, row.key_hashes(index));
    return {};
  };
  co_return co_await ScanPartition(shard_.store, kLogPartition, visit_row);
}

void GrantLog::DeleteInheritedGrants() {
  for (const uint64_t row_id : std::exchange(inherited_row_ids_, {})) {
    rows_[row_id];
    outdated_row_ids_.insert(row_id);
  }
  declared_ranges_.ReleaseInheritedRanges();
  ScheduleWrite();
}

void GrantLog::ScheduleWrite() {
  if (writer_.empty()) writer_.Spawn(WriteChanges());
}

Task<> GrantLog::WriteChanges() {
  while (unwritten_time_ || !outdated_row_ids_.empty() || declared_ranges_.has_changes()) {
    co_await shard_.runtime.Sleep(kWriteInterval);
    uint64_t position = 0;
    const Status status = co_await shard_.store.Execute([&](Transaction& transaction) {
      position = last_position_;
      return WriteRows(transaction);
    });
    if (!status) continue;  // Without space, clients keep confirming this writer.
    recorded_position_ = position;
    unrecorded_time_ = unwritten_time_;
    shard_.runtime.ReachTracePoint("capability.grants_recorded");
  }
}

Status GrantLog::WriteRows(Transaction& transaction) {
  RETURN_IF_ERROR(transaction.ReserveOptionalSpace());
  declared_ranges_.WriteChanges(transaction);
  std::vector<HeldGrant*> grants;
  std::vector<uint64_t> deleted_row_ids;
  for (const uint64_t row_id : outdated_row_ids_) {
    if (grants.size() >= kCopyCountPerChange * change_count_ + kMaxRowGrantCount) break;
    for (HeldGrant& grant : rows_.at(row_id)) grants.push_back(&grant);
    transaction.Delete(kLogPartition, EncodeKey(row_id));
    deleted_row_ids.push_back(row_id);
  }
  for (HeldGrant& grant : unwritten_grants_) grants.push_back(&grant);

  std::vector<uint64_t> new_row_ids;
  pb::StoredGrants row;
  for (const HeldGrant* grant : grants) {
    row.add_instance_ids(ToInteger(grant->holder->instance_id));
    row.add_key_hashes(ComputeGrantKeyHash(*grant->key));
    if (row.key_hashes_size() < kMaxRowGrantCount && grant != grants.back()) continue;
    PutMessage(transaction, kLogPartition,
               EncodeKey(new_row_ids.emplace_back(transaction.AllocateId())), row);
    row.Clear();
  }

  transaction.OnCommit([this, grants = std::move(grants), new_row_ids = std::move(new_row_ids),
                        deleted_row_ids = std::move(deleted_row_ids)] {
    for (size_t index = 0; HeldGrant* const grant : grants) {
      grant->log_hook.unlink();
      grant->log_row_id = new_row_ids[index++ / kMaxRowGrantCount];
      rows_[grant->log_row_id].push_back(*grant);
    }
    for (const uint64_t row_id : deleted_row_ids) {
      rows_.erase(row_id);
      outdated_row_ids_.erase(row_id);
    }
    change_count_ = 0;
    unwritten_time_.reset();
  });
  return {};
}

}  // namespace epochfs
