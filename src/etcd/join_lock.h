#pragma once

#include "etcd/membership_client.h"

namespace epochfs {

// etcd refuses to join if the membership changes between its addition and its start, so members
// join one at a time. The lock is a key in etcd, and ends when its holder runs or times out.
// A `node` parameter is the member that gets the requests.
class JoinLock {
 public:
  // `peer_url` is that of the member that joins.
  JoinLock(Runtime& runtime, Network& network, MembershipClient& client, std::string peer_url)
      : runtime_(runtime), network_(network), client_(client), peer_url_(std::move(peer_url)) {}

  // Returns the members as of the acquisition. Fails with kBusy while another member joins.
  Task<Result<std::vector<EtcdMember>>> Acquire(const NodeConfig& node, bool is_peer_waiting);
  // Precedes each step of a join, so that the lock does not time out during the step. Fails with
  // kVersionMismatch if another member has taken it.
  Task<Status> Renew(const NodeConfig& node);

 private:
  // Fails with kVersionMismatch unless the key still has `revision_`.
  Task<Status> WriteValue(const NodeConfig& node, std::string value);

  Runtime& runtime_;
  Network& network_;
  MembershipClient& client_;
  std::string peer_url_;
  int64_t revision_ = 0;     // The latest that this member has read or written.
  TimePoint revision_time_;  // When it first read, or began to write, that revision.
  std::string value_;        // Of this member's latest write.
};

}  // namespace epochfs
