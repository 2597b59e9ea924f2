// Mutual authentication at the start of a connection, in three frames:
//   client: role, client nonce
//   server: server nonce, server proof
//   client: client proof
// Each proof is an HMAC of the role and both nonces, under the key of the client's role. Later
// frames are checksummed, but neither signed nor encrypted.
#pragma once

#include "rpc/frame.h"
#include "rpc/keyring.h"
#include "runtime/runtime.h"

namespace epochfs {

// Both fail with kUnauthenticated if the keys differ. Neither has a timeout.
Task<Status> AuthenticateToServer(Runtime& runtime, const Keyring& keyring, Connection& connection);
// Returns the client's role.
Task<Result<Role>> AuthenticateClient(Runtime& runtime, const Keyring& server_keyring,
                                      Connection& connection);

}  // namespace epochfs
