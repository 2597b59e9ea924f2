#include "rpc/handshake.h"

#include <algorithm>
#include <cstring>

#include "rpc/key_exchange.h"
#include "rpc/tunnel.h"

namespace epochfs {
namespace {

constexpr size_t kNonceSize = 16;
constexpr std::string_view kServerProofPurpose = "server proof";
constexpr std::string_view kClientProofPurpose = "client proof";

// The version that a process with `keyring` opens connections with, and the lowest that it accepts.
ProtocolVersion GetMinVersion(const Keyring& keyring) {
  return keyring.requires_encryption() ? ProtocolVersion::kEncrypted : ProtocolVersion::kSigned;
}

size_t GetPublicKeySize(ProtocolVersion version) {
  return version == ProtocolVersion::kEncrypted ? KeyExchange::kKeySize : 0;
}

Task<Status> SendMessage(Connection& connection, ProtocolVersion version,
                         std::string_view message) {
  FrameWriter writer;
  writer.AddFrame({.protocol_version = version, .type = FrameType::kHandshake}, message);
  co_return co_await writer.Flush(connection);
}

// Reads no byte beyond a frame whose message has at least `min_size` bytes. An unauthenticated peer
// cannot cause an allocation above `max_size`.
Task<Result<Frame>> ReceiveFrame(Connection& connection, size_t min_size, size_t max_size) {
  FrameDecoder decoder(max_size);
  std::vector<Frame> frames;
  std::string buffer(sizeof(FrameHeader) + min_size, '\0');
  while (frames.empty()) {
    if (buffer.empty()) buffer.resize(decoder.GetMissingBody().size());
    co_await connection.WaitUntilReadable();
    CO_ASSIGN_OR_RETURN(const size_t size, connection.Read(buffer));
    CO_RETURN_IF_ERROR(decoder.Decode({buffer.data(), size}, frames));
    buffer.resize(buffer.size() - size);
  }
  co_return std::move(frames.front());
}

Result<std::string> ExtractMessage(const Frame& frame, ProtocolVersion version,
                                   size_t message_size) {
  if (frame.header.protocol_version != version) {
    if (version == ProtocolVersion::kSigned)
      return MakeError(ErrorCode::kVersionMismatch, "the peer requires encryption");
    return MakeError(ErrorCode::kCorrupt,
                     "the peer has protocol_version={}; expected {}, because this process has "
                     "require_encryption = true",
                     frame.header.protocol_version, version);
  }
  if (frame.header.type != FrameType::kHandshake || frame.message.size() != message_size) {
    return MakeError(ErrorCode::kCorrupt, "malformed handshake frame: type={} message_size={}",
                     frame.header.type, frame.message.size());
  }
  return std::string(frame.message.view());
}

Task<Result<std::string>> ReceiveMessage(Connection& connection, ProtocolVersion version,
                                         size_t message_size) {
  CO_ASSIGN_OR_RETURN(const Frame frame,
                      co_await ReceiveFrame(connection, message_size, message_size));
  co_return ExtractMessage(frame, version, message_size);
}

// The wire format of KeyLabel.
struct EncodedLabel {
  uint64_t role = 0;
  Epoch creation_epoch{};
  uint64_t salt = 0;
  std::array<char, kMaxKeyNameLength> name{};  // Padded with null bytes.
};

std::string EncodeLabel(const KeyLabel& label) {
  EncodedLabel encoded{
      .role = ToInteger(label.role), .creation_epoch = label.creation_epoch, .salt = label.salt};
  label.name.copy(encoded.name.data(), encoded.name.size());
  return {reinterpret_cast<const char*>(&encoded), sizeof(encoded)};
}

Result<KeyLabel> DecodeLabel(std::string_view hello) {
  EncodedLabel encoded;
  hello.copy(reinterpret_cast<char*>(&encoded), sizeof(encoded));
  KeyLabel label{.role = static_cast<Role>(encoded.role),
                 .name = {encoded.name.data(), strnlen(encoded.name.data(), encoded.name.size())},
                 .creation_epoch = encoded.creation_epoch,
                 .salt = encoded.salt};
  if (std::ranges::count(kAllRoles, label.role) == 0)
    return MakeError(ErrorCode::kUnauthenticated, "unknown role={}", encoded.role);
  if (!label.is_shared()) RETURN_IF_ERROR(CheckKeyName(label.name));
  return label;
}

std::unexpected<Error> MakeKeyMismatchError(const KeyLabel& label, const Connection& connection) {
  return MakeError(ErrorCode::kUnauthenticated,
                   "authentication with {} failed: the keys for role={} differ; key={} is "
                   "outdated, damaged or from another cluster",
                   connection.GetPeerAddress(), GetRoleName(label.role), label.GetDisplayName());
}

Status CheckKeyState(const KeyLabel& label, KeyState state) {
  if (state == KeyState::kAccepted) return {};
  if (state == KeyState::kRevoked) {
    return MakeError(ErrorCode::kBlocklisted,
                     "key={} was revoked; replace {}.key with one from `epochfs key create`",
                     label.GetDisplayName(), GetRoleName(label.role));
  }
  if (label.is_shared() && label.role != Role::kAdmin) {
    return MakeError(ErrorCode::kUnavailable,
                     "the server cannot check key={} yet; after `epochfs map restore --force`, a "
                     "storage node must first start with its disk",
                     label.GetDisplayName());
  }
  return MakeError(
      ErrorCode::kUnavailable, "the server needs a newer cluster map to check key={}{}",
      label.GetDisplayName(),
      label.role == Role::kAdmin
          ? "; if etcd has lost its state, run `epochfs map restore` on a host that has server.key"
          : "");
}

struct Hello {
  ProtocolVersion version;
  std::string message;
};

Task<Result<Hello>> ReceiveHello(Connection& connection, ProtocolVersion min_version) {
  constexpr size_t kMinSize = sizeof(EncodedLabel) + kNonceSize;
  CO_ASSIGN_OR_RETURN(const Frame frame, co_await ReceiveFrame(connection, kMinSize,
                                                               kMinSize + KeyExchange::kKeySize));
  const ProtocolVersion version = std::max(frame.header.protocol_version, min_version);
  CO_ASSIGN_OR_RETURN(std::string message,
                      ExtractMessage(frame, version, kMinSize + GetPublicKeySize(version)));
  co_return Hello{.version = version, .message = std::move(message)};
}

std::string BuildTranscript(ProtocolVersion version, const std::string& hello,
                            const std::string& challenge) {
  if (version == ProtocolVersion::kSigned) return hello + challenge;
  return static_cast<char>(version) + hello + challenge;
}

// The random values of one end of a handshake.
class KeyAgreement {
 public:
  KeyAgreement(Runtime& runtime, ProtocolVersion version)
      : version_(version), public_values_(runtime.GetSecureRandomBytes(kNonceSize)) {
    if (version != ProtocolVersion::kEncrypted) return;
    exchange_.emplace(runtime.GetSecureRandomBytes(KeyExchange::kKeySize));
    public_values_ += exchange_->ComputePublicKey();
  }

  // The nonce and the public key.
  const std::string& public_values() const { return public_values_; }

  // `peer_message` ends with the peer's public values.
  Result<ConnectionCiphers> CreateCiphers(const Keyring& keyring, std::string transcript,
                                          std::string_view peer_message) const {
    if (exchange_) {
      peer_message.remove_prefix(peer_message.size() - KeyExchange::kKeySize);
      ASSIGN_OR_RETURN(std::string secret, exchange_->ComputeSecret(peer_message));
      transcript += secret;
      explicit_bzero(secret.data(), secret.size());
    }
    const auto create_cipher = [&](std::string_view purpose) {
      std::string key = keyring.SignMessage(purpose, transcript);
      FrameCipher cipher(version_, key);
      explicit_bzero(key.data(), key.size());
      return cipher;
    };
    ConnectionCiphers ciphers{.requests = create_cipher("request key"),
                              .responses = create_cipher("response key")};
    explicit_bzero(transcript.data(), transcript.size());
    return ciphers;
  }

 private:
  ProtocolVersion version_;
  std::string public_values_;
  std::optional<KeyExchange> exchange_;
};

// Adds the client proof to `writer`, instead of sending it.
Task<Result<ConnectionCiphers>> AuthenticateServer(Runtime& runtime, const Keyring& keyring,
                                                   Connection& connection, FrameWriter& writer) {
  const ProtocolVersion version = GetMinVersion(keyring);
  const KeyAgreement agreement(runtime, version);
  const std::string hello = EncodeLabel(keyring.label()) + agreement.public_values();
  CO_RETURN_IF_ERROR(co_await SendMessage(connection, version, hello));
  const size_t challenge_size = sizeof(KeyState) + agreement.public_values().size();
  CO_ASSIGN_OR_RETURN(
      const std::string reply,
      co_await ReceiveMessage(connection, version, challenge_size + kSignatureSize));
  const std::string challenge = reply.substr(0, challenge_size);
  const std::string transcript = BuildTranscript(version, hello, challenge);
  if (!AreSignaturesEqual(reply.substr(challenge_size),
                          keyring.SignMessage(kServerProofPurpose, transcript))) {
    co_return MakeKeyMismatchError(keyring.label(), connection);
  }
  CO_RETURN_IF_ERROR(CheckKeyState(keyring.label(), static_cast<KeyState>(reply.front())));
  writer.AddFrame({.protocol_version = version, .type = FrameType::kHandshake},
                  keyring.SignMessage(kClientProofPurpose, transcript));
  co_return agreement.CreateCiphers(keyring, transcript, challenge);
}

}  // namespace

Task<Result<ConnectionCiphers>> AuthenticateToServer(Runtime& runtime, const Keyring& keyring,
                                                     Connection& connection) {
  FrameWriter writer;
  auto ciphers = co_await AuthenticateServer(runtime, keyring, connection, writer);
  if (ciphers) CO_RETURN_IF_ERROR(co_await writer.Flush(connection));
  co_return ciphers;
}

Task<Result<AuthenticatedConnection>> ConnectToServer(Runtime& runtime, Keyring keyring,
                                                      Address address, Address relay_address) {
  const auto connect = [&] {
    return relay_address.empty() ? runtime.network().Connect(address)
                                 : ConnectThroughRelay(runtime, keyring, relay_address, address);
  };
  CO_ASSIGN_OR_RETURN(auto connection, co_await connect());
  FrameWriter writer;
  auto ciphers = co_await AuthenticateServer(runtime, keyring, *connection, writer);
  if (HasErrorCode(ciphers, ErrorCode::kVersionMismatch)) {
    keyring.set_requires_encryption(true);
    CO_ASSIGN_OR_RETURN(connection, co_await connect());
    ciphers = co_await AuthenticateServer(runtime, keyring, *connection, writer);
  }
  if (!ciphers) co_return std::unexpected(ciphers.error());
  co_return AuthenticatedConnection{.connection = std::move(connection),
                                    .ciphers = *std::move(ciphers),
                                    .writer = std::move(writer)};
}

Task<Result<AuthenticatedClient>> AuthenticateClient(
    Runtime& runtime, const Keyring& server_keyring,
    absl::FunctionRef<KeyState(const KeyIdentity&)> get_key_state, Connection& connection) {
  const ProtocolVersion min_version = GetMinVersion(server_keyring);
  const auto received = co_await ReceiveHello(connection, min_version);
  // The header of this reply tells a client of another protocol version why it is refused.
  if (HasErrorCode(received, ErrorCode::kCorrupt))
    std::ignore = co_await SendMessage(connection, min_version, "");
  CO_ASSIGN_OR_RETURN(const Hello hello, received);
  CO_ASSIGN_OR_RETURN(const KeyLabel label, DecodeLabel(hello.message));
  const Keyring keyring = server_keyring.DeriveKeyring(label);
  KeyIdentity key{.label = keyring.label(), .fingerprint = keyring.ComputeFingerprint()};
  const KeyState state = get_key_state(key);
  const KeyAgreement agreement(runtime, hello.version);
  const std::string challenge = static_cast<char>(state) + agreement.public_values();
  const std::string transcript = BuildTranscript(hello.version, hello.message, challenge);
  CO_RETURN_IF_ERROR(co_await SendMessage(
      connection, hello.version, challenge + keyring.SignMessage(kServerProofPurpose, transcript)));
  CO_RETURN_IF_ERROR(CheckKeyState(label, state));
  CO_ASSIGN_OR_RETURN(const std::string proof,
                      co_await ReceiveMessage(connection, hello.version, kSignatureSize));
  if (!AreSignaturesEqual(proof, keyring.SignMessage(kClientProofPurpose, transcript))) {
    co_return MakeKeyMismatchError(label, connection);
  }
  CO_ASSIGN_OR_RETURN(ConnectionCiphers ciphers,
                      agreement.CreateCiphers(keyring, transcript, hello.message));
  co_return AuthenticatedClient{.key = std::move(key), .ciphers = std::move(ciphers)};
}

}  // namespace epochfs
