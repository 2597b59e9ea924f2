#pragma once

#include <absl/container/inlined_vector.h>

#include "shard/journal/journal_writer.h"
#include "shard/replica/local_replica.h"
#include "shard/store/feed_journal.h"
#include "shard/store/partition_cache.h"
#include "shard/store/space_budget.h"

namespace epochfs {

// What the transactions of one active shard read and write.
struct StoreState {
  SpaceBudget& space;
  LocalReplica& replica;
  JournalWriter& journal;
  PartitionCache cache;
  FeedJournal feed;
  pb::ShardCounters counters;
  BodyRunner* body_runner = nullptr;
  uint64_t committed_id_count = 0;   // The counter at the last commit. Failed bodies raise it too.
  uint64_t last_write_offset = 0;    // The journal offset after the last committed transaction.
  uint64_t peek_barrier_offset = 0;  // The same, for the last one that called AddPeekBarrier.
};

struct CacheMiss {
  Partition partition;
  std::string key;
  bool is_scan = false;
};

struct TransactionOutcome {
  Status status;
  // If the body must run again: what to load, or else what to wait for.
  std::vector<CacheMiss> misses;
  std::vector<Task<>> waits;
  // Otherwise, `status` may be exposed once the journal has acknowledged this offset.
  uint64_t required_offset = 0;
  bool is_deferred = false;  // See Transaction::DeferWrites.
  bool needs_lease = false;  // Nothing was written, and the lease had expired.
};

// One run of a transaction body. Its writes go directly to the cache and to the open batch, and are
// undone unless the body succeeds.
class CachedTransaction final : private Transaction {
 public:
  static TransactionOutcome Run(StoreState& state, absl::FunctionRef<Status(Transaction&)> body);

 private:
  explicit CachedTransaction(StoreState& state);

  Result<std::optional<std::string_view>> Get(Partition partition, std::string_view key) override;
  Status Scan(Partition partition, std::string_view begin_key,
              absl::FunctionRef<bool(std::string_view, std::string_view)> visitor) override;
  void Put(Partition partition, std::string_view key, std::string value) override;
  void Delete(Partition partition, std::string_view key) override;
  void DeclareNew(Partition partition) override;
  uint64_t AllocateId() override;
  uint64_t GetFirstUnissuedId() override;
  Status AddFeedRecord(pb::FeedRecord record) override;
  Status ReserveSpace() override {
    return ReserveSpace(declared_kind_.value_or(ChangeKind::kRepeatable));
  }
  Status ReserveNameRemovalSpace() override { return ReserveSpace(ChangeKind::kNameRemoval); }
  Status ReserveOverwriteSpace() override { return ReserveSpace(ChangeKind::kOverwrite); }
  Status ReserveReclamationSpace() override { return ReserveSpace(ChangeKind::kReclamation); }
  Status ReserveOptionalSpace() override { return ReserveSpace(ChangeKind::kOptional); }
  void DeclareDataRemoval() override { declared_kind_ = ChangeKind::kDataRemoval; }
  void DeclareSmallDataRemoval() override { declared_kind_ = ChangeKind::kSmallDataRemoval; }
  void DeclareGrowingRemoval() override { declared_kind_ = ChangeKind::kGrowingRemoval; }
  void ReleaseFeedRecords(uint64_t last_record) override;
  Result<std::optional<std::string_view>> Peek(Partition partition, std::string_view key) override;
  void AddPeekBarrier() override {
    OnCommit([&state = state_] { state.peek_barrier_offset = state.last_write_offset; });
  }
  void DependOnEarlierWrites() override { DependOn(state_.last_write_offset); }
  void DeferWrites() override { outcome_.is_deferred = true; }
  void OnCommit(std::move_only_function<void()> effect) override;
  std::unexpected<Error> RetryAfter(Task<> wait) override;

  Status ReserveSpace(ChangeKind kind);
  void DependOn(uint64_t write_offset);
  std::unexpected<Error> RetryAfterLoading(CacheMiss miss);
  void Finish();

  StoreState& state_;
  BatchBuilder& batch_;
  size_t initial_batch_size_;
  FeedJournal::Savepoint feed_savepoint_;
  bool has_writes_ = false;
  std::optional<ChangeKind> declared_kind_;
  std::optional<SpaceState> space_state_;  // Excludes this run, which must not wait for itself.
  absl::InlinedVector<std::move_only_function<void()>, 8> effects_;
  TransactionOutcome outcome_;
};

}  // namespace epochfs
