#include "map/leader_redirect.h"

#include <algorithm>

namespace epochfs {
namespace {

// Part of the protocol. The address follows it and ends the message.
constexpr std::string_view kAddressPrefix = "; last_leader_address=";

}  // namespace

std::unexpected<Error> MakeNotLeaderError(std::string_view own_name,
                                          const Address& leader_address) {
  return MakeError(ErrorCode::kWrongServer,
                   "{} is not the map leader (a leader needs a majority of etcd){}{}", own_name,
                   leader_address.empty() ? "" : kAddressPrefix, leader_address);
}

void AddLeaderAddress(const Error& error, std::vector<Address>& addresses) {
  if (error.code != ErrorCode::kWrongServer) return;
  const size_t prefix_index = error.message.find(kAddressPrefix);
  if (prefix_index == std::string::npos) return;
  const Address address = error.message.substr(prefix_index + kAddressPrefix.size());
  if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
}

}  // namespace epochfs
