#include "metadata/snapshots/snapshot_registry.h"

#include <bitset>

#include "protocol/snapshot_methods.h"
#include "shard/keys.h"

namespace epochfs {
namespace {

constexpr Partition kSnapshotPartition{Table::kSnapshot, 0};  // The keys are snapshot ids.
constexpr Partition kSettingsPartition{Table::kSnapshot, 1};

}  // namespace

Task<Status> SnapshotRegistry::Load(ShardStore& store) {
  CO_ASSIGN_OR_RETURN(auto rows,
                      co_await LoadPartition<pb::StoredSnapshot>(store, kSnapshotPartition));
  for (auto& [key, stored] : rows) {
    last_slot_ = stored.snapshot().slot();
    snapshots_[DecodeKey(key)] = std::move(stored);
  }
  co_return co_await ScanPartition(
      store, kSettingsPartition,
      [this](std::string_view, std::string_view value) { return ParseValue(value, settings_); });
}

const pb::StoredSnapshot* SnapshotRegistry::FindSnapshot(uint64_t snapshot_id) const {
  const auto position = snapshots_.find(snapshot_id);
  return position == snapshots_.end() ? nullptr : &position->second;
}

const pb::StoredSnapshot* SnapshotRegistry::FindListedSnapshot(std::string_view name) const {
  for (const auto& [snapshot_id, stored] : snapshots_) {
    if (stored.snapshot().name() == name && IsListed(stored.snapshot())) return &stored;
  }
  return nullptr;
}

Result<uint32_t> SnapshotRegistry::ChooseSlot() const {
  std::bitset<kMaxSnapshotCount + 1> used_slots;
  for (const auto& [snapshot_id, stored] : snapshots_) used_slots.set(stored.snapshot().slot());
  for (uint32_t step = 0; step < kMaxSnapshotCount; ++step) {
    const uint32_t slot = ((last_slot_ + step) % kMaxSnapshotCount) + 1;
    if (!used_slots[slot]) return slot;
  }
  return MakeError(ErrorCode::kNoSpace, "the limit of {} snapshots is reached; delete one",
                   kMaxSnapshotCount);
}

void SnapshotRegistry::StoreSnapshot(Transaction& transaction, pb::StoredSnapshot stored) {
  PutMessage(transaction, kSnapshotPartition, EncodeKey(stored.snapshot().id()), stored);
  transaction.OnCommit([this, stored = std::move(stored)] {
    if (snapshots_.insert_or_assign(stored.snapshot().id(), stored).second)
      last_slot_ = stored.snapshot().slot();
    RecordChange();
  });
}

void SnapshotRegistry::RemoveSnapshot(Transaction& transaction, uint64_t snapshot_id) {
  transaction.Delete(kSnapshotPartition, EncodeKey(snapshot_id));
  transaction.OnCommit([this, snapshot_id] {
    snapshots_.erase(snapshot_id);
    RecordChange();
  });
}

void SnapshotRegistry::StoreSettings(Transaction& transaction, pb::SnapshotSettings settings) {
  PutMessage(transaction, kSettingsPartition, "", settings);
  transaction.OnCommit([this, settings = std::move(settings)] {
    settings_ = settings;
    RecordChange();
  });
}

void SnapshotRegistry::RecordChange() {
  ++change_count_;
  changed_.NotifyAll();
}

}  // namespace epochfs
