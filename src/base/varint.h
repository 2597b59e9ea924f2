// Variable-length integers in the Protocol Buffers encoding.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace epochfs {

inline void AppendVarint(uint64_t value, std::string& output) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<char>(value | 0x80));
  output.push_back(static_cast<char>(value));
}

// Removes a varint from the front of `input`. Returns nullopt if it is truncated or too long.
inline std::optional<uint64_t> ConsumeVarint(std::string_view& input) {
  uint64_t value = 0;
  for (int shift = 0; shift < 64 && !input.empty(); shift += 7) {
    const auto byte = static_cast<uint8_t>(input.front());
    input.remove_prefix(1);
    value |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return value;
  }
  return std::nullopt;
}

}  // namespace epochfs
