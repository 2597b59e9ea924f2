#include "rpc/handshake.h"

#include <algorithm>
#include <cstring>

namespace epochfs {
namespace {

constexpr size_t kNonceSize = 16;
constexpr std::string_view kServerProofPurpose = "server proof";
constexpr std::string_view kClientProofPurpose = "client proof";

Task<Status> SendMessage(Connection& connection, std::string_view message) {
  FrameWriter writer;
  writer.AddFrame({.type = FrameType::kHandshake}, message);
  co_return co_await writer.Flush(connection);
}

// Reads no byte beyond the frame, so an unauthenticated peer cannot cause a larger allocation.
Task<Result<std::string>> ReceiveMessage(Connection& connection, size_t message_size) {
  FrameDecoder decoder(message_size);
  std::vector<Frame> frames;
  std::string buffer(sizeof(FrameHeader) + message_size, '\0');
  while (frames.empty()) {
    co_await connection.WaitUntilReadable();
    CO_ASSIGN_OR_RETURN(const size_t size, connection.Read(buffer));
    CO_RETURN_IF_ERROR(decoder.Decode({buffer.data(), size}, frames));
    buffer.resize(buffer.size() - size);
  }
  const Frame& frame = frames.front();
  if (frame.header.type != FrameType::kHandshake || frame.message.size() != message_size) {
    co_return MakeError(ErrorCode::kCorrupt, "malformed handshake frame: type={} message_size={}",
                        frame.header.type, frame.message.size());
  }
  co_return std::string(frame.message.view());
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

ConnectionSigners CreateSigners(const Keyring& keyring, std::string_view transcript) {
  return {.requests = FrameSigner(keyring.SignMessage("request key", transcript)),
          .responses = FrameSigner(keyring.SignMessage("response key", transcript))};
}

}  // namespace

Task<Result<ConnectionSigners>> AuthenticateToServer(Runtime& runtime, const Keyring& keyring,
                                                     Connection& connection) {
  constexpr size_t kChallengeSize = sizeof(KeyState) + kNonceSize;
  const std::string hello = EncodeLabel(keyring.label()) + runtime.GetSecureRandomBytes(kNonceSize);
  CO_RETURN_IF_ERROR(co_await SendMessage(connection, hello));
  CO_ASSIGN_OR_RETURN(const std::string reply,
                      co_await ReceiveMessage(connection, kChallengeSize + kSignatureSize));
  const std::string transcript = hello + reply.substr(0, kChallengeSize);
  if (!AreSignaturesEqual(reply.substr(kChallengeSize),
                          keyring.SignMessage(kServerProofPurpose, transcript))) {
    co_return MakeKeyMismatchError(keyring.label(), connection);
  }
  CO_RETURN_IF_ERROR(CheckKeyState(keyring.label(), static_cast<KeyState>(reply.front())));
  CO_RETURN_IF_ERROR(
      co_await SendMessage(connection, keyring.SignMessage(kClientProofPurpose, transcript)));
  co_return CreateSigners(keyring, transcript);
}

Task<Result<AuthenticatedClient>> AuthenticateClient(
    Runtime& runtime, const Keyring& server_keyring,
    absl::FunctionRef<KeyState(const KeyIdentity&)> get_key_state, Connection& connection) {
  const auto received = co_await ReceiveMessage(connection, sizeof(EncodedLabel) + kNonceSize);
  // The header of this reply tells a client of another protocol version why it is refused.
  if (HasErrorCode(received, ErrorCode::kCorrupt))
    std::ignore = co_await SendMessage(connection, "");
  CO_ASSIGN_OR_RETURN(const std::string hello, received);
  CO_ASSIGN_OR_RETURN(const KeyLabel label, DecodeLabel(hello));
  const Keyring keyring = server_keyring.DeriveKeyring(label);
  KeyIdentity key{.label = keyring.label(), .fingerprint = keyring.ComputeFingerprint()};
  const KeyState state = get_key_state(key);
  const std::string challenge = static_cast<char>(state) + runtime.GetSecureRandomBytes(kNonceSize);
  const std::string transcript = hello + challenge;
  CO_RETURN_IF_ERROR(co_await SendMessage(
      connection, challenge + keyring.SignMessage(kServerProofPurpose, transcript)));
  CO_RETURN_IF_ERROR(CheckKeyState(label, state));
  CO_ASSIGN_OR_RETURN(const std::string proof, co_await ReceiveMessage(connection, kSignatureSize));
  if (!AreSignaturesEqual(proof, keyring.SignMessage(kClientProofPurpose, transcript))) {
    co_return MakeKeyMismatchError(label, connection);
  }
  co_return AuthenticatedClient{.key = std::move(key),
                                .signers = CreateSigners(keyring, transcript)};
}

}  // namespace epochfs
