// Key files. A host needs only its role's file, <role>.key, which has one line:
//   HEX_KEY                                 the role's shared key
//   CLUSTER_ID:HEX_KEY                      a server key that has replaced the cluster's first
//   ROLE:NAME:CREATION_EPOCH:SALT:HEX_KEY   a named key
#pragma once

#include <string>

#include "base/result.h"
#include "rpc/keyring.h"
#include "runtime/tls/tls_files.h"

namespace epochfs {

// Returns the content of the key file of `keyring`.
std::string FormatKeyFile(const Keyring& keyring);

// Creates `directory` if needed and writes every role's shared key, durably and with mode 0600.
// `server_keyring` must have Role::kServer.
Status WriteKeyFiles(const std::string& directory, const Keyring& server_keyring);

Result<Keyring> LoadKeyring(const std::string& directory, Role role);

// The credentials that etcd members and map servers share.
TlsFiles GetEtcdTlsFiles(const std::string& directory);

}  // namespace epochfs
