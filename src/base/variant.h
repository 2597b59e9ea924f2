// Prototype switches: EPOCHFS_VARIANT names a file of 32 integers, which every process maps.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>

#include <cstdlib>

namespace epochfs {

inline int GetVariant(int index) {
  static const volatile int* const kValues = []() -> const volatile int* {
    const char* path = std::getenv("EPOCHFS_VARIANT");
    if (path == nullptr) return nullptr;
    return static_cast<int*>(mmap(nullptr, 4096, PROT_READ, MAP_SHARED, open(path, O_RDONLY), 0));
  }
  ();
  return kValues == nullptr ? 0 : kValues[index];
}

}  // namespace epochfs
