#pragma once

#include "config/cluster_config.h"
#include "feed/feed_client.h"
#include "runtime/system_runtime.h"

namespace epochfs {

// A command handler that connects to the feed with `arguments.config_path`, as a consumer or with
// `arguments.GetRole()` if that exists, runs `kHandler` and ends the instance.
template <typename Arguments,
          Task<Status> (*kHandler)(SystemRuntime&, FeedClient&, const Arguments&)>
Task<Status> RunWithFeedClient(SystemRuntime& runtime, const Arguments& arguments) {
  Role role = Role::kConsumer;
  if constexpr (requires { arguments.GetRole(); }) role = arguments.GetRole();
  CO_ASSIGN_OR_RETURN(const ClusterAccess access, LoadClusterAccess(arguments.config_path, role));
  ConnectionPool pool(runtime, access.keyring);
  CO_ASSIGN_OR_RETURN(const auto client, co_await FeedClient::Connect(pool, access.map_addresses));
  Status status = co_await kHandler(runtime, *client, arguments);
  std::ignore = co_await client->Close();
  co_return status;
}

}  // namespace epochfs
