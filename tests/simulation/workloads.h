// Workloads that check every result while they run concurrently on all clients of a cluster.
#pragma once

#include <memory>
#include <vector>

#include "client/client.h"
#include "support/simulation/simulator.h"

namespace epochfs {

class Workload {
 public:
  virtual ~Workload() = default;

  virtual Task<Status> CreateFiles(Client& /*client*/) { co_return {}; }
  // Executes a few operations, and fails the test if a result is wrong. Steps run concurrently. An
  // operation that returns an error may have taken effect.
  virtual Task<Status> RunStep(Client& client) = 0;
  // Fails the test unless `client` observes every mutation that was acknowledged before the call.
  virtual Task<Status> VerifyState(Client& /*client*/) { co_return {}; }
};

// The workloads require the directories /a to /d.
std::vector<std::unique_ptr<Workload>> CreateWorkloads(Simulator& simulator);

}  // namespace epochfs
