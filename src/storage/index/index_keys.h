// The keys of the index's key-value store. Integers are big-endian, so keys sort like their values.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "runtime/key_value_store.h"
#include "storage/segment_key.h"

namespace epochfs {

// The first byte of a key. proto/storage_disk.proto has the values.
enum class RowKind : char {
  kCheckpoint = 'a',
  kContainerUsage = 'c',
  kContainerFile = 'f',
  kGroupUsage = 'g',
  kSegment = 's',
};

std::string EncodeRowKey(RowKind kind, uint64_t id);
// Returns the prefix of the keys of a bucket's segments. `bucket` may be kBucketCount, as a bound.
std::string EncodeBucketKey(GroupId group_id, uint32_t bucket);
std::string EncodeSegmentKey(const SegmentKey& key);
SegmentId DecodeSegmentId(std::string_view segment_key);

template <typename Row>
Result<Row> ParseRow(const std::string& value) {
  Row row;
  if (row.ParseFromString(value)) return row;
  return MakeError(ErrorCode::kCorrupt, "malformed {} of {} bytes", row.GetTypeName(),
                   value.size());
}

template <typename Row>
Task<Result<std::vector<Row>>> ReadRows(KeyValueStore& store, RowKind kind) {
  CO_ASSIGN_OR_RETURN(
      const std::vector<KeyValue> pairs,
      co_await store.Scan(EncodeRowKey(kind, 0), EncodeRowKey(kind, UINT64_MAX), SIZE_MAX));
  std::vector<Row> rows;
  for (const KeyValue& pair : pairs) {
    CO_ASSIGN_OR_RETURN(rows.emplace_back(), ParseRow<Row>(pair.value));
  }
  co_return rows;
}

}  // namespace epochfs
