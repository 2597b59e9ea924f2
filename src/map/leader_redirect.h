// A map server that does not lead names the leader in its refusal. So a caller finds a map server
// that was added or moved after the caller read its configuration.
#pragma once

#include <string_view>
#include <vector>

#include "base/result.h"
#include "runtime/network.h"

namespace epochfs {

// `leader_address` is empty if the server `own_name` knows no leader.
std::unexpected<Error> MakeNotLeaderError(std::string_view own_name, const Address& leader_address);

// Appends the leader's address to `addresses`, if `error` names one that they lack.
void AddLeaderAddress(const Error& error, std::vector<Address>& addresses);

}  // namespace epochfs
