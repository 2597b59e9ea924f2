#pragma once

#include <absl/container/btree_set.h>

#include "metadata/sessions/session_table.h"

namespace epochfs {

// A kernel reports a close after the call has returned. So before a request fails because of a
// client's lock or open file, it asks that client to apply its earlier closes. One object serves
// one request.
class CloseChecks {
 public:
  CloseChecks(Runtime& runtime, SessionTable& sessions, HolderChecks& checks)
      : runtime_(runtime), sessions_(sessions), checks_(checks) {}

  bool HasAnswered(InstanceId holder_id) const { return answered_ids_.contains(holder_id); }
  // Waits for the answer until `deadline`, or briefly if the holder is not connected.
  Task<> QueryHolder(InstanceId holder_id, InodeId inode_id, TimePoint deadline) {
    constexpr Duration kReconnectPollInterval = 100ms;
    const SessionPointer holder = sessions_.FindSession(holder_id);
    if (holder == nullptr || holder->state != SessionState::kConnected) {
      co_await runtime_.Sleep(kReconnectPollInterval);
    } else if (co_await checks_.QueryHolder(holder->grants, pb::Revocation::UNLOCKS, inode_id,
                                            deadline)) {
      answered_ids_.insert(holder_id);
    }
  }

 private:
  Runtime& runtime_;
  SessionTable& sessions_;
  HolderChecks& checks_;
  absl::btree_set<InstanceId> answered_ids_;
};

}  // namespace epochfs
