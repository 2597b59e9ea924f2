#pragma once

#include <cstdint>
#include <string_view>

namespace epochfs {

// Returns the CRC32C of `data`. `previous_crc` is that of the bytes before it, if any.
uint32_t ComputeCrc32c(std::string_view data, uint32_t previous_crc = 0);

}  // namespace epochfs
