// `epochfs node add`, `drain`, `remove`, `lost` and `accept-loss`
#include "cli/admin/admin_connection.h"
#include "cli/admin/epoch_poll.h"
#include "cli/commands.h"

namespace epochfs {
namespace {

using Request = pb::ChangeNodeRequest;

constexpr Duration kProgressInterval = 500ms;
constexpr Duration kPropagationTimeout = 60s;

struct NodeArguments {
  std::string config_path;
  std::string name;
  Request::Action action{};
  const char* outcome = "";
  bool should_not_wait = false;
};

Task<Status> WaitUntilDrained(AdminConnection& connection, const std::string& name) {
  for (size_t printed_count = 0;; co_await connection.rpc().runtime().Sleep(kProgressInterval)) {
    CO_ASSIGN_OR_RETURN(const ClusterMap map, co_await connection.FetchMap());
    const pb::NodeInfo* node = map.FindNodeByName(name);
    const size_t group_count =
        node == nullptr ? 0 : map.CountGroupsNeedingNode(NodeId{node->node_id()});
    if (group_count == 0) break;
    if (node->membership() != pb::NodeInfo::DRAINING) {
      co_return MakeError(ErrorCode::kInterrupted, "the drain of {} was cancelled", name);
    }
    if (std::exchange(printed_count, group_count) != group_count) {
      fmt::print(stderr, "{} replica groups remain on {}\n", group_count, name);
    }
  }
  fmt::print("{0} is drained; to remove it: `epochfs node remove {0}`\n", name);
  co_return {};
}

// Afterwards, no node that is up acknowledges a write whose client lacks the loss at `epoch`.
Task<Status> WaitUntilNodesApplyLoss(AdminConnection& connection, uint64_t epoch) {
  Runtime& runtime = connection.rpc().runtime();
  const TimePoint deadline = runtime.GetDeadline(kPropagationTimeout);
  for (;; co_await runtime.Sleep(kProgressInterval)) {
    CO_ASSIGN_OR_RETURN(const ClusterMap map, co_await connection.FetchMap());
    std::string pending_name;
    const auto poll_node = [&](const pb::NodeInfo& node) -> Task<> {
      const auto has_epoch = co_await PollServerEpoch(connection.rpc(), node.address(), epoch);
      if (!has_epoch.value_or(false)) pending_name = node.name();
    };
    TaskScope polls;
    for (const auto& [node_id, node] : map.nodes()) {
      if (node.is_up()) polls.Spawn(poll_node(node));
    }
    co_await polls.Join();
    if (pending_name.empty()) co_return {};
    if (runtime.GetTime() >= deadline) {
      co_return MakeError(ErrorCode::kTimeout,
                          "the loss is accepted at epoch={}, but {} did not confirm it within {} s",
                          epoch, pending_name, ToSeconds(kPropagationTimeout));
    }
  }
}

Task<Status> RunChangeNode(AdminConnection& connection, const NodeArguments& arguments) {
  Request request;
  request.set_name(arguments.name);
  request.set_action(arguments.action);
  request.set_request_id(connection.rpc().runtime().GetRandom(UINT64_MAX));
  CO_ASSIGN_OR_RETURN(const auto response, co_await connection.Call(kChangeNode, request));
  fmt::print("{} is {} from epoch {}\n", arguments.name, arguments.outcome, response.epoch());
  if (arguments.action == Request::ACCEPT_LOSS)
    co_return co_await WaitUntilNodesApplyLoss(connection, response.epoch());
  if (arguments.action != Request::DRAIN || arguments.should_not_wait) co_return {};
  co_return co_await WaitUntilDrained(connection, arguments.name);
}

NodeArguments& SetNodeAction(Command command, Request::Action action, const char* outcome) {
  NodeArguments& arguments = SetAdminHandler(command, RunChangeNode);
  arguments.action = action;
  arguments.outcome = outcome;
  command.AddOption("NAME", &arguments.name, "From `epochfs status`").SetRequired();
  return arguments;
}

}  // namespace

void AddNodeCommand(Command root) {
  Command node = root.AddCommand("node", "Change the membership of storage nodes online",
                                 "epochfs node drain storage-2");
  SetNodeAction(node.AddCommand("add",
                                "Put a started node into service, or cancel its drain (`cluster "
                                "add-storage` starts a new local node)",
                                "epochfs node add storage-2"),
                Request::ADD, "in service");
  Command drain = node.AddCommand("drain", "Move a node's data to the other nodes",
                                  "epochfs node drain storage-2");
  drain.AddFlag("--no-wait", &SetNodeAction(drain, Request::DRAIN, "draining").should_not_wait,
                "Return at once; `epochfs status` shows the progress");
  SetNodeAction(
      node.AddCommand("remove",
                      "Remove a drained storage node or a stopped metadata server from the map",
                      "epochfs node remove storage-2"),
      Request::REMOVE, "removed");
  SetNodeAction(node.AddCommand("lost",
                                "Declare that the data of a node that is down is gone, so that its "
                                "groups recover without it",
                                "epochfs node lost storage-2"),
                Request::DECLARE_LOST, "lost");
  SetNodeAction(node.AddCommand("accept-loss",
                                "Recover a node's groups in which every disk failed the check, "
                                "from the records that their members still have",
                                "epochfs node accept-loss storage-2"),
                Request::ACCEPT_LOSS, "recovering its groups");
}

}  // namespace epochfs
