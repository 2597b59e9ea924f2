#pragma once

#include <utility>
#include <vector>

#include "proto/cross_shard.pb.h"
#include "rpc/rpc_server.h"
#include "shard/shard_context.h"

namespace epochfs {

// Chooses the shards of the directories whose parents are on this shard.
//
// The top levels of the namespace are spread evenly. A deeper directory stays on its parent's
// shard, which saves a two-phase commit at creation and removal, unless that shard is clearly
// busier than the average, or slow. Shards ask each other for their load only in a busy cluster.
class DirectoryPlacement {
 public:
  explicit DirectoryPlacement(const ShardContext& context);

  // Places the directories of the next seconds on other shards, if the cluster is busy.
  void HandleTakeover();
  // Counts a namespace request toward this shard's load, several times if its server has more
  // shards than the others.
  void CountRequest();
  // Returns the number of requests since the previous call.
  uint64_t TakeRequestCount() { return std::exchange(request_count_, 0); }
  ShardId ChooseShard(uint32_t depth);
  // Returns another shard, for half of a partition that results from `split_depth` splits.
  ShardId ChoosePartitionShard(int split_depth);

  // With many clients, directories are placed elsewhere from a lower load on.
  void set_has_many_clients(bool has_many_clients) { has_many_clients_ = has_many_clients; }

  Task<> SamplePeerLoads();
  bool HasRecentSample() const;
  // The load of this shard and the peers of the last sample, divided among those that are not slow.
  double GetMeanLoad() const;
  double requests_per_second() const { return requests_per_second_; }

  Task<Result<pb::GetShardLoadResponse>> GetShardLoad(CallContext& call,
                                                      pb::GetShardLoadRequest& request);

 private:
  struct PeerLoad {
    ShardId shard_id;
    double requests_per_second;
    Duration commit_latency;
  };

  Duration GetCommitLatency() const;
  // Sets is_slow_ and max_normal_latency_ from peer_loads_.
  void ClassifyLatencies();
  bool CanTakeLoad(const PeerLoad& peer, double mean_load) const;
  void DecayLoad();
  // Returns a shard that can take load, with a probability in proportion to its distance from
  // `mean_load`.
  ShardId ChoosePeer(double mean_load);

  const ShardContext& context_;
  uint64_t spread_count_;
  double requests_per_second_ = 0;  // An exponential moving average as of load_time_.
  TimePoint load_time_;
  double load_weight_ = 1;
  TimePoint backlog_end_time_ = TimePoint::min();
  uint64_t request_count_ = 0;
  std::vector<PeerLoad> peer_loads_;
  TimePoint sample_expiry_time_;
  bool has_many_clients_ = false;
  Duration max_normal_latency_ = Duration::max();  // A shard with slower commits is slow.
  bool is_slow_ = false;
  TaskScope sampling_;
};

}  // namespace epochfs
