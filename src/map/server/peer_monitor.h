#pragma once

#include <vector>

#include "map/server/map_server_options.h"
#include "proto/map_service.pb.h"

namespace epochfs {

// Tells which etcd members and map servers are down. The map does not list them, and no decision
// depends on the result: it only appears in the cluster's health.
class PeerMonitor {
 public:
  PeerMonitor(RpcClient rpc, const std::vector<MonitoredPeer>& peers,
              EtcdMemberReconciler reconcile_etcd_members = {});

  // Probes every peer periodically, until it is cancelled.
  Task<> Run();
  // Probes every peer once, with a short timeout. Returns a problem for each that did not answer.
  Task<std::vector<pb::HealthProblem>> ProbeAllPeers();
  // Returns a problem for each peer that has refused two probes in a row or been silent for long.
  std::vector<pb::HealthProblem> FindProblems() const;

 private:
  struct PeerState {
    const MonitoredPeer& peer;
    bool is_down = false;
    bool lacks_etcd = false;
  };

  // Returns whether the peer answered.
  Task<bool> ProbePeer(PeerState& state, Duration timeout);
  Task<> MonitorEtcdMembership();

  RpcClient rpc_;
  std::vector<PeerState> states_;
  EtcdMemberReconciler reconcile_etcd_members_;
  std::vector<pb::HealthProblem> membership_problems_;
};

// The probe of a map server, which need not be the leader. Fails with kWrongServer if that server
// cannot reach etcd.
Task<Status> ProbeMapServer(RpcClient rpc, Address address);

}  // namespace epochfs
