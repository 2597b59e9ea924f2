#include "feed/feed_consumer.h"

#include <algorithm>

#include "feed/feed_block.h"

namespace epochfs {
namespace {

// A consumer at the end of the feed polls no more often, so that the shard sends one reply for many
// journal entries.
constexpr Duration kMinPollInterval = 20ms;

}  // namespace

Task<Result<FeedBatch>> FeedConsumer::ReadBatch(Duration max_wait) {
  if (fetched_blocks_.empty()) {
    CO_ASSIGN_OR_RETURN(const Bytes live_records, co_await FetchRecords(max_wait));
    if (fetched_blocks_.empty()) co_return ParseBatch(live_records);
  }
  const auto& [block, compressed] = fetched_blocks_.front();
  CO_ASSIGN_OR_RETURN(const Bytes archived_records, DecompressFeedBlock(block, compressed));
  CO_ASSIGN_OR_RETURN(FeedBatch batch, ParseBatch(archived_records));
  fetched_blocks_.pop_front();
  co_return batch;
}

Task<Status> FeedConsumer::AcknowledgeDelivered() {
  return client_.Acknowledge(name_, shard_id_, cursor());
}

// Returns the records that the shard sent, or fills fetched_blocks_.
Task<Result<Bytes>> FeedConsumer::FetchRecords(Duration max_wait) {
  Runtime& runtime = client_.rpc_.runtime();
  if (max_wait > 0s && next_record_ > last_record_) {
    co_await runtime.Sleep(std::max<Duration>(next_poll_time_ - runtime.GetTime(), 0s));
  }
  pb::ReadFeedRequest request;
  request.set_shard_id(ToInteger(shard_id_));
  request.set_consumer_name(name_);
  request.set_start_record(next_record_);
  request.set_max_wait_ms(std::clamp<Duration>(max_wait, 0s, kMaxFeedWait) / 1ms);
  Bytes payload;
  const TimePoint request_time = runtime.GetTime();
  CO_ASSIGN_OR_RETURN(const auto response, co_await client_.ReadFeed(request, &payload));
  reply_time_ = runtime.GetTime();
  next_poll_time_ = request_time + kMinPollInterval;
  shard_clock_origin_ = request_time - Duration(response.arrival_time_ns());
  next_record_ = response.start_record();
  last_record_ = response.last_record();
  CO_RETURN_IF_ERROR(co_await FetchBlocks(response));
  co_return payload;
}

Task<Status> FeedConsumer::FetchBlocks(const pb::ReadFeedResponse& response) {
  co_await client_.map_follower_.WaitForEpoch(Epoch{response.barrier_epoch()});
  std::vector<Task<Result<Bytes>>> reads;
  for (const pb::FeedBlock& block : response.blocks()) {
    reads.push_back(ReadFeedBlock(client_.storage_, block));
  }
  std::vector<Result<Bytes>> results = co_await WaitForAll(std::move(reads));
  const auto missing_count =
      std::ranges::find_if_not(
          results,
          [](const Result<Bytes>& result) { return HasErrorCode(result, ErrorCode::kNotFound); }) -
      results.begin();
  if (missing_count > 0) {
    co_return MakeError(ErrorCode::kOutOfRange,
                        "record={0} of shard={1} is not retained: {2}; to skip lost records: "
                        "`epochfs feed ack {3} --shard {1} --through {4}`",
                        next_record_, shard_id_, results.front().error().message, name_,
                        response.blocks(static_cast<int>(missing_count) - 1).last_record());
  }
  // The blocks before a lost one are delivered first.
  if (!results.empty()) CO_RETURN_IF_ERROR(results.front());
  for (int index = 0; index < response.blocks_size() && results[index]; ++index) {
    fetched_blocks_.emplace_back(response.blocks(index), *std::move(results[index]));
  }
  co_return Status{};
}

Result<FeedBatch> FeedConsumer::ParseBatch(const Bytes& serialized_batch) {
  FeedBatch batch{.last_record = last_record_,
                  .shard_clock_origin = shard_clock_origin_,
                  .reply_time = reply_time_,
                  .arena = std::make_shared<google::protobuf::Arena>()};
  auto& parsed = *google::protobuf::Arena::CreateMessage<pb::FeedRecordBatch>(batch.arena.get());
  if (!parsed.ParseFromArray(serialized_batch.data(), static_cast<int>(serialized_batch.size()))) {
    return MakeError(ErrorCode::kCorrupt, "malformed batch at record={} of shard={}", next_record_,
                     shard_id_);
  }
  batch.records.reserve(parsed.records_size());
  uint64_t expected_record = next_record_;
  for (pb::FeedRecord& record : *parsed.mutable_records()) {
    if (batch.records.empty() && record.record() < next_record_) continue;
    // A consumer that has read lost records continues inside the gap.
    const bool is_end_of_gap = record.type() == pb::FeedRecord::ROLLBACK &&
                               record.previous_record() < expected_record &&
                               expected_record < record.record();
    if (record.record() != expected_record && !is_end_of_gap) {
      return MakeError(ErrorCode::kCorrupt, "shard={} sent record={}; expected_record={}",
                       shard_id_, record.record(), expected_record);
    }
    batch.records.push_back(&record);
    expected_record = record.record() + 1;
  }
  next_record_ = expected_record;
  return batch;
}

}  // namespace epochfs
