// Random transactions on one shard, checked against an in-memory model.
#pragma once

#include <map>

#include "shard/shard_context.h"

namespace epochfs {

using ModelKey = std::pair<uint64_t, std::string>;  // A partition's owner and a key.
using ModelUpdates = std::map<ModelKey, std::optional<std::string>>;

// A transaction whose body succeeded with writes. It may never be acknowledged.
struct ModelCommit {
  uint64_t id = 0;
  uint64_t parent_id = 0;
  uint64_t index = 0;  // In its history; also its feed record number.
  uint64_t allocated_id = 0;
  int64_t time_ns = 0;
  ModelUpdates updates;
};

// Shared by all activations of a shard. The commits form a tree, because a failover may lose some.
struct StoreModel {
  std::vector<ModelCommit> commits{1};       // Indexed by id; the first is the empty store.
  std::vector<uint64_t> exposed_history{0};  // The ids that outcomes have revealed, by index.
  uint64_t requested_release = 0;            // The highest argument of ReleaseFeedRecords.
  uint64_t full_check_count = 0;
};

// Fails the test if a read differs from the model or is stale, if an exposed commit is lost, or if
// the feed differs from the history.
class ModelServices final : public ShardServices {
 public:
  ModelServices(ShardContext& context, StoreModel& model) : context_(context), model_(model) {}

  Task<Status> Start() override;

 private:
  struct Version {
    std::optional<std::string> value;
    uint64_t commit_index = 0;
  };
  class RandomTransaction;

  void ApplyCommit(const ModelCommit& commit);
  bool IsInHistory(uint64_t commit_id) const;
  void ExposeCommit(uint64_t index);
  Task<> RunTransactions(bool is_writer);
  Task<> CheckFeed();
  Task<> CheckAllKeys();

  ShardContext& context_;
  StoreModel& model_;
  std::vector<uint64_t> history_;  // Commit ids, by index.
  std::map<ModelKey, Version> versions_;
  TaskScope tasks_;
};

}  // namespace epochfs
