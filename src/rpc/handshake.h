// Mutual authentication at the start of a connection, in three frames:
//   client: key label, client nonce, [client public key]
//   server: key state, server nonce, [server public key], server proof
//   client: client proof
// Each proof is an HMAC, under the client's key, of the transcript: all the preceding fields. So is
// the key of each direction, which protects the later frames.
//
// Protocol 4 adds the X25519 public keys, starts the transcript with the version, and appends the
// X25519 secret to it for the keys. The client chooses the version. A server refuses it with an
// empty frame, which is not authenticated, so a client may repeat with 4 but never with 3.
#pragma once

#include <absl/functional/function_ref.h>

#include "rpc/frame.h"
#include "rpc/keyring.h"
#include "runtime/runtime.h"

namespace epochfs {

struct ConnectionCiphers {
  FrameCipher requests;
  FrameCipher responses;
};

struct AuthenticatedConnection {
  std::unique_ptr<Connection> connection;
  ConnectionCiphers ciphers;
  FrameWriter writer;  // Has the client proof, so that it shares a packet with the first request.
};

struct AuthenticatedClient {
  KeyIdentity key;
  ConnectionCiphers ciphers;
};

// All three fail with kUnauthenticated if the keys differ. None has a timeout.
// KeyState::kRevoked becomes kBlocklisted, and KeyState::kUnknown becomes kUnavailable.
// Unless `relay_address` is empty, the connection is a tunnel through that server.
Task<Result<AuthenticatedConnection>> ConnectToServer(Runtime& runtime, Keyring keyring,
                                                      Address address, Address relay_address = "");
// Fails with kVersionMismatch if only the server requires encryption.
Task<Result<ConnectionCiphers>> AuthenticateToServer(Runtime& runtime, const Keyring& keyring,
                                                     Connection& connection);
// Returns the client's key, which `get_key_state` has accepted.
Task<Result<AuthenticatedClient>> AuthenticateClient(
    Runtime& runtime, const Keyring& server_keyring,
    absl::FunctionRef<KeyState(const KeyIdentity&)> get_key_state, Connection& connection);

}  // namespace epochfs
