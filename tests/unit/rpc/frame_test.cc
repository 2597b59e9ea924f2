#include "rpc/frame.h"

#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include "base/checksum.h"
#include "recording_connection.h"
#include "rpc/keyring.h"
#include "support/simulation/simulator.h"

namespace epochfs {
namespace {

BytesList EncodeRequest(std::string_view message, const BytesList& payload,
                        std::optional<uint32_t> payload_crc = std::nullopt) {
  FrameWriter writer;
  writer.AddFrame({.type = FrameType::kRequest, .call_id = 7}, message, payload, payload_crc);
  RecordingConnection connection;
  EXPECT_OK(Simulator().Run(writer.Flush(connection)));
  return connection.written;
}

std::string EncodeSmallRequest() {
  return std::string(Concatenate(EncodeRequest("message", {Bytes::Copy("payload")})).view());
}

TEST(FrameTest, DecodesAStreamSplitAtAnyOffset) {
  const std::string stream = EncodeSmallRequest() + EncodeSmallRequest();
  for (size_t offset = 0; offset <= stream.size(); ++offset) {
    FrameDecoder decoder(kMaxFrameSize);
    std::vector<Frame> frames;
    ASSERT_OK(decoder.Decode(stream.substr(0, offset), frames));
    ASSERT_OK(decoder.Decode(stream.substr(offset), frames));
    ASSERT_EQ(frames.size(), 2);
    EXPECT_EQ(frames[1].header.call_id, 7);
    EXPECT_EQ(frames[1].message.view(), "message");
    EXPECT_EQ(frames[1].payload.view(), "payload");
  }
}

// Another encoding needs another ProtocolVersion.
TEST(FrameTest, HasTheEncodingOfProtocolVersionThree) {
  EXPECT_EQ(absl::BytesToHexString(EncodeSmallRequest()),
            "45465303030000000700000000000000000000000000000007000000070000001decdef18dd5572f"
            "6d6573736167657061796c6f6164");
}

// Otherwise the key files of an earlier release would stop matching their server.key.
TEST(FrameTest, KeysAndProofsAreThoseOfProtocolVersionOne) {
  const Keyring keyring =
      Keyring(Role::kServer, std::string(kKeySize, 'k')).DeriveKeyring(Role::kClient);
  EXPECT_EQ(absl::BytesToHexString(keyring.SignMessage("purpose", "message")),
            "7cd9829a3c3f32697b6b522987d51ef5");
}

TEST(FrameTest, DetectsAPayloadThatChangedAfterTheCallersChecksum) {
  const auto decode_payload = [](std::string_view payload) {
    const Bytes encoded =
        Concatenate(EncodeRequest("message", {Bytes::Copy(payload)}, ComputeCrc32c("payload")));
    std::vector<Frame> frames;
    return FrameDecoder(kMaxFrameSize).Decode(encoded.view(), frames);
  };
  EXPECT_OK(decode_payload("payload"));
  EXPECT_ERROR(decode_payload("Payload"), ErrorCode::kCorrupt);
}

TEST(FrameTest, RejectsEveryFlippedBit) {
  const std::string encoded = EncodeSmallRequest();
  for (size_t bit = 0; bit < encoded.size() * 8; ++bit) {
    std::string corrupted = encoded;
    corrupted[bit / 8] ^= static_cast<char>(1 << bit % 8);
    std::vector<Frame> frames;
    EXPECT_ERROR(FrameDecoder(kMaxFrameSize).Decode(corrupted, frames), ErrorCode::kCorrupt);
    EXPECT_TRUE(frames.empty());
  }
}

// Returns one string for each of `messages`, which are signed in that order.
std::vector<std::string> EncodeSignedRequests(std::string_view key,
                                              std::initializer_list<std::string_view> messages) {
  FrameWriter writer{FrameCipher(ProtocolVersion::kSigned, key)};
  std::vector<std::string> encoded_frames;
  for (const std::string_view message : messages) {
    writer.AddFrame({.type = FrameType::kRequest}, message,
                    {Bytes::Copy("pay"), Bytes::Copy("load")});
    RecordingConnection connection;
    EXPECT_OK(Simulator().Run(writer.Flush(connection)));
    encoded_frames.emplace_back(Concatenate(connection.written).view());
  }
  return encoded_frames;
}

TEST(FrameTest, AcceptsOnlyTheSignedFramesInTheirOrder) {
  const std::string key(kSignatureSize, 'k');
  const auto count_accepted_frames = [&](std::string_view stream) {
    FrameDecoder decoder(kMaxFrameSize, FrameCipher(ProtocolVersion::kSigned, key));
    std::vector<Frame> frames;
    for (size_t offset = 0; offset < stream.size(); ++offset) {
      if (!decoder.Decode(stream.substr(offset, 1), frames)) break;
    }
    for (const Frame& frame : frames) EXPECT_EQ(frame.payload.view(), "payload");
    return frames.size();
  };
  const auto encoded = EncodeSignedRequests(key, {"first", "other"});
  EXPECT_EQ(count_accepted_frames(encoded[0] + encoded[1]), 2);
  EXPECT_EQ(count_accepted_frames(encoded[0] + encoded[0]), 1);
  EXPECT_EQ(count_accepted_frames(encoded[1] + encoded[0]), 0);
  const size_t signature_offset = encoded[0].size() - kSignatureSize;
  EXPECT_EQ(count_accepted_frames(encoded[1].substr(0, signature_offset) +
                                  encoded[0].substr(signature_offset)),
            0);
  EXPECT_EQ(
      count_accepted_frames(EncodeSignedRequests(std::string(kSignatureSize, 'o'), {"first"})[0]),
      0);
}

TEST(FrameTest, RejectsAnOversizedFrameFromItsHeader) {
  std::vector<Frame> frames;
  const std::string header = EncodeSmallRequest().substr(0, sizeof(FrameHeader));
  EXPECT_OK(FrameDecoder(14).Decode(header, frames));
  EXPECT_ERROR(FrameDecoder(13).Decode(header, frames), ErrorCode::kCorrupt);
}

TEST(FrameTest, DoesNotCopyALargePayload) {
  const Bytes payload = Bytes::FromString(std::string(8 * kKiB, 'x'));
  EXPECT_EQ(EncodeRequest("message", {payload}).back().data(), payload.data());
}

TEST(HmacTest, MatchesTheStandardTestVectorOnEveryUse) {
  const Hmac hmac("Jefe");
  for (int use = 0; use < 2; ++use) {
    EXPECT_EQ(absl::BytesToHexString(hmac.Sign({"what do ya ", "want for nothing?"})),
              "5bdcc146bf60754e6a042426089575c7");
  }
}

TEST(HmacTest, MatchesOpenSslForEveryKeySize) {
  for (std::string key = "k"; key.size() < 200; key += static_cast<char>(key.size())) {
    std::string expected(EVP_MAX_MD_SIZE, '\0');
    HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), GetOctets("message"), 7,
         reinterpret_cast<unsigned char*>(expected.data()), nullptr);
    EXPECT_EQ(Hmac(key).Sign({"mes", "", "sage"}), expected.substr(0, kSignatureSize));
  }
}

TEST(FrameCipherTest, SignatureMatchesTheEvpInterfaceOfOpenSsl) {
  const std::string key = "0123456789abcdef";
  FrameCipher cipher(ProtocolVersion::kSigned, key);
  for (std::array<unsigned char, 12> nonce{}; nonce[0] < 200; ++nonce[0]) {
    const std::string payload(7UL * nonce[0], 'p');
    const std::string frame = "header" + payload;
    std::string expected(kSignatureSize, '\0');
    int size = 0;
    EVP_CIPHER_CTX* context = EVP_CIPHER_CTX_new();
    EVP_EncryptInit_ex(context, EVP_aes_128_gcm(), nullptr, GetOctets(key), nonce.data());
    EVP_EncryptUpdate(context, nullptr, &size, GetOctets(frame), static_cast<int>(frame.size()));
    EVP_EncryptFinal_ex(context, nullptr, &size);
    EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_GET_TAG, kSignatureSize, expected.data());
    EVP_CIPHER_CTX_free(context);
    const std::string_view bytes = payload;
    const FrameCipher::Tag tag = cipher.SignNextFrame(std::array<std::string_view, 5>{
        "head", {}, "er", bytes.substr(0, nonce[0]), bytes.substr(nonce[0])});
    EXPECT_EQ(std::string_view(tag), expected);
  }
}

TEST(KeyringTest, SignatureCoversTheKeyThePurposeAndEveryField) {
  const Keyring keyring(Role::kServer, std::string(kKeySize, 'k'));
  const Keyring other_keyring(Role::kServer, std::string(kKeySize, 'o'));
  const std::string signature = keyring.SignFields("append", {1, 2});
  EXPECT_TRUE(keyring.VerifySignature(signature, "append", {1, 2}));
  EXPECT_FALSE(keyring.VerifySignature(signature, "append", {1, 3}));
  EXPECT_FALSE(keyring.VerifySignature(signature, "delete", {1, 2}));
  EXPECT_FALSE(keyring.VerifySignature("", "append", {1, 2}));
  EXPECT_FALSE(other_keyring.VerifySignature(signature, "append", {1, 2}));
}

}  // namespace
}  // namespace epochfs
