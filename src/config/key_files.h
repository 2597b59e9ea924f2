// Key files: <role>.key holds one role's key in hexadecimal. A host needs only its role's file.
#pragma once

#include <string>

#include "base/result.h"
#include "rpc/keyring.h"
#include "runtime/tls/tls_files.h"

namespace epochfs {

// Creates `directory` if needed and writes every role's key file, durably and with mode 0600.
// `server_keyring` must have Role::kServer.
Status WriteKeyFiles(const std::string& directory, const Keyring& server_keyring);

Result<Keyring> LoadKeyring(const std::string& directory, Role role);

// The credentials that etcd members and map servers share.
TlsFiles GetEtcdTlsFiles(const std::string& directory);

}  // namespace epochfs
