#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <utility>
#include <vector>

namespace epochfs {

// A hash map that keeps at least the `GenerationSize` most recently stored keys, and at most twice
// as many. Unlike an LRU list, it needs no memory or work per entry to decide what to drop.
template <typename Key, typename Value, size_t GenerationSize>
class GenerationalMap {
 public:
  void Store(const Key& key, Value value) {
    if (is_generation_full()) {
      previous_generation_ = std::exchange(current_generation_, {});
      current_generation_.reserve(GenerationSize);
    }
    current_generation_[key] = std::move(value);
  }

  // If so, the next Store drops keys.
  bool is_generation_full() const { return current_generation_.size() == GenerationSize; }

  // The result is valid until the next Store or Extract.
  const Value* FindPointer(const Key& key) const {
    for (const auto* generation : {&current_generation_, &previous_generation_}) {
      if (const auto entry = generation->find(key); entry != generation->end())
        return &entry->second;
    }
    return nullptr;
  }
  Value* FindPointer(const Key& key) {
    return const_cast<Value*>(std::as_const(*this).FindPointer(key));
  }

  std::optional<Value> Find(const Key& key) const {
    const Value* value = FindPointer(key);
    return value != nullptr ? std::optional<Value>(*value) : std::nullopt;
  }

  std::optional<Value> Extract(const Key& key) {
    std::optional<Value> value = Find(key);
    if (value) {
      current_generation_.erase(key);
      previous_generation_.erase(key);
    }
    return value;
  }

  // A key can appear twice.
  std::vector<Key> ListKeys() const {
    std::vector<Key> keys;
    for (const auto* generation : {&current_generation_, &previous_generation_}) {
      for (const auto& [key, value] : *generation) keys.push_back(key);
    }
    return keys;
  }

 private:
  absl::flat_hash_map<Key, Value> current_generation_;
  absl::flat_hash_map<Key, Value> previous_generation_;
};

}  // namespace epochfs
