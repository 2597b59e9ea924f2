#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>
#include <utility>

#include "base/bytes.h"
#include "base/recency_list.h"
#include "storage/log/entry_format.h"

namespace epochfs {

// Keeps the most recently used ranges of containers. No range becomes stale: synced bytes never
// change, and a container id is never reused.
class RangeCache {
 public:
  explicit RangeCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  void Insert(ContainerId container_id, uint32_t offset, Bytes data);
  // Copies only if `range` spans several inserted ranges.
  std::optional<Bytes> Find(ContainerRange range);
  void EraseContainer(ContainerId container_id);
  uint64_t size_bytes() const { return recency_list_.total_weight(); }

 private:
  using Position = std::pair<ContainerId, uint32_t>;
  struct Entry : RecencyListEntry {
    Position position;
    Bytes data;
  };

  void Erase(Position position);

  uint64_t capacity_bytes_;
  absl::btree_map<Position, std::unique_ptr<Entry>> entries_by_position_;
  RecencyList<Entry> recency_list_;
};

}  // namespace epochfs
