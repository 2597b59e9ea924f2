// RPC protocol 4: its frames, its key exchange, and the choice between it and protocol 3.
#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <openssl/evp.h>

#include <set>

#include "base/checksum.h"
#include "recording_connection.h"
#include "rpc/handshake.h"
#include "rpc/key_exchange.h"
#include "support/simulation/simulator.h"

namespace epochfs {
namespace {

using testing::HasSubstr;

constexpr std::string_view kKey = "0123456789abcdef";
constexpr std::string_view kMessage = "message";
constexpr size_t kCrcSize = sizeof(uint32_t);

FrameCipher CreateCipher(uint64_t rekey_size = FrameCipher::kRekeySize) {
  return {ProtocolVersion::kEncrypted, kKey, rekey_size};
}

std::string FlushToString(FrameWriter& writer) {
  RecordingConnection connection;
  const size_t expected_size = writer.size();
  EXPECT_OK(Simulator().Run(writer.Flush(connection)));
  EXPECT_EQ(GetTotalSize(connection.written), expected_size);
  return std::string(Concatenate(connection.written).view());
}

std::string EncodeFrame(FrameWriter& writer, std::string_view payload) {
  writer.AddFrame({.type = FrameType::kRequest}, kMessage, {Bytes::Copy(payload)});
  return FlushToString(writer);
}

size_t CountAcceptedFrames(std::string_view stream, FrameCipher cipher = CreateCipher()) {
  std::vector<Frame> frames;
  std::ignore = FrameDecoder(kMaxFrameSize, std::move(cipher)).Decode(stream, frames);
  return frames.size();
}

// Returns the ciphertext and the tag.
std::string EncryptWithOpenSsl(std::string_view key, uint8_t frame_index, std::string_view header,
                               std::string_view body) {
  const std::array<unsigned char, 12> nonce{frame_index};
  std::string output(body.size() + kSignatureSize, '\0');
  int size = 0;
  EVP_CIPHER_CTX* context = EVP_CIPHER_CTX_new();
  EVP_EncryptInit_ex(context, EVP_aes_128_gcm(), nullptr, GetOctets(key), nonce.data());
  EVP_EncryptUpdate(context, nullptr, &size, GetOctets(header), static_cast<int>(header.size()));
  EVP_EncryptUpdate(context, reinterpret_cast<unsigned char*>(output.data()), &size,
                    GetOctets(body), static_cast<int>(body.size()));
  EVP_EncryptFinal_ex(context, nullptr, &size);
  EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_GET_TAG, kSignatureSize, &output[body.size()]);
  EVP_CIPHER_CTX_free(context);
  return output;
}

TEST(EncryptedFrameTest, MatchesOpenSslAcrossKeyChanges) {
  constexpr uint64_t kRekeySize = 4 * kKiB;
  FrameWriter writer(CreateCipher(kRekeySize));
  std::string key(kKey);
  std::string stream;
  size_t size_under_key = 0;
  for (uint8_t index = 0; index < 200; ++index) {
    const std::string payload(7UL * index, 'p');
    const std::string frame = EncodeFrame(writer, payload);
    const std::string header = frame.substr(0, sizeof(FrameHeader));
    const uint32_t crc = ComputeCrc32c(kMessage, ComputeCrc32c(payload));
    std::string body = std::string(kMessage) + payload;
    body.append(reinterpret_cast<const char*>(&crc), kCrcSize);
    ASSERT_EQ(frame, header + EncryptWithOpenSsl(key, index, header, body));
    EXPECT_THAT(header, testing::StartsWith("EFS\x04"));
    EXPECT_EQ(header.substr(offsetof(FrameHeader, body_crc), kCrcSize), std::string(kCrcSize, 0));
    stream += frame;
    size_under_key += header.size() + body.size();
    if (size_under_key < kRekeySize) continue;
    key = Hmac(key).Sign({"next key"});
    size_under_key = 0;
  }
  EXPECT_EQ(CountAcceptedFrames(stream, CreateCipher(kRekeySize)), 200);
  EXPECT_LT(CountAcceptedFrames(stream), 200) << "the first key must not decrypt later frames";
}

TEST(EncryptedFrameTest, PayloadMayHaveBuffersOfAnySizes) {
  Simulator simulator;
  Runtime& runtime = simulator.driver();
  FrameWriter writer(CreateCipher());
  FrameDecoder decoder(kMaxFrameSize, CreateCipher());
  for (int index = 0; index < 2000; ++index) {
    BytesList payload;
    for (uint64_t count = runtime.GetRandom(6); count > 0; --count) {
      const size_t size = runtime.GetRandom(uint64_t{1} << runtime.GetRandom(14));
      payload.push_back(Bytes::FromString(runtime.GetSecureRandomBytes(size)));
    }
    const std::string message = runtime.GetSecureRandomBytes(runtime.GetRandom(40));
    writer.AddFrame({.type = FrameType::kRequest}, message, payload);
    RecordingConnection connection;
    ASSERT_OK(simulator.Run(writer.Flush(connection)));
    std::vector<Frame> frames;
    ASSERT_OK(decoder.Decode(Concatenate(connection.written).view(), frames));
    ASSERT_EQ(frames.at(0).message.view(), message);
    ASSERT_EQ(frames.at(0).payload.view(), Concatenate(payload).view());
  }
}

TEST(EncryptedFrameTest, EqualFramesNeverShareAKeyStream) {
  for (const uint64_t rekey_size : {uint64_t{1}, uint64_t{500}, FrameCipher::kRekeySize}) {
    FrameWriter writer(CreateCipher(rekey_size));
    std::set<std::string> ciphertexts;
    for (int index = 0; index < 300; ++index) {
      ciphertexts.insert(EncodeFrame(writer, "payload").substr(sizeof(FrameHeader), 14));
    }
    EXPECT_EQ(ciphertexts.size(), 300) << "rekey_size=" << rekey_size;
  }
}

TEST(EncryptedFrameTest, RejectsFlippedTruncatedRepeatedAndReorderedFrames) {
  FrameWriter writer(CreateCipher());
  const std::string first = EncodeFrame(writer, "payload");
  const std::string second = EncodeFrame(writer, "payload");
  EXPECT_EQ(CountAcceptedFrames(first + second), 2);
  EXPECT_EQ(CountAcceptedFrames(first + first), 1);
  EXPECT_EQ(CountAcceptedFrames(second + first), 0);
  for (size_t size = 1; size < first.size() - kCrcSize; ++size) {
    EXPECT_EQ(CountAcceptedFrames(first.substr(0, size)), 0);
    EXPECT_EQ(CountAcceptedFrames(first.substr(0, size) + second), 0);
  }
  for (size_t bit = 0; bit < first.size() * 8; ++bit) {
    std::string corrupted = first;
    corrupted[bit / 8] ^= static_cast<char>(1 << bit % 8);
    EXPECT_EQ(CountAcceptedFrames(corrupted), 0) << "bit=" << bit;
  }
}

TEST(EncryptedFrameTest, RejectsAFrameOfTheOtherProtocol) {
  FrameWriter signing_writer(FrameCipher(ProtocolVersion::kSigned, kKey));
  EXPECT_EQ(CountAcceptedFrames(EncodeFrame(signing_writer, "payload") + "padding"), 0);
  FrameWriter writer(CreateCipher());
  EXPECT_EQ(CountAcceptedFrames(EncodeFrame(writer, "payload"), {ProtocolVersion::kSigned, kKey}),
            0);
}

TEST(EncryptedFrameTest, DetectsAPayloadThatChangedAfterTheCallersChecksum) {
  FrameWriter writer(CreateCipher());
  for (const char* payload : {"payload", "Payload"}) {
    writer.AddFrame({}, kMessage, {Bytes::Copy(payload)}, ComputeCrc32c("payload"));
  }
  EXPECT_EQ(CountAcceptedFrames(FlushToString(writer)), 1);
}

TEST(EncryptedFrameTest, DecodesDeferredPayloadsAndLeavesTheSharedPayloadUnchanged) {
  const std::string content(3 * kKiB, 'p');
  const Bytes payload = Bytes::Copy(content);
  FrameWriter writer(CreateCipher(/*rekey_size=*/kKiB));
  for (const size_t size : {size_t{0}, content.size(), size_t{5}, content.size()}) {
    writer.AddFrame({}, kMessage, {payload.Slice(0, size)});
  }
  const std::string stream = FlushToString(writer);
  EXPECT_EQ(payload.view(), content);
  for (const size_t read_size : {size_t{1}, size_t{100}, stream.size()}) {
    FrameDecoder decoder(kMaxFrameSize, CreateCipher(/*rekey_size=*/kKiB));
    decoder.DeferPayloadsAbove(kKiB);
    std::vector<Frame> frames;
    int deferral_count = 0;
    for (size_t offset = 0; offset < stream.size(); offset += read_size) {
      ASSERT_OK(decoder.Decode(stream.substr(offset, read_size), frames));
      for (; decoder.GetDeferredPayloadSize() > 0; ++deferral_count) {
        ASSERT_OK(decoder.ResumeDecoding(frames));
      }
    }
    EXPECT_EQ(deferral_count, 2);
    ASSERT_EQ(frames.size(), 4);
    EXPECT_EQ(frames[3].message.view(), kMessage);
    EXPECT_EQ(frames[3].payload.view(), content);
  }
}

TEST(KeyExchangeTest, MatchesTheTestVectorOfRfc7748) {
  const KeyExchange exchange(
      absl::HexStringToBytes("77076d0a7318a57d3c16c17251b26645df4c2f87ebc0992ab177fba51db92c2a"));
  EXPECT_EQ(absl::BytesToHexString(exchange.ComputePublicKey()),
            "8520f0098930a754748b7ddcb43ef75a0dbf3a0d26381af4eba4a98eaa9b4e6a");
  ASSERT_OK_AND_ASSIGN(const std::string secret,
                       exchange.ComputeSecret(absl::HexStringToBytes(
                           "de9edb7d7b7dc1b4d35b61c2ece435373f8343c85b78674dadfc7e146f882b4f")));
  EXPECT_EQ(absl::BytesToHexString(secret),
            "4a5d9d5ba4ce2de1728e3bf480350f25e07e21c947d19e3376f09b3c1e161742");
  EXPECT_ERROR(exchange.ComputeSecret(std::string(KeyExchange::kKeySize, 0)), ErrorCode::kCorrupt);
}

// One end of a connection in memory. It polls, and delivers at most 7 bytes per read.
class MemoryConnection final : public Connection {
 public:
  MemoryConnection(Runtime& runtime, const std::string& input, std::string& output)
      : runtime_(runtime), input_(input), output_(output) {}

  Task<> WaitUntilReadable() override {
    while (read_offset_ == input_.size()) co_await runtime_.Sleep(1ms);
  }
  Result<size_t> Read(std::span<char> buffer) override {
    const size_t size = input_.copy(buffer.data(), std::min(buffer.size(), 7UL), read_offset_);
    read_offset_ += size;
    return size;
  }
  Task<Status> Write(std::span<const Bytes> buffers) override {
    for (const Bytes& bytes : buffers) output_.append(bytes.view());
    co_return {};
  }
  Address GetPeerAddress() const override { return "peer:1"; }

 private:
  Runtime& runtime_;
  const std::string& input_;
  std::string& output_;
  size_t read_offset_ = 0;
};

class HandshakeTest : public testing::Test {
 protected:
  void RunHandshake(bool client_requires_encryption, bool server_requires_encryption) {
    Keyring server_keyring(Role::kServer, std::string(kKeySize, 'k'));
    server_keyring.set_requires_encryption(server_requires_encryption);
    client_keyring_ = server_keyring.DeriveKeyring(Role::kClient);
    client_keyring_.set_requires_encryption(client_requires_encryption);
    client_output_.clear();
    server_output_.clear();
    Runtime& runtime = simulator_.driver();
    MemoryConnection client(runtime, server_output_, client_output_);
    MemoryConnection server(runtime, client_output_, server_output_);
    const auto accept_key = [](const KeyIdentity&) { return KeyState::kAccepted; };
    simulator_.Run([&]() -> Task<> {
      TaskScope scope;
      scope.Spawn([&]() -> Task<> {
        server_result_ = co_await AuthenticateClient(runtime, server_keyring, accept_key, server);
      });
      client_result_ = co_await AuthenticateToServer(runtime, client_keyring_, client);
      co_await scope.Join();
    });
  }

  Simulator simulator_;
  Keyring client_keyring_{Role::kClient, ""};
  std::string client_output_;
  std::string server_output_;
  Result<ConnectionCiphers> client_result_ = MakeError(ErrorCode::kUnavailable, "not run");
  Result<AuthenticatedClient> server_result_ = MakeError(ErrorCode::kUnavailable, "not run");
};

TEST_F(HandshakeTest, ClientChoosesTheVersion) {
  for (const auto& [is_encrypted, is_required] :
       {std::pair(false, false), std::pair(true, false), std::pair(true, true)}) {
    RunHandshake(is_encrypted, is_required);
    ASSERT_OK(client_result_);
    ASSERT_OK(server_result_);
    FrameWriter requests(std::move(client_result_->requests));
    const std::string request = EncodeFrame(requests, "payload");
    EXPECT_EQ(request.contains("payload"), !is_encrypted);
    EXPECT_EQ(CountAcceptedFrames(request, std::move(server_result_->ciphers.requests)), 1);
    FrameWriter responses(std::move(server_result_->ciphers.responses));
    const std::string response = EncodeFrame(responses, "payload");
    EXPECT_EQ(response.contains("payload"), !is_encrypted);
    EXPECT_EQ(CountAcceptedFrames(response, std::move(client_result_->responses)), 1);
  }
}

TEST_F(HandshakeTest, ServerThatRequiresEncryptionRefusesProtocolThree) {
  RunHandshake(/*client_requires_encryption=*/false, /*server_requires_encryption=*/true);
  EXPECT_ERROR(client_result_, ErrorCode::kVersionMismatch);
  ASSERT_FALSE(server_result_);
  EXPECT_THAT(server_result_.error().message, HasSubstr("protocol_version=3; expected 4"));
}

TEST_F(HandshakeTest, EachDirectionOfEachConnectionHasItsOwnKey) {
  std::set<std::string> frames;
  for (int index = 0; index < 20; ++index) {
    RunHandshake(/*client_requires_encryption=*/true, /*server_requires_encryption=*/true);
    ASSERT_OK(client_result_);
    for (FrameCipher* cipher : {&client_result_->requests, &client_result_->responses}) {
      FrameWriter writer(std::move(*cipher));
      frames.insert(EncodeFrame(writer, "payload"));
    }
  }
  EXPECT_EQ(frames.size(), 40);
}

TEST_F(HandshakeTest, KeyFileAndTranscriptYieldOnlyTheKeysOfProtocolThree) {
  for (const bool is_encrypted : {false, true}) {
    RunHandshake(is_encrypted, is_encrypted);
    ASSERT_OK(client_result_);
    std::vector<Frame> frames;  // The hello, the client's proof and the server's reply.
    ASSERT_OK(FrameDecoder(kKiB).Decode(client_output_ + server_output_, frames));
    ASSERT_EQ(frames.size(), 3);
    std::string transcript = is_encrypted ? "\x04" : "";
    transcript.append(frames[0].message.view()).append(frames[2].message.view());
    transcript.resize(transcript.size() - kSignatureSize);
    ASSERT_EQ(frames[1].message.view(), client_keyring_.SignMessage("client proof", transcript));
    FrameCipher cipher(client_result_->requests.version(),
                       client_keyring_.SignMessage("request key", transcript));
    FrameWriter writer(std::move(client_result_->requests));
    EXPECT_EQ(CountAcceptedFrames(EncodeFrame(writer, "payload"), std::move(cipher)),
              is_encrypted ? 0 : 1);
  }
}

}  // namespace
}  // namespace epochfs
