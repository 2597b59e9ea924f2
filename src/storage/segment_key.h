#pragma once

#include <compare>
#include <cstdint>
#include <tuple>

#include "base/ids.h"

namespace epochfs {

// Replicas compare one digest for each bucket of a group. Part of the wire and disk formats. It is
// prime, so that ids which an authority issues at a fixed stride still use every bucket.
inline constexpr uint32_t kBucketCount = 61;

constexpr uint32_t GetBucket(SegmentId segment_id) { return ToInteger(segment_id) % kBucketCount; }
constexpr SegmentId GetFirstSegmentId(uint32_t bucket) { return SegmentId{bucket}; }

// Names a segment on a node. Ordered so that each bucket of a group is one range of keys.
struct SegmentKey {
  GroupId group_id{};
  SegmentId segment_id{};

  bool operator==(const SegmentKey& other) const = default;
  std::strong_ordering operator<=>(const SegmentKey& other) const {
    return std::tuple(group_id, GetBucket(segment_id), segment_id) <=>
           std::tuple(other.group_id, GetBucket(other.segment_id), other.segment_id);
  }
};

}  // namespace epochfs
