#include "rpc/frame_cipher.h"

#include <nettle/aes.h>
#include <nettle/gcm.h>
#include <nettle/nettle-meta.h>

#include <array>
#include <cstring>

#include "base/log.h"
#include "rpc/hmac.h"

namespace epochfs {
namespace {

static_assert(kSignatureSize == AES128_KEY_SIZE);
static_assert(kSignatureSize == GCM_DIGEST_SIZE);

// The GCM computation of one frame. Its hash table has 4 KiB, so no connection stores one.
class GcmOperation {
 public:
  GcmOperation(const aes128_ctx& aes, uint64_t frame_index) : aes_(aes) {
    std::array<uint8_t, GCM_IV_SIZE> nonce{};
    std::memcpy(nonce.data(), &frame_index, sizeof(frame_index));
    gcm_set_key(&hash_table_, &aes_, nettle_aes128.encrypt);
    gcm_set_iv(&state_, &hash_table_, nonce.size(), nonce.data());
  }

  // Nettle accepts a partial block only at the end of the associated data.
  void AddAssociatedData(std::string_view data) {
    const size_t copied_size = data.copy(block_.data() + block_size_, block_.size() - block_size_);
    block_size_ += copied_size;
    if (block_size_ < block_.size()) return;
    FlushBlock();
    data.remove_prefix(copied_size);
    const size_t aligned_size = data.size() - data.size() % block_.size();
    gcm_update(&state_, &hash_table_, aligned_size, GetOctets(data));
    block_size_ = data.copy(block_.data(), block_.size(), aligned_size);
  }

  // `transform` is gcm_encrypt or gcm_decrypt. Returns the tag.
  std::string TransformBody(decltype(gcm_encrypt)& transform, std::span<char> body) {
    FlushBlock();
    auto* const octets = reinterpret_cast<uint8_t*>(body.data());
    transform(&state_, &hash_table_, &aes_, nettle_aes128.encrypt, body.size(), octets, octets);
    return ComputeTag();
  }

  std::string ComputeTag() {
    FlushBlock();
    std::string tag(kSignatureSize, '\0');
    gcm_digest(&state_, &hash_table_, &aes_, nettle_aes128.encrypt, tag.size(),
               reinterpret_cast<uint8_t*>(tag.data()));
    return tag;
  }

 private:
  void FlushBlock() {
    if (block_size_ == 0) return;
    gcm_update(&state_, &hash_table_, std::exchange(block_size_, 0),
               reinterpret_cast<const uint8_t*>(block_.data()));
  }

  const aes128_ctx& aes_;
  gcm_key hash_table_;
  gcm_ctx state_;
  std::array<char, GCM_BLOCK_SIZE> block_{};  // Associated data that is not hashed yet.
  size_t block_size_ = 0;
};

}  // namespace

struct FrameCipher::KeySchedule {
  std::array<char, AES128_KEY_SIZE> key{};
  aes128_ctx aes{};
};

void FrameCipher::KeyScheduleDeleter::operator()(KeySchedule* schedule) const {
  explicit_bzero(schedule, sizeof(*schedule));
  delete schedule;
}

FrameCipher::FrameCipher(ProtocolVersion version, std::string_view key, uint64_t rekey_size)
    : version_(version), rekey_size_(rekey_size), schedule_(new KeySchedule) {
  SetKey(key);
}

std::string FrameCipher::SignNextFrame(std::string_view header, std::string_view message,
                                       const BytesList& payload) {
  GcmOperation operation(schedule_->aes, frame_index_++);
  operation.AddAssociatedData(header);
  operation.AddAssociatedData(message);
  for (const Bytes& bytes : payload) operation.AddAssociatedData(bytes.view());
  return operation.ComputeTag();
}

std::string FrameCipher::EncryptNextFrame(std::string_view header, std::span<char> body) {
  RekeyIfDue(header.size() + body.size());
  GcmOperation operation(schedule_->aes, frame_index_++);
  operation.AddAssociatedData(header);
  return operation.TransformBody(gcm_encrypt, body);
}

std::string FrameCipher::DecryptNextFrame(std::string_view header, std::span<char> body) {
  RekeyIfDue(header.size() + body.size());
  GcmOperation operation(schedule_->aes, frame_index_++);
  operation.AddAssociatedData(header);
  return operation.TransformBody(gcm_decrypt, body);
}

void FrameCipher::SetKey(std::string_view key) {
  CHECK(key.size() == AES128_KEY_SIZE, "key_size={}", key.size());
  key.copy(schedule_->key.data(), key.size());
  aes128_set_encrypt_key(&schedule_->aes, GetOctets(key));
  size_under_key_ = 0;
}

void FrameCipher::RekeyIfDue(size_t frame_size) {
  if (size_under_key_ >= rekey_size_) {
    SetKey(Hmac(std::string(std::string_view(schedule_->key))).Sign({"next key"}));
  }
  size_under_key_ += frame_size;
}

}  // namespace epochfs
