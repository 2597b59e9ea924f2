#include "bench/consumers/checking_consumer.h"

namespace epochfs::bench {
namespace {

constexpr Duration kAcknowledgementInterval = 1s;

ObservedChange::Type GetChangeType(pb::FeedRecord::Type type) {
  using enum ObservedChange::Type;
  switch (type) {
    case pb::FeedRecord::MKDIR:
      return kMkdir;
    case pb::FeedRecord::CREATE:
      return kCreate;
    case pb::FeedRecord::WRITE:
      return kWrite;
    case pb::FeedRecord::RENAME:
      return kRename;
    case pb::FeedRecord::UNLINK:
      return kUnlink;
    case pb::FeedRecord::RMDIR:
      return kRmdir;
    default:
      return kOther;
  }
}

ObservedChange MakeObservedChange(ShardId shard_id, const pb::FeedRecord& record) {
  return {.shard_id = shard_id,
          .record_number = record.record(),
          .type = GetChangeType(record.type()),
          .inode_id = InodeId{record.inode()},
          .parent_id = InodeId{record.parent()},
          .name = record.name(),
          .new_parent_id = InodeId{record.new_parent()},
          .new_name = record.new_name(),
          .size = record.attributes().size()};
}

}  // namespace

Task<Status> CheckingConsumer::Start(ClusterAccess access) {
  co_return co_await loop_.Run([&] { return Register(access); });
}

Task<ConsumerResult> CheckingConsumer::Finish(std::span<const TaskHistory> histories) {
  co_await loop_.Run([&]() -> Task<Status> {
    if (client_ != nullptr) {
      result_.failures.Check(co_await WaitForEndOfFeed());
      followers_.Cancel();
      checker_.CheckCompleteness(histories, result_);
      result_.failures.Check(co_await client_->DeregisterConsumer(name_));
      std::ignore = co_await client_->Close();
    }
    client_.reset();
    pool_.reset();
    co_return {};
  });
  co_return std::move(result_);
}

Task<Status> CheckingConsumer::Register(const ClusterAccess& access) {
  pool_.emplace(loop_.runtime(), access.keyring);
  CO_ASSIGN_OR_RETURN(client_, co_await FeedClient::Connect(*pool_, access.map_addresses));
  CO_RETURN_IF_ERROR(co_await client_->RegisterConsumer(name_, /*is_temporary=*/true));
  CO_ASSIGN_OR_RETURN(const std::vector<pb::FeedStatus> shards, co_await client_->GetStatus());
  for (const pb::FeedStatus& shard : shards) AddShard(shard.last_record());
  followers_.Spawn(FollowFeed());
  co_return {};
}

Task<> CheckingConsumer::FollowFeed() {
  FeedReader reader(*client_, name_);
  while (true) {
    const Result<ShardBatch> batch = co_await reader.ReadBatch();
    if (!batch && IsTransientError(batch.error().code)) continue;
    delivered_.NotifyAll();
    if (!batch) {
      result_.failures.Check(std::unexpected(batch.error()));
      has_read_failed_ = true;
      co_return;
    }
    const TimePoint now = loop_.runtime().GetTime();
    for (const pb::FeedRecord* record : batch->records) {
      result_.failures.Check(checker_.CheckChange(MakeObservedChange(batch->shard_id, *record)));
      result_.lag.Record(batch->GetLag(*record, now));
    }
    while (delivered_record_numbers_.size() < client_->shard_count()) AddShard(0);
    delivered_record_numbers_[ToInteger(batch->shard_id)] = batch->cursor;
    result_.record_count += batch->records.size();
  }
}

void CheckingConsumer::AddShard(uint64_t delivered_record_number) {
  const auto shard_id = static_cast<ShardId>(delivered_record_numbers_.size());
  delivered_record_numbers_.push_back(delivered_record_number);
  followers_.Spawn(AcknowledgePeriodically(shard_id));
}

Task<> CheckingConsumer::AcknowledgePeriodically(ShardId shard_id) {
  while (true) {
    co_await loop_.runtime().Sleep(kAcknowledgementInterval);
    const Status status = co_await client_->Acknowledge(
        name_, shard_id, delivered_record_numbers_[ToInteger(shard_id)]);
    if (!status && !IsTransientError(status.error().code)) result_.failures.Check(status);
  }
}

Task<Status> CheckingConsumer::WaitForEndOfFeed() {
  CO_ASSIGN_OR_RETURN(const std::vector<pb::FeedStatus> shards, co_await client_->GetStatus());
  while (delivered_record_numbers_.size() < shards.size()) AddShard(0);
  for (size_t index = 0; index < shards.size(); ++index) {
    while (!has_read_failed_ && delivered_record_numbers_[index] < shards[index].last_record())
      co_await delivered_.Wait();
  }
  co_return {};
}

}  // namespace epochfs::bench
