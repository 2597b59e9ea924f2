#include "feed/feed_reader.h"

namespace epochfs {

FeedReader::FeedReader(Runtime& runtime, FeedClient& client, const std::string& name,
                       std::span<const uint64_t> cursors)
    : runtime_(runtime) {
  for (uint32_t index = 0; index < cursors.size(); ++index) {
    const uint64_t start_record =
        cursors[index] == 0 ? 0 : std::min(cursors[index], UINT64_MAX - 1) + 1;
    consumers_.emplace_back(client, name, ShardId{index}, start_record);
    fetches_.Spawn(FetchBatch(ShardId{index}));
  }
}

Task<Result<ShardBatch>> FeedReader::ReadBatch(Duration max_wait) {
  if (fetched_batches_.empty()) co_await RunUntil(WaitForBatch(), runtime_.Sleep(max_wait));
  if (fetched_batches_.empty()) co_return ShardBatch{};
  auto [shard_id, batch] = std::move(fetched_batches_.front());
  fetched_batches_.pop_front();
  fetches_.Spawn(FetchBatch(shard_id));
  if (!batch) co_return std::unexpected(batch.error());
  co_return ShardBatch{*std::move(batch), shard_id};
}

Task<> FeedReader::FetchBatch(ShardId shard_id) {
  Result<FeedBatch> batch;
  while (batch && batch->records.empty()) {
    batch = co_await consumers_[ToInteger(shard_id)].ReadBatch();
  }
  fetched_batches_.emplace_back(shard_id, std::move(batch));
  batch_fetched_.NotifyAll();
}

Task<> FeedReader::WaitForBatch() {
  while (fetched_batches_.empty()) co_await batch_fetched_.Wait();
}

}  // namespace epochfs
