#pragma once

#include <memory>

#include "map/server/consensus_store.h"
#include "map/server/map_server_options.h"
#include "rpc/server_options.h"
#include "runtime/runtime.h"

namespace epochfs {

// One map server. It competes for leadership through `store`, which holds all of its durable state,
// and answers kWrongServer unless it is the leader.
class MapServer {
 public:
  MapServer(Runtime& runtime, ServerOptions server_options, MapServerOptions options,
            std::unique_ptr<ConsensusStore> store);
  ~MapServer();

  // Serves until it is cancelled; returns only on a fatal error.
  Task<Status> Run();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace epochfs
