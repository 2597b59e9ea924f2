#include "rpc/keyring.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/log.h"

namespace epochfs {

std::string_view GetRoleName(Role role) {
  switch (role) {
    case Role::kServer:
      return "server";
    case Role::kAdmin:
      return "admin";
    case Role::kClient:
      return "client";
    case Role::kConsumer:
      return "consumer";
  }
  return "unknown";
}

std::optional<Role> FindRole(std::string_view name) {
  const auto* role = std::ranges::find(kAllRoles, name, GetRoleName);
  return role == kAllRoles.end() ? std::nullopt : std::optional(*role);
}

Status CheckKeyName(std::string_view name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("._-").contains(character);
  };
  if (!name.empty() && name.size() <= kMaxKeyNameLength && std::ranges::all_of(name, is_allowed))
    return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "key name: expected 1 to {} letters, digits, '.', '_' or '-', got {:?}",
                   kMaxKeyNameLength, name);
}

std::string KeyLabel::GetDisplayName() const {
  return is_shared() ? fmt::format("shared-{}", GetRoleName(role)) : name;
}

uint64_t Keyring::ComputeFingerprint() const {
  uint64_t fingerprint = 0;
  std::memcpy(&fingerprint, SignMessage("fingerprint", {}).data(), sizeof(fingerprint));
  return fingerprint;
}

Keyring Keyring::DeriveKeyring(const KeyLabel& label) const {
  if (label.is_shared()) return DeriveKeyring(label.role);
  CHECK(role() == Role::kServer, "role={} cannot derive keys", GetRoleName(role()));
  const auto derive_half = [&](uint64_t index) {
    return SignFields("named key " + label.name,
                      {ToInteger(label.role), ToInteger(label.creation_epoch), label.salt, index});
  };
  Keyring keyring(label, derive_half(0) + derive_half(1));
  keyring.set_requires_encryption(requires_encryption_);
  return keyring;
}

Keyring Keyring::DeriveKeyring(Role role) const {
  CHECK(label_.role == Role::kServer, "role={} cannot derive keys", GetRoleName(label_.role));
  if (role == Role::kServer) return *this;
  static_assert(kKeySize == 2 * kSignatureSize);
  Keyring keyring(role, SignFields("role key", {ToInteger(role), 0}) +
                            SignFields("role key", {ToInteger(role), 1}));
  keyring.set_requires_encryption(requires_encryption_);
  return keyring;
}

std::string Keyring::SignMessage(std::string_view purpose, std::string_view message) const {
  return hmac_.Sign({purpose, std::string_view("\0", 1), message});
}

std::string Keyring::SignFields(std::string_view purpose,
                                std::initializer_list<uint64_t> fields) const {
  static_assert(std::endian::native == std::endian::little);
  return SignMessage(
      purpose, {reinterpret_cast<const char*>(fields.begin()), fields.size() * sizeof(uint64_t)});
}

bool Keyring::VerifySignature(std::string_view signature, std::string_view purpose,
                              std::initializer_list<uint64_t> fields) const {
  return AreSignaturesEqual(signature, SignFields(purpose, fields));
}

Identity Keyring::IssueIdentity(Role role, InstanceId instance_id) const {
  return {.instance_id = instance_id,
          .ticket = SignFields("instance ticket", {ToInteger(role), ToInteger(instance_id)})};
}

}  // namespace epochfs
