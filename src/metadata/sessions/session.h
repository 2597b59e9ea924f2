#pragma once

#include <absl/container/btree_set.h>

#include <list>
#include <memory>
#include <optional>

#include "metadata/capabilities/grant_holder.h"
#include "metadata/sessions/request_results.h"

namespace epochfs {

enum class SessionState : uint8_t {
  // Loaded at a takeover. The client may still use the grants of the shard's previous instance.
  kRestored,
  kConnected,
  // Its lease has ended, and it holds only streams, locks and open files. The client may open it
  // again.
  kExpired,
  kClosed,
};

// The state of one client instance on one shard.
struct Session {
  explicit Session(InstanceId instance_id)
      : grants{.instance_id = instance_id}, results(instance_id) {}
  InstanceId instance_id() const { return grants.instance_id; }

  uint64_t session_id = 0;
  SessionState state = SessionState::kExpired;
  // The client uses no cached state after this time.
  TimePoint lease_expiry;
  // The part of the lease that the journal has confirmed, and that a response may therefore state.
  TimePoint confirmed_lease_expiry;
  // How long the shard has been responsive without a request from the client.
  Duration idle_duration{};
  // The same time since the session was restored or expired, which such a request does not reset.
  Duration disconnected_duration{};
  // For each unanswered KERNEL_CACHE check, how long the mount has been responsible for that.
  std::list<Duration> kernel_check_ages;
  // False until the first request under the session. A late duplicate may have opened it.
  bool is_established = false;
  // The journal has acknowledged is_established, so the shard's next server knows it too.
  bool is_durably_established = false;
  // See SessionTable::StoreSilence. It is unset until the session first has one.
  std::optional<Duration> stored_silence;
  bool is_evicted = false;
  uint64_t poll_count = 0;
  // From the latest poll.
  bool is_passive = false;
  uint32_t held_operation_count = 0;
  pb::PollSessionRequest::StorageDelay storage_delay{};
  bool was_server_overloaded = false;
  bool has_delayed_stream_request = false;
  // Of the instance's sessions on other shards, until a poll's response delivers them.
  absl::btree_map<ShardId, pb::LeaseRenewal> confirmed_renewals;

  GrantHolder grants;
  RequestResults results;
  absl::btree_set<InodeId> locked_inodes;
};

using SessionPointer = std::shared_ptr<Session>;

}  // namespace epochfs
