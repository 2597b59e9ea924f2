// Temporary switches: the letters in the file that EPOCHFS_VARIANT_FILE names, read at each use.
#pragma once
#include <fcntl.h>
#include <sys/mman.h>

#include <cstdlib>
#include <string_view>
inline bool HAS_VARIANT(const char* name) {
  static const char* text = [] {
    const char* path = std::getenv("EPOCHFS_VARIANT_FILE");
    return path ? static_cast<const char*>(
                      mmap(nullptr, 16, PROT_READ, MAP_SHARED, open(path, O_RDONLY), 0))
                : "";
  }();
  return std::string_view(text).contains(*name);
}
