#pragma once

#include <fcntl.h>

namespace epochfs::fuse {

inline bool IsReadable(int open_flags) { return (open_flags & O_ACCMODE) != O_WRONLY; }
inline bool IsWritable(int open_flags) { return (open_flags & O_ACCMODE) != O_RDONLY; }

}  // namespace epochfs::fuse
