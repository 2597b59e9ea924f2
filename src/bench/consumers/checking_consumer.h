#pragma once

#include <optional>

#include "bench/consumers/feed_checker.h"
#include "bench/worker_loop.h"
#include "config/cluster_config.h"
#include "feed/feed_reader.h"

namespace epochfs::bench {

// A feed consumer on a thread of its own. It follows every shard, acknowledges as it goes, and
// passes each record to a FeedChecker. The coordinator calls its public methods.
class CheckingConsumer {
 public:
  CheckingConsumer(SystemRuntime& coordinator, std::string name, const TaskPlanner& planner)
      : loop_(coordinator), name_(std::move(name)), checker_(planner) {}

  // Registers the consumer. `access` must have Role::kConsumer.
  Task<Status> Start(ClusterAccess access);
  // Reads to the current end of each shard, compares the records with `histories`, and deregisters.
  // Call it before destruction, also after a failed Start.
  Task<ConsumerResult> Finish(std::span<const TaskHistory> histories);

 private:
  Task<Status> Register(const ClusterAccess& access);
  Task<> FollowFeed();
  void AddShard(uint64_t delivered_record_number);
  Task<> AcknowledgePeriodically(ShardId shard_id);
  Task<Status> WaitForEndOfFeed();

  WorkerLoop loop_;  // The other members belong to its thread.
  std::string name_;
  FeedChecker checker_;
  ConsumerResult result_;
  std::optional<ConnectionPool> pool_;
  std::unique_ptr<FeedClient> client_;
  std::vector<uint64_t> delivered_record_numbers_;  // Indexed by shard.
  bool has_read_failed_ = false;
  Condition delivered_;
  TaskScope followers_;
};

}  // namespace epochfs::bench
