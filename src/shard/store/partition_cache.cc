#include "shard/store/partition_cache.h"

#include <boost/endian/conversion.hpp>

namespace epochfs {
namespace {

// An estimate of the allocator's headers and of the entry's share of its partition.
constexpr size_t kEntryOverhead = 96;
constexpr uint64_t kAbsentBudgetDivisor = 8;
constexpr uint64_t kMaxAbsentBudget = 32 * kMiB;
constexpr size_t kPrefetchedEntryCount = 32;
constexpr size_t kEvictionStepsPerCharge = 8;

}  // namespace

PartitionCache::Pin::Pin(PartitionCache& cache, uint64_t flushed_offset)
    : tick_(cache.tick_), flushed_offset_(flushed_offset) {
  cache.pins_.push_back(*this);
}

PartitionCache::PartitionCache(uint64_t budget_bytes) { SetBudget(budget_bytes); }

void PartitionCache::SetBudget(uint64_t budget_bytes) {
  absent_.budget_bytes = std::min(budget_bytes / kAbsentBudgetDivisor, kMaxAbsentBudget);
  present_.budget_bytes = budget_bytes - absent_.budget_bytes;
}

PartitionCache::~PartitionCache() {
  for (auto& [key, partition] : partitions_.entries()) {
    for (Entry* entry = partition.first_entry; entry != nullptr;) {
      delete std::exchange(entry, entry->next);
    }
  }
}

std::optional<PartitionCache::Lookup> PartitionCache::Find(Partition partition,
                                                           std::string_view key) {
  const Entry* entry = FindCoveringEntry(partition, key);
  if (entry == nullptr) return std::nullopt;
  Lookup lookup{.write_offset = entry->write_offset};
  if (entry->key() == key) lookup.value = entry->value;
  return lookup;
}

std::optional<std::string> PartitionCache::Scan(
    Partition partition, std::string_view begin_key,
    absl::FunctionRef<bool(std::string_view, std::string_view)> visitor, uint64_t& write_offset) {
  Entry* const first_entry = FindCoveringEntry(partition, begin_key);
  if (first_entry == nullptr) return std::string(begin_key);
  const Entry* const skipped_entry = first_entry->key() == begin_key ? nullptr : first_entry;
  size_t entry_count = 0;
  for (Entry* entry = first_entry; entry != nullptr; entry = entry->next) {
    if (++entry_count % kPrefetchedEntryCount == 0) entry->partition->PrefetchSuccessors(*entry);
    MarkUsed(*entry);
    write_offset = std::max(write_offset, entry->write_offset);
    if (entry != skipped_entry && entry->value && !visitor(entry->key(), *entry->value)) break;
    if (!entry->is_gap_empty) return std::string(entry->key());
  }
  return std::nullopt;
}

void PartitionCache::AddLoadedKey(Partition partition, std::string_view key,
                                  std::optional<std::string> value) {
  if (FindCoveringEntry(partition, key) != nullptr) return;
  Entry& entry = InsertEntry(partition, key).first;
  entry.value = std::move(value);
  UpdateCharge(entry);
}

void PartitionCache::AddLoadedRange(Partition partition, std::string_view begin_key,
                                    std::vector<KeyValue> pairs, bool is_end) {
  for (auto& [key, value] : pairs) AddLoadedKey(partition, key, std::move(value));
  AddLoadedKey(partition, begin_key, std::nullopt);
  for (Entry* entry = FindCoveringEntry(partition, begin_key);
       entry != nullptr && (is_end || entry->key() < pairs.back().key); entry = entry->next) {
    entry->is_gap_empty = true;
    entry->access_tick = tick_;
  }
}

std::optional<uint64_t> PartitionCache::Write(Partition partition, std::string_view key,
                                              std::optional<std::string> value) {
  const auto [entry, is_new] = InsertEntry(partition, key);
  const bool was_absent = is_new ? entry.is_gap_empty : !entry.value;
  if (!std::exchange(entry.is_uncommitted, true)) {
    undo_log_.push_back({&entry, !is_new, std::move(entry.value)});
  }
  entry.value = std::move(value);
  return was_absent ? std::optional(entry.write_offset) : std::nullopt;
}

void PartitionCache::Commit(uint64_t write_offset) {
  for (const UndoRecord& record : undo_log_) {
    Entry& entry = *record.entry;
    Entry* const previous = !entry.value && entry.is_gap_empty ? entry.previous : nullptr;
    if (previous != nullptr && previous->is_gap_empty) {
      // Merging the gaps keeps scans of a queue from skipping its deleted keys.
      previous->write_offset = write_offset;
      previous->access_tick = tick_;
      RemoveEntry(entry);
      continue;
    }
    entry.is_uncommitted = false;
    entry.write_offset = write_offset;
    UpdateCharge(entry);
  }
  undo_log_.clear();
}

void PartitionCache::Rollback() {
  for (auto& [entry, was_cached, value] : undo_log_) {
    entry->is_uncommitted = false;
    entry->value = std::move(value);
    if (!was_cached) RemoveEntry(*entry);
  }
  undo_log_.clear();
}

void PartitionCache::StartTransaction(uint64_t flushed_offset) {
  ++tick_;
  const size_t step_count = (std::exchange(charge_count_, 0) + 1) * kEvictionStepsPerCharge;
  for (EvictionQueue* queue : {&present_, &absent_}) {
    for (size_t step = 0; step < step_count && queue->size_bytes > queue->budget_bytes; ++step) {
      Entry& entry = queue->entries.front();
      if (!std::exchange(entry.is_referenced, false) && TryEvict(entry, flushed_offset)) continue;
      queue->entries.pop_front();
      queue->entries.push_back(entry);
    }
  }
}

bool PartitionCache::TryEvict(Entry& entry, uint64_t flushed_offset) {
  const auto is_needed = [&](const Entry& candidate) {
    if (pins_.empty()) return candidate.write_offset > flushed_offset;
    const Pin& pin = pins_.front();
    return candidate.write_offset > pin.flushed_offset_ || candidate.access_tick >= pin.tick_;
  };
  if (is_needed(entry)) return false;
  Entry* const previous = entry.previous;
  if (previous != nullptr && previous->is_gap_empty && (entry.value || !entry.is_gap_empty)) {
    if (is_needed(*previous)) return false;
    previous->is_gap_empty = false;
  }
  RemoveEntry(entry);
  return true;
}

PartitionCache::SearchKey::SearchKey(std::string_view key) : bytes(key) {
  key.copy(reinterpret_cast<char*>(&prefix), sizeof(prefix));
  boost::endian::big_to_native_inplace(prefix);
}

PartitionCache::Entry* PartitionCache::CachedPartition::FindFloor(
    std::string_view entry_key) const {
  if (const auto next = index.upper_bound(SearchKey(entry_key)); next != index.begin()) {
    return std::prev(next)->entry;
  }
  return first_entry != nullptr && first_entry->key() <= entry_key ? first_entry : nullptr;
}

void PartitionCache::CachedPartition::PrefetchSuccessors(const Entry& entry) const {
  auto slot = index.upper_bound(SearchKey(entry.key()));
  for (size_t count = 0; count < kPrefetchedEntryCount && slot != index.end(); ++count, ++slot) {
    __builtin_prefetch(static_cast<const void*>(&slot->entry->next));
    __builtin_prefetch(&slot->entry->value);
    __builtin_prefetch(&slot->entry->is_referenced);
  }
}

void PartitionCache::CachedPartition::LinkEntry(Entry& entry, Entry* previous) {
  entry.partition = this;
  entry.previous = previous;
  entry.next = std::exchange(previous != nullptr ? previous->next : first_entry, &entry);
  if (entry.next != nullptr) entry.next->previous = &entry;
  if (Entry* const indexed_entry = previous != nullptr ? &entry : entry.next) {
    index.insert({SearchKey(indexed_entry->key()).prefix, indexed_entry});
  }
}

void PartitionCache::CachedPartition::UnlinkEntry(Entry& entry) {
  if (const Entry* indexed_entry = entry.previous != nullptr ? &entry : entry.next) {
    index.erase(index.lower_bound(SearchKey(indexed_entry->key())));
  }
  (entry.previous != nullptr ? entry.previous->next : first_entry) = entry.next;
  if (entry.next != nullptr) entry.next->previous = entry.previous;
}

PartitionCache::Entry* PartitionCache::FindCoveringEntry(Partition partition,
                                                         std::string_view key) {
  const CachedPartition* const cached = partitions_.Find({partition.table, partition.owner});
  Entry* const entry = cached == nullptr ? nullptr : cached->FindFloor(key);
  if (entry == nullptr || (!entry->is_gap_empty && entry->key() != key)) return nullptr;
  MarkUsed(*entry);
  return entry;
}

std::pair<PartitionCache::Entry&, bool> PartitionCache::InsertEntry(Partition partition,
                                                                    std::string_view key) {
  const PartitionKey partition_key{partition.table, partition.owner};
  CachedPartition& cached = partitions_.FindOrInsert(partition_key).second;
  cached.key = partition_key;
  Entry* const previous_entry = cached.FindFloor(key);
  if (previous_entry != nullptr && previous_entry->key() == key) {
    MarkUsed(*previous_entry);
    return {*previous_entry, false};
  }
  Entry& entry = *new Entry;  // Owned by the partition.
  entry.key_bytes.assign(key.begin(), key.end());
  entry.access_tick = tick_;
  cached.LinkEntry(entry, previous_entry);
  if (previous_entry != nullptr && previous_entry->is_gap_empty) {
    entry.is_gap_empty = true;
    entry.write_offset = previous_entry->write_offset;
  }
  return {entry, true};
}

void PartitionCache::RemoveEntry(Entry& entry) {
  GetQueue(entry).size_bytes -= entry.charged_bytes;
  CachedPartition& partition = *entry.partition;
  partition.UnlinkEntry(entry);
  delete &entry;
  if (partition.first_entry == nullptr) partitions_.Erase(partition.key);
}

void PartitionCache::MarkUsed(Entry& entry) const {
  entry.is_referenced = true;
  entry.access_tick = tick_;
}

PartitionCache::EvictionQueue& PartitionCache::GetQueue(const Entry& entry) {
  return entry.is_charged_as_absent ? absent_ : present_;
}

void PartitionCache::UpdateCharge(Entry& entry) {
  GetQueue(entry).size_bytes -= entry.charged_bytes;
  const bool is_absent = !entry.value;
  if (!entry.ListHook::is_linked() || entry.is_charged_as_absent != is_absent) {
    entry.ListHook::unlink();
    entry.is_charged_as_absent = is_absent;
    GetQueue(entry).entries.push_back(entry);
  }
  entry.charged_bytes = sizeof(Entry) + kEntryOverhead + entry.key().size() +
                        (is_absent ? 0 : entry.value->capacity());
  GetQueue(entry).size_bytes += entry.charged_bytes;
  charge_count_ += entry.charged_bytes / sizeof(Entry);
}

}  // namespace epochfs
