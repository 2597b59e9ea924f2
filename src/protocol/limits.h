// The limits of the file system, which clients and shards both enforce.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"
#include "base/units.h"

namespace epochfs {

inline constexpr size_t kMaxNameLength = 255;
inline constexpr size_t kMaxPathLength = 4095;  // Also the limit of a symbolic link's target.
inline constexpr size_t kMaxXattrValueSize = 64 * kKiB;
inline constexpr uint32_t kMaxXattrCount = 256;   // Per inode, so that the names fit listxattr(2).
inline constexpr uint32_t kMaxLinkCount = 65000;  // Per non-directory.
inline constexpr size_t kMaxAclEntryCount = 128;  // ACLs are part of every copy of the attributes.
inline constexpr uint64_t kMaxFileSize = uint64_t{1} << 62;
// The extents in one GetInode response. The largest page fills less than half of an RPC frame.
inline constexpr uint32_t kMinExtentPageSize = 2048;
inline constexpr uint32_t kMaxExtentPageSize = 262144;
// A mutation's request_id exceeds the confirmed_request_id by at most this much.
inline constexpr uint64_t kRequestWindowSize = 65536;
inline constexpr size_t kMaxUnconfirmedIdCount = 4096;  // Of RequestHeader.unconfirmed_request_ids.

// Checks that `name` can be a directory entry: 1 to 255 bytes, no '/' or NUL, not "." or "..".
Status ValidateName(std::string_view name);

}  // namespace epochfs
