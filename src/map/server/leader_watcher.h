#pragma once

#include <absl/container/btree_map.h>

#include "rpc/rpc_client.h"

namespace epochfs {

// Polls the map leader on behalf of a candidate. While no leader answers, it also pings the
// metadata servers, so that the timeout of one that failed with the leader runs during the
// election. Its durations count ticks, so a pause or an overload of this process makes no other
// look silent.
class LeaderWatcher {
 public:
  explicit LeaderWatcher(RpcClient rpc) : rpc_(std::move(rpc)) {}

  // Runs until it is cancelled.
  Task<> Run();

  // Call it whenever the leader record has changed. `address` may be this server's own.
  void RecordLeaderCommit(const Address& address);
  const Address& leader_address() const { return leader_address_; }
  // True if the leader's address has refused a connection since its last recorded commit.
  bool has_leader_exited() const { return has_leader_exited_; }
  // The time since the leader last answered.
  Duration leader_silence() const { return leader_silence_; }
  // Notified at each poll that the leader misses or refuses.
  Condition& poll_missed() { return poll_missed_; }
  // Returns for how long the metadata server at `address` has answered no ping while another did.
  Duration GetServerSilence(const Address& address) const;

 private:
  struct Server {
    bool is_awaited = false;  // It has not answered the latest ping.
    bool is_ping_pending = false;
    Duration silence{};
  };

  Task<> PollLeader();
  void PingServers();
  Task<> PingMetadataServer(Address address);

  RpcClient rpc_;
  Address leader_address_;
  bool has_leader_exited_ = false;
  bool is_leader_serving_ = false;  // As of its last answer.
  Duration leader_silence_{};
  Condition poll_missed_;
  absl::btree_map<Address, Server> servers_;  // As a leader last listed them.
  bool has_any_server_answered_ = false;      // Since the previous tick.
  TaskScope poll_;
  TaskScope pings_;
};

}  // namespace epochfs
