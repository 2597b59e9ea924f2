#pragma once

#include <xxhash.h>

#include <algorithm>
#include <cstdint>
#include <string_view>

namespace epochfs {

// Lower cookies are the start of a listing, "." and "..". A cookie must fit off_t.
inline constexpr uint64_t kMinCookie = 3;
inline constexpr uint64_t kMaxCookie = INT64_MAX;

// Returns the position of `name` in a listing. Part of the disk format and of the protocol.
inline uint64_t ComputeCookie(std::string_view name) {
  return std::max(kMinCookie, XXH3_64bits(name.data(), name.size()) & kMaxCookie);
}

}  // namespace epochfs
