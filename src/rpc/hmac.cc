// Uses OpenSSL's low-level functions. The EVP interface has process-wide state, which its exit
// handler frees under the library's threads, and whose locks a forked child can inherit.
#define OPENSSL_SUPPRESS_DEPRECATED

#include "rpc/hmac.h"

#include <openssl/crypto.h>
#include <openssl/sha.h>

#include <array>

namespace epochfs {
namespace {

constexpr char kInnerPadding = 0x36;
constexpr char kOuterPadding = 0x5c;

using Digest = std::array<char, SHA256_DIGEST_LENGTH>;

Digest ComputeDigest(std::string_view prefix, std::initializer_list<std::string_view> parts) {
  SHA256_CTX context;
  SHA256_Init(&context);
  SHA256_Update(&context, prefix.data(), prefix.size());
  for (const std::string_view part : parts) SHA256_Update(&context, part.data(), part.size());
  Digest digest{};
  SHA256_Final(reinterpret_cast<unsigned char*>(digest.data()), &context);
  return digest;
}

// One of the two passes of RFC 2104.
Digest ComputeKeyedDigest(std::string_view key, char padding,
                          std::initializer_list<std::string_view> parts) {
  std::array<char, SHA256_CBLOCK> block{};
  if (key.size() > block.size()) {
    std::string_view(ComputeDigest(key, {})).copy(block.data(), block.size());
  } else {
    key.copy(block.data(), block.size());
  }
  for (char& byte : block) byte = static_cast<char>(byte ^ padding);
  return ComputeDigest(std::string_view(block), parts);
}

}  // namespace

std::string Hmac::Sign(std::initializer_list<std::string_view> parts) const {
  const Digest inner = ComputeKeyedDigest(key_, kInnerPadding, parts);
  const Digest outer = ComputeKeyedDigest(key_, kOuterPadding, {std::string_view(inner)});
  return {outer.data(), kSignatureSize};
}

bool AreSignaturesEqual(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace epochfs
