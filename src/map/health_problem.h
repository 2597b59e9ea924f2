// The problems that `epochfs status` reports.
#pragma once

#include <absl/strings/ascii.h>

#include <string>
#include <string_view>

#include "proto/map_service.pb.h"

namespace epochfs {

// The end of each resolution that needs more space.
inline constexpr std::string_view kAddStorageAdvice =
    "add a storage node: a [[node]] table in epochfs.toml, or `epochfs cluster add-storage DIR`";

// Returns a name such as "node_down", or "unknown" for a code of a later release.
inline std::string GetProblemCodeName(const pb::HealthProblem& problem) {
  if (!pb::HealthProblem::Code_IsValid(problem.code())) return "unknown";
  return absl::AsciiStrToLower(pb::HealthProblem::Code_Name(problem.code()));
}

// `resolution` names the command that resolves the problem.
inline pb::HealthProblem MakeHealthWarning(pb::HealthProblem::Code code, std::string message,
                                           std::string resolution) {
  pb::HealthProblem problem;
  problem.set_code(code);
  problem.set_message(std::move(message));
  problem.set_resolution(std::move(resolution));
  return problem;
}

}  // namespace epochfs
