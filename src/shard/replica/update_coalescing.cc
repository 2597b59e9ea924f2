#include "shard/replica/update_coalescing.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <deque>

#include "runtime/compute_on_worker.h"
#include "shard/journal/batch_format.h"

namespace epochfs {
namespace {

constexpr size_t kJournalBytesPerKey = 384;  // Per distinct key, for small files.

struct NetUpdate {
  JournalUpdate last_update;
  bool was_absent;  // Before the first batch.
};

Result<std::deque<NetUpdate>> ComputeNetUpdates(const std::vector<Bytes>& batches) {
  std::deque<NetUpdate> net_updates;
  absl::flat_hash_map<absl::string_view, NetUpdate*> net_updates_by_key;
  size_t total_size = 0;
  for (const Bytes& batch : batches) total_size += batch.size();
  // A rehash would read every key again.
  net_updates_by_key.reserve(total_size / kJournalBytesPerKey);
  for (const Bytes& batch : batches) {
    RETURN_IF_ERROR(VisitUpdates(batch, [&](const JournalUpdate& update) {
      NetUpdate*& net_update = net_updates_by_key[{update.key.data(), update.key.size()}];
      if (net_update == nullptr) {
        net_update = &net_updates.emplace_back(update, update.type == UpdateType::kInsert);
      }
      net_update->last_update = update;
    }));
  }
  std::erase_if(net_updates, [](const NetUpdate& update) {
    return update.was_absent && update.last_update.type == UpdateType::kDelete;
  });
  return net_updates;
}

Result<Bytes> BuildNetBatch(const std::vector<Bytes>& batches) {
  ASSIGN_OR_RETURN(const auto net_updates, ComputeNetUpdates(batches));
  BatchBuilder builder;
  for (const auto& [update, was_absent] : net_updates) {
    const UpdateType put_type = was_absent ? UpdateType::kInsert : UpdateType::kPut;
    builder.AddUpdate(update.type == UpdateType::kDelete ? update.type : put_type,
                      {static_cast<Table>(update.key.front()), GetOwner(update.key)},
                      GetKeyInPartition(update.key), update.value);
  }
  return builder.TakeBatch();
}

Result<std::vector<KeyUpdate>> BuildKeyUpdates(const std::vector<Bytes>& batches) {
  ASSIGN_OR_RETURN(const auto net_updates, ComputeNetUpdates(batches));
  std::vector<KeyUpdate> updates;
  updates.reserve(net_updates.size() + 1);  // The caller adds the journal position.
  for (const auto& [update, was_absent] : net_updates) {
    updates.push_back({.key = std::string(update.key)});
    if (update.type != UpdateType::kDelete) updates.back().value.emplace(update.value);
  }
  // The key-value store inserts ascending keys without a search.
  std::ranges::sort(updates, {}, &KeyUpdate::key);
  return updates;
}

}  // namespace

Task<Result<std::vector<KeyUpdate>>> CoalesceUpdates(Runtime& runtime, std::vector<Bytes> batches) {
  return ComputeOnWorker(runtime,
                         [batches = std::move(batches)] { return BuildKeyUpdates(batches); });
}

Task<Result<Bytes>> CoalesceBatches(Runtime& runtime, std::vector<Bytes> batches) {
  return ComputeOnWorker(runtime,
                         [batches = std::move(batches)] { return BuildNetBatch(batches); });
}

}  // namespace epochfs
