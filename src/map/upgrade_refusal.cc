#include "map/upgrade_refusal.h"

#include <fmt/format.h>

#include "rpc/keyring.h"

namespace epochfs {

std::string DescribeVersion(const std::string& software_version) {
  return software_version.empty() ? "" : fmt::format(" (version {})", software_version);
}

std::string DescribeClient(const pb::ListWatchersResponse::Watcher& watcher) {
  const pb::InstanceDescription& description = watcher.description();
  std::string text =
      fmt::format("{} instance_id={} key={}", GetRoleName(static_cast<Role>(watcher.role())),
                  watcher.instance_id(), watcher.key_name());
  if (!description.host().empty())
    text += fmt::format(" host={:?} pid={}", description.host(), description.process_id());
  if (!description.mount_point().empty())
    text += fmt::format(" mount_point={:?}", description.mount_point());
  return text + DescribeVersion(description.software_version());
}

std::unexpected<Error> MakeUpgradeRefusal(FeatureLevel cluster_level,
                                          std::span<const std::string> blockers) {
  return MakeError(
      ErrorCode::kBusy,
      "the cluster stays at feature_level={}, because these report no higher one:\n  "
      "{}\nRestart each with the new release, or stop it. For a client that hangs, run "
      "`epochfs client evict INSTANCE_ID`",
      cluster_level, fmt::join(blockers, "\n  "));
}

}  // namespace epochfs
