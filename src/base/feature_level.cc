#include "base/feature_level.h"

namespace epochfs {

Status CheckFeatureLevel(FeatureLevel cluster_level, FeatureLevel required_level,
                         std::string_view feature) {
  if (cluster_level >= required_level) return {};
  return MakeError(ErrorCode::kUnsupported,
                   "{} needs feature_level={}, but the cluster has feature_level={}; upgrade every "
                   "server and client, and run `epochfs cluster upgrade`",
                   feature, required_level, cluster_level);
}

}  // namespace epochfs
