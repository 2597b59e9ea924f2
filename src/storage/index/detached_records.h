#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>
#include <utility>
#include <vector>

#include "storage/index/record_location.h"

namespace epochfs {

namespace pb {
class IndexCheckpoint;
}  // namespace pb

// The records that the replay of a damaged disk found after a gap in their segments. They are in no
// segment and count as garbage, but may be the only copies, so their containers are not reclaimed
// until the group has caught up. See journal/bugs/records-after-a-gap.md.
class DetachedRecords {
 public:
  // Bounds the checkpoint row and ListSegmentsResponse.detached_segment_ids.
  static constexpr size_t kMaxRecordCount = 262'144;

  // Replaces a record with the same offset. Returns false if kMaxRecordCount is reached.
  bool AddRecord(const SegmentKey& key, const RecordLocation& location);
  std::optional<RecordLocation> FindRecord(const SegmentKey& key, uint64_t segment_offset) const;
  bool IsContainerPinned(ContainerId id) const;
  bool empty() const { return groups_.empty(); }
  std::vector<GroupId> ListGroups() const;
  std::vector<SegmentId> ListSegments(GroupId group_id) const;
  void DiscardGroup(GroupId group_id) { groups_.erase(group_id); }
  void DiscardAll() { groups_.clear(); }

  void LoadFrom(const pb::IndexCheckpoint& row);
  void StoreTo(pb::IndexCheckpoint& row) const;

 private:
  struct GroupRecords {
    absl::btree_map<std::pair<SegmentId, uint64_t>, RecordLocation> locations;
    absl::btree_set<ContainerId> container_ids;
  };

  absl::btree_map<GroupId, GroupRecords> groups_;
  size_t added_count_ = 0;  // Records are added only during a start, before any is discarded.
};

}  // namespace epochfs
