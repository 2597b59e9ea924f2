#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <map>
#include <vector>

#include "runtime/key_value_store.h"
#include "storage/index/record_location.h"

namespace epochfs {

// Two replicas hold the same records in a bucket if its digests are equal. An empty bucket has 0.
using BucketDigests = std::array<uint64_t, kBucketCount>;

struct GroupUsage {
  uint64_t payload_bytes = 0;
  uint64_t segment_count = 0;
  uint64_t record_count = 0;
  BucketDigests bucket_digests{};

  bool operator==(const GroupUsage& other) const = default;
};

// Totals over a set of records, by group and by container. Totals of zero have no entry.
class UsageTable {
 public:
  // `sign` is 1 to add the record, or -1 to remove it.
  void CountRecord(const SegmentKey& key, const RecordLocation& record, int64_t sign);

  const GroupUsage& GetGroupUsage(GroupId group_id) const;
  uint64_t GetLiveBytes(ContainerId container_id) const;
  const std::map<GroupId, GroupUsage>& groups() const { return groups_; }
  const absl::btree_map<ContainerId, uint64_t>& containers() const { return containers_; }
  uint64_t live_bytes() const { return live_bytes_; }  // With entry headers.
  uint64_t record_count() const { return record_count_; }
  uint64_t metadata_bytes() const { return metadata_bytes_; }  // The metadata pool's payloads.

 private:
  friend class StoredUsageTable;

  std::map<GroupId, GroupUsage> groups_;
  absl::btree_map<ContainerId, uint64_t> containers_;
  uint64_t live_bytes_ = 0;
  uint64_t record_count_ = 0;
  uint64_t metadata_bytes_ = 0;
};

// The totals over the index's segment rows. They are written in the same batches as those rows, so
// that a restart reads no segment row.
class StoredUsageTable {
 public:
  Task<Status> Load(KeyValueStore& store);
  void CountRecord(const SegmentKey& key, const RecordLocation& record, int64_t sign);
  // Adds the rows that changed since the last call to `batch`.
  void TakeUpdates(std::vector<KeyUpdate>& batch);

  const UsageTable& table() const { return table_; }

 private:
  UsageTable table_;
  absl::btree_set<GroupId> changed_groups_;
  absl::btree_set<ContainerId> changed_containers_;
};

}  // namespace epochfs
