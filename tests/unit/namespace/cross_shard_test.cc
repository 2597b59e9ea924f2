// Atomicity and concurrency of operations on several shards.
#include <gmock/gmock.h>

#include "client/paths.h"
#include "support/namespace_fixture.h"

namespace epochfs {
namespace {

// Runs `operations` at once, and returns how many succeed.
int64_t ExecuteConcurrently(NamespaceFixture& fixture,
                            const std::vector<PathOperation>& operations) {
  std::vector<Task<Status>> tasks;
  tasks.reserve(operations.size());
  for (const PathOperation& operation : operations) {
    tasks.push_back(ExecuteOperation(fixture.DrawClient(), {}, operation));
  }
  return std::ranges::count_if(fixture.simulator().Run(WaitForAll(std::move(tasks))),
                               &Status::has_value);
}

TEST(CrossShardTest, ConcurrentDirectoryMovesFormNoCycle) {
  for (const uint64_t seed : GetTestSeeds(20)) {
    NamespaceFixture fixture(/*shard_count=*/4, seed, /*client_count=*/3);
    std::vector<InodeId> parents;
    std::vector<InodeId> leaves;
    for (const std::string parent : {"/a", "/b", "/c"}) {
      fixture.ExpectSuccess({MakeDirectory(parent + "/top"), MakeDirectory("/d/leaf"),
                             RenamePath("/d/leaf", parent + "/top/leaf")});
      parents.push_back(fixture.GetInodeId(parent));
      leaves.push_back(fixture.GetInodeId(parent + "/top/leaf"));
    }
    // The moves change disjoint inodes and entries. Any two are valid, but all three form a cycle.
    const Credentials root;
    std::vector<Task<Status>> moves;
    moves.reserve(parents.size());
    for (size_t index = 0; index < parents.size(); ++index) {
      moves.push_back(fixture.clients()[index]->Rename(root, parents[index], "top",
                                                       leaves[(index + 1) % leaves.size()], "top"));
    }
    std::vector<int> errnos;
    for (const Status& status : fixture.simulator().Run(WaitForAll(std::move(moves)), 1s)) {
      errnos.push_back(status ? 0 : ToErrno(status.error().code));
    }
    EXPECT_THAT(errnos, testing::UnorderedElementsAre(0, 0, EINVAL));
    fixture.ExpectConsistency();
  }
}

TEST(CrossShardTest, RenamesInOppositeDirectionsDoNotDeadlock) {
  for (const uint64_t seed : GetTestSeeds(20)) {
    NamespaceFixture fixture(/*shard_count=*/2, seed);
    fixture.ExpectSuccess({MakeFile("/a/file"), MakeFile("/b/file")});
    const Duration start_time = fixture.simulator().elapsed();
    EXPECT_EQ(ExecuteConcurrently(
                  fixture, {RenamePath("/a/file", "/b/file"), RenamePath("/b/file", "/a/file")}),
              2);
    EXPECT_LT(fixture.simulator().elapsed() - start_time, 100ms);
    EXPECT_EQ(fixture.TakeSnapshot().size(), 6);
  }
}

TEST(CrossShardTest, SequentialRenamesTakeTwoJournalBatchesEach) {
  constexpr uint64_t kFileCount = 50;
  NamespaceFixture fixture(/*shard_count=*/2, /*seed=*/1, /*client_count=*/1);
  for (uint64_t index = 0; index < kFileCount; ++index) {
    fixture.ExpectSuccess({MakeFile(fmt::format("/a/{}", index))});
  }
  const auto get_batch_count = [&] {
    return fixture.simulator().GetTracePointCount("shard.batch_acknowledged");
  };
  const uint64_t initial_batch_count = get_batch_count();
  for (uint64_t index = 0; index < kFileCount; ++index) {
    fixture.ExpectSuccess({RenamePath(fmt::format("/a/{}", index), fmt::format("/b/{}", index))});
  }
  // The margin is for the renewals of leases.
  EXPECT_LE(get_batch_count() - initial_batch_count, 2 * kFileCount + 10);
  fixture.ExpectConsistency();
}

TEST(CrossShardTest, OperationsOnDifferentNamesOfOneDirectoryOverlap) {
  constexpr int kOperationCount = 400;
  NamespaceFixture fixture(/*shard_count=*/4);
  std::vector<PathOperation> creations;
  std::vector<PathOperation> moves;
  for (int index = 0; index < kOperationCount; ++index) {
    creations.push_back(MakeDirectory(fmt::format("/a/{}", index)));
    moves.push_back(RenamePath(creations.back().path, fmt::format("/b/{}", index)));
  }
  for (const auto& operations : {creations, moves}) {
    const Duration start_time = fixture.simulator().elapsed();
    EXPECT_EQ(ExecuteConcurrently(fixture, operations), kOperationCount);
    // One two-phase commit takes more than 1 ms of virtual time.
    EXPECT_LT(fixture.simulator().elapsed() - start_time, 40ms);
  }
  fixture.ExpectConsistency();
}

struct CrashCase {
  std::string step;
  bool is_coordinator_crashed = false;
  bool is_participant_crashed = false;
};

// Reads one random part of the rename below at a time, until all parts show it. Once any part has
// shown it, every part must.
Task<> ObserveRename(NamespaceFixture& fixture, uint64_t moved_inode) {
  for (int renamed_count = 0; renamed_count < 20;) {
    const std::array paths = {"/a/source", "/b/destination", "/d/replaced"};
    const uint64_t index = fixture.simulator().random().DrawInteger(paths.size());
    const auto attributes = co_await ResolvePath(fixture.DrawClient(), {}, paths[index]);
    bool is_renamed = index == 0 && HasErrorCode(attributes, ErrorCode::kNotFound);
    if (!is_renamed) CO_ASSERT_OK(attributes);
    if (index == 1) is_renamed = attributes->inode() == moved_inode;
    if (index == 2) is_renamed = attributes->link_count() == 1;
    EXPECT_TRUE(is_renamed || renamed_count == 0) << paths[index] << " is stale";
    if (is_renamed) ++renamed_count;
    co_await fixture.simulator().driver().Sleep(200us);
  }
}

void CrashDuringRename(NamespaceFixture& fixture, const CrashCase& crash) {
  fixture.ExpectSuccess({MakeFile("/c/moved"), LinkPath("/c/moved", "/a/source"),
                         MakeFile("/d/replaced"), LinkPath("/d/replaced", "/b/destination")});
  Simulator& simulator = fixture.simulator();
  simulator.RunFor(1s);
  const auto targets = std::make_shared<std::vector<SimulatedProcess*>>();
  const auto add_target = [&](const std::string& path) {
    targets->push_back(&fixture.cluster().GetActiveServer(GetShard(fixture.GetInodeId(path))));
  };
  if (crash.is_coordinator_crashed) add_target("/a");
  if (crash.is_participant_crashed) add_target("/b");
  simulator.AddTracePointObserver(
      [targets, step = "transaction." + crash.step](auto&, std::string_view name) {
        if (name != step) return;
        for (SimulatedProcess* target : std::exchange(*targets, {})) target->Crash();
      });

  const uint64_t moved_inode = fixture.GetAttributes("/a/source").inode();
  TaskScope observers;
  for (int count = 0; count < 4; ++count) observers.Spawn(ObserveRename(fixture, moved_inode));
  fixture.ExpectSuccess({RenamePath("/a/source", "/b/destination")});
  simulator.Run(observers.Join());
  fixture.ExpectConsistency();
  EXPECT_TRUE(targets->empty()) << "the step was not reached";
}

// Returns the types of the records of the renames that shard 0 decided, in shard order.
std::vector<pb::FeedRecord::Type> ListRenameRecordTypes(const ShardFeeds& feeds) {
  std::set<uint64_t> transactions;
  std::vector<pb::FeedRecord::Type> types;
  for (const auto& feed : feeds) {
    for (const pb::FeedRecord& record : feed) {
      if (record.type() == pb::FeedRecord::RENAME) transactions.insert(record.transaction());
      if (transactions.contains(record.transaction())) types.push_back(record.type());
    }
  }
  return types;
}

TEST(CrossShardTest, RenameOnFourShardsIsAtomicDespiteACrashAtEachStep) {
  Simulator::TracePointCounts totals;
  for (const char* step : {"begun", "preparing", "prepared", "deciding", "decided", "committing",
                           "finished", "confirmed"}) {
    for (const CrashCase& crash :
         {CrashCase{step, true, false}, {step, false, true}, {step, true, true}}) {
      for (const uint64_t seed : GetTestSeeds(2)) {
        SCOPED_TRACE(fmt::format("step={} is_coordinator_crashed={} is_participant_crashed={}",
                                 step, crash.is_coordinator_crashed, crash.is_participant_crashed));
        NamespaceFixture fixture(/*shard_count=*/4, seed, /*client_count=*/3);
        CrashDuringRename(fixture, crash);
        EXPECT_THAT(
            ListRenameRecordTypes(fixture.ReadFeeds()),
            testing::ElementsAre(pb::FeedRecord::RENAME, pb::FeedRecord::ENTRY_ADD,
                                 pb::FeedRecord::INODE_UPDATE, pb::FeedRecord::INODE_UPDATE));
        for (const auto& [name, count] : fixture.simulator().trace_point_counts())
          totals[name] += count;
      }
    }
  }
  EXPECT_GT(totals["transaction.locks_restored"], 0);
  EXPECT_GT(totals["transaction.decision_restored"], 0);
  EXPECT_GT(totals["transaction.aborting"], 0);
}

}  // namespace
}  // namespace epochfs
