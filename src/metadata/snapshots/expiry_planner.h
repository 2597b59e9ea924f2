#pragma once

#include "shard/shard_context.h"

namespace epochfs {

// Chooses the snapshot that expires on a full pool. A deletion cannot be undone, so it chooses one
// only after the shards have shown that deleting expirable snapshots frees enough to end the
// shortage.
class ExpiryPlanner {
 public:
  explicit ExpiryPlanner(const ShardContext& shard) : shard_(shard) {}

  // Returns the oldest of `expirable_ids`, which ascend, that has a relevant part of that space.
  // Call it at intervals while a pool is full.
  Task<std::optional<uint64_t>> ChooseSnapshot(std::vector<uint64_t> expirable_ids);

 private:
  // These return the bytes that the pool must lose to clear its full flag. They return 0 if it
  // may clear without a deletion.
  Task<uint64_t> ComputeDataExcess();
  uint64_t ComputeMetadataExcess();

  const ShardContext& shard_;
  // The highest usage of the data pool since that epoch has set its flag.
  uint64_t data_full_epoch_ = 0;
  uint64_t peak_data_bytes_ = 0;
  uint64_t metadata_full_epoch_ = 0;  // At the previous call.
};

}  // namespace epochfs
