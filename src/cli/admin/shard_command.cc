// `epochfs shard add`
#include "cli/admin/shard_command.h"

#include "cli/commands.h"
#include "runtime/backoff.h"

namespace epochfs {
namespace {

constexpr Duration kStartupTimeout = 2min;

struct ShardArguments {
  std::string config_path;
  uint32_t count = 1;
};

bool IsShardOutage(const pb::HealthProblem& problem) {
  return problem.code() == pb::HealthProblem::SHARD_UNASSIGNED ||
         problem.code() == pb::HealthProblem::SHARD_RECOVERING;
}

Task<Status> WaitUntilShardsServe(AdminConnection& connection) {
  Runtime& runtime = connection.rpc().runtime();
  const TimePoint deadline = runtime.GetDeadline(kStartupTimeout);
  pb::GetClusterStatusRequest request;
  request.set_is_brief(true);
  for (Backoff backoff(runtime, 10ms, 100ms);; co_await backoff.Wait()) {
    CO_ASSIGN_OR_RETURN(const auto status, co_await connection.Call(kGetClusterStatus, request));
    const auto outage = std::ranges::find_if(status.problems(), IsShardOutage);
    if (outage == status.problems().end()) co_return {};
    if (runtime.GetTime() >= deadline) {
      co_return MakeError(ErrorCode::kTimeout, "{}", outage->message());
    }
  }
}

Task<Status> RunAdd(AdminConnection& connection, const ShardArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const ShardId first_id, co_await AddShards(connection, arguments.count));
  fmt::print("The cluster has {} shards\n", ToInteger(first_id) + arguments.count);
  co_return {};
}

}  // namespace

Task<Result<ShardId>> AddShards(AdminConnection& connection, uint32_t count) {
  pb::AddShardsRequest request;
  request.set_count(count);
  request.set_request_id(1 + connection.rpc().runtime().GetRandom(UINT64_MAX));
  CO_ASSIGN_OR_RETURN(const auto response, co_await connection.Call(kAddShards, request));
  if (const Status status = co_await WaitUntilShardsServe(connection); !status) {
    co_return MakeError(status.error().code,
                        "shard_count is now {}, but not every shard serves: {}; do not repeat the "
                        "command, but run `epochfs status --wait`",
                        response.first_shard_id() + count, status.error().message);
  }
  co_return ShardId{response.first_shard_id()};
}

void AddShardCommand(Command root) {
  constexpr const char* kExample = "epochfs shard add --count 4";
  Command shard = root.AddCommand("shard", "Add metadata shards", kExample);
  Command add = shard.AddCommand(
      "add", "Add shards permanently, and wait until they take new directories", kExample);
  add.AddOption("--count", &SetAdminHandler(add, RunAdd).count, "The number of new shards")
      .SetRange(1, kMaxShardCount);
}

}  // namespace epochfs
