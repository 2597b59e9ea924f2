// An ordered cache of a shard's newest state, in front of its local replica. Performs no I/O.
//
// Besides values, it knows where keys are absent: at an entry without a value, and in the gap that
// follows an entry with is_gap_empty. A range of such entries can be scanned without the disk.
//
// Invariants:
//  - What the cache knows is current.
//  - The replica's database is current for every key that the cache does not know. So knowledge is
//    evicted only once the database has the write that it came from.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <boost/intrusive/list.hpp>

#include "base/split_hash_map.h"
#include "runtime/key_value_store.h"
#include "shard/shard_store.h"

namespace epochfs {

class PartitionCache {
  using ListHook =
      boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  template <typename T>
  using List = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;
  struct CachedPartition;

 public:
  // Stays at its address until it is evicted, rolled back or committed as deleted.
  struct Entry : ListHook {
    std::string_view key() const { return {key_bytes.data(), key_bytes.size()}; }

    // The neighbors in the partition, in key order.
    Entry* previous = nullptr;
    Entry* next = nullptr;
    absl::InlinedVector<char, 32> key_bytes;
    std::optional<std::string> value;
    // The journal offset after the last write of the key or of a key in the gap; 0 if loaded.
    uint64_t write_offset = 0;
    uint64_t access_tick = 0;
    CachedPartition* partition = nullptr;
    uint32_t charged_bytes = 0;
    bool is_gap_empty = false;  // No key lies between this entry and the next, or the end.
    bool is_referenced = false;
    bool is_charged_as_absent = false;
    bool is_uncommitted = false;
  };

  struct Lookup {
    std::optional<std::string_view> value;
    uint64_t write_offset = 0;
  };

  // While a pin exists, the cache keeps what is used from the current transaction on, so a retried
  // transaction makes progress. It also keeps the writes that the database lacks now, so the result
  // of a disk read that starts later can be merged safely.
  class Pin : public ListHook {
   public:
    Pin(PartitionCache& cache, uint64_t flushed_offset);

   private:
    friend class PartitionCache;
    uint64_t tick_;
    uint64_t flushed_offset_;
  };

  explicit PartitionCache(uint64_t budget_bytes);
  ~PartitionCache();

  // Later transactions evict any excess.
  void SetBudget(uint64_t budget_bytes);

  // Returns nullopt on a miss.
  std::optional<Lookup> Find(Partition partition, std::string_view key);
  // Visits keys like Transaction::Scan, and raises `write_offset` to that of what it saw. On a miss
  // it returns the key from which the partition must be loaded.
  std::optional<std::string> Scan(
      Partition partition, std::string_view begin_key,
      absl::FunctionRef<bool(std::string_view, std::string_view)> visitor, uint64_t& write_offset);

  // Each merges the result of a disk read. The cache's own knowledge takes precedence.
  void AddLoadedKey(Partition partition, std::string_view key, std::optional<std::string> value);
  // `pairs` are the first keys from `begin_key` on, or all of them if `is_end`.
  void AddLoadedRange(Partition partition, std::string_view begin_key, std::vector<KeyValue> pairs,
                      bool is_end);

  // Changes a key until the next Commit or Rollback; nullopt deletes it. If the key was known to be
  // absent, returns the write_offset of that knowledge.
  std::optional<uint64_t> Write(Partition partition, std::string_view key,
                                std::optional<std::string> value);
  void Commit(uint64_t write_offset);
  void Rollback();

  // Call it before each transaction. Evicts, in time proportional to the growth since the last
  // call.
  void StartTransaction(uint64_t flushed_offset);

  uint64_t size_bytes() const { return present_.size_bytes + absent_.size_bytes; }

 private:
  // The first eight bytes of a key decide most comparisons, without a cache miss on its entry.
  struct SearchKey {
    explicit SearchKey(std::string_view key);
    std::string_view key() const { return bytes; }
    uint64_t prefix = 0;
    std::string_view bytes;
  };
  struct IndexSlot {
    std::string_view key() const { return entry->key(); }
    uint64_t prefix;
    Entry* entry;
  };
  struct KeyOrder {
    using is_transparent = void;
    bool operator()(const auto& left, const auto& right) const {
      return left.prefix != right.prefix ? left.prefix < right.prefix : left.key() < right.key();
    }
  };
  using PartitionKey = std::pair<Table, uint64_t>;
  // Owns its entries, of which it has at least one.
  struct CachedPartition {
    // Returns the last entry whose key is at most `entry_key`, or nullptr.
    Entry* FindFloor(std::string_view entry_key) const;
    // Starts to load the entries after `entry` into the CPU cache, so that their misses overlap.
    void PrefetchSuccessors(const Entry& entry) const;
    // `previous` is the result of FindFloor.
    void LinkEntry(Entry& entry, Entry* previous);
    void UnlinkEntry(Entry& entry);

    PartitionKey key;
    Entry* first_entry = nullptr;
    // The other entries. Most partitions have none, and then it allocates nothing.
    absl::btree_set<IndexSlot, KeyOrder> index;
  };
  // Replaced by the CLOCK algorithm.
  struct EvictionQueue {
    uint64_t budget_bytes = 0;
    uint64_t size_bytes = 0;
    List<Entry> entries;
  };
  struct UndoRecord {
    Entry* entry;
    bool was_cached;
    std::optional<std::string> value;
  };

  // Returns the entry for `key`, or the one whose empty gap contains `key`, or nullptr.
  Entry* FindCoveringEntry(Partition partition, std::string_view key);
  // Returns the entry for `key`, and whether it is new. A new one inherits the state of its gap.
  std::pair<Entry&, bool> InsertEntry(Partition partition, std::string_view key);
  void RemoveEntry(Entry& entry);
  void MarkUsed(Entry& entry) const;
  EvictionQueue& GetQueue(const Entry& entry);
  void UpdateCharge(Entry& entry);
  bool TryEvict(Entry& entry, uint64_t flushed_offset);

  SplitHashMap<PartitionKey, CachedPartition> partitions_;
  // Absent keys have their own budget, so that deleted keys do not displace live ones.
  EvictionQueue present_;
  EvictionQueue absent_;
  size_t charge_count_ = 0;  // The bytes charged since the last eviction, in entry sizes.
  uint64_t tick_ = 0;
  List<Pin> pins_;  // Oldest first.
  std::vector<UndoRecord> undo_log_;
};

}  // namespace epochfs
