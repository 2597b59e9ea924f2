#pragma once

#include "inspection/inode_source.h"
#include "inspection/replica_verifier.h"

namespace epochfs {

// Has each shard check its snapshot tables, and verifies the data that only snapshots refer to.
Task<Status> VerifySnapshots(InodeSource& source, ReplicaVerifier& replicas, FsckReport& report);

}  // namespace epochfs
