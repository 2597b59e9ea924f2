#include "storage/index/segment_index.h"

#include <algorithm>

#include "proto/storage_disk.pb.h"
#include "storage/index/index_keys.h"

namespace epochfs {
namespace {

constexpr size_t kWriteBatchSegmentCount = 2048;
// A page ends with the bucket scan that reaches this count, so it stays below twice the count.
constexpr size_t kListScanCount = kMaxSegmentBatchSize / 2;
constexpr size_t kAllocationOverhead = 96;

std::string EncodeSegment(const Segment& segment) {
  pb::StoredSegment row;
  row.set_group_version(segment.group_version());
  for (const RecordLocation& record : segment.records()) {
    row.add_container_ids(ToInteger(record.container_id));
    row.add_container_offsets(record.container_offset);
    row.add_header_sizes(record.header_size);
    row.add_payload_sizes(record.payload_size);
  }
  return row.SerializeAsString();
}

struct DecodedSegment {
  uint64_t group_version;
  std::vector<RecordLocation> records;  // Not empty.
};

Result<DecodedSegment> DecodeSegment(const std::string& value) {
  ASSIGN_OR_RETURN(const auto row, ParseRow<pb::StoredSegment>(value));
  const int count = row.payload_sizes_size();
  if (count == 0 || row.container_ids_size() != count || row.container_offsets_size() != count ||
      row.header_sizes_size() != count) {
    return MakeError(ErrorCode::kCorrupt, "inconsistent index row with record_count={}", count);
  }
  DecodedSegment segment{.group_version = row.group_version()};
  segment.records.reserve(count);
  uint64_t offset = 0;
  for (int index = 0; index < count; ++index) {
    segment.records.push_back({offset, ContainerId{row.container_ids(index)},
                               row.container_offsets(index), row.header_sizes(index),
                               row.payload_sizes(index)});
    offset += row.payload_sizes(index);
  }
  return segment;
}

}  // namespace

std::span<const RecordLocation> Segment::GetRecordsFrom(uint64_t offset) const {
  return {std::ranges::upper_bound(records_, offset, {}, &RecordLocation::end_offset),
          records_.end()};
}

const RecordLocation* Segment::FindRecord(uint64_t offset, uint64_t length) const {
  const std::span<const RecordLocation> records = GetRecordsFrom(offset);
  const bool is_match =
      !records.empty() && records[0].segment_offset == offset && records[0].payload_size == length;
  return is_match ? records.data() : nullptr;
}

void Segment::RemoveReference() {
  if (--reference_count_ == 0 && first_dirty_lsn_ == kClean) {
    index_.segments_.erase(index_.segments_.find(key_));
  }
}

uint64_t Segment::GetDirtyBytes() const {
  if (first_dirty_lsn_ == kClean) return 0;
  return sizeof(Segment) + kAllocationOverhead +
         ((records_.capacity() + stored_records_.capacity()) * sizeof(RecordLocation));
}

bool LogTail::Contains(ContainerId id) const {
  return ToInteger(id) > checkpoint_lsn || std::ranges::count(older_container_ids, id) > 0;
}

Task<Status> SegmentIndex::Open(Disk& disk, std::string directory, KeyValueStoreOptions options) {
  CO_ASSIGN_OR_RETURN(store_, co_await disk.OpenKeyValueStore(std::move(directory), options));
  CO_RETURN_IF_ERROR(co_await stored_usage_.Load(*store_));
  usage_ = stored_usage_.table();
  co_return co_await LoadCheckpoint();
}

Task<Status> SegmentIndex::LoadCheckpoint() {
  CO_ASSIGN_OR_RETURN(const auto value,
                      co_await store_->Get(EncodeRowKey(RowKind::kCheckpoint, 0)));
  CO_ASSIGN_OR_RETURN(const auto row, ParseRow<pb::IndexCheckpoint>(value.value_or("")));
  disk_id_ = row.disk_id();
  detached_records_.LoadFrom(row);
  tail_.checkpoint_lsn = row.lsn();
  for (const uint64_t id : row.tail_container_ids()) {
    tail_.older_container_ids.push_back(ContainerId{id});
  }
  for (const uint64_t id : row.max_segment_ids()) {
    max_stored_ids_[GetAuthority(SegmentId{id})] = SegmentId{id};
  }
  co_return co_await catalog_.Load(*store_, row.has_valid_catalog());
}

Task<Result<SegmentPtr>> SegmentIndex::Load(SegmentKey key) {
  // The reference comes first. Otherwise another task could load, change, write and evict the
  // segment while this one reads the old row.
  std::unique_ptr<Segment>& slot = segments_[key];
  if (!slot) slot = std::make_unique<Segment>(*this, key);
  SegmentPtr segment(slot.get());
  if (segment->is_loaded_) co_return segment;
  CO_ASSIGN_OR_RETURN(const std::optional<std::string> value, co_await ReadRow(key));
  if (value && !segment->is_loaded_) {
    CO_ASSIGN_OR_RETURN(DecodedSegment decoded, DecodeSegment(*value));
    segment->group_version_ = decoded.group_version;
    segment->stored_records_ = decoded.records;
    segment->records_ = std::move(decoded.records);
  }
  segment->is_loaded_ = true;
  co_return segment;
}

Task<Result<std::optional<std::string>>> SegmentIndex::ReadRow(SegmentKey key) {
  const auto max_id = max_stored_ids_.find(GetAuthority(key.segment_id));
  if (max_id == max_stored_ids_.end() || key.segment_id > max_id->second) co_return std::nullopt;
  std::string row_key = EncodeSegmentKey(key);
  auto value = store_->GetIfCached(row_key);
  if (!HasErrorCode(value, ErrorCode::kWouldBlock)) co_return value;
  co_return co_await store_->Get(std::move(row_key));
}

void SegmentIndex::PutRecord(Segment& segment, const RecordLocation& record, uint64_t group_version,
                             Lsn lsn) {
  const RecordLocation* old = segment.FindRecord(record.segment_offset, record.payload_size);
  if (old == nullptr && record.segment_offset != segment.length()) return;
  dirty_bytes_ -= segment.GetDirtyBytes();
  if (old == nullptr) {
    segment.records_.push_back(record);
  } else {
    usage_.CountRecord(segment.key_, *old, -1);
    segment.records_[old - segment.records_.data()] = record;
    ++segment.relocation_count_;
  }
  usage_.CountRecord(segment.key_, record, 1);
  segment.group_version_ = group_version;
  segment.first_dirty_lsn_ = std::min(segment.first_dirty_lsn_, lsn);
  dirty_bytes_ += segment.GetDirtyBytes();
}

void SegmentIndex::Delete(Segment& segment, Lsn lsn) {
  dirty_bytes_ -= segment.GetDirtyBytes();
  for (const RecordLocation& record : std::exchange(segment.records_, {})) {
    usage_.CountRecord(segment.key_, record, -1);
  }
  segment.pending_ = {};
  ++segment.deletion_count_;
  segment.first_dirty_lsn_ =
      segment.stored_records_.empty() ? Segment::kClean : std::min(segment.first_dirty_lsn_, lsn);
  dirty_bytes_ += segment.GetDirtyBytes();
}

Task<Result<SegmentPage>> SegmentIndex::List(GroupId group_id, SegmentId start_id,
                                             const BucketDigests& skipped_digests) {
  SegmentPage page{.next_segment_id = start_id};
  do {
    const uint32_t bucket = GetBucket(page.next_segment_id);
    SegmentPage part;
    if (usage_.GetGroupUsage(group_id).bucket_digests[bucket] != skipped_digests[bucket]) {
      CO_ASSIGN_OR_RETURN(part, co_await ListBucket({group_id, page.next_segment_id}));
    }
    page.segments.insert(page.segments.end(), part.segments.begin(), part.segments.end());
    page.next_segment_id = part.next_segment_id != SegmentId{}
                               ? part.next_segment_id
                               : GetFirstSegmentId((bucket + 1) % kBucketCount);
  } while (page.next_segment_id != SegmentId{} && page.segments.size() < kListScanCount);
  co_return page;
}

Task<Result<SegmentPage>> SegmentIndex::ListBucket(SegmentKey start_key) {
  const GroupId group_id = start_key.group_id;
  const uint32_t bucket = GetBucket(start_key.segment_id);
  // Memory is read first: a segment that leaves it during the scan would otherwise be missed.
  absl::btree_map<SegmentId, SegmentSummary> merged;
  for (auto entry = segments_.lower_bound(start_key);
       entry != segments_.end() && merged.size() <= kListScanCount; ++entry) {
    const auto& [key, segment] = *entry;
    if (key.group_id != group_id || GetBucket(key.segment_id) != bucket) break;
    if (!segment->is_loaded_) continue;
    merged[key.segment_id] = {key.segment_id, segment->length(), segment->group_version_};
  }
  if (stored_usage_.table().GetGroupUsage(group_id).bucket_digests[bucket] != 0) {
    CO_ASSIGN_OR_RETURN(
        const std::vector<KeyValue> rows,
        co_await store_->Scan(EncodeSegmentKey(start_key), EncodeBucketKey(group_id, bucket + 1),
                              kListScanCount + 1));
    for (const KeyValue& row : rows) {
      CO_ASSIGN_OR_RETURN(const DecodedSegment decoded, DecodeSegment(row.value));
      const SegmentId id = DecodeSegmentId(row.key);
      merged.insert({id, {id, decoded.records.back().end_offset(), decoded.group_version}});
    }
  }
  SegmentPage page;
  for (size_t count = 0; const auto& [id, summary] : merged) {
    if (count++ == kListScanCount) {
      page.next_segment_id = id;
      break;
    }
    if (summary.length > 0) page.segments.push_back(summary);
  }
  co_return page;
}

Task<Status> SegmentIndex::WriteCheckpoint(LogTail tail) {
  auto entry = segments_.begin();
  while (entry != segments_.end()) {
    if (updated_segments_.size() >= kWriteBatchSegmentCount) {
      const SegmentKey next_key = entry->first;
      CO_RETURN_IF_ERROR(co_await WriteUpdates(tail_));
      entry = segments_.lower_bound(next_key);
      continue;
    }
    if (entry->second->first_dirty_lsn_ <= tail.checkpoint_lsn) AddSegmentUpdate(*entry->second);
    ++entry;
  }
  CO_RETURN_IF_ERROR(co_await WriteUpdates(tail));
  CO_RETURN_IF_ERROR(co_await store_->Flush());
  tail_ = std::move(tail);
  co_return {};
}

void SegmentIndex::AddSegmentUpdate(Segment& segment) {
  const SegmentKey& key = segment.key_;
  for (const auto& record : segment.stored_records_) stored_usage_.CountRecord(key, record, -1);
  for (const auto& record : segment.records_) stored_usage_.CountRecord(key, record, 1);
  updates_.push_back({.key = EncodeSegmentKey(key)});
  if (!segment.records_.empty()) updates_.back().value = EncodeSegment(segment);
  SegmentId& max_id = max_stored_ids_[GetAuthority(key.segment_id)];
  max_id = std::max(max_id, key.segment_id);
  updated_segments_.emplace_back(&segment);
  dirty_bytes_ -= segment.GetDirtyBytes();
  segment.stored_records_ = segment.records_;
  segment.first_dirty_lsn_ = Segment::kClean;
}

Task<Status> SegmentIndex::WriteUpdates(const LogTail& tail) {
  pb::IndexCheckpoint row;
  row.set_disk_id(disk_id_);
  row.set_lsn(tail.checkpoint_lsn);
  for (const ContainerId id : tail.older_container_ids) row.add_tail_container_ids(ToInteger(id));
  for (const auto& [authority, id] : max_stored_ids_) row.add_max_segment_ids(ToInteger(id));
  row.set_has_valid_catalog(true);
  detached_records_.StoreTo(row);
  catalog_.TakeUpdates(updates_);
  stored_usage_.TakeUpdates(updates_);
  std::vector<KeyUpdate> batch = updates_;
  batch.push_back({EncodeRowKey(RowKind::kCheckpoint, 0), row.SerializeAsString()});
  CO_RETURN_IF_ERROR(co_await store_->Write(std::move(batch)));
  updates_.clear();
  updated_segments_.clear();
  co_return {};
}

}  // namespace epochfs
