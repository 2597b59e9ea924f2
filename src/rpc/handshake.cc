#include "rpc/handshake.h"

#include <bit>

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

std::unexpected<Error> MakeKeyMismatchError(Role role, const Connection& connection) {
  return MakeError(ErrorCode::kUnauthenticated,
                   "authentication with {} failed: the keys for role={} differ",
                   connection.GetPeerAddress(), GetRoleName(role));
}

}  // namespace

Task<Status> AuthenticateToServer(Runtime& runtime, const Keyring& keyring,
                                  Connection& connection) {
  const std::string hello =
      static_cast<char>(keyring.role()) + runtime.GetSecureRandomBytes(kNonceSize);
  CO_RETURN_IF_ERROR(co_await SendMessage(connection, hello));
  CO_ASSIGN_OR_RETURN(const std::string challenge,
                      co_await ReceiveMessage(connection, kNonceSize + kSignatureSize));
  const std::string transcript = hello + challenge.substr(0, kNonceSize);
  if (!AreSignaturesEqual(challenge.substr(kNonceSize),
                          keyring.SignMessage(kServerProofPurpose, transcript))) {
    co_return MakeKeyMismatchError(keyring.role(), connection);
  }
  co_return co_await SendMessage(connection, keyring.SignMessage(kClientProofPurpose, transcript));
}

Task<Result<Role>> AuthenticateClient(Runtime& runtime, const Keyring& server_keyring,
                                      Connection& connection) {
  const auto received = co_await ReceiveMessage(connection, sizeof(Role) + kNonceSize);
  // The header of this reply tells a client of another protocol version why it is refused.
  if (HasErrorCode(received, ErrorCode::kCorrupt))
    std::ignore = co_await SendMessage(connection, "");
  CO_ASSIGN_OR_RETURN(const std::string hello, received);
  const auto role = static_cast<Role>(hello.front());
  if (!std::has_single_bit(ToInteger(role)) || !ContainsRole(kAnyRole, role)) {
    co_return MakeError(ErrorCode::kUnauthenticated, "unknown role={}", role);
  }
  const Keyring keyring = server_keyring.DeriveKeyring(role);
  const std::string nonce = runtime.GetSecureRandomBytes(kNonceSize);
  const std::string transcript = hello + nonce;
  CO_RETURN_IF_ERROR(co_await SendMessage(
      connection, nonce + keyring.SignMessage(kServerProofPurpose, transcript)));
  CO_ASSIGN_OR_RETURN(const std::string proof, co_await ReceiveMessage(connection, kSignatureSize));
  if (!AreSignaturesEqual(proof, keyring.SignMessage(kClientProofPurpose, transcript))) {
    co_return MakeKeyMismatchError(role, connection);
  }
  co_return role;
}

}  // namespace epochfs
