// The C API's functions on a client as a whole.
#include "c_api/client_handle.h"
#include "client/process_options.h"
#include "config/cluster_config.h"

namespace epochfs::c_api {

extern "C" {

int epochfs_connect(const char* config_path, epochfs_client** client) {
  const Result<ClusterAccess> access = LoadClusterAccess(config_path, Role::kClient);
  if (!access) return ReportError(access.error());
  auto handle = std::make_unique<epochfs_client>();
  if (const Status status = handle->executor.StartEventLoop(); !status)
    return ToReturnValue(status);
  handle->caller = GetProcessCredentials();
  const Status status = handle->executor.Run([&]() -> Task<Status> {
    auto pool = std::make_unique<ConnectionPool>(handle->executor.runtime(), access->keyring);
    auto core = std::make_unique<Client>(*pool, MakeProcessClientOptions(access->map_addresses));
    CO_RETURN_IF_ERROR(co_await core->Start());
    // Asynchronous reads need a worker, and the process may reach its limit on threads later.
    SystemRuntime& runtime = handle->executor.runtime();
    co_await RunUntil(runtime.RunOnWorker([] {}), runtime.Sleep(1s));
    handle->pool = std::move(pool);
    handle->core = std::move(core);
    co_return {};
  });
  if (status) *client = handle.release();
  return ToReturnValue(status);
}

void epochfs_disconnect(epochfs_client* client) {
  const std::unique_ptr<epochfs_client> handle(client);
  const Status status = client->executor.RunUninterruptibly([&]() -> Task<Status> {
    co_await client->executor.JoinStartedTasks();
    co_return {};
  });
  CHECK(status.has_value(), "epochfs_disconnect: {}", status.error().message);
  // An interrupt has the effect of the timeout.
  std::ignore = client->executor.Run([&]() -> Task<Status> {
    const auto pool = std::move(client->pool);
    const auto core = std::move(client->core);
    co_await RunUntil(core->Stop(), client->executor.runtime().Sleep(kClientStopTimeout));
    co_return {};
  });
}

int64_t epochfs_get_instance_id(epochfs_client* client) {
  return ToReturnValue(client->executor.RunForValue<uint64_t>(
      [&]() -> Task<Result<uint64_t>> { co_return ToInteger(client->core->instance_id()); }));
}

int epochfs_get_space_usage(epochfs_client* client, uint64_t* total_bytes,
                            uint64_t* available_bytes) {
  const auto usage =
      client->executor.RunForValue<SpaceUsage>([&] { return client->core->GetSpaceUsage(); });
  if (!usage) return ReportError(usage.error());
  *total_bytes = usage->total_bytes;
  *available_bytes = usage->available_bytes;
  return 0;
}

}  // extern "C"
}  // namespace epochfs::c_api
