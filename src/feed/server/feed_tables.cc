#include "feed/server/feed_tables.h"

#include <map>

#include "feed/feed_methods.h"
#include "shard/keys.h"

namespace epochfs {
namespace {

// Each comment names the key and the value. Integers are 8 bytes, big-endian.
constexpr Partition kCursors{Table::kFeedConsumer};          // Name: see PutCursor.
constexpr Partition kRuns{Table::kFeedBlock};                // Last record: pb::FeedArchiveRun.
constexpr Partition kSegments{Table::kFeedState, 0};         // Segment id: nothing.
constexpr Partition kPendingSegments{Table::kFeedState, 1};  // Segment id: group id.
constexpr Partition kTotals{Table::kFeedState, 2};           // kArchiveBytesKey: byte count.
constexpr Partition kFlags{Table::kFeedState, 3};            // kInheritedKey: nothing.
constexpr std::string_view kArchiveBytesKey = "archive_bytes";
constexpr std::string_view kInheritedKey = "cursors_inherited";

constexpr size_t kMaxRemovedRunCount = 64;

pb::FeedCursor DecodeCursor(std::string_view key, std::string_view value) {
  pb::FeedCursor cursor;
  cursor.set_consumer_name(std::string(key));
  cursor.set_acknowledged_record(DecodeKey(value));
  cursor.set_owner_instance_id(DecodeKey(value, 1));
  cursor.set_index_id(DecodeKey(value, 2));
  if (value.size() > 3 * kKeyFieldSize) {  // A cursor of 0.1.0 ends here.
    cursor.set_holder_instance_id(DecodeKey(value, 3));
    cursor.set_lease_id(DecodeKey(value, 4));
    cursor.set_key_name(std::string(value.substr(5 * kKeyFieldSize)));
  }
  return cursor;
}

Result<pb::FeedCursor> DecodeExistingCursor(std::string_view consumer_name,
                                            std::optional<std::string_view> value) {
  if (!value) return MakeUnknownConsumerError(consumer_name);
  return DecodeCursor(consumer_name, *value);
}

Result<pb::FeedArchiveRun> DecodeRun(const std::string& value) {
  pb::FeedArchiveRun run;
  if (!run.ParseFromString(value) || run.blocks().empty()) {
    return MakeError(ErrorCode::kCorrupt, "a feed archive index entry is missing or malformed");
  }
  return run;
}

struct RunUsage {
  void AddRun(const pb::FeedArchiveRun& run) {
    for (const pb::FeedBlock& block : run.blocks()) {
      compressed_bytes += block.compressed_size();
      for (const pb::Extent& extent : block.extents()) {
        segments.emplace(SegmentId{extent.segment_id()}, GroupId{extent.group_id()});
      }
    }
  }

  std::map<SegmentId, GroupId> segments;
  uint64_t compressed_bytes = 0;
};

}  // namespace

Result<pb::FeedCursor> FeedCursorTable::GetCursor(std::string_view consumer_name) {
  ASSIGN_OR_RETURN(const auto value, transaction_.Get(kCursors, consumer_name));
  return DecodeExistingCursor(consumer_name, value);
}

Result<uint64_t> FeedCursorTable::PeekAcknowledgedRecord(std::string_view consumer_name) {
  ASSIGN_OR_RETURN(const auto value, transaction_.Peek(kCursors, consumer_name));
  ASSIGN_OR_RETURN(const pb::FeedCursor cursor, DecodeExistingCursor(consumer_name, value));
  return cursor.acknowledged_record();
}

Result<std::vector<pb::FeedCursor>> FeedCursorTable::ListCursors() {
  std::vector<pb::FeedCursor> cursors;
  RETURN_IF_ERROR(
      transaction_.Scan(kCursors, "", [&](std::string_view key, std::string_view value) {
        cursors.push_back(DecodeCursor(key, value));
        return true;
      }));
  return cursors;
}

Result<pb::FeedCursor> FeedCursorTable::FindLowest(uint64_t last_record) {
  pb::FeedCursor lowest;
  lowest.set_acknowledged_record(last_record);
  ASSIGN_OR_RETURN(std::vector<pb::FeedCursor> cursors, ListCursors());
  for (pb::FeedCursor& cursor : cursors) {
    if (cursor.acknowledged_record() < lowest.acknowledged_record()) lowest = std::move(cursor);
  }
  return lowest;
}

void FeedCursorTable::PutCursor(const pb::FeedCursor& cursor) {
  transaction_.Put(
      kCursors, cursor.consumer_name(),
      EncodeKey(cursor.acknowledged_record()) + EncodeKey(cursor.owner_instance_id()) +
          EncodeKey(cursor.index_id(), cursor.holder_instance_id(), cursor.lease_id()) +
          cursor.key_name());
}

void FeedCursorTable::DeleteCursor(std::string_view consumer_name) {
  transaction_.Delete(kCursors, consumer_name);
  transaction_.AddPeekBarrier();
}

Status FeedCursorTable::DeleteAbandonedCursors(const ClusterMap& map) {
  ASSIGN_OR_RETURN(const std::vector<pb::FeedCursor> cursors, ListCursors());
  for (const pb::FeedCursor& cursor : cursors) {
    const InstanceId owner_id{cursor.owner_instance_id()};
    if (owner_id != InstanceId{} && map.IsBlocklisted(owner_id))
      DeleteCursor(cursor.consumer_name());
  }
  return {};
}

void FeedCursorTable::InheritCursors(const pb::FeedStatus& source) {
  for (pb::FeedCursor cursor : source.cursors()) {
    cursor.set_acknowledged_record(0);
    cursor.clear_holder_instance_id();  // Another worker may read this shard.
    cursor.clear_lease_id();
    PutCursor(cursor);
  }
  transaction_.Put(kFlags, kInheritedKey, "");
}

Result<bool> FeedCursorTable::HasInheritedCursors() {
  ASSIGN_OR_RETURN(const auto value, transaction_.Get(kFlags, kInheritedKey));
  return value.has_value();
}

void FeedArchiveIndex::RegisterSegment(SegmentLocation segment) {
  const std::string key = EncodeKey(segment.segment_id);
  transaction_.Put(kSegments, key, "");
  transaction_.Put(kPendingSegments, key, EncodeKey(segment.group_id));
}

Result<bool> FeedArchiveIndex::HasSegment(SegmentId segment_id) {
  ASSIGN_OR_RETURN(const auto value, transaction_.Get(kSegments, EncodeKey(segment_id)));
  return value.has_value();
}

Status FeedArchiveIndex::AddRun(const pb::FeedArchiveRun& run) {
  RunUsage usage;
  usage.AddRun(run);
  for (const auto& [segment_id, group_id] : usage.segments) {
    transaction_.Delete(kPendingSegments, EncodeKey(segment_id));
  }
  transaction_.Put(kRuns, EncodeKey(run.blocks().rbegin()->last_record()), run.SerializeAsString());
  return AdjustArchiveBytes(usage.compressed_bytes, 0);
}

Result<pb::FeedArchiveRun> FeedArchiveIndex::FindRun(uint64_t record) {
  std::string encoded_run;
  RETURN_IF_ERROR(
      transaction_.Scan(kRuns, EncodeKey(record), [&](std::string_view, std::string_view value) {
        encoded_run = value;
        return false;
      }));
  return DecodeRun(encoded_run);
}

Result<std::vector<SegmentLocation>> FeedArchiveIndex::RemoveObsoleteSegments(
    uint64_t through_record) {
  RunUsage usage;
  RETURN_IF_ERROR(
      transaction_.Scan(kPendingSegments, "", [&](std::string_view key, std::string_view value) {
        usage.segments.emplace(SegmentId{DecodeKey(key)}, static_cast<GroupId>(DecodeKey(value)));
        return true;
      }));
  for (const auto& [segment_id, group_id] : usage.segments) {
    transaction_.Delete(kPendingSegments, EncodeKey(segment_id));
  }

  std::vector<std::pair<std::string, std::string>> runs;
  RETURN_IF_ERROR(transaction_.Scan(kRuns, "", [&](std::string_view key, std::string_view value) {
    if (DecodeKey(key) > through_record) return false;
    runs.emplace_back(key, value);
    return runs.size() < kMaxRemovedRunCount;
  }));
  for (const auto& [key, value] : runs) {
    ASSIGN_OR_RETURN(const pb::FeedArchiveRun run, DecodeRun(value));
    usage.AddRun(run);
    transaction_.Delete(kRuns, key);
  }
  if (!runs.empty()) RETURN_IF_ERROR(AdjustArchiveBytes(0, usage.compressed_bytes));

  std::vector<SegmentLocation> segments;
  for (const auto& [segment_id, group_id] : usage.segments) {
    transaction_.Delete(kSegments, EncodeKey(segment_id));
    segments.push_back({segment_id, group_id});
  }
  return segments;
}

Result<uint64_t> FeedArchiveIndex::GetArchiveBytes() {
  ASSIGN_OR_RETURN(const auto value, transaction_.Get(kTotals, kArchiveBytesKey));
  return value ? DecodeKey(*value) : 0;
}

Status FeedArchiveIndex::AdjustArchiveBytes(uint64_t added_bytes, uint64_t removed_bytes) {
  ASSIGN_OR_RETURN(const uint64_t archive_bytes, GetArchiveBytes());
  transaction_.Put(kTotals, kArchiveBytesKey,
                   EncodeKey(archive_bytes + added_bytes - removed_bytes));
  return {};
}

}  // namespace epochfs
