// A self-signed certificate and its private key.
#pragma once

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

}  // namespace epochfs
