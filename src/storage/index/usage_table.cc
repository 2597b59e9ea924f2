#include "storage/index/usage_table.h"

#include <algorithm>

#include "map/replica_group.h"
#include "proto/storage_disk.pb.h"
#include "storage/index/index_keys.h"

namespace epochfs {
namespace {

// The SplitMix64 finalizer. Digests cross processes, which rules out a seeded library hash, and
// they are combined by XOR, which rules out a linear one such as CRC.
uint64_t MixBits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xBF58'476D'1CE4'E5B9;
  value = (value ^ (value >> 27)) * 0x94D0'49BB'1331'11EB;
  return value ^ (value >> 31);
}

}  // namespace

void UsageTable::CountRecord(const SegmentKey& key, const RecordLocation& record, int64_t sign) {
  live_bytes_ += sign * record.entry_size();
  record_count_ += sign;
  if (GetPool(key.group_id) == PoolId::kMetadata) metadata_bytes_ += sign * record.payload_size;

  uint64_t& container_bytes = containers_[record.container_id];
  container_bytes += sign * record.entry_size();
  if (container_bytes == 0) containers_.erase(record.container_id);

  GroupUsage& group = groups_[key.group_id];
  group.payload_bytes += sign * record.payload_size;
  group.segment_count += record.segment_offset == 0 ? sign : 0;
  group.record_count += sign;
  group.bucket_digests[GetBucket(key.segment_id)] ^=
      MixBits(MixBits(ToInteger(key.segment_id)) + record.end_offset());
  if (group.record_count == 0) groups_.erase(key.group_id);
}

const GroupUsage& UsageTable::GetGroupUsage(GroupId group_id) const {
  static constexpr GroupUsage kEmptyUsage;
  const auto group = groups_.find(group_id);
  return group == groups_.end() ? kEmptyUsage : group->second;
}

uint64_t UsageTable::GetLiveBytes(ContainerId container_id) const {
  const auto container = containers_.find(container_id);
  return container == containers_.end() ? 0 : container->second;
}

Task<Status> StoredUsageTable::Load(KeyValueStore& store) {
  CO_ASSIGN_OR_RETURN(const auto group_rows,
                      co_await ReadRows<pb::StoredGroupUsage>(store, RowKind::kGroupUsage));
  for (const pb::StoredGroupUsage& row : group_rows) {
    if (row.bucket_digests_size() != kBucketCount) {
      co_return MakeError(ErrorCode::kCorrupt, "the index row of group_id={} has {} digests",
                          row.group_id(), row.bucket_digests_size());
    }
    GroupUsage& group = table_.groups_[GroupId{row.group_id()}];
    group = {row.payload_bytes(), row.segment_count(), row.record_count()};
    std::ranges::copy(row.bucket_digests(), group.bucket_digests.begin());
    table_.record_count_ += row.record_count();
    if (GetPool(GroupId{row.group_id()}) == PoolId::kMetadata) {
      table_.metadata_bytes_ += row.payload_bytes();
    }
  }
  CO_ASSIGN_OR_RETURN(const auto container_rows,
                      co_await ReadRows<pb::StoredContainerUsage>(store, RowKind::kContainerUsage));
  for (const pb::StoredContainerUsage& row : container_rows) {
    table_.containers_[ContainerId{row.container_id()}] = row.live_bytes();
    table_.live_bytes_ += row.live_bytes();
  }
  co_return {};
}

void StoredUsageTable::CountRecord(const SegmentKey& key, const RecordLocation& record,
                                   int64_t sign) {
  table_.CountRecord(key, record, sign);
  changed_groups_.insert(key.group_id);
  changed_containers_.insert(record.container_id);
}

void StoredUsageTable::TakeUpdates(std::vector<KeyUpdate>& batch) {
  for (const GroupId group_id : std::exchange(changed_groups_, {})) {
    batch.push_back({.key = EncodeRowKey(RowKind::kGroupUsage, ToInteger(group_id))});
    const GroupUsage& group = table_.GetGroupUsage(group_id);
    if (group.record_count == 0) continue;
    pb::StoredGroupUsage row;
    row.set_group_id(ToInteger(group_id));
    row.set_payload_bytes(group.payload_bytes);
    row.set_segment_count(group.segment_count);
    row.set_record_count(group.record_count);
    row.mutable_bucket_digests()->Add(group.bucket_digests.begin(), group.bucket_digests.end());
    batch.back().value = row.SerializeAsString();
  }
  for (const ContainerId container_id : std::exchange(changed_containers_, {})) {
    batch.push_back({.key = EncodeRowKey(RowKind::kContainerUsage, ToInteger(container_id))});
    pb::StoredContainerUsage row;
    row.set_container_id(ToInteger(container_id));
    row.set_live_bytes(table_.GetLiveBytes(container_id));
    if (row.live_bytes() > 0) batch.back().value = row.SerializeAsString();
  }
}

}  // namespace epochfs
