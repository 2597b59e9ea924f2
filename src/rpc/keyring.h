// Roles, keys and tickets. Every key is derived from the server key, so a server verifies every
// key without storing it, and any other process holds only its own.
#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/result.h"
#include "rpc/hmac.h"

namespace epochfs {

// Bit flags, so that a method can name the set of roles that may call it.
enum class Role : uint8_t { kServer = 1, kAdmin = 2, kClient = 4, kConsumer = 8 };

constexpr Role operator|(Role left, Role right) {
  return static_cast<Role>(ToInteger(left) | ToInteger(right));
}
inline constexpr Role kAnyRole = Role::kServer | Role::kAdmin | Role::kClient | Role::kConsumer;

constexpr bool ContainsRole(Role roles, Role role) {
  return (ToInteger(roles) & ToInteger(role)) != 0;
}

inline constexpr std::array kAllRoles = {Role::kServer, Role::kAdmin, Role::kClient,
                                         Role::kConsumer};

std::string_view GetRoleName(Role role);
std::optional<Role> FindRole(std::string_view name);

inline constexpr size_t kKeySize = 32;
inline constexpr size_t kMaxKeyNameLength = 64;

// Fails unless `name` can be that of a named key or of a shared key.
Status CheckKeyName(std::string_view name);

// The values from which a server derives a key. None is secret. Each role has one shared key,
// whose label has only the role, and any number of named keys.
struct KeyLabel {
  bool is_shared() const { return name.empty(); }
  // Returns `name`, or "shared-<role>".
  std::string GetDisplayName() const;

  Role role{};
  std::string name;
  Epoch creation_epoch{};
  uint64_t salt = 0;
};

// Identifies a key without revealing it.
struct KeyIdentity {
  KeyLabel label;
  uint64_t fingerprint = 0;
};

enum class KeyState : uint8_t {
  kAccepted,
  kRevoked,
  kUnknown,  // The server's map is too old to tell.
};

// An instance id and the map service's proof that it was issued to this process.
struct Identity {
  InstanceId instance_id{};
  std::string ticket;
};

// One key. Copyable; each copy belongs to one thread.
class Keyring {
 public:
  Keyring(KeyLabel label, std::string key) : label_(std::move(label)), hmac_(std::move(key)) {}
  Keyring(Role role, std::string key) : Keyring(KeyLabel{.role = role}, std::move(key)) {}

  const KeyLabel& label() const { return label_; }
  Role role() const { return label_.role; }
  uint64_t ComputeFingerprint() const;
  const std::string& key() const { return hmac_.key(); }
  // Returns kSignatureSize bytes of HMAC-SHA256 under this role's key.
  std::string SignMessage(std::string_view purpose, std::string_view message) const;
  // If true, this key authenticates only encrypted connections, at either end. So do derived keys.
  bool requires_encryption() const { return requires_encryption_; }
  void set_requires_encryption(bool is_required) { requires_encryption_ = is_required; }

  // The remaining methods require Role::kServer.
  // The fingerprint of the cluster's first server key. A later key is given it by set_cluster_id.
  uint64_t GetClusterId() const { return cluster_id_ ? *cluster_id_ : ComputeFingerprint(); }
  void set_cluster_id(uint64_t cluster_id) { cluster_id_ = cluster_id; }
  Keyring DeriveKeyring(Role role) const;
  Keyring DeriveKeyring(const KeyLabel& label) const;
  // Returns kSignatureSize bytes of HMAC-SHA256 over `purpose` and `fields`.
  std::string SignFields(std::string_view purpose, std::initializer_list<uint64_t> fields) const;
  bool VerifySignature(std::string_view signature, std::string_view purpose,
                       std::initializer_list<uint64_t> fields) const;
  Identity IssueIdentity(Role role, InstanceId instance_id) const;

 private:
  KeyLabel label_;
  Hmac hmac_;
  std::optional<uint64_t> cluster_id_;
  bool requires_encryption_ = false;
};

}  // namespace epochfs
