// Roles, keys and tickets. Every role's key is derived from the server key, so a server verifies
// every role, and any other process holds only the key of its own role.
#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>
#include <memory>
#include <string>
#include <string_view>

#include "base/ids.h"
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

std::string_view GetRoleName(Role role);

inline constexpr size_t kKeySize = 32;

// An instance id and the map service's proof that it was issued to this process.
struct Identity {
  InstanceId instance_id{};
  std::string ticket;
};

// One role's key. Copyable; each copy belongs to one thread.
class Keyring {
 public:
  Keyring(Role role, std::string key) : role_(role), hmac_(std::move(key)) {}

  Role role() const { return role_; }
  const std::string& key() const { return hmac_.key(); }
  // Returns kSignatureSize bytes of HMAC-SHA256 under this role's key.
  std::string SignMessage(std::string_view purpose, std::string_view message) const;

  // The remaining methods require Role::kServer.
  Keyring DeriveKeyring(Role role) const;
  // Returns kSignatureSize bytes of HMAC-SHA256 over `purpose` and `fields`.
  std::string SignFields(std::string_view purpose, std::initializer_list<uint64_t> fields) const;
  bool VerifySignature(std::string_view signature, std::string_view purpose,
                       std::initializer_list<uint64_t> fields) const;
  Identity IssueIdentity(Role role, InstanceId instance_id) const;

 private:
  Role role_;
  Hmac hmac_;
};

}  // namespace epochfs
