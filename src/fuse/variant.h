#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <cstdint>
#include <cstdlib>
namespace epochfs::fuse {
inline bool is_serving = false;
inline uint64_t shared_inode = 0;
inline bool HasVariant(uint32_t bit) {
  static auto* mask = static_cast<volatile uint32_t*>(mmap(nullptr, 4, PROT_READ, MAP_SHARED, open(getenv("EPOCHFS_VARIANT"), O_RDONLY), 0));
  return (*mask & bit) != 0;
}
}
