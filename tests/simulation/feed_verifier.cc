#include "simulation/feed_verifier.h"

#include "feed/feed_consumer.h"
#include "feed/path_resolver.h"

namespace epochfs {
namespace {

constexpr const char* kLiveConsumerName = "live";

std::string GetSubject(const pb::FeedRecord& record) {
  if (record.type() == pb::FeedRecord::XATTR) return record.xattr_value();
  if (record.type() != pb::FeedRecord::SETATTR) return record.name();
  return fmt::format("{}:{}", record.inode(), record.attributes().size());
}

// Expects that each name change has a path, also while other shards' records are acknowledged.
Task<> ExpectPaths(PathResolver& resolver, const FeedBatch& batch) {
  Result<pb::FeedRecord*> status;
  do {
    status = co_await resolver.AddPaths(batch.records, batch.reply_time);
  } while (!status && IsTransientError(status.error().code));
  CO_ASSERT_OK(status);
  for (pb::FeedRecord* record : batch.records) {
    EXPECT_TRUE(record->path().ends_with(record->name())) << record->ShortDebugString();
    EXPECT_TRUE(record->new_path().ends_with(record->new_name())) << record->ShortDebugString();
    record->clear_path();
    record->clear_new_path();
  }
}

}  // namespace

FeedVerifier::FeedVerifier(NamespaceFixture& fixture)
    : fixture_(fixture),
      process_(fixture.simulator().AddProcess("consumer")),
      feeds_(fixture.ReadFeeds()) {
  for (const char* name : {kLiveConsumerName, NamespaceFixture::kConsumerName})
    EXPECT_OK(
        fixture.simulator().Run(fixture.feed_client().AssignConsumer(name, "shared-consumer")));
  AddCursors(feeds_.size());
  process_.Start([this](Runtime& runtime) { return RunConsumers(runtime); });
}

void FeedVerifier::AddCursors(size_t shard_count) {
  feeds_.resize(std::max(feeds_.size(), shard_count));
  for (uint32_t shard = cursors_.size() / 2; shard < shard_count; ++shard) {
    cursors_.push_back({kLiveConsumerName, ShardId{shard}, 500ms, feeds_[shard].size() + 1});
    cursors_.push_back({NamespaceFixture::kConsumerName, ShardId{shard}, 60s});
  }
}

const ShardFeeds& FeedVerifier::VerifyFeeds() {
  AddCursors(fixture_.cluster().map().shard_count());
  Simulator& simulator = fixture_.simulator();
  simulator.RunFor(1s);  // Participants commit after the client has its reply.
  for (Cursor& cursor : cursors_) cursor.max_delay = 1ms;
  process_.Restart();
  simulator.Run([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto statuses, co_await fixture_.feed_client().GetStatus());
    CO_ASSERT_TRUE(co_await simulator.WaitUntil([&] {
      return std::ranges::all_of(cursors_, [&](const Cursor& cursor) {
        return cursor.next_record > statuses[ToInteger(cursor.shard_id)].last_record();
      });
    }));
  });

  std::map<std::pair<pb::FeedRecord::Type, std::string>, int> counts;
  for (const auto& feed : feeds_) {
    for (const pb::FeedRecord& record : feed) ++counts[{record.type(), GetSubject(record)}];
  }
  for (const auto& [key, expected] : expected_counts_) {
    EXPECT_TRUE(expected.min <= counts[key] && counts[key] <= expected.max) << fmt::format(
        "type={} subject={} has record_count={}; expected {} to {}",
        pb::FeedRecord::Type_Name(key.first), key.second, counts[key], expected.min, expected.max);
  }
  return feeds_;
}

Task<> FeedVerifier::RunConsumers(Runtime& runtime) {
  ConnectionPool pool(runtime, MapServiceFixture::GetKeyring(Role::kConsumer));
  auto client = co_await FeedClient::Connect(pool, fixture_.cluster().addresses());
  while (!client) {
    CO_ASSERT_TRUE(IsTransientError(client.error().code));
    client = co_await FeedClient::Connect(pool, fixture_.cluster().addresses());
  }
  TaskScope tasks;
  for (size_t index = 0;; co_await (*client)->map_follower().history().epoch_advanced().Wait()) {
    const size_t shard_count = (*client)->shard_count();
    AddCursors(shard_count);
    while (index < 2 * shard_count) tasks.Spawn(FollowShard(**client, cursors_[index++]));
  }
}

Task<> FeedVerifier::FollowShard(FeedClient& client, Cursor& cursor) {
  FeedConsumer consumer(client, cursor.consumer_name, cursor.shard_id, cursor.next_record);
  PathResolver resolver(client);
  RandomSource& random = fixture_.simulator().random();
  while (true) {
    co_await process_.Sleep(random.DrawDuration({0s, cursor.max_delay}));
    const Result<FeedBatch> batch = co_await consumer.ReadBatch();
    if (!batch && IsTransientError(batch.error().code)) continue;
    CO_ASSERT_OK(batch);
    co_await ExpectPaths(resolver, *batch);
    for (const pb::FeedRecord* record : batch->records) ApplyRecord(cursor, *record);
    if (batch->records.empty() || random.DrawInteger(2) == 0) continue;
    const Status status = co_await consumer.AcknowledgeDelivered();
    if (!status && !IsTransientError(status.error().code)) EXPECT_OK(status);
  }
}

void FeedVerifier::ApplyRecord(Cursor& cursor, const pb::FeedRecord& record) {
  ASSERT_EQ(record.record(), cursor.next_record++) << "consumer_name=" << cursor.consumer_name;
  auto& feed = feeds_[ToInteger(cursor.shard_id)];
  if (record.record() > feed.size()) {
    feed.push_back(record);
  } else {
    EXPECT_EQ(record.SerializeAsString(), feed[record.record() - 1].SerializeAsString());
  }
}

}  // namespace epochfs
