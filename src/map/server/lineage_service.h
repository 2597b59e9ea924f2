// Serves kCheckLineage. See map_methods.h for the contract.
#pragma once

#include "map/server/committer.h"
#include "rpc/rpc_server.h"

namespace epochfs {

class LineageService {
 public:
  explicit LineageService(Committer& committer) : committer_(committer) {}

  Task<Result<pb::CheckLineageResponse>> CheckLineage(const CallContext& context,
                                                      const pb::CheckLineageRequest& request);

 private:
  Committer& committer_;
};

}  // namespace epochfs
