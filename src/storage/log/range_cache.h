#pragma once

#include <absl/container/btree_map.h>

#include <list>
#include <optional>
#include <utility>

#include "base/bytes.h"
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
  uint64_t size_bytes() const { return size_bytes_; }

 private:
  using Position = std::pair<ContainerId, uint32_t>;
  struct Entry {
    Position position;
    Bytes data;
  };

  void Erase(Position position);

  uint64_t capacity_bytes_;
  uint64_t size_bytes_ = 0;
  std::list<Entry> entries_;  // The least recently used is first.
  absl::btree_map<Position, std::list<Entry>::iterator> entries_by_position_;
};

}  // namespace epochfs
