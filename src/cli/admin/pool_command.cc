// `epochfs pool set-quota`
#include <absl/strings/match.h>

#include "base/size.h"
#include "cli/admin/admin_connection.h"
#include "cli/commands.h"

namespace epochfs {
namespace {

struct QuotaArguments {
  std::string config_path;
  std::string pool_name;
  std::string size;
};

Task<Status> RunSetQuota(AdminConnection& connection, const QuotaArguments& arguments) {
  pb::SetPoolQuotaRequest request;
  request.set_pool_id(ToInteger(*std::ranges::find(kAllPools, arguments.pool_name, GetPoolName)));
  if (!absl::EqualsIgnoreCase(arguments.size, "none")) {
    CO_ASSIGN_OR_RETURN(const uint64_t quota_bytes, ParseSize(arguments.size));
    if (quota_bytes == 0) {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "SIZE={} must be at least 1 byte; `none` removes the quota",
                          arguments.size);
    }
    request.set_quota_bytes(quota_bytes);
  }
  CO_ASSIGN_OR_RETURN(const auto response, co_await connection.Call(kSetPoolQuota, request));
  fmt::print("The quota of pool {} is {} from epoch {}\n", arguments.pool_name,
             request.quota_bytes() == 0 ? "none" : FormatSize(request.quota_bytes()),
             response.epoch());
  co_return {};
}

}  // namespace

void AddPoolCommand(Command root) {
  constexpr const char* kExample = "epochfs pool set-quota data 100GiB";
  Command pool = root.AddCommand("pool", "Configure the storage pools", kExample);
  Command set_quota = pool.AddCommand("set-quota", "Limit a pool's size", kExample);
  QuotaArguments& arguments = SetAdminHandler(set_quota, RunSetQuota);
  set_quota.AddOption("POOL", &arguments.pool_name, "File data is in the pool `data`")
      .SetRequired()
      .SetChoices(
          {std::string(GetPoolName(PoolId::kData)), std::string(GetPoolName(PoolId::kFeed))});
  set_quota.AddOption("SIZE", &arguments.size, "Logical bytes, or `none`").SetRequired();
}

}  // namespace epochfs
