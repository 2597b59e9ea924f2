#pragma once

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <utility>

namespace epochfs {

// The base class of a RecencyList's entries.
class RecencyListEntry : public boost::intrusive::list_base_hook<> {
  template <typename Entry>
  friend class RecencyList;

  uint64_t weight_ = 0;
};

// Orders a cache's entries from the least to the most recently used, and sums their weights.
// It does not own them. An entry is in at most one list, and must leave it before it is destroyed.
template <typename Entry>
class RecencyList {
 public:
  // Adds or moves `entry` to the end. `weight` replaces its previous weight.
  void MarkUsed(Entry& entry, uint64_t weight = 1) {
    Remove(entry);
    entries_.push_back(entry);
    SetWeight(entry, weight);
  }

  // Requires an entry of this list, and keeps its position.
  void SetWeight(Entry& entry, uint64_t weight) {
    total_weight_ += weight - std::exchange(entry.weight_, weight);
  }

  // Has no effect on an entry that is in no list.
  void Remove(Entry& entry) {
    if (!entry.is_linked()) return;
    SetWeight(entry, 0);
    entries_.erase(entries_.iterator_to(entry));
  }

  // Removes and returns the least recently used entry, or nullptr if total_weight() <= `capacity`.
  Entry* PopIfAbove(uint64_t capacity) {
    if (total_weight_ <= capacity) return nullptr;
    Entry& entry = entries_.front();
    Remove(entry);
    return &entry;
  }

  uint64_t total_weight() const { return total_weight_; }
  bool empty() const { return entries_.empty(); }
  auto begin() { return entries_.begin(); }
  auto end() { return entries_.end(); }

 private:
  boost::intrusive::list<Entry> entries_;
  uint64_t total_weight_ = 0;
};

}  // namespace epochfs
