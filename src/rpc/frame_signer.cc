#include "rpc/frame_signer.h"

#include <openssl/evp.h>

#include <array>
#include <cstring>

#include "base/log.h"
#include "rpc/hmac.h"

namespace epochfs {
namespace {

constexpr size_t kGcmNonceSize = 12;

}  // namespace

void FrameSigner::ContextDeleter::operator()(EVP_CIPHER_CTX* context) const {
  EVP_CIPHER_CTX_free(context);
}

FrameSigner::FrameSigner(std::string_view key) : context_(EVP_CIPHER_CTX_new()) {
  CHECK(key.size() == kSignatureSize, "key_size={}", key.size());
  CHECK(EVP_EncryptInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, GetOctets(key), nullptr) ==
        1);
}

std::string FrameSigner::SignNextFrame(std::string_view header, std::string_view message,
                                       const BytesList& payload) {
  std::array<unsigned char, kGcmNonceSize> nonce{};
  std::memcpy(nonce.data(), &frame_index_, sizeof(frame_index_));
  ++frame_index_;
  CHECK(EVP_EncryptInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data()) == 1);
  int output_size = 0;
  // Without an output buffer, GCM authenticates its input and encrypts nothing.
  const auto authenticate = [&](std::string_view data) {
    if (data.empty()) return;
    CHECK(EVP_EncryptUpdate(context_.get(), nullptr, &output_size, GetOctets(data),
                            static_cast<int>(data.size())) == 1);
  };
  authenticate(header);
  authenticate(message);
  for (const Bytes& bytes : payload) authenticate(bytes.view());
  CHECK(EVP_EncryptFinal_ex(context_.get(), nullptr, &output_size) == 1);
  std::string signature(kSignatureSize, '\0');
  CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_GET_TAG, kSignatureSize,
                            signature.data()) == 1);
  return signature;
}

}  // namespace epochfs
