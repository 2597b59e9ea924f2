#pragma once

#include "base/result.h"
#include "rpc/server_options.h"
#include "runtime/runtime.h"
#include "shard/metadata_server_options.h"

namespace epochfs {

// The metadata server process: a shard server whose active shards run the file system's services.
class MetadataServer {
 public:
  MetadataServer(Runtime& runtime, ServerOptions server_options, MetadataServerOptions options)
      : runtime_(runtime), server_options_(std::move(server_options)), options_(options) {}

  // Serves until it is cancelled. Returns only on a fatal error, such as a failed disk.
  Task<Status> Run();

 private:
  Runtime& runtime_;
  ServerOptions server_options_;
  MetadataServerOptions options_;
};

}  // namespace epochfs
