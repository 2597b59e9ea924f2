#include "storage/index/index_keys.h"

#include <boost/endian/conversion.hpp>

namespace epochfs {
namespace {

void AppendInteger(std::string& key, uint64_t value) {
  boost::endian::native_to_big_inplace(value);
  key.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

}  // namespace

std::string EncodeRowKey(RowKind kind, uint64_t id) {
  std::string key(1, ToInteger(kind));
  AppendInteger(key, id);
  return key;
}

std::string EncodeBucketKey(GroupId group_id, uint32_t bucket) {
  return EncodeRowKey(RowKind::kSegment, uint64_t{ToInteger(group_id)} << 32 | bucket);
}

std::string EncodeSegmentKey(const SegmentKey& key) {
  std::string encoded = EncodeBucketKey(key.group_id, GetBucket(key.segment_id));
  AppendInteger(encoded, ToInteger(key.segment_id));
  return encoded;
}

SegmentId DecodeSegmentId(std::string_view segment_key) {
  const char* const suffix = &segment_key[segment_key.size() - sizeof(uint64_t)];
  return SegmentId{boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(suffix))};
}

}  // namespace epochfs
