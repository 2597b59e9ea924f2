#pragma once

#include <cstdint>
#include <utility>

#include "proto/inode.pb.h"

namespace epochfs::fuse {

using ContentVersion = std::pair<uint64_t, int64_t>;  // With the mtime of uncommitted writes.

inline ContentVersion GetContentVersion(const pb::Attributes& attributes) {
  return {attributes.content_version(), attributes.mtime_ns()};
}

}  // namespace epochfs::fuse
