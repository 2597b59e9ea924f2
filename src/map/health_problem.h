// The problems that `epochfs status` reports.
#pragma once

#include <string>

#include "proto/map_service.pb.h"

namespace epochfs {

// `code` is stable, and `resolution` names the command that resolves the problem.
inline pb::HealthProblem MakeHealthWarning(const char* code, std::string message,
                                           std::string resolution) {
  pb::HealthProblem problem;
  problem.set_code(code);
  problem.set_message(std::move(message));
  problem.set_resolution(std::move(resolution));
  return problem;
}

}  // namespace epochfs
