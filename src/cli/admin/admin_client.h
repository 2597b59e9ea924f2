#pragma once

#include "cli/admin/admin_connection.h"
#include "client/client.h"
#include "client/process_options.h"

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

}  // namespace epochfs
