#include "map/server/key_service.h"

#include "base/log.h"
#include "map/key_policy.h"

namespace epochfs {
namespace {

// An overwritten key may stay in the map as NAME@CREATION_EPOCH. No valid name has this character.
constexpr char kArchiveSeparator = '@';

// Returns `root`, the keys that it has created, and theirs in turn. Omits the key with
// `spared_fingerprint` and its descendants.
std::vector<pb::KeyInfo> ListKeyTree(const ClusterMap& map, const pb::KeyInfo& root,
                                     uint64_t spared_fingerprint = 0) {
  std::vector<pb::KeyInfo> keys = {root};
  for (size_t index = 0; index < keys.size(); ++index) {
    if (keys[index].role() != ToInteger(Role::kAdmin)) continue;
    for (const auto& [name, created] : map.keys()) {
      if (created.creator_fingerprint() == keys[index].fingerprint() &&
          created.fingerprint() != spared_fingerprint) {
        keys.push_back(created);
      }
    }
  }
  return keys;
}

// Returns whether passing the descendants of `revoked` to its creator could hide one from a later
// revocation of its name. A shared key or an ancestor gains nothing by that.
bool ShouldArchiveKey(const ClusterMap& map, const pb::KeyInfo& revoked,
                      const KeyIdentity& caller_key) {
  const auto caller = map.keys().find(caller_key.label.name);
  return caller != map.keys().end() &&
         std::ranges::count(ListKeyTree(map, revoked), 0U, &pb::KeyInfo::revocation_epoch) > 0 &&
         std::ranges::count(ListKeyTree(map, caller->second), revoked.fingerprint(),
                            &pb::KeyInfo::fingerprint) == 0;
}

}  // namespace

KeyService::KeyService(const Keyring& server_keyring, Committer& committer,
                       InstanceRegistry& registry)
    : server_keyring_(server_keyring),
      server_key_fingerprint_(server_keyring.ComputeFingerprint()),
      committer_(committer),
      registry_(registry) {
  for (const Role role : kAllRoles) {
    const pb::KeyInfo key = DescribeKey({.role = role});
    shared_keys_[key.name()] = key;
  }
}

void KeyService::InheritRevocations() {
  MapEditor& editor = committer_.editor();
  for (auto [name, key] : shared_keys_) {
    const auto entry = editor.map().keys().find(name);
    if (entry == editor.map().keys().end() || entry->second.fingerprint() == key.fingerprint()) {
      continue;
    }
    // The cluster id is the fingerprint of the server key at the upgrade to 0.2.0. Hosts may rely
    // on a shared key that an earlier release has made active again.
    const pb::KeyInfo& previous = entry->second;
    if (!previous.is_revocation_inherited() &&
        previous.server_key_fingerprint() != server_keyring_.GetClusterId()) {
      continue;
    }
    key.set_revocation_epoch(previous.revocation_epoch());
    key.set_is_revocation_inherited(true);
    editor.PutKey(key);
    committer_.RequestCommit();
  }
}

void KeyService::ApplyStoredRevocations(const pb::StoredRevocations& revocations) {
  MapEditor& editor = committer_.editor();
  if (revocations.history_id() != editor.map().history_id()) return;
  for (const pb::KeyInfo& key : revocations.keys()) {
    const auto entry = editor.map().keys().find(key.name());
    if (!shared_keys_.contains(key.name()) ||
        (entry != editor.map().keys().end() &&
         entry->second.revocation_epoch() >= key.revocation_epoch())) {
      continue;
    }
    LOG(kWarning, "revoking key={} again, because a restore has lost its revocation", key.name());
    editor.PutKey(key);
    InheritRevocations();
  }
}

void KeyService::ApplyStorageStart(const pb::StartStorageNodeRequest& request) {
  ApplyStoredRevocations(request.revocations());
  MapEditor& editor = committer_.editor();
  if (IsSharedKeySuspended(editor.map(), Role::kClient) && request.persisted_epoch() != 0 &&
      request.persisted_epoch() < editor.map().restores().back().epoch()) {
    editor.EndKeySuspension();
  }
}

Task<Result<pb::CreateKeyResponse>> KeyService::CreateKey(const CallContext& context,
                                                          const pb::CreateKeyRequest& request) {
  CO_ASSIGN_OR_RETURN(const KeyLabel label, AddKey(*context.key, request));
  CO_RETURN_IF_ERROR(co_await committer_.Commit());
  pb::CreateKeyResponse response;
  response.set_creation_epoch(ToInteger(label.creation_epoch));
  response.set_key(server_keyring_.DeriveKeyring(label).key());
  co_return response;
}

Task<Result<pb::EpochResponse>> KeyService::RevokeKey(const CallContext& context,
                                                      const pb::RevokeKeyRequest& request) {
  CO_ASSIGN_OR_RETURN(const std::vector<uint64_t> fingerprints,
                      MarkAsRevoked(*context.key, request));
  CO_RETURN_IF_ERROR(co_await committer_.Commit());
  LOG(kInfo, "revoked key={} and {} keys that it created, at the request of key={}", request.name(),
      fingerprints.size() - 1, context.key->label.GetDisplayName());
  co_await registry_.EvictInstancesOfKeys({fingerprints.begin(), fingerprints.end()});
  CO_ASSIGN_OR_RETURN(const pb::EpochResponse response, co_await committer_.CommitAndGetEpoch());
  if (const Status status = co_await committer_.WaitForCopies(); !status) {
    co_return MakeError(status.error().code, "key={} is revoked, but a restore could undo that: {}",
                        request.name(), status.error().message);
  }
  co_return response;
}

Task<Result<pb::ListKeysResponse>> KeyService::ListKeys(const CallContext& /*context*/,
                                                        const pb::ListKeysRequest& /*request*/) {
  CO_RETURN_IF_ERROR(co_await committer_.Commit());
  ClusterMap::Keys keys = shared_keys_;
  for (const auto& [name, key] : committer_.committed_map().keys()) {
    if (key.server_key_fingerprint() == server_key_fingerprint_ &&
        !name.contains(kArchiveSeparator))
      keys[name] = key;
  }
  pb::ListKeysResponse response;
  for (const auto& [name, key] : keys) {
    pb::ListKeysResponse::Key& row = *response.add_keys();
    row.set_name(name);
    row.set_role(key.role());
    row.set_creation_epoch(key.creation_epoch());
    row.set_revocation_epoch(key.revocation_epoch());
  }
  co_return response;
}

pb::KeyInfo KeyService::DescribeKey(const KeyLabel& label) const {
  pb::KeyInfo key;
  key.set_name(label.GetDisplayName());
  key.set_role(ToInteger(label.role));
  key.set_fingerprint(server_keyring_.DeriveKeyring(label).ComputeFingerprint());
  key.set_server_key_fingerprint(server_key_fingerprint_);
  key.set_creation_epoch(ToInteger(label.creation_epoch));
  return key;
}

const pb::KeyInfo* KeyService::FindKey(const ClusterMap& map, const std::string& name) const {
  for (const ClusterMap::Keys* keys : {&map.keys(), &shared_keys_}) {
    const auto entry = keys->find(name);
    if (entry != keys->end() && entry->second.server_key_fingerprint() == server_key_fingerprint_)
      return &entry->second;
  }
  return nullptr;
}

Result<KeyLabel> KeyService::AddKey(const KeyIdentity& caller_key,
                                    const pb::CreateKeyRequest& request) {
  // Connections are closed only after the commit of a revocation.
  if (GetKeyState(committer_.editor().map(), caller_key) == KeyState::kRevoked) {
    return MakeError(ErrorCode::kBlocklisted, "key={} was revoked",
                     caller_key.label.GetDisplayName());
  }
  RETURN_IF_ERROR(CheckKeyName(request.name()));
  if (shared_keys_.contains(request.name())) {
    return MakeError(ErrorCode::kInvalidArgument, "name={} is reserved for a shared key",
                     request.name());
  }
  const auto role = static_cast<Role>(request.role());
  if (role != Role::kClient && role != Role::kConsumer && role != Role::kAdmin) {
    return MakeError(ErrorCode::kInvalidArgument, "role={} is not client, consumer or admin",
                     request.role());
  }
  MapEditor& editor = committer_.editor();
  KeyLabel label{.role = role,
                 .name = request.name(),
                 .creation_epoch = Epoch{editor.next_epoch()},
                 .salt = request.salt()};
  const pb::KeyInfo* existing = FindKey(editor.map(), label.name);
  if (existing != nullptr) {
    KeyLabel retried_label = label;
    retried_label.creation_epoch = Epoch{existing->creation_epoch()};
    if (DescribeKey(retried_label).fingerprint() == existing->fingerprint()) return retried_label;
    if (existing->revocation_epoch() == 0) {
      return MakeError(ErrorCode::kAlreadyExists,
                       "key={} already exists; choose another name, or revoke it first",
                       label.name);
    }
  }
  const bool should_archive =
      existing != nullptr && ShouldArchiveKey(editor.map(), *existing, caller_key);
  if (editor.map().keys().size() >= kMaxKeyCount &&
      (should_archive || !editor.map().keys().contains(label.name))) {
    return MakeError(ErrorCode::kTooLarge,
                     "the cluster has the maximum of {} key names; reuse that of a revoked key",
                     kMaxKeyCount);
  }
  if (should_archive) {
    pb::KeyInfo archived = *existing;
    archived.set_name(
        fmt::format("{}{}{}", label.name, kArchiveSeparator, archived.creation_epoch()));
    editor.PutKey(archived);
  } else if (existing != nullptr) {
    // The entry is overwritten, so its creator takes over its keys and can still revoke them.
    for (auto [name, created] : editor.map().keys()) {
      if (created.creator_fingerprint() != existing->fingerprint()) continue;
      created.set_creator_fingerprint(existing->creator_fingerprint());
      editor.PutKey(created);
    }
  }
  pb::KeyInfo key = DescribeKey(label);
  key.set_creator_fingerprint(caller_key.fingerprint);
  editor.PutKey(key);
  return label;
}

Result<std::vector<uint64_t>> KeyService::MarkAsRevoked(const KeyIdentity& caller_key,
                                                        const pb::RevokeKeyRequest& request) {
  RETURN_IF_ERROR(CheckKeyName(request.name()));
  MapEditor& editor = committer_.editor();
  const pb::KeyInfo* existing = FindKey(editor.map(), request.name());
  if (existing == nullptr || existing->creation_epoch() > request.known_epoch()) {
    return MakeError(ErrorCode::kNotFound, "key={} does not exist; see `epochfs key list`",
                     request.name());
  }
  const pb::KeyInfo& key = *existing;
  if (shared_keys_.contains(key.name()) &&
      ContainsRole(Role::kServer | Role::kAdmin, static_cast<Role>(key.role()))) {
    return MakeError(ErrorCode::kNotPermitted,
                     "key={} cannot be revoked, because the cluster needs it to start; use "
                     "`epochfs cluster replace-keys`",
                     key.name());
  }
  if (key.fingerprint() == caller_key.fingerprint) {
    return MakeError(ErrorCode::kNotPermitted, "key={} cannot revoke itself; use another admin key",
                     key.name());
  }
  std::vector<pb::KeyInfo> keys = {key};
  if (!request.should_keep_created_keys()) {
    keys = ListKeyTree(editor.map(), key, caller_key.fingerprint);
    const std::string archive_prefix = key.name() + kArchiveSeparator;
    for (const auto& [name, archived] : editor.map().keys()) {
      if (!name.starts_with(archive_prefix)) continue;
      std::ranges::copy(ListKeyTree(editor.map(), archived, caller_key.fingerprint),
                        std::back_inserter(keys));
    }
  }
  std::vector<uint64_t> fingerprints;
  for (pb::KeyInfo& revoked : keys) {
    fingerprints.push_back(revoked.fingerprint());
    if (revoked.revocation_epoch() != 0) continue;
    revoked.set_revocation_epoch(editor.next_epoch());
    revoked.set_is_revocation_inherited(shared_keys_.contains(revoked.name()));
    editor.PutKey(revoked);
  }
  return fingerprints;
}

}  // namespace epochfs
