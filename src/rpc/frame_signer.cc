// Uses OpenSSL's low-level functions, for the reason in hmac.cc.
#define OPENSSL_SUPPRESS_DEPRECATED

#include "rpc/frame_signer.h"

#include <openssl/aes.h>
#include <openssl/crypto.h>
#include <openssl/modes.h>

#include <array>
#include <cstring>

#include "base/log.h"
#include "rpc/hmac.h"

namespace epochfs {
namespace {

constexpr size_t kGcmNonceSize = 12;

void EncryptBlock(const unsigned char* input, unsigned char* output, const void* key) {
  AES_encrypt(input, output, static_cast<const AES_KEY*>(key));
}

}  // namespace

struct FrameSigner::Context {
  AES_KEY key{};
  GCM128_CONTEXT* gcm = nullptr;  // Refers to `key`.
};

void FrameSigner::ContextDeleter::operator()(Context* context) const {
  CRYPTO_gcm128_release(context->gcm);
  OPENSSL_cleanse(&context->key, sizeof(context->key));
  delete context;
}

FrameSigner::FrameSigner(std::string_view key) : context_(new Context) {
  CHECK(key.size() == kSignatureSize, "key_size={}", key.size());
  CHECK(AES_set_encrypt_key(GetOctets(key), 8 * kSignatureSize, &context_->key) == 0);
  context_->gcm = CRYPTO_gcm128_new(&context_->key, EncryptBlock);
  CHECK(context_->gcm != nullptr);
}

std::string FrameSigner::SignNextFrame(std::string_view header, std::string_view message,
                                       const BytesList& payload) {
  std::array<unsigned char, kGcmNonceSize> nonce{};
  std::memcpy(nonce.data(), &frame_index_, sizeof(frame_index_));
  ++frame_index_;
  CRYPTO_gcm128_setiv(context_->gcm, nonce.data(), nonce.size());
  const auto authenticate = [&](std::string_view data) {
    CHECK(CRYPTO_gcm128_aad(context_->gcm, GetOctets(data), data.size()) == 0);
  };
  authenticate(header);
  authenticate(message);
  for (const Bytes& bytes : payload) authenticate(bytes.view());
  std::string signature(kSignatureSize, '\0');
  CRYPTO_gcm128_tag(context_->gcm, reinterpret_cast<unsigned char*>(signature.data()),
                    signature.size());
  return signature;
}

}  // namespace epochfs
