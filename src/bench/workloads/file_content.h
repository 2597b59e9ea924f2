// Incompressible file content that any client can compute from a seed, at any offset.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/bytes.h"

namespace epochfs::bench {

struct FilePlan {
  uint64_t size = 0;
  uint64_t content_seed = 0;
};

// Returns element `index` of the pseudo-random sequence that `seed` selects (SplitMix64).
constexpr uint64_t GetRandomWord(uint64_t seed, uint64_t index) {
  uint64_t word = seed + (index + 1) * 0x9e3779b97f4a7c15;
  word = (word ^ word >> 30) * 0xbf58476d1ce4e5b9;
  word = (word ^ word >> 27) * 0x94d049bb133111eb;
  return word ^ word >> 31;
}

Bytes GenerateContent(uint64_t seed, uint64_t offset, size_t length);

// Returns the file offset of the first byte of `data`, read at `offset`, that is not the content's.
std::optional<uint64_t> FindContentMismatch(uint64_t seed, uint64_t offset, std::string_view data);

}  // namespace epochfs::bench
