#pragma once

#include "map/server/committer.h"
#include "map/server/instance_registry.h"

namespace epochfs {

// The leader's methods for keys. See map_methods.h for the contracts.
class KeyService {
 public:
  KeyService(const Keyring& server_keyring, Committer& committer, InstanceRegistry& registry);

  // Revokes the shared keys whose predecessors were revoked. Call it before serving any request.
  void InheritRevocations();
  // Adds the revocations that the map has lost to the uncommitted map.
  void ApplyStoredRevocations(const pb::StoredRevocations& revocations);
  // The same for a storage node, which no revocation skips. So a disk from before the last restore
  // ends the suspension of the shared keys.
  void ApplyStorageStart(const pb::StartStorageNodeRequest& request);

  Task<Result<pb::CreateKeyResponse>> CreateKey(const CallContext& context,
                                                const pb::CreateKeyRequest& request);
  Task<Result<pb::EpochResponse>> RevokeKey(const CallContext& context,
                                            const pb::RevokeKeyRequest& request);
  Task<Result<pb::ListKeysResponse>> ListKeys(const CallContext& context,
                                              const pb::ListKeysRequest& request);

 private:
  pb::KeyInfo DescribeKey(const KeyLabel& label) const;
  // Ignores the keys that derive from a replaced server key.
  const pb::KeyInfo* FindKey(const ClusterMap& map, const std::string& name) const;
  // These edit the uncommitted map.
  Result<KeyLabel> AddKey(const KeyIdentity& caller_key, const pb::CreateKeyRequest& request);
  // Returns the fingerprints of the revoked keys.
  Result<std::vector<uint64_t>> MarkAsRevoked(const KeyIdentity& caller_key,
                                              const pb::RevokeKeyRequest& request);

  const Keyring& server_keyring_;
  uint64_t server_key_fingerprint_;
  Committer& committer_;
  InstanceRegistry& registry_;
  ClusterMap::Keys shared_keys_;
};

}  // namespace epochfs
