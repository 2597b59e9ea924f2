#include "shard/store/journaled_store.h"

#include "base/metrics.h"
#include "base/rollback_id_offset.h"
#include "runtime/for_each.h"
#include "shard/keys.h"

namespace epochfs {
namespace {

constexpr Partition kStatePartition{Table::kShardState};
constexpr std::string_view kCountersKey = "counters";
// The page of a scan grows with each retry, so that a long scan needs few of them.
constexpr size_t kInitialPageSize = 256;
constexpr size_t kMaxPageSize = 16384;
constexpr size_t kConcurrentLoadCount = 16;
constexpr Duration kWriteDeferral = 5ms;
// Keeps one stall from outweighing lasting slowness.
constexpr Duration kMaxLatencySample = 100ms;
constexpr int kLatencySmoothingBatchCount = 32;
// Exceeds the ids and feed record numbers that a shard issues in the lost end of its journal.
constexpr uint64_t kRollbackIdMargin = uint64_t{1} << 32;

const Counter kTransactionCount("epochfs_shard_transactions_total",
                                "Transactions completed, read-only ones included.");
const Counter kDiskReadCount("epochfs_shard_disk_reads_total",
                             "Cache misses for which a transaction waited.");

}  // namespace

JournaledStore::JournaledStore(Runtime& runtime, SpaceBudget& space, LocalReplica& replica,
                               JournalWriter& journal, uint64_t cache_budget_bytes)
    : runtime_(runtime),
      state_{.space = space,
             .replica = replica,
             .journal = journal,
             .cache = PartitionCache(cache_budget_bytes)},
      clock_(runtime) {}

Task<Status> JournaledStore::Load(uint64_t rollback_count, uint64_t initial_rollback_count) {
  KeyValueStore& database = state_.replica.database();
  CO_ASSIGN_OR_RETURN(const auto value,
                      co_await database.Get(EncodeStoredKey(kStatePartition, kCountersKey)));
  CO_RETURN_IF_ERROR(ParseValue(value.value_or(""), state_.counters));
  pb::ShardCounters& counters = state_.counters;
  clock_.ObserveTimestamp(counters.clock_ns());
  CO_RETURN_IF_ERROR(co_await state_.feed.Load(database, counters));
  uint64_t id_offset = 0;
  // Other processes may still know the ids and record numbers that the lost batches issued.
  if (counters.rollback_count() < rollback_count) {
    if (rollback_count > initial_rollback_count)
      id_offset = ComputeRollbackIdOffset(runtime_.GetWallTimeNs() - counters.clock_ns());
    const uint64_t skipped_count =
        ((rollback_count - counters.rollback_count()) * kRollbackIdMargin) + id_offset;
    counters.set_allocated_id_count(counters.allocated_id_count() + skipped_count);
    counters.set_rollback_count(rollback_count);
    if (rollback_count > initial_rollback_count)
      state_.feed.AddRollbackRecord(skipped_count, clock_.GenerateTimestamp(), counters);
  }
  // Until the first commit, a successor may compute a smaller offset.
  state_.committed_id_count = counters.allocated_id_count() - id_offset;
  co_return {};
}

Task<Status> JournaledStore::Execute(absl::FunctionRef<Status(Transaction&)> body) {
  // A task that a body or an effect spawns starts inline.
  if (is_body_running_) co_await runtime_.Sleep(0s);
  std::optional<PartitionCache::Pin> pin;
  for (size_t page_size = kInitialPageSize;;) {
    // The same map ends the activation, which cancels this task.
    if (state_.journal.IsReplaced()) co_await std::suspend_always();
    is_body_running_ = true;
    TransactionOutcome outcome = CachedTransaction::Run(state_, body);
    is_body_running_ = false;
    if (!HasErrorCode(outcome.status, ErrorCode::kRetry)) {
      pin.reset();
      if (outcome.needs_lease) co_await state_.journal.WaitForLease();
      if (outcome.is_deferred) co_await runtime_.Sleep(kWriteDeferral);
      if (!state_.journal.IsAcknowledged(outcome.required_offset)) {
        co_await state_.journal.WaitForAcknowledgement(outcome.required_offset);
      }
      kTransactionCount.Increment();
      co_return std::move(outcome.status);
    }
    CHECK(!outcome.misses.empty() || !outcome.waits.empty(), "kRetry without RetryAfter");
    if (!outcome.misses.empty()) {
      if (!pin) pin.emplace(state_.cache, state_.replica.flushed_offset());
      co_await LoadMisses(outcome.misses, page_size);
      if (outcome.misses.back().is_scan) page_size = std::min(2 * page_size, kMaxPageSize);
    }
    for (Task<>& wait : outcome.waits) {
      pin.reset();  // The wait may be long.
      co_await wait;
    }
  }
}

Task<Result<std::vector<uint64_t>>> JournaledStore::ListOwners(Table table, uint64_t begin_owner,
                                                               size_t max_count) {
  CO_RETURN_IF_ERROR(co_await Execute([](Transaction& transaction) {
    transaction.DependOnEarlierWrites();
    return Status{};
  }));
  CO_RETURN_IF_ERROR(co_await state_.replica.Flush());
  CO_ASSIGN_OR_RETURN(
      const std::vector<KeyValue> pairs,
      co_await state_.replica.database().Scan(EncodeStoredKey({table, begin_owner}),
                                              EncodePartitionEnd({table, UINT64_MAX}), max_count));
  std::vector<uint64_t> owners;
  for (const KeyValue& pair : pairs) {
    const uint64_t owner = GetOwner(pair.key);
    if (owners.empty() || owners.back() != owner) owners.push_back(owner);
  }
  co_return owners;
}

Task<> JournaledStore::LoadMisses(const std::vector<CacheMiss>& misses, size_t page_size) {
  runtime_.ReachTracePoint("shard.cache_miss");
  kDiskReadCount.Increment(static_cast<double>(misses.size()));
  const Status status = co_await ForEachConcurrently(
      misses, kConcurrentLoadCount,
      [&](const CacheMiss& miss) { return LoadMiss(miss, page_size); });
  if (status) co_return;
  // The failure ends the activation, which cancels this task.
  state_.replica.ReportFailure(status.error());
  co_await std::suspend_always();
}

Task<Status> JournaledStore::LoadMiss(const CacheMiss& miss, size_t page_size) {
  KeyValueStore& database = state_.replica.database();
  std::string stored_key = EncodeStoredKey(miss.partition, miss.key);
  if (!miss.is_scan) {
    CO_ASSIGN_OR_RETURN(auto value, co_await database.Get(std::move(stored_key)));
    state_.cache.AddLoadedKey(miss.partition, miss.key, std::move(value));
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(
      std::vector<KeyValue> pairs,
      co_await database.Scan(std::move(stored_key), EncodePartitionEnd(miss.partition), page_size));
  for (KeyValue& pair : pairs) pair.key = std::string(GetKeyInPartition(pair.key));
  const bool is_end = pairs.size() < page_size;
  state_.cache.AddLoadedRange(miss.partition, miss.key, std::move(pairs), is_end);
  co_return {};
}

void JournaledStore::CompleteBatch(BatchBuilder& batch) {
  state_.feed.CompleteBatch(batch, state_.counters);
  state_.counters.set_clock_ns(clock_.latest_ns());
  batch.AddUpdate(UpdateType::kPut, kStatePartition, kCountersKey,
                  state_.counters.SerializeAsString());
}

void JournaledStore::HandleAcknowledgement(Bytes batch) {
  const Duration latency = std::min(state_.journal.GetPendingDuration(), kMaxLatencySample);
  commit_latency_ += (latency - commit_latency_) / kLatencySmoothingBatchCount;
  state_.replica.AppendBatch(std::move(batch));
  state_.feed.HandleAcknowledgement();
}

}  // namespace epochfs
