#include "rpc/key_exchange.h"

#include <nettle/curve25519.h>

#include <cstring>

#include "base/log.h"
#include "rpc/hmac.h"

namespace epochfs {

static_assert(KeyExchange::kKeySize == CURVE25519_SIZE);

KeyExchange::KeyExchange(std::string private_key) {
  CHECK(private_key.size() == kKeySize, "private_key_size={}", private_key.size());
  std::memcpy(private_key_.data(), private_key.data(), kKeySize);
  explicit_bzero(private_key.data(), kKeySize);
}

KeyExchange::~KeyExchange() { explicit_bzero(private_key_.data(), kKeySize); }

std::string KeyExchange::ComputePublicKey() const {
  std::string public_key(kKeySize, '\0');
  curve25519_mul_g(reinterpret_cast<uint8_t*>(public_key.data()), private_key_.data());
  return public_key;
}

Result<std::string> KeyExchange::ComputeSecret(std::string_view peer_public_key) const {
  CHECK(peer_public_key.size() == kKeySize, "public_key_size={}", peer_public_key.size());
  std::string secret(kKeySize, '\0');
  curve25519_mul(reinterpret_cast<uint8_t*>(secret.data()), private_key_.data(),
                 GetOctets(peer_public_key));
  if (AreSignaturesEqual(secret, std::string(kKeySize, '\0'))) {
    return MakeError(ErrorCode::kCorrupt, "the peer's X25519 public key has a small order");
  }
  return secret;
}

}  // namespace epochfs
