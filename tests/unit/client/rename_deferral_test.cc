// A deferrable rename that would wait for a client or for another shard.
#include "support/client_files.h"
#include "support/namespace_fixture.h"

namespace epochfs {
namespace {

class RenameDeferralTest : public testing::Test {
 protected:
  RenameDeferralTest() {
    EXPECT_OK(simulator_.Run(WriteFile(renamer_, "/a/file", "content")));
    simulator_.RunFor(5s);
    EXPECT_OK(simulator_.Run(StatPath(renamer_, "/b")));
  }

  Task<Status> Rename() {
    return renamer_.Rename(caller_, source_, "file", destination_, "new", /*is_no_replace=*/false,
                           {}, /*is_deferrable=*/true);
  }

  // Expects that the rename is deferred within a second and has no effect, that the wait has none
  // either, and that the second attempt needs no wait.
  void ExpectDeferral(Duration min_wait_duration) {
    const Duration start_time = simulator_.elapsed();
    EXPECT_ERROR(simulator_.Run(Rename()), ErrorCode::kWouldBlock);
    EXPECT_LT(simulator_.elapsed() - start_time, 1s);
    EXPECT_OK(
        simulator_.Run(renamer_.WaitForRename(caller_, source_, "file", destination_, "new")));
    EXPECT_GT(simulator_.elapsed() - start_time, min_wait_duration);
    EXPECT_OK(simulator_.Run(StatPath(renamer_, "/a/file")));
    EXPECT_ERROR(simulator_.Run(StatPath(renamer_, "/b/new")), ErrorCode::kNotFound);
    EXPECT_OK(simulator_.Run(Rename()));
    EXPECT_OK(simulator_.Run(StatPath(renamer_, "/b/new")));
    fixture_.ExpectConsistency();
  }

  const Credentials caller_{};
  NamespaceFixture fixture_{/*shard_count=*/4};
  Simulator& simulator_ = fixture_.simulator();
  SimulatedCluster& cluster_ = fixture_.cluster();
  Client& renamer_ = cluster_.AddClient();
  Client& other_ = cluster_.AddClient();
  const InodeId source_ = fixture_.GetInodeId("/a");
  const InodeId destination_ = fixture_.GetInodeId("/b");
};

TEST_F(RenameDeferralTest, DeadClientHasCachedTheSource) {
  ASSERT_OK(simulator_.Run(StatPath(other_, "/a/file")));
  cluster_.CrashClient(other_);
  ExpectDeferral(/*min_wait_duration=*/8s);
}

TEST_F(RenameDeferralTest, DeadClientHasCachedTheDestinationOnAnotherShard) {
  ASSERT_NE(GetShard(source_), GetShard(destination_));
  ASSERT_FALSE(simulator_.Run(StatPath(other_, "/b/new")));
  cluster_.CrashClient(other_);
  ExpectDeferral(/*min_wait_duration=*/8s);
}

TEST_F(RenameDeferralTest, DestinationShardStopsAfterItHasPrepared) {
  bool has_stopped = false;
  simulator_.AddTracePointObserver([&](SimulatedProcess& process, std::string_view name) {
    if (name == "transaction.prepared" && !std::exchange(has_stopped, true))
      simulator_.network().Isolate(process);
  });
  const Duration start_time = simulator_.elapsed();
  EXPECT_ERROR(simulator_.Run(Rename()), ErrorCode::kWouldBlock);
  EXPECT_LT(simulator_.elapsed() - start_time, 1s);
  EXPECT_OK(simulator_.Run(renamer_.WaitForRename(caller_, source_, "file", destination_, "new")));
  EXPECT_ERROR(simulator_.Run(StatPath(renamer_, "/b/new")), ErrorCode::kNotFound);
  EXPECT_OK(simulator_.Run(Rename()));
  simulator_.network().Heal();
  fixture_.ExpectConsistency();
}

}  // namespace
}  // namespace epochfs
