#pragma once

#include <cstdint>
#include <string_view>

#include "base/units.h"
#include "rpc/keyring.h"

namespace epochfs {

// The limit on one frame's message and payload together.
inline constexpr size_t kMaxFrameSize = 32 * kMiB;

enum class Priority : uint8_t {
  kNormal,
  // Bypasses the server's request queue. Only for cheap methods whose delay counts as a failure of
  // the caller or the server: heartbeats, leases, revocations and probes.
  kUrgent,
};

struct MethodInfo {
  // Part of the wire format. Tunnels 95-97, every server 98-99, map service 100-199, storage
  // 200-299, metadata 300-399, between shards 400-499, feed 500-599.
  uint16_t id;
  std::string_view name;
  Role allowed_roles;  // Any other caller gets kNotPermitted.
  Priority priority = Priority::kNormal;
};

// A remote procedure and its protobuf messages. Example:
//   inline constexpr Method<pb::ReadRequest, pb::ReadResponse> kRead{{201, "Read", kAnyRole}};
template <typename RequestMessage, typename ResponseMessage>
struct Method : MethodInfo {
  using Request = RequestMessage;
  using Response = ResponseMessage;
};

}  // namespace epochfs
