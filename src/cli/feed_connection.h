#pragma once

#include "config/cluster_config.h"
#include "feed/feed_client.h"
#include "runtime/system_runtime.h"

namespace epochfs {

// A command handler that connects as a feed consumer with `arguments.config_path`, runs `kHandler`
// and ends the instance.
template <typename Arguments,
          Task<Status> (*kHandler)(SystemRuntime&, FeedClient&, const Arguments&)>
Task<Status> RunWithFeedClient(SystemRuntime& runtime, const Arguments& arguments) {
  CO_ASSIGN_OR_RETURN(const ClusterAccess access,
                      LoadClusterAccess(arguments.config_path, Role::kConsumer));
  ConnectionPool pool(runtime, access.keyring);
  CO_ASSIGN_OR_RETURN(const auto client, co_await FeedClient::Connect(pool, access.map_addresses));
  Status status = co_await kHandler(runtime, *client, arguments);
  std::ignore = co_await client->Close();
  co_return status;
}

}  // namespace epochfs
