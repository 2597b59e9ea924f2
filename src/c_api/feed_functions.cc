// The C API's functions on the change feed.
#include <mutex>

#include "c_api/call_executor.h"
#include "config/cluster_config.h"
#include "epochfs/epochfs.h"
#include "feed/feed_json.h"
#include "feed/feed_reader.h"
#include "runtime/system/fork_lock.h"

struct epochfs_feed {
  epochfs::c_api::CallExecutor executor;
  uint32_t shard_count = 0;
  std::unique_ptr<epochfs::ConnectionPool> pool;
  std::unique_ptr<epochfs::FeedClient> core;
};

struct epochfs_feed_reader {
  epochfs::c_api::CallExecutor& executor;
  epochfs::FeedReader core;
  mutable std::mutex batch_mutex;  // Guards the next two fields.
  epochfs::ShardId batch_shard_id{};
  uint64_t batch_cursor = 0;
};

namespace epochfs::c_api {

constexpr size_t kTypicalLineSize = 512;

extern "C" {

int epochfs_feed_connect(const char* config_path, epochfs_feed** feed) {
  const Result<ClusterAccess> access = LoadClusterAccess(config_path, Role::kConsumer);
  if (!access) return ReportError(access.error());
  auto handle = std::make_unique<epochfs_feed>();
  if (const Status status = handle->executor.StartEventLoop(); !status)
    return ToReturnValue(status);
  const Status status = handle->executor.Run([&]() -> Task<Status> {
    auto pool = std::make_unique<ConnectionPool>(handle->executor.runtime(), access->keyring);
    CO_ASSIGN_OR_RETURN(handle->core, co_await FeedClient::Connect(*pool, access->map_addresses));
    handle->pool = std::move(pool);
    handle->shard_count = handle->core->shard_count();
    co_return {};
  });
  if (status) *feed = handle.release();
  return ToReturnValue(status);
}

void epochfs_feed_disconnect(epochfs_feed* feed) {
  const std::unique_ptr<epochfs_feed> handle(feed);
  // If Close fails, the map service ends the instance later.
  std::ignore = feed->executor.Run([&]() -> Task<Status> {
    const auto pool = std::move(feed->pool);
    const auto core = std::move(feed->core);
    co_return co_await core->Close();
  });
}

int epochfs_feed_get_shard_count(epochfs_feed* feed) { return static_cast<int>(feed->shard_count); }

int epochfs_feed_get_last_records(epochfs_feed* feed, uint64_t* last_records) {
  return std::min(epochfs_feed_list_last_records(feed, last_records, feed->shard_count), 0);
}

int epochfs_feed_list_last_records(epochfs_feed* feed, uint64_t* last_records, uint32_t capacity) {
  return static_cast<int>(
      ToReturnValue(feed->executor.RunForValue<uint64_t>([&]() -> Task<Result<uint64_t>> {
        if (capacity == 0) co_return feed->core->shard_count();
        CO_ASSIGN_OR_RETURN(const auto shards, co_await feed->core->GetStatus());
        std::ranges::transform(std::span(shards).first(std::min<size_t>(shards.size(), capacity)),
                               last_records, &pb::FeedStatus::last_record);
        co_return shards.size();
      })));
}

int epochfs_feed_register(epochfs_feed* feed, const char* consumer) {
  return ToReturnValue(feed->executor.Run([&] { return feed->core->RegisterConsumer(consumer); }));
}

int epochfs_feed_deregister(epochfs_feed* feed, const char* consumer) {
  return ToReturnValue(
      feed->executor.Run([&] { return feed->core->DeregisterConsumer(consumer); }));
}

int epochfs_feed_acknowledge(epochfs_feed* feed, const char* consumer, uint32_t shard,
                             uint64_t through_record) {
  return ToReturnValue(feed->executor.Run(
      [&] { return feed->core->Acknowledge(consumer, ShardId{shard}, through_record); }));
}

int epochfs_feed_open_reader(epochfs_feed* feed, const char* consumer, const uint64_t* cursors,
                             epochfs_feed_reader** reader) {
  const epochfs_feed_reader_options options{.cursors = cursors, .cursor_count = feed->shard_count};
  return epochfs_feed_open_reader_with_options(feed, consumer, &options, reader);
}

int epochfs_feed_open_reader_with_options(epochfs_feed* feed, const char* consumer,
                                          const epochfs_feed_reader_options* options,
                                          epochfs_feed_reader** reader) {
  FeedReaderOptions reader_options{
      .start_records = MakeStartRecords(
          {options->cursors, options->cursors == nullptr ? 0 : options->cursor_count}),
      .worker_index = options->worker_index,
      .worker_count = std::max(options->worker_count, 1U),
      .should_hold_leases = true,
      .should_add_paths = options->should_add_paths != 0};
  return ToReturnValue(feed->executor.Run([&]() -> Task<Status> {
    RecordFilter& filter = reader_options.filter;
    if (options->under != nullptr) CO_RETURN_IF_ERROR(filter.SetSubtree(options->under));
    if (options->types != nullptr) CO_RETURN_IF_ERROR(filter.SetTypes(options->types));
    CO_RETURN_IF_ERROR(ValidateReaderOptions(reader_options, *feed->core));
    *reader = new epochfs_feed_reader{.executor = feed->executor,
                                      .core = FeedReader(*feed->core, consumer, reader_options)};
    co_return {};
  }));
}

void epochfs_feed_close_reader(epochfs_feed_reader* reader) {
  std::ignore = reader->executor.Run([&]() -> Task<Status> {
    delete reader;
    co_return {};
  });
}

int epochfs_feed_read_batch(epochfs_feed_reader* reader, uint32_t timeout_ms,
                            epochfs_bytes_visitor visit_records, void* context) {
  const auto batch = reader->executor.RunForValue<ShardBatch>(
      [&] { return reader->core.ReadBatch(std::chrono::milliseconds(timeout_ms)); });
  {
    const std::scoped_lock lock(reader->batch_mutex);
    reader->batch_cursor = batch ? batch->cursor : 0;
    if (!batch) return ReportError(batch.error());
    reader->batch_shard_id = batch->shard_id;
  }
  std::string lines;
  lines.reserve(batch->records.size() * kTypicalLineSize);
  {
    const ForkLockScope fork_lock(/*should_lock=*/true);  // Protobuf loads enum names lazily.
    for (const pb::FeedRecord* record : batch->records)
      AppendRecordJson(batch->shard_id, *record, lines);
  }
  if (!lines.empty())
    visit_records({.data = lines.data(), .length = lines.size(), .context = context});
  return static_cast<int>(batch->records.size());
}

uint64_t epochfs_feed_get_batch_cursor(const epochfs_feed_reader* reader, uint32_t* shard) {
  const std::scoped_lock lock(reader->batch_mutex);
  *shard = ToInteger(reader->batch_shard_id);
  return reader->batch_cursor;
}

}  // extern "C"
}  // namespace epochfs::c_api
