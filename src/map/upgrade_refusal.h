// The error by which `cluster upgrade` names the processes of an earlier release.
#pragma once

#include <span>
#include <string>

#include "base/feature_level.h"
#include "proto/map_service.pb.h"

namespace epochfs {

// Returns a suffix for a process's name, which is empty if `software_version` is.
std::string DescribeVersion(const std::string& software_version);

std::string DescribeServer(std::string_view kind, const auto& server) {
  return fmt::format("{} {}{}", kind, server.name(), DescribeVersion(server.software_version()));
}

std::string DescribeClient(const pb::ListWatchersResponse::Watcher& watcher);

// Returns kBusy, with one line for each of `blockers`.
std::unexpected<Error> MakeUpgradeRefusal(FeatureLevel cluster_level,
                                          std::span<const std::string> blockers);

}  // namespace epochfs
