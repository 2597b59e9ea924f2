#include "rpc/keyring.h"

#include <bit>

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

Keyring Keyring::DeriveKeyring(Role role) const {
  CHECK(role_ == Role::kServer, "role={} cannot derive keys", GetRoleName(role_));
  if (role == Role::kServer) return *this;
  static_assert(kKeySize == 2 * kSignatureSize);
  return {role, SignFields("role key", {ToInteger(role), 0}) +
                    SignFields("role key", {ToInteger(role), 1})};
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
