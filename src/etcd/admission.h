// Decides how an etcd member enters its cluster.
//
// A Raft member that has lost its disk must not return under its old id, because it has forgotten
// its votes and log. A member without data therefore first asks the others:
//  - If they have seen it run, it removes its old id and joins under a new one. That needs a
//    quorum. It also removes each member that the configuration lacks and that does not answer.
//  - If no member has data, all bootstrap a new etcd cluster. Its token combines a random number of
//    each, so etcd never takes a log of an earlier cluster for one of this cluster.
//  - Otherwise it waits, and tells the others on its peer address that it has no data.
//
// A member with data cannot tell an old copy of its disk from the current one:
//  - If the others have a quorum, it discards its data and continues as above.
//  - So it does if a majority has no data of its cluster, which then cannot have a quorum.
//  - Otherwise all members compare their logs, and only a bare majority starts, newest log first.
//    Its election needs the vote of the newest log. The rest start once it has a quorum, or
//    discard their data if that quorum does not list their ids.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "config/cluster_config.h"
#include "etcd/log_position.h"
#include "runtime/runtime.h"

namespace epochfs {

struct EtcdMemberContext {
  Runtime& runtime;
  Network& network;  // Authenticates to the other members.
  const std::vector<NodeConfig>& etcd_nodes;
  const NodeConfig& node;  // This member, whose etcd is not running.
};

// The flags that etcd reads only when it has no data.
struct InitialCluster {
  std::string_view state;  // "new" or "existing".
  std::vector<std::string> peer_urls;
  uint64_t token = 0;  // Of a new cluster.
};

// Returns whether a linearizable read succeeds on another member.
Task<bool> HasQuorumWithoutMember(const EtcdMemberContext& context);

// Waits until the member may start with its `log`, and returns true.
// Returns false if it must discard the log instead.
Task<Result<bool>> AdmitMemberWithData(const EtcdMemberContext& context, EtcdLogSummary log);

// Waits until the member may start without data.
Task<Result<InitialCluster>> AdmitMemberWithoutData(const EtcdMemberContext& context);

}  // namespace epochfs
