#include "storage/index/detached_records.h"

#include <algorithm>

#include "proto/storage_disk.pb.h"

namespace epochfs {

bool DetachedRecords::AddRecord(const SegmentKey& key, const RecordLocation& location) {
  if (added_count_ == kMaxRecordCount) return false;
  ++added_count_;
  GroupRecords& group = groups_[key.group_id];
  group.locations[{key.segment_id, location.segment_offset}] = location;
  group.container_ids.insert(location.container_id);
  return true;
}

std::optional<RecordLocation> DetachedRecords::FindRecord(const SegmentKey& key,
                                                          uint64_t segment_offset) const {
  const auto group = groups_.find(key.group_id);
  if (group == groups_.end()) return std::nullopt;
  const auto entry = group->second.locations.find({key.segment_id, segment_offset});
  if (entry == group->second.locations.end()) return std::nullopt;
  return entry->second;
}

bool DetachedRecords::IsContainerPinned(ContainerId id) const {
  return std::ranges::any_of(
      groups_, [id](const auto& entry) { return entry.second.container_ids.contains(id); });
}

std::vector<GroupId> DetachedRecords::ListGroups() const {
  std::vector<GroupId> group_ids;
  group_ids.reserve(groups_.size());
  for (const auto& [group_id, group] : groups_) group_ids.push_back(group_id);
  return group_ids;
}

std::vector<SegmentId> DetachedRecords::ListSegments(GroupId group_id) const {
  std::vector<SegmentId> segment_ids;
  const auto group = groups_.find(group_id);
  if (group == groups_.end()) return segment_ids;
  for (const auto& [key, location] : group->second.locations) {
    if (segment_ids.empty() || segment_ids.back() != key.first) segment_ids.push_back(key.first);
  }
  return segment_ids;
}

void DetachedRecords::LoadFrom(const pb::IndexCheckpoint& row) {
  for (const pb::StoredDetachedRecord& record : row.detached_records()) {
    AddRecord({GroupId{record.group_id()}, SegmentId{record.segment_id()}},
              {record.segment_offset(), ContainerId{record.container_id()},
               record.container_offset(), record.header_size(), record.payload_size()});
  }
}

void DetachedRecords::StoreTo(pb::IndexCheckpoint& row) const {
  for (const auto& [group_id, group] : groups_) {
    for (const auto& [key, location] : group.locations) {
      pb::StoredDetachedRecord& record = *row.add_detached_records();
      record.set_group_id(ToInteger(group_id));
      record.set_segment_id(ToInteger(key.first));
      record.set_segment_offset(location.segment_offset);
      record.set_container_id(ToInteger(location.container_id));
      record.set_container_offset(location.container_offset);
      record.set_header_size(location.header_size);
      record.set_payload_size(location.payload_size);
    }
  }
}

}  // namespace epochfs
