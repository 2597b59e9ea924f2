// The ranges of a file whose stores a mount could not write back.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "proto/metadata.pb.h"

namespace epochfs {

inline constexpr int kMaxLostRangeCount = 4096;  // An inode stores them.

struct LostRange {
  uint64_t offset = 0;
  uint64_t end_offset = 0;
};

// Sorts `ranges`, and joins those that touch. If more than `max_count` remain, it also joins
// those with the smallest gaps.
void JoinLostRanges(std::vector<LostRange>& ranges, size_t max_count = kMaxLostRangeCount);

// Requires a result of JoinLostRanges that is not empty.
pb::AttributeChanges EncodeLostRanges(std::span<const LostRange> ranges);
// Returns the parts below `file_size`.
std::vector<LostRange> DecodeLostRanges(const pb::AttributeChanges& changes, uint64_t file_size);

}  // namespace epochfs
