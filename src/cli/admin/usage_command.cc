// `epochfs usage`
#include "cli/admin/usage_command.h"

#include <absl/strings/numbers.h>
#include <pwd.h>

#include <nlohmann/json.hpp>

#include "base/size.h"
#include "cli/admin/admin_client.h"
#include "cli/commands.h"
#include "cli/output.h"

namespace epochfs {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr size_t kUserEntrySize = 16 * kKiB;

struct UsageArguments {
  std::string config_path;
  bool is_json = false;
};

Task<Status> RunUsage(AdminConnection& connection, Client& client,
                      const UsageArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const UserTotals totals,
                      co_await WaitForUserTotals(connection, client.map_follower()));
  std::vector<pb::UserUsage> usages;
  for (const auto& [uid, usage] : totals) usages.push_back(usage);
  std::ranges::sort(usages, {}, [](const auto& row) { return std::pair(-row.bytes(), row.uid()); });
  if (arguments.is_json) {
    auto output = nlohmann::ordered_json::array();
    for (const pb::UserUsage& usage : usages) {
      output.push_back(
          {{"uid", usage.uid()}, {"bytes", usage.bytes()}, {"files", usage.file_count()}});
    }
    PrintJson(output);
    co_return {};
  }
  Table rows = {{"USER", "USED", "FILES"}};
  for (const pb::UserUsage& usage : usages) {
    rows.push_back(
        {FormatUser(usage.uid()), FormatSize(usage.bytes()), std::to_string(usage.file_count())});
  }
  PrintTable(rows);
  co_return {};
}

}  // namespace

Task<Result<UserTotals>> WaitForUserTotals(AdminConnection& connection, MapFollower& map_follower) {
  const RpcClient rpc = connection.rpc();
  for (bool has_printed_note = false;; has_printed_note = true) {
    auto totals = co_await FetchUserTotals(rpc, map_follower);
    if (!HasErrorCode(totals, ErrorCode::kBusy)) co_return totals;
    if (!has_printed_note) fmt::print(stderr, "Waiting: {}\n", totals.error().message);
    co_await rpc.runtime().Sleep(kPollInterval);
  }
}

Result<uint32_t> ParseUser(const std::string& text) {
  // chown reserves the highest value.
  if (uint32_t uid = 0; absl::SimpleAtoi(text, &uid) && uid != UINT32_MAX) return uid;
  passwd entry{};
  passwd* found = nullptr;
  std::string buffer(kUserEntrySize, '\0');
  getpwnam_r(text.c_str(), &entry, buffer.data(), buffer.size(), &found);
  if (found != nullptr) return entry.pw_uid;
  return MakeError(ErrorCode::kInvalidArgument,
                   "--user={:?} is neither a uid below {} nor a user name on this host", text,
                   UINT32_MAX);
}

std::string FormatUser(uint32_t uid) {
  passwd entry{};
  passwd* found = nullptr;
  std::string buffer(kUserEntrySize, '\0');
  getpwuid_r(uid, &entry, buffer.data(), buffer.size(), &found);
  return found != nullptr ? fmt::format("{} ({})", uid, entry.pw_name) : std::to_string(uid);
}

void AddUsageCommand(Command root) {
  Command usage = root.AddCommand(
      "usage", "Show the bytes and files that each user owns, without a walk", "epochfs usage");
  usage.AddJsonFlag(&SetAdminHandler(usage, RunWithClient<UsageArguments, RunUsage>).is_json);
}

}  // namespace epochfs
