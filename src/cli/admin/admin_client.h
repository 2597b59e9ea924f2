#pragma once

#include "cli/admin/admin_connection.h"
#include "client/client.h"
#include "client/process_options.h"
#include "map/shard_call.h"

namespace epochfs {

// Runs the handler of a command with a file system client.
template <typename Arguments, auto Handler>
Task<Status> RunWithClient(AdminConnection& connection, const Arguments& arguments) {
  Client client(connection.rpc().pool(),
                MakeProcessClientOptions(connection.map_service().addresses()));
  CO_RETURN_IF_ERROR(co_await client.Start());
  const Status status = co_await Handler(connection, client, arguments);
  co_await client.Stop();
  co_return status;
}

template <typename Request, typename Response>
Task<Result<Response>> CallShardAsAdmin(AdminConnection& connection, Client& client,
                                        ShardId shard_id, const Method<Request, Response>& method,
                                        Request request, ShardCallOptions options) {
  request.set_shard(ToInteger(shard_id));
  const RpcClient rpc = connection.rpc();
  co_return co_await CallShard(rpc, client.map_follower(), shard_id, method, request, options);
}

// Resolves the argument PATH, which must be a directory.
Task<Result<InodeId>> ResolveDirectoryArgument(Client& client, const Credentials& caller,
                                               std::string path);

}  // namespace epochfs
