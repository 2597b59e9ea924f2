#pragma once

#include <memory>
#include <vector>

#include "map/server/consensus_store.h"
#include "runtime/network.h"
#include "runtime/runtime.h"

namespace epochfs {

// Returns a store over etcd's JSON gateway. `member_addresses` are the client addresses, at least
// one. After a failure the next call uses the next member.
std::unique_ptr<ConsensusStore> CreateEtcdStore(Runtime& runtime, Network& network,
                                                std::vector<Address> member_addresses);

}  // namespace epochfs
