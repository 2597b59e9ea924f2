// Mutual authentication at the start of a connection, in three frames:
//   client: key label, client nonce
//   server: key state, server nonce, server proof
//   client: client proof
// Each proof is an HMAC of the label, the state and both nonces, under the client's key. So is
// the key of each direction, which signs the later frames. They are not encrypted.
#pragma once

#include <absl/functional/function_ref.h>

#include "rpc/frame.h"
#include "rpc/keyring.h"
#include "runtime/runtime.h"

namespace epochfs {

struct ConnectionSigners {
  FrameSigner requests;
  FrameSigner responses;
};

struct AuthenticatedClient {
  KeyIdentity key;
  ConnectionSigners signers;
};

// Both fail with kUnauthenticated if the keys differ. Neither has a timeout.
// KeyState::kRevoked becomes kBlocklisted, and KeyState::kUnknown becomes kUnavailable.
Task<Result<ConnectionSigners>> AuthenticateToServer(Runtime& runtime, const Keyring& keyring,
                                                     Connection& connection);
// Returns the client's key, which `get_key_state` has accepted.
Task<Result<AuthenticatedClient>> AuthenticateClient(
    Runtime& runtime, const Keyring& server_keyring,
    absl::FunctionRef<KeyState(const KeyIdentity&)> get_key_state, Connection& connection);

}  // namespace epochfs
