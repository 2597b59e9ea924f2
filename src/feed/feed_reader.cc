#include "feed/feed_reader.h"

#include <algorithm>

namespace epochfs {
namespace {

constexpr Duration kAcknowledgementPollInterval = 20ms;
constexpr size_t kMaxBatchPathBytes = 4 * kMiB;

// Moves the records to an arena of their own, so that their paths end with the returned batch.
FeedBatch TakeRecordsBefore(const pb::FeedRecord* end_record, FeedBatch& batch) {
  const auto end = std::ranges::find(batch.records, end_record);
  FeedBatch prefix = batch;
  prefix.records.resize(end - batch.records.begin());
  prefix.arena = std::make_shared<google::protobuf::Arena>();
  for (pb::FeedRecord*& record : prefix.records) {
    pb::FeedRecord& original = *record;
    record = google::protobuf::Arena::CreateMessage<pb::FeedRecord>(prefix.arena.get());
    *record = original;
    std::string().swap(*original.mutable_path());
    std::string().swap(*original.mutable_new_path());
    for (std::string& path : *original.mutable_extra_paths()) std::string().swap(path);
  }
  batch.records.erase(batch.records.begin(), end);
  return prefix;
}

}  // namespace

Status ValidateReaderOptions(const FeedReaderOptions& options, FeedClient& client) {
  if (options.worker_index >= options.worker_count) {
    return MakeError(ErrorCode::kInvalidArgument, "worker_index={} is not below worker_count={}",
                     options.worker_index, options.worker_count);
  }
  if (options.start_records.size() > client.shard_count()) {
    return MakeError(ErrorCode::kInvalidArgument, "cursor_count={} exceeds shard_count={}",
                     options.start_records.size(), client.shard_count());
  }
  return client.map_follower().map().CheckShardExists(options.shard_id.value_or(ShardId{}));
}

std::vector<uint64_t> MakeStartRecords(std::span<const uint64_t> cursors) {
  std::vector<uint64_t> start_records;
  for (const uint64_t cursor : cursors) {
    start_records.push_back(cursor == 0 ? 0 : std::min(cursor, UINT64_MAX - 1) + 1);
  }
  return start_records;
}

FeedReader::FeedReader(FeedClient& client, std::string name, FeedReaderOptions options)
    : client_(client),
      name_(std::move(name)),
      options_(std::move(options)),
      map_subscription_(client.map_follower().Subscribe(
          [this](const MapChange& /*change*/) { state_changed_.NotifyAll(); })) {
  options_.start_records.resize(client_.shard_count());
  StartFetches();
  if (options_.should_hold_leases) lease_tasks_.Spawn(RunShardDiscovery());
}

Task<Result<ShardBatch>> FeedReader::ReadBatch(Duration max_wait) {
  Runtime& runtime = client_.rpc().runtime();
  const TimePoint deadline = runtime.GetDeadline(max_wait);
  while (true) {
    StartFetches();
    if (const std::optional<ShardId> shard_id = ChooseShard()) {
      Result<ShardBatch> batch = TakeBatch(*shard_id);
      StartFetches();
      co_return batch;
    }
    if (IsAtEnd() || runtime.GetTime() >= deadline) co_return ShardBatch{};
    co_await runtime.WaitUntil(state_changed_, deadline);
  }
}

bool FeedReader::IsAtEnd() const {
  return options_.should_stop_at_end && !has_unexamined_reply_ &&
         std::ranges::none_of(shards_, [&](const Shard& shard) {
           return shard.is_fetching || IsDeliverable(shard);
         });
}

bool FeedReader::IsSelected(uint32_t shard_index) const {
  return options_.shard_id ? *options_.shard_id == ShardId{shard_index}
                           : shard_index % options_.worker_count == options_.worker_index;
}

bool FeedReader::IsNeeded(const Shard& shard, uint64_t record) const {
  return !options_.should_stop_at_end ||
         record <= std::max(shard.end_record.value_or(UINT64_MAX), shard.required_record);
}

bool FeedReader::AreDependenciesMet(const pb::FeedRecord& record) const {
  return options_.shard_id || std::ranges::all_of(record.dependencies(), [&](auto& dependency) {
           return dependency.shard() < shards_.size() &&
                  dependency.record() <= shards_[dependency.shard()].cursor;
         });
}

bool FeedReader::IsDeliverable(const Shard& shard) const {
  if (shard.is_start_unacknowledged) return true;
  return !shard.fetched || (!shard.fetched->records.empty() && IsNeeded(shard, shard.cursor + 1) &&
                            AreDependenciesMet(*shard.fetched->records.front()));
}

// Raises required_record to the dependencies of each shard's next record, transitively.
void FeedReader::RequireDependencies() {
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (const Shard& shard : shards_) {
      if (!shard.fetched || shard.fetched->records.empty() || !IsNeeded(shard, shard.cursor + 1)) {
        continue;
      }
      for (const auto& dependency : shard.fetched->records.front()->dependencies()) {
        if (dependency.shard() < shards_.size() &&
            shards_[dependency.shard()].required_record < dependency.record()) {
          shards_[dependency.shard()].required_record = dependency.record();
          has_changed = true;
        }
      }
    }
  }
}

void FeedReader::AddShards() {
  for (uint32_t index = shards_.size(); index < client_.shard_count(); ++index) {
    // An added shard's cursor would hide the records that another process has acknowledged.
    const uint64_t start_record =
        index < options_.start_records.size() ? options_.start_records[index] : 1;
    shards_.push_back({.consumer = FeedConsumer(client_, name_, ShardId{index}, start_record)});
    if (!IsSelected(index)) continue;
    shards_.back().cursor = shards_.back().consumer.cursor();
    if (options_.should_hold_leases) lease_tasks_.Spawn(client_.HoldLease(name_, ShardId{index}));
  }
}

// Acquires the leases of added shards between the calls of ReadBatch too.
Task<> FeedReader::RunShardDiscovery() {
  while (true) {
    co_await state_changed_.Wait();
    AddShards();
  }
}

void FeedReader::StartFetches() {
  has_unexamined_reply_ = false;
  AddShards();
  RequireDependencies();
  for (uint32_t index = 0; index < shards_.size(); ++index) {
    Shard& shard = shards_[index];
    if (shard.is_fetching || !shard.fetched || !shard.fetched->records.empty()) continue;
    if (IsSelected(index)) {
      if (IsNeeded(shard, shard.cursor + 1))
        fetches_.Spawn(RunFetch(shard, FetchBatch(ShardId{index})));
    } else if (shard.cursor < shard.required_record && !options_.shard_id &&
               (!options_.should_stop_at_end || !shard.end_record)) {
      fetches_.Spawn(RunFetch(shard, FetchAcknowledgedRecord(ShardId{index})));
    }
  }
}

Task<> FeedReader::RunFetch(Shard& shard, Task<Result<FeedBatch>> fetch) {
  shard.is_fetching = true;
  shard.fetched = co_await fetch;
  shard.is_fetching = false;
  has_unexamined_reply_ = true;
  state_changed_.NotifyAll();
}

Task<Result<FeedBatch>> FeedReader::FetchBatch(ShardId shard_id) {
  Shard& shard = shards_[ToInteger(shard_id)];
  if (options_.worker_count > 1 && !shard.end_record && shard.cursor > 0) {
    CO_ASSIGN_OR_RETURN(const pb::FeedStatus status, co_await client_.GetShardStatus(shard_id));
    CO_ASSIGN_OR_RETURN(const uint64_t acknowledged_record, FindAcknowledgedRecord(status));
    shard.is_start_unacknowledged =
        acknowledged_record < shard.cursor && shard.cursor <= status.last_record();
  }
  // The first reply has the cursor, which a record of another shard may be waiting for.
  const bool should_wait = shard.end_record && !options_.should_stop_at_end;
  FeedBatch& batch = shard.unresolved;
  if (!batch.records.empty()) {
    shard.cursor = batch.records.front()->record() - 1;
    co_await client_.rpc().runtime().Sleep(0s);  // ReadBatch expects no reply from StartFetches.
  }
  while (batch.records.empty()) {
    CO_ASSIGN_OR_RETURN(batch, co_await shard.consumer.ReadBatch(should_wait ? kMaxFeedWait : 0s));
    if (!shard.end_record) shard.end_record = batch.last_record;
    shard.cursor =
        batch.records.empty() ? shard.consumer.cursor() : batch.records.front()->record() - 1;
    if (!should_wait) break;
  }
  if (options_.should_add_paths || options_.filter.has_subtree()) {
    std::vector<pb::FeedRecord*> records = batch.records;
    std::erase_if(records, [&](auto* record) { return !options_.filter.MatchesType(*record); });
    CO_ASSIGN_OR_RETURN(
        const pb::FeedRecord* end_record,
        co_await paths_.AddPaths(std::move(records), batch.reply_time, kMaxBatchPathBytes));
    if (end_record != nullptr) co_return TakeRecordsBefore(end_record, batch);
  }
  co_return std::exchange(batch, {});
}

// Updates the cursor of another worker's shard, and returns no records.
Task<Result<FeedBatch>> FeedReader::FetchAcknowledgedRecord(ShardId shard_id) {
  Shard& shard = shards_[ToInteger(shard_id)];
  if (shard.end_record) co_await client_.rpc().runtime().Sleep(kAcknowledgementPollInterval);
  CO_ASSIGN_OR_RETURN(const pb::FeedStatus status, co_await client_.GetShardStatus(shard_id));
  shard.end_record = status.last_record();
  CO_ASSIGN_OR_RETURN(shard.cursor, FindAcknowledgedRecord(status));
  co_return FeedBatch{};
}

Result<uint64_t> FeedReader::FindAcknowledgedRecord(const pb::FeedStatus& status) const {
  const auto cursor = std::ranges::find(status.cursors(), name_, &pb::FeedCursor::consumer_name);
  if (cursor == status.cursors().end()) return MakeUnknownConsumerError(name_);
  return cursor->acknowledged_record();
}

std::optional<ShardId> FeedReader::ChooseShard() {
  for (size_t offset = 0; offset < shards_.size(); ++offset) {
    const uint32_t index = (next_shard_index_ + offset) % shards_.size();
    if (options_.should_stop_at_end && shards_[index].is_fetching) break;
    if (!IsDeliverable(shards_[index])) continue;
    if (!options_.should_stop_at_end) next_shard_index_ = index + 1;
    return ShardId{index};
  }
  return std::nullopt;
}

Result<ShardBatch> FeedReader::TakeBatch(ShardId shard_id) {
  Shard& shard = shards_[ToInteger(shard_id)];
  if (shard.fetched && std::exchange(shard.is_start_unacknowledged, false))
    return ShardBatch{{}, shard_id, shard.cursor};
  ASSIGN_OR_RETURN(FeedBatch batch, std::exchange(shard.fetched, {}));
  const auto end = std::ranges::find_if(batch.records, [&](const pb::FeedRecord* record) {
    return !IsNeeded(shard, record->record()) || !AreDependenciesMet(*record);
  });
  const uint64_t last_record = (*std::prev(end))->record();
  shard.cursor = last_record;
  if (end != batch.records.end()) {
    shard.cursor = (*end)->record() - 1;  // Covers the gap before a ROLLBACK record.
    shard.fetched = batch;
    shard.fetched->records.assign(end, batch.records.end());
    batch.records.erase(end, batch.records.end());
  }
  for (pb::FeedRecord* record : batch.records) options_.filter.SelectSubtreePath(*record);
  std::erase_if(batch.records, [&](const pb::FeedRecord* record) {
    if (record->type() == pb::FeedRecord::ROLLBACK) return false;
    return !options_.filter.MatchesType(*record) || !options_.filter.MatchesSubtree(*record);
  });
  return ShardBatch{std::move(batch), shard_id, last_record};
}

}  // namespace epochfs
