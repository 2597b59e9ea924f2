// `epochfs snapshot create`, `delete`, `list`, `schedule` and `exclude`
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>

#include <nlohmann/json.hpp>

#include "base/size.h"
#include "base/utf8.h"
#include "cli/admin/admin_client.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "protocol/snapshot_list_name.h"
#include "protocol/snapshot_methods.h"

namespace epochfs {
namespace {

using Json = nlohmann::ordered_json;

// Covers a failover, and an attempt that waits for a dead writer.
constexpr Duration kCallTimeout = 3min;
constexpr Duration kHoldDuration = 90s;

struct Arguments {
  std::string config_path;
  std::string operand;  // NAME, SPEC or PATH.
  bool is_json = false;
  bool should_expire_on_full_pool = false;
  bool should_remove = false;
};

// A server of 0.2.0 would only report an unknown method.
Status CheckSnapshotsAreEnabled(Client& client) {
  return CheckFeatureLevel(client.map_follower().map().feature_level(), FeatureLevel::kLevel2,
                           "snapshots");
}

template <typename Request, typename Response>
Task<Result<Response>> CallAuthority(AdminConnection& connection, Client& client,
                                     const Method<Request, Response>& method,
                                     Request request = {}) {
  CO_RETURN_IF_ERROR(CheckSnapshotsAreEnabled(client));
  co_return co_await CallShardAsAdmin(connection, client, kSnapshotAuthorityShard, method,
                                      std::move(request),
                                      {.timeout = kCallTimeout, .hold_duration = kHoldDuration});
}

template <typename Request>
Result<Request> MakeNamedRequest(AdminConnection& connection, const std::string& name) {
  if (!IsValidUtf8(name))
    return MakeError(ErrorCode::kInvalidArgument, "NAME={:?} is not valid UTF-8", name);
  Request request;
  request.set_name(name);
  request.set_request_token(1 + connection.rpc().runtime().GetRandom(UINT64_MAX));
  return request;
}

std::string FormatTime(const pb::Snapshot& snapshot) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixNanos(snapshot.time_ns()),
                          absl::UTCTimeZone());
}

std::string FormatState(const pb::Snapshot& snapshot) {
  return absl::AsciiStrToLower(pb::Snapshot::State_Name(snapshot.state()));
}

Json ConvertToJson(const pb::Snapshot& snapshot) {
  return {{"name", snapshot.name()},
          {"time", FormatTime(snapshot)},
          {"state", FormatState(snapshot)},
          {"retained_bytes", snapshot.retained_bytes()},
          {"id", snapshot.id()},
          {"schedule",
           snapshot.schedule_interval().empty() ? Json() : Json(snapshot.schedule_interval())}};
}

// The authority checks the intervals and the counts.
Result<pb::SnapshotSchedule> ParseSchedule(const std::string& text) {
  pb::SnapshotSchedule schedule;
  const std::string lower_case_text = absl::AsciiStrToLower(text);
  if (lower_case_text == "none") return schedule;
  for (const absl::string_view part : absl::StrSplit(lower_case_text, ',')) {
    const std::pair<std::string, std::string> fields =
        absl::StrSplit(part, absl::MaxSplits('=', 1));
    uint32_t retention_count = 0;
    if (!IsValidUtf8(fields.first) || !absl::SimpleAtoi(fields.second, &retention_count)) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "SPEC={:?}: {:?} is not INTERVAL=COUNT; expected `none` or a list such as "
                       "hourly=24,daily=7,weekly=4",
                       text, std::string(part));
    }
    pb::SnapshotSchedule::Rule& rule = *schedule.add_rules();
    rule.set_interval(std::string(absl::StripAsciiWhitespace(fields.first)));
    rule.set_retention_count(retention_count);
  }
  return schedule;
}

void PrintSchedule(const pb::SnapshotSchedule& schedule, bool is_json) {
  Json counts = Json::object();
  std::vector<std::string> rules;
  for (const pb::SnapshotSchedule::Rule& rule : schedule.rules()) {
    counts[rule.interval()] = rule.retention_count();
    rules.push_back(fmt::format("{}={}", rule.interval(), rule.retention_count()));
  }
  if (is_json) {
    PrintJson({{"counts", counts}, {"expire_when_full", schedule.should_expire_on_full_pool()}});
  } else {
    fmt::print("Schedule: {}{}\n", rules.empty() ? "none" : absl::StrJoin(rules, ","),
               schedule.should_expire_on_full_pool() ? " --expire-when-full" : "");
  }
}

// Release 0.3.0 let any user create that entry, and a backup would read it instead of the snapshot.
Task<Status> CheckSnapshotListIsNotReplaced(Client& client) {
  const auto entry = co_await client.Lookup({}, kRootInodeId, kSnapshotListName);
  if (HasErrorCode(entry, ErrorCode::kNotFound)) co_return {};
  CO_RETURN_IF_ERROR(entry);
  CO_ASSIGN_OR_RETURN(const pb::Attributes root, co_await client.GetAttributes(kRootInodeId));
  if (entry->uid() == 0 || entry->uid() == root.uid()) co_return {};
  co_return MakeError(ErrorCode::kNotPermitted,
                      "the entry /{} of uid={} hides the snapshots of the root directory; rename "
                      "it on a mount, and repeat the command",
                      kSnapshotListName, entry->uid());
}

Task<Status> RunCreate(AdminConnection& connection, Client& client, const Arguments& arguments) {
  CO_ASSIGN_OR_RETURN(const auto request,
                      MakeNamedRequest<pb::CreateSnapshotRequest>(connection, arguments.operand));
  CO_RETURN_IF_ERROR(CheckSnapshotsAreEnabled(client));
  CO_RETURN_IF_ERROR(co_await CheckSnapshotListIsNotReplaced(client));
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await CallAuthority(connection, client, kCreateSnapshot, request));
  if (arguments.is_json) {
    PrintJson(ConvertToJson(response.snapshot()));
  } else {
    fmt::print("Created snapshot {:?} at {}\n", arguments.operand, FormatTime(response.snapshot()));
  }
  co_return {};
}

Task<Status> RunDelete(AdminConnection& connection, Client& client, const Arguments& arguments) {
  CO_ASSIGN_OR_RETURN(const auto request,
                      MakeNamedRequest<pb::DeleteSnapshotRequest>(connection, arguments.operand));
  CO_RETURN_IF_ERROR(co_await CallAuthority(connection, client, kDeleteSnapshot, request));
  fmt::print("Deleted snapshot {:?}; its space is released in the background\n", arguments.operand);
  co_return {};
}

Task<Status> RunList(AdminConnection& connection, Client& client, const Arguments& arguments) {
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await CallAuthority(connection, client, kListSnapshots));
  if (!response.has_all_retained_bytes())
    fmt::print(stderr, "The retained bytes omit a shard that did not answer\n");
  Json snapshots = Json::array();
  Table rows = {{"NAME", "TIME", "STATE", "RETAINED"}};
  for (const pb::Snapshot& snapshot : response.snapshots()) {
    snapshots.push_back(ConvertToJson(snapshot));
    rows.push_back({snapshot.name(), FormatTime(snapshot), FormatState(snapshot),
                    FormatSize(snapshot.retained_bytes())});
  }
  if (arguments.is_json) {
    PrintJson(snapshots);
  } else {
    PrintTable(rows);
    PrintSchedule(response.schedule(), /*is_json=*/false);
  }
  co_return {};
}

Task<Status> RunSchedule(AdminConnection& connection, Client& client, const Arguments& arguments) {
  pb::SetSnapshotScheduleRequest request;
  CO_ASSIGN_OR_RETURN(*request.mutable_schedule(), ParseSchedule(arguments.operand));
  request.mutable_schedule()->set_should_expire_on_full_pool(arguments.should_expire_on_full_pool);
  CO_RETURN_IF_ERROR(co_await CallAuthority(connection, client, kSetSnapshotSchedule, request));
  PrintSchedule(request.schedule(), arguments.is_json);
  co_return {};
}

// The directory's owner may run it, so it uses the client key and the caller's own credentials.
Task<Status> RunExclude(AdminConnection& /*connection*/, Client& client,
                        const Arguments& arguments) {
  CO_RETURN_IF_ERROR(CheckSnapshotsAreEnabled(client));
  const Credentials caller = GetProcessCredentials();
  CO_ASSIGN_OR_RETURN(const InodeId directory,
                      co_await ResolveDirectoryArgument(client, caller, arguments.operand));
  pb::AttributeChanges changes;
  changes.set_is_excluded_from_snapshots(!arguments.should_remove);
  if (const auto result = co_await client.SetAttributes(caller, directory, changes); !result) {
    co_return MakeError(result.error().code, "PATH={:?}: {}", arguments.operand,
                        result.error().message);
  }
  fmt::print("{:?} is {} from later snapshots\n", arguments.operand,
             arguments.should_remove ? "no longer itself excluded" : "excluded");
  co_return {};
}

template <auto Handler>
Arguments& SetHandler(Command command, Role role = Role::kAdmin) {
  return SetAdminHandler(command, RunWithClient<Arguments, Handler>, role);
}

}  // namespace

void AddSnapshotCommand(Command root) {
  constexpr const char* kExample = "epochfs snapshot create before-cleanup";
  Command group = root.AddCommand(
      "snapshot", "Keep read-only copies of the file system in .snapshots/NAME", kExample);

  Command create = group.AddCommand("create", "Take a snapshot of the whole file system", kExample);
  Arguments& create_arguments = SetHandler<RunCreate>(create);
  create.AddOption("NAME", &create_arguments.operand, "Its name in .snapshots").SetRequired();
  create.AddJsonFlag(&create_arguments.is_json);

  Command remove =
      group.AddCommand("delete", "Delete a snapshot", "epochfs snapshot delete before-cleanup");
  remove.AddOption("NAME", &SetHandler<RunDelete>(remove).operand, "From `snapshot list`")
      .SetRequired();

  Command list = group.AddCommand("list", "Show the snapshots, their space and the schedule",
                                  "epochfs snapshot list");
  list.AddJsonFlag(&SetHandler<RunList>(list).is_json);

  Command schedule = group.AddCommand("schedule", "Take and delete snapshots automatically",
                                      "epochfs snapshot schedule hourly=24,daily=7,weekly=4");
  Arguments& schedule_arguments = SetHandler<RunSchedule>(schedule);
  schedule
      .AddOption("SPEC", &schedule_arguments.operand,
                 "How many minutely, hourly, daily, weekly and monthly ones to keep, or `none`")
      .SetRequired();
  schedule.AddFlag("--expire-when-full", &schedule_arguments.should_expire_on_full_pool,
                   "While a pool is full, delete the oldest scheduled snapshots");
  schedule.AddJsonFlag(&schedule_arguments.is_json);

  Command exclude = group.AddCommand("exclude", "Keep a directory tree out of later snapshots",
                                     "epochfs snapshot exclude groups/genomics/scratch");
  Arguments& exclude_arguments = SetHandler<RunExclude>(exclude, Role::kClient);
  exclude.AddOption("PATH", &exclude_arguments.operand, "Relative to the root of the file system")
      .SetRequired();
  exclude.AddFlag("--remove", &exclude_arguments.should_remove, "End the exclusion");
}

}  // namespace epochfs
