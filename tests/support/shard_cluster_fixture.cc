#include "support/shard_cluster_fixture.h"

#include "map/shard_call.h"
#include "shard/journal/batch_format.h"
#include "shard/server/shard_methods.h"

namespace epochfs {
namespace {

MapServerOptions GetMapOptions(const SimulatedClusterOptions& options) {
  MapServerOptions map_options = options.map;
  map_options.shard_count = options.shard_count;
  return map_options;
}

}  // namespace

ShardClusterFixture::ShardClusterFixture(Simulator& simulator,
                                         const SimulatedClusterOptions& options,
                                         const ServerMain& run_server)
    : StorageClusterFixture(simulator, options.storage_node_count, options.storage,
                            GetMapOptions(options)) {
  while (metadata_servers_.size() < options.metadata_server_count) {
    const std::string name = fmt::format("metadata-{}", metadata_servers_.size() + 1);
    metadata_servers_.push_back(&simulator.AddProcess(name));
    metadata_servers_.back()->Start([=, this](Runtime& runtime) -> Task<> {
      const Status status = co_await run_server(runtime, MakeServerOptions(name), options.metadata);
      const bool is_injected_fault =
          HasErrorCode(status, ErrorCode::kIo) || HasErrorCode(status, ErrorCode::kNoSpace);
      const bool was_removed =
          HasErrorCode(status, ErrorCode::kBlocklisted) && !map().metadata_servers().contains(name);
      if (!is_injected_fault && !was_removed) EXPECT_OK(status);
    });
  }
  EXPECT_TRUE(simulator.Run(WaitUntilShardsServe()));
}

SimulatedProcess& ShardClusterFixture::GetActiveServer(ShardId shard_id) const {
  return GetServer(map().FindShard(shard_id)->active());
}

SimulatedProcess& ShardClusterFixture::GetStandbyServer(ShardId shard_id) const {
  return GetServer(map().FindShard(shard_id)->standby());
}

SimulatedProcess& ShardClusterFixture::GetServer(const pb::ShardAssignment::Server& server) const {
  SimulatedProcess* process = simulator().FindProcess(server.name());
  CHECK(process != nullptr, "no server has this role");
  return *process;
}

Task<Result<pb::ShardImage>> ShardClusterFixture::GetShardImage(ShardId shard_id) {
  pb::FollowJournalRequest request;
  request.set_shard_id(ToInteger(shard_id));
  request.set_format_version(kJournalFormatVersion);
  const RpcClient rpc(pool());
  co_return co_await CallShard(rpc, follower(), shard_id, kFollowJournal, request,
                               {.timeout = 3min});
}

Task<bool> ShardClusterFixture::WaitUntilShardsServe() {
  for (uint32_t index = 0; index < map().shard_count(); ++index) {
    if (!co_await GetShardImage(ShardId{index})) co_return false;
  }
  co_return true;
}

Task<Status> ShardClusterFixture::AddShards(uint32_t count) {
  pb::AddShardsRequest request;
  request.set_count(count);
  request.set_request_id(1 + simulator().random().DrawInteger(UINT32_MAX));
  CO_ASSIGN_OR_RETURN(const auto response, co_await client().Call(kAddShards, request, 5min));
  while (map().shard_count() <= response.first_shard_id()) co_await follower().WaitForChange(1s);
  co_return {};
}

}  // namespace epochfs
