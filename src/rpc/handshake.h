// Mutual authentication at the start of a connection, in three frames:
//   client: key label, client nonce
//   server: key state, server nonce, server proof
//   client: client proof
// Each proof is an HMAC of the label, the state and both nonces, under the client's key. Later
// frames are checksummed, but neither signed nor encrypted.
#pragma once

#include <absl/functional/function_ref.h>

#include "rpc/frame.h"
#include "rpc/keyring.h"
#include "runtime/runtime.h"

namespace epochfs {

// Both fail with kUnauthenticated if the keys differ. Neither has a timeout.
// KeyState::kRevoked becomes kBlocklisted, and KeyState::kUnknown becomes kUnavailable.
Task<Status> AuthenticateToServer(Runtime& runtime, const Keyring& keyring, Connection& connection);
// Returns the client's key, which `get_key_state` has accepted.
Task<Result<KeyIdentity>> AuthenticateClient(
    Runtime& runtime, const Keyring& server_keyring,
    absl::FunctionRef<KeyState(const KeyIdentity&)> get_key_state, Connection& connection);

}  // namespace epochfs
