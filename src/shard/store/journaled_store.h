#pragma once

#include "protocol/hybrid_clock.h"
#include "shard/store/cached_transaction.h"

namespace epochfs {

// The ShardStore of an active shard. A write goes to the cache and the journal at once, and to the
// local replica after its acknowledgement.
class JournaledStore final : public ShardStore, public JournalWriter::Listener {
 public:
  JournaledStore(Runtime& runtime, SpaceBudget& space, LocalReplica& replica,
                 JournalWriter& journal, uint64_t cache_budget_bytes);

  // Call it first. The replica's database must have the whole journal. `rollback_count` counts
  // the losses that the journal may have had, after each of which a range of ids is skipped.
  // Those beyond `initial_rollback_count` also skip feed record numbers, and add a ROLLBACK record.
  Task<Status> Load(uint64_t rollback_count, uint64_t initial_rollback_count);

  Task<Status> Execute(absl::FunctionRef<Status(Transaction&)> body) override;
  Task<Result<std::vector<uint64_t>>> ListOwners(Table table, uint64_t begin_owner,
                                                 size_t max_count) override;
  Task<> WaitForJournalHeadroom() override { return state_.space.WaitForHeadroom(); }
  Duration GetCommitLatency() const override { return commit_latency_; }
  void SetBodyRunner(BodyRunner* runner) override { state_.body_runner = runner; }

  void SetCacheBudget(uint64_t budget_bytes) { state_.cache.SetBudget(budget_bytes); }
  HybridClock& clock() { return clock_; }
  FeedBuffer& feed_buffer() { return state_.feed.buffer(); }

 private:
  Task<> WaitForCapacity() override { return state_.replica.WaitForBufferSpace(); }
  void CompleteBatch(BatchBuilder& batch) override;
  void HandleAcknowledgement(Bytes batch) override;

  Task<> LoadMisses(const std::vector<CacheMiss>& misses, size_t page_size);
  Task<Status> LoadMiss(const CacheMiss& miss, size_t page_size);

  Runtime& runtime_;
  StoreState state_;
  HybridClock clock_;
  Duration commit_latency_{};
  bool is_body_running_ = false;
};

}  // namespace epochfs
