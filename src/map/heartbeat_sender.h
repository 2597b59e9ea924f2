#pragma once

#include <functional>

#include "map/map_service_client.h"

namespace epochfs {

// Sends a server's heartbeats to the map leader, at the interval that the leader asks for.
class HeartbeatSender {
 public:
  using RequestBuilder = std::function<pb::HeartbeatRequest()>;

  // `client` has the identity from StartStorageNode or StartMetadataServer.
  HeartbeatSender(MapServiceClient& client, RequestBuilder build_request)
      : client_(client), build_request_(std::move(build_request)) {}

  // Continues through outages of the map service. Returns only kBlocklisted, after another process
  // has started under this server's name or an operator has removed the server.
  Task<Status> Run();

  // Sends the next heartbeat early, because a reported state has changed. Calls are coalesced.
  void ScheduleHeartbeat();
  // A storage node calls this for every append, so that reports speed up near a pool's quota.
  void AddWrittenBytes(uint64_t byte_count) {
    unreported_bytes_ += byte_count;
    if (unreported_bytes_ >= report_after_bytes_) ScheduleHeartbeat();
  }

 private:
  MapServiceClient& client_;
  RequestBuilder build_request_;
  uint64_t unreported_bytes_ = 0;
  uint64_t report_after_bytes_ = kMiB;
  bool should_send_soon_ = false;
  Condition send_requested_;
};

}  // namespace epochfs
