#include "map/key_policy.h"

#include "runtime/backoff.h"
#include "runtime/disk.h"

namespace epochfs {

bool IsSharedKeySuspended(const ClusterMap& map, Role role) {
  return ContainsRole(Role::kClient | Role::kConsumer, role) && !map.restores().empty() &&
         map.restores().back().are_shared_keys_suspended();
}

KeyState GetKeyState(const ClusterMap& map, const KeyIdentity& key) {
  const auto entry = map.keys().find(key.label.GetDisplayName());
  if (entry != map.keys().end() && entry->second.fingerprint() == key.fingerprint)
    return entry->second.revocation_epoch() == 0 ? KeyState::kAccepted : KeyState::kRevoked;
  if (key.label.is_shared())
    return IsSharedKeySuspended(map, key.label.role) ? KeyState::kUnknown : KeyState::kAccepted;
  return map.epoch() < key.label.creation_epoch ? KeyState::kUnknown : KeyState::kRevoked;
}

KeyEnforcer::KeyEnforcer(MapFollower& follower, RpcServer& server)
    : follower_(follower),
      subscription_(follower.Subscribe([this, &server](const MapChange& change) {
        if (!change.has_key_changes) return;
        key_listed_.Set();
        server.CloseRefusedConnections();
      })) {
  server.SetKeyPolicy(std::bind_front(&KeyEnforcer::GetCurrentState, this));
}

Task<> KeyEnforcer::UseMarkerFile(std::string path) {
  const Result<std::string> content = co_await follower_.runtime().disk().ReadFile(path);
  is_map_required_ = !HasErrorCode(content, ErrorCode::kNotFound);
  if (!is_map_required_) marker_writer_.Spawn(WriteMarkerFile(std::move(path)));
}

KeyState KeyEnforcer::GetCurrentState(const KeyIdentity& key) {
  if (is_map_required_ && follower_.epoch() == Epoch{}) return KeyState::kUnknown;
  const KeyState state = GetKeyState(follower_.map(), key);
  if (state == KeyState::kUnknown) follower_.Refresh();
  return state;
}

Task<> KeyEnforcer::WriteMarkerFile(std::string path) {
  co_await key_listed_.Wait();
  Backoff backoff(follower_.runtime(), 100ms, 10s);
  while (!co_await follower_.runtime().disk().ReplaceFile(path, "")) co_await backoff.Wait();
}

}  // namespace epochfs
