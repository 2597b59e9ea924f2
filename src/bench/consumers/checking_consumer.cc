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
  for (const pb::FeedStatus& shard : shards) {
    delivered_record_numbers_.push_back(shard.last_record());
  }
  for (uint32_t index = 0; index < shards.size(); ++index) {
    followers_.Spawn(FollowShard(ShardId{index}));
  }
  co_return {};
}

Task<> CheckingConsumer::FollowShard(ShardId shard_id) {
  uint64_t& delivered_record_number = delivered_record_numbers_[ToInteger(shard_id)];
  FeedConsumer consumer(*client_, name_, shard_id);
  TaskScope acknowledgements;
  acknowledgements.Spawn(AcknowledgePeriodically(consumer));
  while (true) {
    const Result<FeedBatch> batch = co_await consumer.ReadBatch();
    if (!batch && IsTransientError(batch.error().code)) continue;
    delivered_.NotifyAll();
    if (!batch) {
      result_.failures.Check(std::unexpected(batch.error()));
      delivered_record_number = UINT64_MAX;  // Nothing more is to be expected.
      co_return;
    }
    const TimePoint now = loop_.runtime().GetTime();
    for (const pb::FeedRecord* record : batch->records) {
      result_.failures.Check(checker_.CheckChange(MakeObservedChange(shard_id, *record)));
      result_.lag.Record(batch->GetLag(*record, now));
      delivered_record_number = record->record();
    }
    result_.record_count += batch->records.size();
  }
}

Task<> CheckingConsumer::AcknowledgePeriodically(FeedConsumer& consumer) {
  while (true) {
    co_await loop_.runtime().Sleep(kAcknowledgementInterval);
    const Status status = co_await consumer.AcknowledgeDelivered();
    if (!status && !IsTransientError(status.error().code)) result_.failures.Check(status);
  }
}

Task<Status> CheckingConsumer::WaitForEndOfFeed() {
  CO_ASSIGN_OR_RETURN(const std::vector<pb::FeedStatus> shards, co_await client_->GetStatus());
  for (size_t index = 0; index < delivered_record_numbers_.size(); ++index) {
    while (delivered_record_numbers_[index] < shards[index].last_record())
      co_await delivered_.Wait();
  }
  co_return {};
}

}  // namespace epochfs::bench
