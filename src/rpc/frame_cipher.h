#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/units.h"

namespace epochfs {

// Covers frames, the handshake, method ids, error codes and every message.
enum class ProtocolVersion : uint8_t { kSigned = 3, kEncrypted = 4 };

// Protects the frames of one direction of one connection with AES-128-GCM. The nonce is the frame's
// index, so a frame that is repeated, omitted or reordered has a wrong tag too. A copy would repeat
// nonces, so there is none. Each method that takes a frame returns its tag of kSignatureSize bytes.
class FrameCipher {
 public:
  static constexpr uint64_t kRekeySize = 64 * kGiB;

  // `key` has kSignatureSize bytes, and protects no other stream. With kEncrypted, a new key
  // follows the frame that brings the bytes under one key to `rekey_size`.
  FrameCipher(ProtocolVersion version, std::string_view key, uint64_t rekey_size = kRekeySize);

  ProtocolVersion version() const { return version_; }
  bool is_encrypting() const { return version_ == ProtocolVersion::kEncrypted; }

  // For kSigned: all three parts are associated data.
  std::string SignNextFrame(std::string_view header, std::string_view message,
                            const BytesList& payload);
  // For kEncrypted: `header` is associated data, and `body` changes in place. The caller may use a
  // decrypted body only if the tag equals the received one.
  std::string EncryptNextFrame(std::string_view header, std::span<char> body);
  std::string DecryptNextFrame(std::string_view header, std::span<char> body);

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
