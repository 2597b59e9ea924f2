#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace epochfs {

// One end of an X25519 key exchange, for one connection.
class KeyExchange {
 public:
  static constexpr size_t kKeySize = 32;  // Of private keys, public keys and secrets.

  // `private_key` is random. The constructor erases it, and the destructor erases its own copy.
  explicit KeyExchange(std::string private_key);
  KeyExchange(const KeyExchange&) = delete;
  ~KeyExchange();

  std::string ComputePublicKey() const;
  // Fails with kCorrupt if `peer_public_key` has a small order, which makes the secret predictable.
  Result<std::string> ComputeSecret(std::string_view peer_public_key) const;

 private:
  std::array<uint8_t, kKeySize> private_key_{};
};

}  // namespace epochfs
