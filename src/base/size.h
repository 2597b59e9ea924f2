// Byte counts as text.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace epochfs {

// Parses "65536", "64MiB", "64M" or "1.5 GiB", in any letter case. K, M, G, T and P are powers of
// 1024 alone or with "iB", and powers of 1000 with "B". The result is below 2^63.
Result<uint64_t> ParseSize(std::string_view text);

// Returns a rounded form for display, such as "512 B" or "1.5 GiB".
std::string FormatSize(uint64_t size);

// Returns the shortest whole-number form that ParseSize maps back to `size`, such as "1536MiB".
std::string FormatExactSize(uint64_t size);

}  // namespace epochfs
