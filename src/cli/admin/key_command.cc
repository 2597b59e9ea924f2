// `epochfs key create`, `revoke` and `list`
#include <absl/container/btree_set.h>
#include <fmt/format.h>

#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/text_file.h"
#include "cli/admin/admin_connection.h"
#include "cli/admin/client_report.h"
#include "cli/admin/epoch_poll.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "config/key_files.h"
#include "map/key_policy.h"
#include "runtime/backoff.h"

namespace epochfs {
namespace {

using Json = nlohmann::ordered_json;

// Exceeds the time for which the leader waits for a silent metadata server.
constexpr Duration kRevocationAttemptTimeout = 8s;
constexpr Duration kPropagationTimeout = 60s;
constexpr Duration kProgressInterval = 5s;

struct KeyArguments {
  std::string config_path;
  std::string name;
  std::string role_name;
  std::string output_path;
  bool should_keep_created_keys = false;
  bool is_json = false;
};

Task<Result<pb::EpochResponse>> RevokeKey(AdminConnection& connection, const std::string& name,
                                          Epoch known_epoch,
                                          bool should_keep_created_keys = false) {
  pb::RevokeKeyRequest request;
  request.set_should_keep_created_keys(should_keep_created_keys);
  request.set_name(name);
  request.set_known_epoch(ToInteger(known_epoch));
  return connection.map_service().Call(
      kRevokeKey, std::move(request), MapServiceClient::kDefaultTimeout, kRevocationAttemptTimeout);
}

Status WriteKey(const Keyring& keyring, const std::string& output_path) {
  const std::string content = FormatKeyFile(keyring);
  if (!output_path.empty()) return ReplaceTextFile(output_path, content, 0600);
  fmt::print("{}", content);
  return FlushStandardOutput();
}

Task<Status> RunCreate(AdminConnection& connection, const KeyArguments& arguments) {
  if (std::error_code error; std::filesystem::exists(arguments.output_path, error)) {
    co_return MakeSystemError(EEXIST, "--output " + arguments.output_path);
  }
  KeyLabel label{.role = *FindRole(arguments.role_name), .name = arguments.name};
  connection.rpc()
      .runtime()
      .GetSecureRandomBytes(sizeof(label.salt))
      .copy(reinterpret_cast<char*>(&label.salt), sizeof(label.salt));
  pb::CreateKeyRequest request;
  request.set_name(label.name);
  request.set_role(ToInteger(label.role));
  request.set_salt(label.salt);
  CO_ASSIGN_OR_RETURN(const auto response, co_await connection.Call(kCreateKey, request));
  label.creation_epoch = Epoch{response.creation_epoch()};
  const Status status = WriteKey(Keyring(label, response.key()), arguments.output_path);
  if (!status) {
    // Nobody has the key, so this only frees its name for another attempt.
    std::ignore = co_await RevokeKey(connection, label.name, label.creation_epoch);
    co_return status;
  }
  fmt::print(stderr,
             "Save the key as {}.key, with mode 600, in its host's key directory. It cannot be "
             "shown again.\n",
             arguments.role_name);
  co_return {};
}

// A server that may accept a revoked key until it has the map of the revocation.
struct EnforcingServer {
  std::string name;
  Address address;
  bool accepts_key_without_map = false;
};

// Includes the servers that are down, which may only be cut off from the map service.
std::vector<EnforcingServer> ListEnforcingServers(const ClusterMap& map, bool is_shared_key) {
  std::vector<EnforcingServer> servers;
  for (const auto& [node_id, node] : map.nodes()) {
    // A storage node that has never seen a map with a key lacks KeyEnforcer's marker file.
    if (!node.is_lost()) servers.push_back({node.name(), node.address(), is_shared_key});
  }
  for (const auto& [name, server] : map.metadata_servers()) {
    servers.push_back({name, server.address()});
  }
  return servers;
}

// Returns whether `server` has applied `epoch`, or is stopped and needs a map to accept the key.
Task<bool> ConfirmRevocation(RpcClient rpc, const EnforcingServer& server, uint64_t epoch) {
  const Result<bool> has_epoch = co_await PollServerEpoch(std::move(rpc), server.address, epoch);
  co_return has_epoch.value_or(HasErrorCode(has_epoch, ErrorCode::kConnectionRefused) &&
                               !server.accepts_key_without_map);
}

// Waits until no server accepts the key `key_name`, which is revoked at `epoch`.
Task<Status> WaitUntilServersRefuseKey(AdminConnection& connection, const std::string& key_name,
                                       uint64_t epoch) {
  Runtime& runtime = connection.rpc().runtime();
  const TimePoint deadline = runtime.GetDeadline(kPropagationTimeout);
  TimePoint next_progress_time = runtime.GetDeadline(kProgressInterval);
  const bool is_shared_key = std::ranges::any_of(
      kAllRoles, [&](Role role) { return KeyLabel{.role = role}.GetDisplayName() == key_name; });
  absl::btree_set<std::string> confirmed_names;
  for (Backoff backoff(runtime, 20ms, 500ms);; co_await backoff.Wait()) {
    CO_ASSIGN_OR_RETURN(const ClusterMap map, co_await connection.FetchMap());
    absl::btree_set<std::string> pending_names;
    const auto poll_server = [&](EnforcingServer server) -> Task<> {
      const bool is_confirmed = co_await ConfirmRevocation(connection.rpc(), server, epoch);
      (is_confirmed ? confirmed_names : pending_names).insert(server.name);
    };
    TaskScope polls;
    for (const EnforcingServer& server : ListEnforcingServers(map, is_shared_key)) {
      if (!confirmed_names.contains(server.name)) polls.Spawn(poll_server(server));
    }
    co_await polls.Join();
    if (pending_names.empty()) co_return {};
    if (runtime.GetTime() >= deadline) {
      co_return MakeError(ErrorCode::kTimeout,
                          "no confirmation from {} within {} s (for a server that will not return, "
                          "run `epochfs node lost` or `epochfs node remove`)",
                          fmt::join(pending_names, ", "), ToSeconds(kPropagationTimeout));
    }
    if (runtime.GetTime() >= next_progress_time) {
      fmt::print(stderr, "Waiting: {} may still accept the key\n", fmt::join(pending_names, ", "));
      next_progress_time = runtime.GetDeadline(kProgressInterval);
    }
  }
}

Task<Status> RunRevoke(AdminConnection& connection, const KeyArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const ClusterMap map, co_await connection.FetchMap());
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await RevokeKey(connection, arguments.name, map.epoch(),
                                         arguments.should_keep_created_keys));
  if (const Status status =
          co_await WaitUntilServersRefuseKey(connection, arguments.name, response.epoch());
      !status) {
    co_return MakeError(status.error().code,
                        "key={} is revoked at epoch={}, but some servers may still accept it: {}; "
                        "repeat the command",
                        arguments.name, response.epoch(), status.error().message);
  }
  fmt::print("{}\n", response.epoch());
  co_return {};
}

const char* GetStateName(const ClusterMap& map, const pb::ListKeysResponse::Key& key) {
  if (key.revocation_epoch() != 0) return "revoked";
  const bool is_shared = key.creation_epoch() == 0;
  return is_shared && IsSharedKeySuspended(map, static_cast<Role>(key.role())) ? "suspended"
                                                                               : "active";
}

Task<Status> RunList(AdminConnection& connection, const KeyArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const pb::ListKeysResponse response, co_await connection.Call(kListKeys));
  CO_ASSIGN_OR_RETURN(const ClusterMap map, co_await connection.FetchMap());
  absl::btree_map<std::string, size_t> instance_counts;
  const Watchers watchers =
      co_await ListWatchers(connection.rpc(), map, /*should_request_activity=*/false);
  for (const auto& [instance_id, watcher] : watchers) ++instance_counts[watcher.key_name()];
  const auto get_epoch_or_null = [](uint64_t epoch) { return epoch == 0 ? Json() : Json(epoch); };
  Json rows = Json::array();
  Table table = {{"NAME", "ROLE", "STATE", "INSTANCES"}};
  for (const auto& key : response.keys()) {
    const std::string role_name(GetRoleName(static_cast<Role>(key.role())));
    const char* state = GetStateName(map, key);
    const size_t instance_count = instance_counts[key.name()];
    rows.push_back({{"name", key.name()},
                    {"role", role_name},
                    {"state", state},
                    {"instance_count", instance_count},
                    {"creation_epoch", get_epoch_or_null(key.creation_epoch())},
                    {"revocation_epoch", get_epoch_or_null(key.revocation_epoch())}});
    table.push_back({key.name(), role_name, state, std::to_string(instance_count)});
  }
  arguments.is_json ? PrintJson(rows) : PrintTable(table);
  co_return {};
}

}  // namespace

void AddKeyCommand(Command root) {
  constexpr const char* kExample = "epochfs key create node-17 --role client --output client.key";
  Command key = root.AddCommand("key", "Manage the keys of single hosts and consumers", kExample);
  Command create = key.AddCommand("create", "Create a key and print it", kExample);
  KeyArguments& arguments = SetAdminHandler(create, RunCreate);
  create.AddOption("NAME", &arguments.name, "The host or consumer that gets the key").SetRequired();
  create.AddOption("--role", &arguments.role_name, "What the key allows")
      .SetRequired()
      .SetChoices({"client", "consumer", "admin"});
  create.AddOption("--output", &arguments.output_path,
                   "Write the key to this new file, with mode 600, instead of printing it");
  Command revoke =
      key.AddCommand("revoke", "Revoke a key, evict its clients and print the committed epoch",
                     "epochfs key revoke node-17");
  KeyArguments& revoke_arguments = SetAdminHandler(revoke, RunRevoke);
  revoke.AddOption("NAME", &revoke_arguments.name, "From `epochfs key list`").SetRequired();
  revoke.AddFlag("--keep-created-keys", &revoke_arguments.should_keep_created_keys,
                 "For an admin key that has not leaked: do not revoke the keys that it created");
  Command list =
      key.AddCommand("list", "List the keys, and count the clients and consumers of each",
                     "epochfs key list --json");
  list.AddJsonFlag(&SetAdminHandler(list, RunList).is_json);
}

}  // namespace epochfs
