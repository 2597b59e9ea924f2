#include "rpc/hmac.h"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <array>

#include "base/log.h"

namespace epochfs {
namespace {

EVP_MAC_CTX* CreateContext(std::string_view key) {
  EVP_MAC* algorithm = EVP_MAC_fetch(nullptr, "HMAC", nullptr);
  CHECK(algorithm != nullptr);
  EVP_MAC_CTX* context = EVP_MAC_CTX_new(algorithm);
  EVP_MAC_free(algorithm);
  std::string digest_name = "SHA256";
  const std::array parameters = {
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
      OSSL_PARAM_construct_end()};
  CHECK(EVP_MAC_init(context, GetOctets(key), key.size(), parameters.data()) == 1);
  return context;
}

}  // namespace

void Hmac::ContextDeleter::operator()(EVP_MAC_CTX* context) const { EVP_MAC_CTX_free(context); }

Hmac& Hmac::operator=(Hmac other) noexcept {
  key_ = std::move(other.key_);
  context_.reset();
  return *this;
}

std::string Hmac::Sign(std::initializer_list<std::string_view> parts) const {
  if (!context_) context_.reset(CreateContext(key_));
  CHECK(EVP_MAC_init(context_.get(), nullptr, 0, nullptr) == 1);  // Keeps the key schedule.
  for (const std::string_view part : parts) {
    CHECK(EVP_MAC_update(context_.get(), GetOctets(part), part.size()) == 1);
  }
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest;
  size_t digest_size = 0;
  CHECK(EVP_MAC_final(context_.get(), digest.data(), &digest_size, digest.size()) == 1);
  return {digest.begin(), digest.begin() + kSignatureSize};
}

bool AreSignaturesEqual(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace epochfs
