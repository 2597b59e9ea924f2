#include "shard/store/cached_transaction.h"

namespace epochfs {
namespace {

constexpr uint64_t kFirstId = 2;

std::unexpected<Error> MakeRetryError() { return std::unexpected(Error{ErrorCode::kRetry, {}}); }

bool IsCreation(const pb::FeedRecord& record) {
  return record.type() == pb::FeedRecord::CREATE || record.type() == pb::FeedRecord::MKDIR ||
         record.type() == pb::FeedRecord::SYMLINK || record.type() == pb::FeedRecord::MKNOD;
}

}  // namespace

TransactionOutcome CachedTransaction::Run(StoreState& state,
                                          absl::FunctionRef<Status(Transaction&)> body) {
  state.cache.StartTransaction(state.replica.flushed_offset());
  CachedTransaction transaction(state);
  transaction.outcome_.status = state.body_runner == nullptr
                                    ? body(transaction)
                                    : state.body_runner->RunBody(transaction, body);
  transaction.Finish();
  return std::move(transaction.outcome_);
}

CachedTransaction::CachedTransaction(StoreState& state)
    : state_(state),
      batch_(state.journal.open_batch()),
      initial_batch_size_(batch_.size()),
      feed_savepoint_(state.feed.GetSavepoint()) {}

void CachedTransaction::Finish() {
  Status& status = outcome_.status;
  if (!outcome_.misses.empty()) status = MakeRetryError();
  if (status && has_writes_) {
    // The acknowledgement proves that no successor had taken over, so the lease is not needed.
    state_.last_write_offset = outcome_.required_offset =
        outcome_.is_deferred ? state_.journal.GetOpenBatchEnd() : state_.journal.RequestWrite();
    state_.cache.Commit(state_.last_write_offset);
    state_.committed_id_count = state_.counters.allocated_id_count();
  } else {
    state_.cache.Rollback();
    state_.feed.Rollback(feed_savepoint_);
    batch_.Truncate(initial_batch_size_);
    outcome_.needs_lease = !state_.journal.CheckLease();
  }
  if (!status) return;
  for (auto& effect : effects_) effect();
}

Result<std::optional<std::string_view>> CachedTransaction::Get(Partition partition,
                                                               std::string_view key) {
  std::optional<PartitionCache::Lookup> lookup = state_.cache.Find(partition, key);
  if (!lookup) {
    auto value = state_.replica.database().GetIfCached(EncodeStoredKey(partition, key));
    if (!value) return RetryAfterLoading({partition, std::string(key)});
    state_.cache.AddLoadedKey(partition, key, *std::move(value));
    lookup = state_.cache.Find(partition, key);
  }
  DependOn(lookup->write_offset);
  return lookup->value;
}

Result<std::optional<std::string_view>> CachedTransaction::Peek(Partition partition,
                                                                std::string_view key) {
  const uint64_t required_offset = std::max(outcome_.required_offset, state_.peek_barrier_offset);
  auto value = Get(partition, key);
  outcome_.required_offset = required_offset;
  return value;
}

Status CachedTransaction::Scan(
    Partition partition, std::string_view begin_key,
    absl::FunctionRef<bool(std::string_view, std::string_view)> visitor) {
  std::optional<std::string> missing_key =
      state_.cache.Scan(partition, begin_key, visitor, outcome_.required_offset);
  if (!missing_key) return {};
  return RetryAfterLoading({partition, *std::move(missing_key), /*is_scan=*/true});
}

void CachedTransaction::Put(Partition partition, std::string_view key, std::string value) {
  const size_t update_offset = batch_.size();
  batch_.AddUpdate(UpdateType::kPut, partition, key, value);
  if (state_.cache.Write(partition, key, std::move(value))) {
    batch_.SetUpdateType(update_offset, UpdateType::kInsert);
  }
  has_writes_ = true;
}

void CachedTransaction::Delete(Partition partition, std::string_view key) {
  const size_t update_offset = batch_.size();
  batch_.AddUpdate(UpdateType::kDelete, partition, key);
  if (const auto absence_offset = state_.cache.Write(partition, key, std::nullopt)) {
    batch_.Truncate(update_offset);
    DependOn(*absence_offset);
  } else {
    has_writes_ = true;
  }
}

void CachedTransaction::DeclareNew(Partition partition) {
  state_.cache.AddLoadedRange(partition, /*begin_key=*/{}, /*pairs=*/{}, /*is_end=*/true);
}

uint64_t CachedTransaction::AllocateId() {
  has_writes_ = true;
  const uint64_t count = state_.counters.allocated_id_count();
  state_.counters.set_allocated_id_count(count + 1);
  return kFirstId + count;
}

uint64_t CachedTransaction::GetFirstUnissuedId() {
  DependOnEarlierWrites();
  return kFirstId + state_.committed_id_count;
}

Status CachedTransaction::AddFeedRecord(pb::FeedRecord record) {
  // The margin is for directories that other shards' mkdir operations place here.
  if (constexpr uint64_t kMaxIdCount = kMaxInodeCounter / 8 * 7;
      state_.counters.allocated_id_count() > kMaxIdCount && IsCreation(record)) {
    return MakeError(ErrorCode::kNoSpace, "the shard has used its {} ids", kMaxIdCount);
  }
  RETURN_IF_ERROR(ReserveSpace(declared_kind_.value_or(ClassifyChange(record))));
  if (!record.has_caller()) *record.mutable_caller() = caller();
  state_.feed.AddRecord(record);
  if (!space_state_->is_feed_at_limit) {
    state_.counters.clear_small_removal_feed_bytes();
  } else if (declared_kind_ && IsSmallRemoval(*declared_kind_)) {
    OnCommit([&counters = state_.counters, size = record.ByteSizeLong()] {
      counters.set_small_removal_feed_bytes(counters.small_removal_feed_bytes() + size);
    });
  }
  has_writes_ = true;
  return {};
}

Status CachedTransaction::ReserveSpace(ChangeKind kind) {
  if (!space_state_) {
    const uint64_t own_bytes = batch_.size() - initial_batch_size_;
    space_state_ = state_.space.GetState(kind, state_.journal.GetOpenBatchEnd() - own_bytes,
                                         state_.feed, state_.counters);
  }
  ASSIGN_OR_RETURN(const Admission admission, DecideAdmission(kind, *space_state_));
  if (admission == Admission::kAdmit) return {};
  return RetryAfter(state_.space.WaitForSpace(admission, state_.feed.buffer()));
}

void CachedTransaction::ReleaseFeedRecords(uint64_t last_record) {
  state_.feed.ReleaseRecords(last_record);
  has_writes_ = true;
}

void CachedTransaction::OnCommit(std::move_only_function<void()> effect) {
  effects_.push_back(std::move(effect));
}

std::unexpected<Error> CachedTransaction::RetryAfter(Task<> wait) {
  outcome_.waits.push_back(std::move(wait));
  return MakeRetryError();
}

std::unexpected<Error> CachedTransaction::RetryAfterLoading(CacheMiss miss) {
  outcome_.misses.push_back(std::move(miss));
  return MakeRetryError();
}

void CachedTransaction::DependOn(uint64_t write_offset) {
  outcome_.required_offset = std::max(outcome_.required_offset, write_offset);
}

}  // namespace epochfs
