#pragma once

#include <memory>
#include <vector>

#include "map/server/consensus_store.h"
#include "runtime/network.h"
#include "runtime/runtime.h"

namespace epochfs {

// Returns a store over etcd's JSON gateway. `member_addresses` are the client addresses, at least
// one. A call starts at the member that last answered, and adds the others in turn as long as none
// has, so a failed member delays it by a fraction of its timeout.
std::unique_ptr<ConsensusStore> CreateEtcdStore(Runtime& runtime, Network& network,
                                                std::vector<Address> member_addresses);

}  // namespace epochfs
