// GCM comes from Intel's IPsec library, which has no lock and no exit handler, and encrypts three
// times as fast as OpenSSL 3.0. See journal/encryption-in-transit.md.
#include "rpc/frame_cipher.h"

#include <intel-ipsec-mb.h>

#include <cstring>

#include "base/log.h"

namespace epochfs {
namespace {

static_assert(kSignatureSize == IMB_KEY_128_BYTES);

using Nonce = std::array<uint8_t, 12>;

// Only holds the functions for this processor, so all threads share it.
IMB_MGR* CreateManager() {
  IMB_MGR* const manager = alloc_mb_mgr(/*flags=*/0);
  init_mb_mgr_auto(manager, /*arch=*/nullptr);
  return manager;
}

// Not created on first use, because a forked child would inherit that initialization's lock.
IMB_MGR* const kManager = CreateManager();

Nonce MakeNonce(uint64_t frame_index) {
  Nonce nonce{};
  std::memcpy(nonce.data(), &frame_index, sizeof(frame_index));
  return nonce;
}

uint8_t* GetMutableOctets(std::span<char> data) { return reinterpret_cast<uint8_t*>(data.data()); }

}  // namespace

struct FrameCipher::KeySchedule {
  alignas(64) gcm_key_data gcm{};
  std::array<char, kSignatureSize> key{};
};

void FrameCipher::KeyScheduleDeleter::operator()(KeySchedule* schedule) const {
  explicit_bzero(schedule, sizeof(*schedule));
  delete schedule;
}

FrameCipher::FrameCipher(ProtocolVersion version, std::string_view key, uint64_t rekey_size)
    : version_(version), rekey_size_(rekey_size), schedule_(new KeySchedule) {
  CHECK((kManager->features & IMB_CPUFLAGS_SSE) == IMB_CPUFLAGS_SSE,
        "EpochFS needs a processor with AES-NI, PCLMULQDQ and SSE4.2");
  SetKey(key);
}

FrameCipher::Tag FrameCipher::SignNextFrame(std::span<const std::string_view> parts) {
  const Nonce nonce = MakeNonce(frame_index_++);
  gcm_context_data context;
  IMB_AES128_GMAC_INIT(kManager, &schedule_->gcm, &context, nonce.data(), nonce.size());
  for (const std::string_view part : parts)
    IMB_AES128_GMAC_UPDATE(kManager, &schedule_->gcm, &context, GetOctets(part), part.size());
  Tag tag;
  IMB_AES128_GMAC_FINALIZE(kManager, &schedule_->gcm, &context, GetMutableOctets(tag), tag.size());
  return tag;
}

FrameCipher::Tag FrameCipher::EncryptNextFrame(std::string_view header,
                                               std::span<const std::string_view> body_parts,
                                               std::span<char> output) {
  RekeyIfDue(header.size() + output.size());
  const Nonce nonce = MakeNonce(frame_index_++);
  gcm_context_data context;
  IMB_AES128_GCM_INIT(kManager, &schedule_->gcm, &context, nonce.data(), GetOctets(header),
                      header.size());
  for (const std::string_view part : body_parts) {
    IMB_AES128_GCM_ENC_UPDATE(kManager, &schedule_->gcm, &context, GetMutableOctets(output),
                              GetOctets(part), part.size());
    output = output.subspan(part.size());
  }
  Tag tag;
  IMB_AES128_GCM_ENC_FINALIZE(kManager, &schedule_->gcm, &context, GetMutableOctets(tag),
                              tag.size());
  return tag;
}

FrameCipher::Tag FrameCipher::DecryptNextFrame(std::string_view header, std::span<char> body) {
  RekeyIfDue(header.size() + body.size());
  const Nonce nonce = MakeNonce(frame_index_++);
  gcm_context_data context;
  Tag tag;
  IMB_AES128_GCM_DEC(kManager, &schedule_->gcm, &context, GetMutableOctets(body),
                     GetMutableOctets(body), body.size(), nonce.data(), GetOctets(header),
                     header.size(), GetMutableOctets(tag), tag.size());
  return tag;
}

void FrameCipher::SetKey(std::string_view key) {
  CHECK(key.size() == schedule_->key.size(), "key_size={}", key.size());
  key.copy(schedule_->key.data(), key.size());
  IMB_AES128_GCM_PRE(kManager, key.data(), &schedule_->gcm);
  size_under_key_ = 0;
}

void FrameCipher::RekeyIfDue(size_t frame_size) {
  if (size_under_key_ >= rekey_size_) {
    SetKey(Hmac(std::string(std::string_view(schedule_->key))).Sign({"next key"}));
  }
  size_under_key_ += frame_size;
}

}  // namespace epochfs
