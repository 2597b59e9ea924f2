#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "map/cluster_map.h"
#include "map/map_history.h"
#include "proto/map_service.pb.h"
#include "rpc/rpc_client.h"

namespace epochfs {

enum class MapSource : uint8_t {
  kMapService,  // For servers and admin commands.
  kRelays,      // For clients and consumers: the metadata servers.
};

struct MapFollowerOptions {
  MapSource source = MapSource::kMapService;
  // The map servers, or Registration::relay_addresses (used until the map names the relays).
  // Without any, the map advances only through Apply.
  std::vector<Address> source_addresses;
  // For kRelays: asked once no known relay answers, because all of them may have been replaced.
  std::vector<Address> map_service_addresses;
  pb::InstanceDescription description;               // Shown by `epochfs client list`.
  std::function<pb::ClientActivity()> get_activity;  // The same. May be null.
  // Runs if a source reports that the key is revoked, which ends the long poll. May be null.
  std::function<void()> on_key_revoked;
};

// One instance's current cluster map, kept up to date by a long poll that starts at construction
// and moves to another source after a failure. epoch() starts at 0 and never decreases.
// The poll is also a client's proof of life: the map service blocklists a client or consumer
// instance that has polled no relay for ten minutes.
class MapFollower {
 public:
  using Observer = std::function<void(const MapChange&)>;
  // Destroying it removes the observer. It may outlive the follower.
  using Subscription = std::shared_ptr<Observer>;

  MapFollower(RpcClient rpc, MapFollowerOptions options);

  Runtime& runtime() const { return rpc_.runtime(); }
  Epoch epoch() const { return history_.epoch(); }
  // The reference stays valid; the content may change at every suspension.
  const ClusterMap& map() const { return history_.map(); }
  MapHistory& history() { return history_; }
  const Address& poll_source() const { return poll_source_; }
  // Whether the source has answered the long poll on schedule, so that the map is up to date.
  bool IsSourceResponsive() const { return runtime().GetTime() < next_response_deadline_; }

  // Waits until epoch() >= `epoch`. While any task waits, one shared fetch tries the other sources,
  // so a paused or lagging source delays it only briefly.
  Task<> WaitForEpoch(Epoch epoch);
  // The same, but fails with kTimeout. Use it for an epoch that a request names.
  Task<Status> WaitForEpoch(Epoch epoch, Duration timeout);
  // Waits for any newer epoch, without a fetch. Returns false after `timeout`.
  Task<bool> WaitForChange(Duration timeout);
  // Asks the other sources for a newer map until one answers, in the background. Call it when a
  // server does not answer or answers kWrongServer: that server may be the source of the long poll.
  // Calls are coalesced.
  void Refresh();
  // Call it when that metadata server or storage node is late, or has failed a call. It only
  // notifies the observer, which is a SilenceReporter, or a metadata server's LinkMonitor.
  void ReportLateServer(const std::string& server_name) const {
    if (late_server_observer_) late_server_observer_(server_name);
  }
  void set_late_server_observer(std::function<void(const std::string&)> observer) {
    late_server_observer_ = std::move(observer);
  }

  // Applies an update that arrived with another reply. Old epochs in it are ignored.
  void Apply(const pb::MapUpdate& update);

  // `observer` runs synchronously after each update, which may span several epochs or be a
  // snapshot, and before any task sees the new map. It must not call Apply or destroy the follower.
  [[nodiscard]] Subscription Subscribe(Observer observer);

  // While suspended, the follower discards every update, as if the network withheld the maps.
  void SetSuspended(bool is_suspended);
  bool is_suspended() const { return is_suspended_; }

 private:
  std::vector<Address> ListPollSources() const;
  std::vector<Address> ListAllSources() const;
  Address ChooseNextSource(const std::vector<Address>& sources);
  Task<Result<pb::MapUpdate>> RequestUpdate(Address source, Duration max_wait,
                                            bool should_send_activity = false);
  void ApplyPartialResponse(const Bytes& message);
  void StartLongPoll(Address source);
  void HandleRelayFailure();
  // Asks one of a few storage nodes, unless it has done so recently.
  void FetchFromStorageNode();
  Task<> RunLongPoll();
  // Moves the long poll to each map server that is elected, even while the last leader is silent.
  void StartElectionWatches();
  Task<> WatchElections(Address map_address);
  Task<> RunFetches();
  Task<> FetchUpdate(Address source);

  RpcClient rpc_;
  MapFollowerOptions options_;
  MapHistory history_;
  std::vector<std::weak_ptr<Observer>> observers_;
  std::function<void(const std::string&)> late_server_observer_;
  Address poll_source_;
  TimePoint next_response_deadline_;
  std::optional<TimePoint> map_service_fetch_time_;  // Set while no source has answered.
  TimePoint next_node_fetch_time_;
  size_t first_node_index_ = 0;  // Random.
  size_t node_fetch_count_ = 0;
  size_t next_source_index_ = 0;
  size_t watched_source_count_ = 0;
  size_t remaining_fetch_count_ = 0;  // Of the current Refresh, until a source answers.
  size_t waiter_count_ = 0;
  bool is_refresh_requested_ = false;
  bool is_suspended_ = false;
  bool has_logged_key_mismatch_ = false;
  Condition fetch_needed_;
  TaskScope long_poll_;
  TaskScope fetches_;
  TaskScope election_watches_;
};

}  // namespace epochfs
