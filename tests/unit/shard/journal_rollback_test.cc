#include "shard/replica/local_replica.h"
#include "support/shard_cluster_fixture.h"

namespace epochfs {
namespace {

// Returns the offset of a replica that had applied 100 bytes when the journal was cut to `offset`.
uint64_t GetOffsetAfterRollback(uint64_t offset) {
  Simulator simulator;
  ConnectionPool pool(simulator.driver(), MapServiceFixture::GetKeyring());
  MapFollower follower(RpcClient(pool), {});
  StorageClient storage(RpcClient(pool), follower);
  LocalReplica replica(storage, "/replica");
  pb::ShardImage image;
  image.set_journal_id(1);
  EXPECT_OK(simulator.Run(replica.Open({.database_bytes = kMiB})));
  EXPECT_OK(simulator.Run(replica.CatchUp(image)));
  replica.AppendBatch(Bytes::FromString(std::string(100, 'x')));
  image.add_rollback_offsets(offset);
  EXPECT_OK(simulator.Run(replica.CatchUp(image)));
  const uint64_t checked_offset = replica.position().offset();

  replica.AppendBatch(Bytes::FromString(std::string(200, 'y')));
  EXPECT_OK(simulator.Run(replica.CatchUp(image)));
  EXPECT_EQ(replica.position().offset(), checked_offset + 200) << "a rollback applies only once";
  return checked_offset;
}

TEST(JournalRollbackTest, OnlyAReplicaWithLostBatchesStartsAgain) {
  EXPECT_EQ(GetOffsetAfterRollback(99), 0);
  EXPECT_EQ(GetOffsetAfterRollback(100), 100);
}

void AddTakeover(pb::ShardImage& image, uint64_t takeover_id, uint64_t begin_offset) {
  pb::JournalTakeover& takeover = *image.add_takeovers();
  takeover.set_takeover_id(takeover_id);
  takeover.set_begin_offset(begin_offset);
}

// Returns the offset of a replica with 100 bytes of takeover 1, after it has applied an image in
// which `takeover_id` wrote up to `end_offset`.
uint64_t GetOffsetAfterTakeover(uint64_t takeover_id, uint64_t end_offset) {
  Simulator simulator;
  ConnectionPool pool(simulator.driver(), MapServiceFixture::GetKeyring());
  MapFollower follower(RpcClient(pool), {});
  StorageClient storage(RpcClient(pool), follower);
  LocalReplica replica(storage, "/replica");
  pb::ShardImage image;
  AddTakeover(image, 1, 0);
  EXPECT_OK(simulator.Run(replica.Open({.database_bytes = kMiB})));
  EXPECT_OK(simulator.Run(replica.CatchUp(image)));
  replica.AppendBatch(Bytes::FromString(std::string(100, 'x')));
  image.clear_takeovers();
  AddTakeover(image, takeover_id, 0);
  AddTakeover(image, 3, end_offset);
  EXPECT_OK(simulator.Run(replica.CatchUp(image)));
  return replica.position().offset();
}

TEST(JournalRollbackTest, OnlyAReplicaWithDivergentBatchesIsReplaced) {
  EXPECT_EQ(GetOffsetAfterTakeover(1, 100), 100);
  EXPECT_EQ(GetOffsetAfterTakeover(1, 101), 100);
  EXPECT_EQ(GetOffsetAfterTakeover(1, 99), 0);
  EXPECT_EQ(GetOffsetAfterTakeover(2, 100), 0);
}

}  // namespace
}  // namespace epochfs
