// Fits a starting node to the disk and the memory of this machine.
#pragma once

#include <string>

#include "base/file_descriptor.h"
#include "config/cluster_config.h"
#include "runtime/runtime.h"

namespace epochfs {

// Creates `data_directory` and keeps a second process out. The lock survives the execution of etcd.
Task<Result<FileDescriptor>> LockDataDirectory(Runtime& runtime, const std::string& data_directory);

// The reserves that keep a full node working exist only if its disk can hold its quota.
Result<uint64_t> LimitQuotaToDisk(uint64_t quota_bytes, const std::string& data_directory);

uint64_t GetLocalMemoryBudget(const ClusterConfig& config, const NodeConfig& node);

// Returns only if `node` keeps its heap, or on failure. Call it before LockDataDirectory.
Status RestartSmallNodeWithoutHugePages(const ClusterConfig& config, const NodeConfig& node);

}  // namespace epochfs
