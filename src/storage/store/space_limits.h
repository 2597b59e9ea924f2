#pragma once

#include <cstdint>

#include "proto/storage.pb.h"

namespace epochfs {

// Each record is charged this many bytes for its share of the index files.
inline constexpr uint64_t kIndexBytesPerRecord = 96;

// Returns the space that `space_class` must leave free on a node with `metadata_bytes` in the
// metadata pool. A checkpoint may be a second copy of its shard, and no journal is trimmed without
// one.
inline uint64_t GetCheckpointReserve(pb::SpaceClass space_class, uint64_t metadata_bytes) {
  return space_class < pb::SPACE_CLASS_REPAIR ? metadata_bytes : 0;
}

// Divides a quota. From the top down: the index's fixed files, the output of one compaction, an
// allowance for garbage, one reserve for each space class above file data, and file data.
// Journals may also use half of that allowance, which revives one that release 0.3.0 has exhausted.
class SpaceLimits {
 public:
  explicit SpaceLimits(uint64_t quota_bytes);

  // A record is admitted while live records, and containers with their garbage, are within these.
  uint64_t GetLiveLimit(pb::SpaceClass space_class) const;
  uint64_t GetOccupiedLimit(pb::SpaceClass space_class) const;

  uint64_t file_data_limit() const { return GetLiveLimit(pb::SPACE_CLASS_FILE_DATA); }
  // What mapped pages can add above file_data_limit, also after other classes have passed them.
  uint64_t page_reserve() const { return class_reserve_ / 2; }
  // For container files and kIndexBytesPerRecord together.
  uint64_t capacity() const { return capacity_; }
  uint64_t container_size() const { return container_size_; }
  uint64_t garbage_allowance() const { return garbage_allowance_; }
  // Outside the quota: see ContainerSetOptions::disk_reserve_bytes.
  uint64_t disk_reserve() const { return disk_reserve_; }

 private:
  uint64_t capacity_;
  uint64_t container_size_;
  uint64_t garbage_allowance_;
  uint64_t class_reserve_;
  uint64_t disk_reserve_;
};

}  // namespace epochfs
