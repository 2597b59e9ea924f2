#pragma once

#include <string>
#include <vector>

#include "rpc/keyring.h"
#include "runtime/network.h"

namespace epochfs {

// What every server role needs. MapServer, StorageNode and MetadataServer have the same shape:
//   Role(Runtime&, ServerOptions, <Role>Options, ...);
//   Task<Status> Run();  // Serves until it is cancelled; returns only on a fatal error.
struct ServerOptions {
  std::string name;  // Unique in the cluster and stable across restarts.
  Address address;   // Advertised to other processes.
  Address listen_address;
  std::string data_directory;
  std::string failure_domain;
  std::vector<Address> map_addresses;
  Keyring keyring;               // Role::kServer.
  std::string software_version;  // Shown by `epochfs status`.
};

}  // namespace epochfs
