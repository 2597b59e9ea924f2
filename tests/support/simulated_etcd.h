#pragma once

#include <map>
#include <memory>

#include "map/server/consensus_store.h"
#include "runtime/runtime.h"

namespace epochfs {

// An in-memory etcd cluster with etcd's limits. It must outlive the stores that it creates.
class SimulatedEtcd {
 public:
  struct Contents {
    std::map<std::string, ConsensusStore::Entry> entries;
    int64_t revision = 1;
  };

  std::unique_ptr<ConsensusStore> CreateStore(Runtime& runtime);

  // While etcd is unavailable, every call times out.
  void SetAvailable(bool is_available) { is_available_ = is_available; }
  // Makes this percentage of transactions time out: half of them before and half after they commit.
  void SetLossPercent(uint64_t loss_percent) { loss_percent_ = loss_percent; }
  // Assign an earlier copy for a rollback, or {} to erase every disk.
  Contents& contents() { return contents_; }
  // Includes the overwritten and deleted values that are not compacted yet.
  uint64_t GetStoredBytes() const;

 private:
  class Store;

  Result<int64_t> ApplyTransaction(const ConsensusStore::Transaction& transaction);
  void DeleteRange(const ConsensusStore::KeyRange& range);

  Contents contents_;
  std::map<int64_t, uint64_t> obsolete_bytes_by_revision_;
  bool is_available_ = true;
  uint64_t loss_percent_ = 0;
};

}  // namespace epochfs
