#pragma once

#include <fcntl.h>

namespace epochfs::fuse {

inline bool IsReadable(int open_flags) { return (open_flags & O_ACCMODE) != O_WRONLY; }
inline bool IsWritable(int open_flags) { return (open_flags & O_ACCMODE) != O_RDONLY; }

// Only a 32-bit program can open a file without O_LARGEFILE, which the 64-bit C library defines as
// 0.
inline bool SupportsLargeFiles(int open_flags) { return (open_flags & 0100000) != 0; }

}  // namespace epochfs::fuse
