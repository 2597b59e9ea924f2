// `epochfs quota set` and `epochfs quota list`
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include <nlohmann/json.hpp>

#include "base/size.h"
#include "cli/admin/admin_client.h"
#include "cli/admin/usage_command.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "protocol/quota_methods.h"

namespace epochfs {
namespace {

constexpr Duration kCallTimeout = 60s;  // Covers a failover and the eviction of a writer.
constexpr Duration kPollInterval = 100ms;

using QuotaEntry = pb::ListQuotasResponse::Entry;

struct SetArguments {
  std::string config_path;
  std::string path;
  std::string user;
  std::string byte_limit;
  std::string file_limit;
};

struct ListArguments {
  std::string config_path;
  bool is_json = false;
};

template <typename Request, typename Response>
Task<Result<Response>> CallAuthority(AdminConnection& connection, Client& client,
                                     const Method<Request, Response>& method,
                                     Request request = {}) {
  return CallShardAsAdmin(connection, client, kQuotaAuthorityShard, method, std::move(request),
                          {.timeout = kCallTimeout});
}

Result<uint64_t> ParseCount(std::string_view text) {
  if (uint64_t count = 0; absl::SimpleAtoi(std::string(text), &count)) return count;
  return MakeError(ErrorCode::kInvalidArgument, "--files={:?} is neither a number nor `none`",
                   text);
}

Result<int64_t> ParseLimit(const std::string& text,
                           Result<uint64_t> (*parse_number)(std::string_view)) {
  if (absl::EqualsIgnoreCase(text, "none")) return kNoQuotaLimit;
  ASSIGN_OR_RETURN(const uint64_t limit, parse_number(text));
  if (std::cmp_less(limit, kNoQuotaLimit)) return static_cast<int64_t>(limit);
  return MakeError(ErrorCode::kInvalidArgument, "the limit {:?} must be below 2^62", text);
}

uint64_t GetQuotaId(const QuotaEntry& entry) { return entry.quota().id(); }

std::string_view GetStateName(const pb::Quota& quota) {
  if (quota.state() == pb::Quota::ACTIVE) return "active";
  return quota.state() == pb::Quota::COUNTING ? "counting" : "removing";
}

void PrintQuotasAsText(const std::vector<QuotaEntry>& entries) {
  Table rows = {{"PATH OR USER", "USED", "LIMIT", "FILES", "FILE LIMIT", "STATE"}};
  for (const QuotaEntry& entry : entries) {
    const pb::Quota& quota = entry.quota();
    rows.push_back(
        {IsUserQuota(quota.id()) ? FormatUser(GetQuotaUid(quota.id())) : entry.path(),
         FormatSize(entry.usage().bytes()),
         quota.byte_limit() == kNoQuotaLimit ? "none" : FormatSize(quota.byte_limit()),
         std::to_string(entry.usage().file_count()),
         quota.file_limit() == kNoQuotaLimit ? "none" : std::to_string(quota.file_limit()),
         std::string(GetStateName(quota))});
  }
  PrintTable(rows);
  for (const QuotaEntry& entry : entries) {
    if (entry.quota().outside_link().empty()) continue;
    fmt::print(
        "{:?} is outside the quota of {:?}, but another hard link of that file is under it, so the "
        "file counts in only one place. {}\n",
        entry.quota().outside_link(), entry.path(),
        entry.quota().is_audited() ? "Replace the link with a copy, and repeat `quota set`."
                                   : "The servers are checking this again.");
  }
}

void PrintQuotasAsJson(const std::vector<QuotaEntry>& entries) {
  using Json = nlohmann::ordered_json;
  const auto convert_limit = [](int64_t limit) {
    return limit == kNoQuotaLimit ? Json() : Json(limit);
  };
  Json output = Json::array();
  for (const QuotaEntry& entry : entries) {
    output.push_back({{"path", entry.path()},
                      {"inode", entry.quota().id()},
                      {"used_bytes", entry.usage().bytes()},
                      {"reserved_bytes", entry.usage().reserved_bytes()},
                      {"quota_bytes", convert_limit(entry.quota().byte_limit())},
                      {"used_files", entry.usage().file_count()},
                      {"quota_files", convert_limit(entry.quota().file_limit())},
                      {"state", GetStateName(entry.quota())}});
    if (IsUserQuota(entry.quota().id())) {
      output.back().update(
          {{"path", nullptr}, {"inode", nullptr}, {"uid", GetQuotaUid(entry.quota().id())}});
    }
    if (!entry.quota().outside_link().empty())
      output.back()["outside_link"] = entry.quota().outside_link();
  }
  PrintJson(output);
}

Result<pb::SetQuotaRequest> ParseLimits(const SetArguments& arguments) {
  if (arguments.byte_limit.empty() && arguments.file_limit.empty())
    return MakeError(ErrorCode::kInvalidArgument, "--bytes or --files is required");
  pb::SetQuotaRequest request;
  if (!arguments.byte_limit.empty()) {
    ASSIGN_OR_RETURN(const int64_t limit, ParseLimit(arguments.byte_limit, ParseSize));
    request.set_byte_limit(limit);
  }
  if (!arguments.file_limit.empty()) {
    ASSIGN_OR_RETURN(const int64_t limit, ParseLimit(arguments.file_limit, ParseCount));
    request.set_file_limit(limit);
  }
  return request;
}

Status CheckRemovalWasRequested(const pb::SetQuotaRequest& request,
                                const pb::ListQuotasResponse& response, const std::string& path) {
  if ((!request.has_byte_limit() || request.byte_limit() == kNoQuotaLimit) &&
      (!request.has_file_limit() || request.file_limit() == kNoQuotaLimit))
    return {};
  const auto reason = response.refusal_reasons().find(request.quota_id());
  return MakeError(ErrorCode::kCrossDevice, "{:?} has no quota: {}", path,
                   reason != response.refusal_reasons().end()
                       ? reason->second
                       : "it was refused or removed meanwhile; repeat the command");
}

Task<Result<std::vector<QuotaEntry>>> ListUserQuotas(AdminConnection& connection, Client& client) {
  std::vector<QuotaEntry> entries;
  if (client.map_follower().map().feature_level() < FeatureLevel::kLevel2) co_return entries;
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await CallAuthority(connection, client, kListUserQuotas));
  if (response.quotas().empty()) co_return entries;
  CO_ASSIGN_OR_RETURN(UserTotals totals,
                      co_await WaitForUserTotals(connection, client.map_follower()));
  for (const pb::Quota& quota : response.quotas()) {
    const pb::UserUsage& total = totals[GetQuotaUid(quota.id())];
    QuotaEntry& entry = entries.emplace_back();
    *entry.mutable_quota() = quota;
    entry.mutable_usage()->set_bytes(total.bytes());
    entry.mutable_usage()->set_file_count(total.file_count());
    entry.mutable_usage()->set_reserved_bytes(total.reserved_bytes());
  }
  co_return entries;
}

Task<Status> SetUserLimits(AdminConnection& connection, Client& client, pb::SetQuotaRequest request,
                           const std::string& user) {
  CO_ASSIGN_OR_RETURN(const uint32_t uid, ParseUser(user));
  CO_RETURN_IF_ERROR(CheckFeatureLevel(client.map_follower().map().feature_level(),
                                       FeatureLevel::kLevel2, "a quota by user"));
  request.set_quota_id(MakeUserQuotaId(uid));
  CO_RETURN_IF_ERROR(co_await CallAuthority(connection, client, kSetUserQuota, request));
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto entries, co_await ListUserQuotas(connection, client));
    const auto entry = std::ranges::find(entries, request.quota_id(), GetQuotaId);
    if (entry == entries.end()) {
      fmt::print("User {} has no quota\n", FormatUser(uid));
      co_return {};
    }
    if (entry->quota().state() == pb::Quota::ACTIVE) {
      PrintQuotasAsText({*entry});
      co_return {};
    }
    co_await connection.rpc().runtime().Sleep(kPollInterval);
  }
}

Task<Status> RunSet(AdminConnection& connection, Client& client, const SetArguments& arguments) {
  if (arguments.path.empty() == arguments.user.empty())
    co_return MakeError(ErrorCode::kInvalidArgument, "exactly one of PATH and --user is required");
  CO_ASSIGN_OR_RETURN(pb::SetQuotaRequest request, ParseLimits(arguments));
  if (!arguments.user.empty())
    co_return co_await SetUserLimits(connection, client, request, arguments.user);
  const Credentials root;
  CO_ASSIGN_OR_RETURN(const InodeId directory,
                      co_await ResolveDirectoryArgument(client, root, arguments.path));
  request.set_quota_id(ToInteger(directory));
  CO_RETURN_IF_ERROR(co_await CallAuthority(connection, client, kSetQuota, request));
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto response,
                        co_await CallAuthority(connection, client, kListQuotas));
    const auto entry = std::ranges::find(response.entries(), request.quota_id(), GetQuotaId);
    if (entry == response.entries().end()) {
      CO_RETURN_IF_ERROR(CheckRemovalWasRequested(request, response, arguments.path));
      fmt::print("{:?} has no quota\n", arguments.path);
      co_return {};
    }
    if (entry->quota().state() == pb::Quota::ACTIVE) {
      PrintQuotasAsText({*entry});
      co_return {};
    }
    co_await connection.rpc().runtime().Sleep(kPollInterval);
  }
}

Task<Status> RunList(AdminConnection& connection, Client& client, const ListArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const auto response, co_await CallAuthority(connection, client, kListQuotas));
  std::vector<QuotaEntry> entries(response.entries().begin(), response.entries().end());
  std::ranges::sort(entries, {}, &QuotaEntry::path);
  CO_ASSIGN_OR_RETURN(const auto user_entries, co_await ListUserQuotas(connection, client));
  entries.insert(entries.end(), user_entries.begin(), user_entries.end());
  (arguments.is_json ? PrintQuotasAsJson : PrintQuotasAsText)(entries);
  co_return {};
}

}  // namespace

void AddQuotaCommand(Command root) {
  constexpr const char* kExample =
      "epochfs quota set groups/genomics --bytes 20TiB --files 5000000";
  Command quota =
      root.AddCommand("quota", "Limit the bytes and files of directory trees and users", kExample);
  Command set =
      quota.AddCommand("set", "Set or remove the limits of a directory tree or a user", kExample);
  SetArguments& arguments = SetAdminHandler(set, RunWithClient<SetArguments, RunSet>);
  set.AddOption("PATH", &arguments.path, "Relative to the root of the file system");
  set.AddOption("--user", &arguments.user,
                "Instead of PATH: a uid or a user name, limited over the whole file system");
  set.AddOption("--bytes", &arguments.byte_limit, "A size, or `none`");
  set.AddOption("--files", &arguments.file_limit, "A number of files and directories, or `none`");
  Command list = quota.AddCommand("list", "Show each quota and its usage", "epochfs quota list");
  list.AddJsonFlag(&SetAdminHandler(list, RunWithClient<ListArguments, RunList>).is_json);
}

}  // namespace epochfs
