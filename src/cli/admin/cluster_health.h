#pragma once

#include <algorithm>

#include "proto/map_service.pb.h"

namespace epochfs {

// Returns "ok", "warning" or "error".
inline const char* GetHealth(const pb::ClusterStatus& status) {
  if (std::ranges::any_of(status.problems(), &pb::HealthProblem::is_error)) return "error";
  return status.problems().empty() ? "ok" : "warning";
}

}  // namespace epochfs
