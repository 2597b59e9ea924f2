#pragma once

#include <absl/container/node_hash_map.h>

#include <array>
#include <limits>
#include <ranges>

namespace epochfs {

// A hash map for millions of entries on an event loop. It consists of 64 tables, so that one rehash
// blocks the loop for a 64th of the time. Keys and values stay at their addresses.
template <typename Key, typename Value>
class SplitHashMap {
  using Table = absl::node_hash_map<Key, Value>;

 public:
  // Returns nullptr if `key` is absent.
  auto* Find(this auto& self, const Key& key) {
    const size_t hash = typename Table::hasher()(key);
    auto& table = self.tables_[GetTableIndex(hash)];
    const auto position = table.find(key, hash);
    return position == table.end() ? nullptr : &position->second;
  }
  Table::value_type& FindOrInsert(Key key) {
    return *GetTable(key).try_emplace(std::move(key)).first;
  }
  // `key` may be the stored one.
  void Erase(const Key& key) { GetTable(key).erase(key); }
  // In no particular order.
  auto entries() { return std::views::join(tables_); }

 private:
  static constexpr int kIndexBitCount = 6;

  // A table uses the low bits of the hash.
  static size_t GetTableIndex(size_t hash) {
    return hash >> (std::numeric_limits<size_t>::digits - kIndexBitCount);
  }
  Table& GetTable(const Key& key) { return tables_[GetTableIndex(typename Table::hasher()(key))]; }

  std::array<Table, 1 << kIndexBitCount> tables_;
};

}  // namespace epochfs
