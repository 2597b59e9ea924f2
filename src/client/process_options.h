// What the programs that run a Client in a real process have in common.
#pragma once

#include <unistd.h>

#include <climits>

#include "base/host_name.h"
#include "base/version.h"
#include "client/client_types.h"

namespace epochfs {

// The timeout for Client::Stop. After it, the client ends like a crashed one, which loses no
// acknowledged write.
inline constexpr Duration kClientStopTimeout = 20s;

// Returns the default options, with the description of the process that `client list` shows.
inline ClientOptions MakeProcessClientOptions(std::vector<Address> map_addresses) {
  return {.map_addresses = std::move(map_addresses),
          .host_name = GetHostName(),
          .process_id = static_cast<uint32_t>(getpid()),
          .software_version = std::string(GetVersion()),
          .path_protections = ReadHostPathProtections()};
}

inline Credentials GetProcessCredentials() {
  Credentials credentials;
  credentials.set_uid(geteuid());
  credentials.set_gid(getegid());
  std::vector<gid_t> groups(NGROUPS_MAX);
  groups.resize(getgroups(NGROUPS_MAX, groups.data()));
  credentials.mutable_supplementary_gids()->Add(groups.begin(), groups.end());
  return credentials;
}

}  // namespace epochfs
