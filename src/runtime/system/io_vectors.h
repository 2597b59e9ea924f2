#pragma once

#include <absl/container/inlined_vector.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>
#include <span>

#include "base/bytes.h"

namespace epochfs {

using IoVectors = absl::InlinedVector<iovec, 8>;

// Describes at most the first IOV_MAX of `buffers`, for one gathered write.
inline IoVectors MakeIoVectors(std::span<const Bytes> buffers) {
  IoVectors vectors;
  for (const Bytes& buffer : buffers.first(std::min<size_t>(buffers.size(), IOV_MAX))) {
    vectors.push_back({.iov_base = const_cast<char*>(buffer.data()), .iov_len = buffer.size()});
  }
  return vectors;
}

}  // namespace epochfs
