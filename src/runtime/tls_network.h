// Mutual TLS between processes that share one self-signed certificate and its private key.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "runtime/network.h"

namespace epochfs {

// Both files are in PEM format.
struct TlsFiles {
  std::string certificate_path;
  std::string private_key_path;
};

// Generates a private key and a certificate that never expires, and writes both with mode 0600.
// The certificate names the hosts of `addresses`, for peers that verify host names.
Status GenerateTlsFiles(const TlsFiles& files, const std::vector<Address>& addresses);

// Returns a network over `transport` whose connections fail with kUnauthenticated unless the peer
// has the private key. The first WaitUntilReadable or Write of a connection performs the handshake,
// and must end before another call starts.
Result<std::unique_ptr<Network>> CreateTlsNetwork(Network& transport, const TlsFiles& files);

}  // namespace epochfs
