// Starts, finds and stops the processes of a cluster directory.
//
// A node's process holds a POSIX lock on run/<name>.lock for its whole life. The kernel reports the
// holder's pid, so there is no pid file that could outlive its process and name another one.
#pragma once

#include <sys/types.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "config/cluster_config.h"

namespace epochfs {

// Returns the pid of the node's process, or nullopt if it is stopped.
Result<std::optional<pid_t>> FindNodePid(const ClusterConfig& config, const NodeConfig& node);

// Returns the arguments with which this program serves `node`.
std::vector<std::string> MakeServeCommand(const ClusterConfig& config, const NodeConfig& node);

// Runs `epochfs serve` for `node` in a new session, with its output appended to logs/<name>.log.
// Has no effect if the node is running.
Status StartNodeProcess(const ClusterConfig& config, const NodeConfig& node);

// Fails, with the end of its log, if one of `nodes` is stopped.
Status CheckNodesAreRunning(const ClusterConfig& config, std::span<const NodeConfig> nodes);

// Ends the processes of `nodes`, paused ones included, and waits until they have exited.
Status StopNodeProcesses(const ClusterConfig& config, std::span<const NodeConfig> nodes);

// Replaces this process with the program `arguments[0]`, found on PATH. Returns only on failure.
Status ExecuteProgram(std::vector<std::string> arguments);

}  // namespace epochfs
