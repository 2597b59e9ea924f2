// What a member whose etcd is not running tells the others, at GET /metrics on its peer address.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "etcd/log_position.h"

namespace epochfs {

// Each announced number is below this limit, because release 0.2.0 parses it as a double.
inline constexpr uint64_t kAnnouncedValueLimit = uint64_t{1} << 48;

struct MemberWithoutData {
  uint64_t nonce = 0;             // This member's part of the token of a new etcd cluster.
  std::optional<uint64_t> token;  // Set once it has seen the nonces of all members.

  bool operator==(const MemberWithoutData&) const = default;
};

// A member with data announces the position of its log.
using MemberAnnouncement = std::variant<MemberWithoutData, EtcdLogPosition>;

// The text is in Prometheus's format, as release 0.2.0 requires. A member cannot choose the format
// by the feature level, which it can read only once etcd has a quorum.
std::string FormatAnnouncement(const MemberAnnouncement& announcement);
// Returns nullopt if `text` has none, like the metrics of a running etcd.
std::optional<MemberAnnouncement> ParseAnnouncement(std::string_view text);

}  // namespace epochfs
