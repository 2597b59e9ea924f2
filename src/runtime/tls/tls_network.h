// Mutual TLS between processes that share one self-signed certificate and its private key.
#pragma once

#include <memory>

#include "runtime/network.h"
#include "runtime/tls/tls_files.h"

namespace epochfs {

// Returns a network over `transport` whose connections fail with kUnauthenticated unless the peer
// has the private key. The first WaitUntilReadable or Write of a connection performs the handshake,
// and must end before another call starts.
Result<std::unique_ptr<Network>> CreateTlsNetwork(Network& transport, const TlsFiles& files);

}  // namespace epochfs
