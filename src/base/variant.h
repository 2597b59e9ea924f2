// Selects design variants for a measurement. See journal/mount-speed.md.
#pragma once

#include <cstdlib>
#include <string_view>

namespace epochfs {

inline bool IsVariant(std::string_view name) {
  static const char* const kVariant = std::getenv("EPOCHFS_VARIANT");
  return kVariant != nullptr && name == kVariant;
}

}  // namespace epochfs
