// RPC uses Nettle, which has no lock and no exit handler. OpenSSL frees its process-wide state
// under the library's threads, and a forked child can inherit its locks or those of libgcrypt.
#include "rpc/hmac.h"

#include <nettle/hmac.h>
#include <nettle/memops.h>

namespace epochfs {

std::string Hmac::Sign(std::initializer_list<std::string_view> parts) const {
  hmac_sha256_ctx context;
  hmac_sha256_set_key(&context, key_.size(), GetOctets(key_));
  for (const std::string_view part : parts) {
    if (!part.empty()) hmac_sha256_update(&context, part.size(), GetOctets(part));
  }
  std::string signature(kSignatureSize, '\0');
  hmac_sha256_digest(&context, signature.size(), reinterpret_cast<uint8_t*>(signature.data()));
  return signature;
}

bool AreSignaturesEqual(std::string_view left, std::string_view right) {
  return left.size() == right.size() && memeql_sec(left.data(), right.data(), left.size()) != 0;
}

}  // namespace epochfs
