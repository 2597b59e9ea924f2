#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "base/units.h"
#include "rpc/hmac.h"

namespace epochfs {

// Covers frames, the handshake, method ids, error codes and every message.
enum class ProtocolVersion : uint8_t { kSigned = 3, kEncrypted = 4 };

// Protects the frames of one direction of one connection with AES-128-GCM. The nonce is the frame's
// index, so a frame that is repeated, omitted or reordered has a wrong tag too. A copy would repeat
// nonces, so there is none.
class FrameCipher {
 public:
  using Tag = std::array<char, kSignatureSize>;

  static constexpr uint64_t kRekeySize = 64 * kGiB;

  // `key` has kSignatureSize bytes, and protects no other stream. With kEncrypted, a new key
  // follows the frame that brings the bytes under one key to `rekey_size`.
  FrameCipher(ProtocolVersion version, std::string_view key, uint64_t rekey_size = kRekeySize);

  ProtocolVersion version() const { return version_; }
  bool is_encrypting() const { return version_ == ProtocolVersion::kEncrypted; }

  // For kSigned: the concatenated `parts` are associated data.
  Tag SignNextFrame(std::span<const std::string_view> parts);
  // For kEncrypted: `header` is associated data. `output` has the total size of `body_parts`.
  Tag EncryptNextFrame(std::string_view header, std::span<const std::string_view> body_parts,
                       std::span<char> output);
  // Changes `body` in place. The caller may use it only if the result equals the received tag.
  Tag DecryptNextFrame(std::string_view header, std::span<char> body);

 private:
  struct KeySchedule;
  struct KeyScheduleDeleter {
    void operator()(KeySchedule* schedule) const;
  };

  void SetKey(std::string_view key);
  void RekeyIfDue(size_t frame_size);

  ProtocolVersion version_;
  uint64_t rekey_size_;
  std::unique_ptr<KeySchedule, KeyScheduleDeleter> schedule_;
  uint64_t frame_index_ = 0;  // A new key does not reset it.
  uint64_t size_under_key_ = 0;
};

}  // namespace epochfs
