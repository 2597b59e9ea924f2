// The quota and upgrade commands of an administrator. They advance virtual time.
#pragma once

#include "map/shard_call.h"
#include "protocol/quota_methods.h"
#include "support/namespace_fixture.h"

namespace epochfs {

// Sends `request` to the shard that it names, by default the authority.
template <typename Request, typename Response>
Result<Response> CallAsAdmin(NamespaceFixture& fixture, const Method<Request, Response>& method,
                             const Request& request = {}) {
  ConnectionPool pool(fixture.simulator().driver(), MapServiceFixture::GetKeyring(Role::kAdmin));
  return fixture.simulator().Run(CallShard(RpcClient(pool), fixture.cluster().follower(),
                                           ShardId{request.shard()}, method, request));
}

// Returns once a small tree is counted.
inline void SetQuota(NamespaceFixture& fixture, const std::string& path, int64_t byte_limit,
                     int64_t file_limit) {
  pb::SetQuotaRequest request;
  request.set_quota_id(fixture.GetAttributes(path).inode());
  request.set_byte_limit(byte_limit);
  request.set_file_limit(file_limit);
  ASSERT_OK(CallAsAdmin(fixture, kSetQuota, request));
  fixture.simulator().RunFor(3s);
}

inline void UpgradeCluster(NamespaceFixture& fixture) {
  pb::UpgradeClusterRequest request;
  request.set_feature_level(ToInteger(FeatureLevel::kLevel2));
  ASSERT_OK(fixture.simulator().Run(fixture.cluster().client().Call(kUpgradeCluster, request)));
}

}  // namespace epochfs
