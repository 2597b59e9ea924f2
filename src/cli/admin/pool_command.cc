// `epochfs pool set-quota` and `epochfs pool set-coding`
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

struct CodingArguments {
  std::string config_path;
  std::string pool_name;
  std::optional<uint64_t> delay_seconds;
  std::optional<uint64_t> min_size_bytes;
  bool should_disable = false;
};

Task<Status> RunSetCoding(AdminConnection& connection, const CodingArguments& arguments) {
  pb::SetPoolCodingRequest request;
  request.set_is_enabled(!arguments.should_disable);
  if (arguments.delay_seconds) request.set_delay_seconds(*arguments.delay_seconds);
  if (arguments.min_size_bytes) request.set_min_size_bytes(*arguments.min_size_bytes);
  CO_ASSIGN_OR_RETURN(const auto response, co_await connection.Call(kSetPoolCoding, request));
  if (arguments.should_disable) {
    fmt::print("Pool {} codes no further segments from epoch {}\n", arguments.pool_name,
               response.epoch());
    co_return {};
  }
  fmt::print("Pool {} codes segments of at least {} after {} s from epoch {}, {}\n",
             arguments.pool_name, FormatSize(response.policy().min_size_bytes()),
             response.policy().delay_seconds(), response.epoch(),
             response.data_count() == 0
                 ? "once the cluster has six failure domains of equal quota"
                 : fmt::format("as {}+{}", response.data_count(), response.parity_count()));
  co_return {};
}

void AddSetCodingCommand(Command pool) {
  Command command = pool.AddCommand("set-coding", "Erasure code a pool's cold data",
                                    "epochfs pool set-coding data --delay 3600");
  CodingArguments& arguments = SetAdminHandler(command, RunSetCoding);
  command.AddOption("POOL", &arguments.pool_name, "Only the pool `data` can be coded")
      .SetRequired()
      .SetChoices({std::string(GetPoolName(PoolId::kData))});
  command.AddOption("--delay", &arguments.delay_seconds,
                    "Seconds from a segment's last write to its coding; at first 86400");
  command.AddSizeOption("--min-size", &arguments.min_size_bytes,
                        "Smaller segments keep three replicas; at first 1MiB");
  command.AddFlag("--off", &arguments.should_disable, "Code no further segments; stripes stay");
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
  AddSetCodingCommand(pool);
}

}  // namespace epochfs
