#pragma once

#include <fcntl.h>

#include "support/client_files.h"
#include "support/simulated_cluster.h"

namespace epochfs {

// A simulated cluster with two clients.
class ClientTest : public testing::Test {
 protected:
  Task<> Sleep(Duration duration) { return simulator_.driver().Sleep(duration); }

  // Returns whether `task` ends without waiting for the network.
  template <typename T>
  Task<bool> IsAnsweredLocally(Task<T> task) {
    const Duration start_time = simulator_.elapsed();
    std::ignore = co_await task;
    co_return simulator_.elapsed() == start_time;
  }

  Simulator simulator_;
  SimulatedCluster cluster_{simulator_, {.shard_count = 2}};
  Client& first_ = cluster_.AddClient();
  Client& second_ = cluster_.AddClient();
};

}  // namespace epochfs
