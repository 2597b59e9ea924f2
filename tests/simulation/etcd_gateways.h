#pragma once

#include "support/simulated_etcd.h"
#include "support/simulation/simulator.h"

namespace epochfs {

// The processes "etcd-0" to "etcd-<member_count - 1>", which serve etcd's JSON gateway from one
// SimulatedEtcd, so that the production etcd client runs against members that can fail.
// If their leader stops, a majority elects another after 1 to 2 s, as with etcd's defaults.
// Meanwhile a transaction is lost without a response, and a read fails at the election.
class EtcdGateways {
 public:
  EtcdGateways(Simulator& simulator, size_t member_count);

  const std::vector<SimulatedProcess*>& members() const { return members_; }
  std::vector<Address> ListAddresses() const;

 private:
  Task<> RunElections();
  Task<> RunMember(Runtime& runtime, Address address);
  Task<Status> ServeConnection(Runtime& runtime, Connection& connection);
  Task<Result<std::string>> ServeRequest(Runtime& runtime, std::string path, std::string body);
  Task<Result<std::string>> ServeRange(ConsensusStore& store, std::string body);

  Simulator& simulator_;
  SimulatedEtcd etcd_;
  std::vector<SimulatedProcess*> members_;
  SimulatedProcess* leader_ = nullptr;
  // By first key and revision, for the read that confirms a response at another member.
  std::map<std::pair<std::string, std::string>, std::string> range_responses_;
  TaskScope elections_;
};

}  // namespace epochfs
