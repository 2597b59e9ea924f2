#pragma once

#include "bench/bench_options.h"
#include "config/cluster_config.h"
#include "map/map_service_client.h"

namespace epochfs::bench {

// Commits map epochs at a fixed rate for as long as it exists. Each one evicts a new, idle
// instance.
class EpochChurn {
 public:
  // `access` must have Role::kAdmin.
  EpochChurn(Runtime& runtime, const ClusterAccess& access, const BenchOptions& options);

  // Returns the rate of distinct epochs that it has achieved.
  double GetEpochsPerMinute() const;

 private:
  Task<> Run(Duration interval);
  bool IsPaused() const;
  Task<Status> CommitEpoch();

  Runtime& runtime_;
  const BenchOptions& options_;
  std::vector<Address> map_addresses_;
  ConnectionPool pool_;
  MapServiceClient administrator_;
  TimePoint start_time_ = runtime_.GetTime();
  uint64_t epoch_count_ = 0;
  TaskScope tasks_;
};

}  // namespace epochfs::bench
