// Nothing deletes an open file before its client has closed it or is blocklisted.
#include "metadata/sessions/session_table.h"
#include "unit/metadata/single_shard_fixture.h"

namespace epochfs {
namespace {

class OpenFileTest : public SingleShardFixture {
 protected:
  // Returns a read-only handle of a new file whose content is its name.
  FileHandle OpenNewFile(const std::string& name) {
    EXPECT_OK(RunTask(WriteFile(other, "/" + name, name)));
    simulator.RunFor(100ms);
    return RunTask(OpenFileHandle(opener, "/" + name, O_RDONLY)).value();
  }

  // Unlinks one open file before `opener` misses its lease and one after it, while no client can
  // be blocklisted, and expects both to stay readable.
  void ExpectFilesToOutlastTheLease(bool should_fail_over) {
    const FileHandle early_file = OpenNewFile("early");
    const FileHandle late_file = OpenNewFile("late");
    ASSERT_OK(RunTask(UnlinkPath(other, "/early")));
    opener_process.Pause();
    if (should_fail_over) FailOver();
    simulator.RunFor(3s);
    for (SimulatedProcess* map_server : cluster.processes()) map_server->Crash();
    simulator.RunFor(2 * kSessionLease);
    ASSERT_EQ(simulator.GetTracePointCount("session.lease_expired"), 1U);
    ASSERT_OK(RunTask(UnlinkPath(other, "/late")));
    simulator.RunFor(1s);

    opener_process.Resume();
    simulator.RunFor(5s);
    EXPECT_EQ(RunTask(ReadFile(opener, early_file)), "early");
    EXPECT_EQ(RunTask(ReadFile(opener, late_file)), "late");
    ExpectDeletionAtClose(early_file);
  }

  void ExpectDeletionAtClose(FileHandle file) {
    ASSERT_OK_AND_ASSIGN(const InodeId inode_id, opener.GetInodeId(file));
    EXPECT_OK(RunTask(other.GetAttributes(inode_id)));  // This does not keep the file.
    ASSERT_OK(opener.Close(file));
    simulator.RunFor(1s);
    EXPECT_ERROR(RunTask(other.GetAttributes(inode_id)), ErrorCode::kStale);
  }

  Client& opener = cluster.AddClient();
  Client& other = cluster.AddClient();
  SimulatedProcess& opener_process = cluster.GetClientProcess(opener);
};

TEST_F(OpenFileTest, MissedLeaseWithoutAnEvictionKeepsUnlinkedFiles) {
  ExpectFilesToOutlastTheLease(/*should_fail_over=*/false);
}

TEST_F(OpenFileTest, MissedReconnectWindowWithoutAnEvictionKeepsUnlinkedFiles) {
  ExpectFilesToOutlastTheLease(/*should_fail_over=*/true);
}

TEST_F(OpenFileTest, SecondMissedLeaseKeepsFilesThatAreNewerThanTheFirst) {
  const FileHandle old_file = OpenNewFile("old");
  Client& idle_client = cluster.AddClient();
  ASSERT_OK(RunTask(WriteFile(idle_client, "/session", "x")));
  simulator.RunFor(1s);
  for (SimulatedProcess* map_server : cluster.processes()) map_server->Crash();
  cluster.GetClientProcess(idle_client).Pause();
  simulator.RunFor(2 * kSessionLease);
  const FileHandle new_file = OpenNewFile("new");
  ASSERT_OK(RunTask(UnlinkPath(other, "/new")));
  opener_process.Pause();
  simulator.RunFor(2 * kSessionLease);
  ASSERT_EQ(simulator.GetTracePointCount("session.lease_expired"), 2U);

  opener_process.Resume();
  simulator.RunFor(5s);
  EXPECT_EQ(RunTask(ReadFile(opener, old_file)), "old");
  EXPECT_EQ(RunTask(ReadFile(opener, new_file)), "new");
}

TEST_F(OpenFileTest, SessionWithOnlyAQueryEndsByEvictionAfterAFailover) {
  ASSERT_OK(RunTask(WriteFile(other, "/a", "x")));
  RawSession& reader = AddRawSession();
  ASSERT_OK(reader.Call(methods::kLookup, MakeLookupRequest("a")));
  FailOver();
  simulator.RunFor(30s);
  EXPECT_TRUE(IsBlocklisted(reader.instance_id()));
}

TEST_F(OpenFileTest, CreatedFileSurvivesAReleaseThatPrecedesTheResponse) {
  RawSession& creator = AddPollingSession();
  pb::CreateRequest request = MakeCreateRequest("a", /*should_open_stream=*/false);
  ASSERT_OK_AND_ASSIGN(const auto file, creator.Mutate(methods::kCreate, request));
  const auto removal = StartTask(UnlinkPath(other, "/a"));
  for (size_t released_count = 0; !removal->has_value(); simulator.RunFor(10ms)) {
    while (released_count < creator.revocations().size())
      ASSERT_OK(ReleaseGrant(creator, pb::Revocation(creator.revocations()[released_count++])));
  }
  ASSERT_OK(**removal);
  simulator.RunFor(1s);
  EXPECT_OK(RunTask(other.GetAttributes(InodeId{file.entry().inode()})));
}

TEST_F(OpenFileTest, RepeatedOpenReportsTheGrantOfItsLostResponse) {
  // Beside a shared stream, an open gets CAPABILITY_OPEN instead of CAPABILITY_READ.
  ASSERT_OK_AND_ASSIGN(const FileHandle written, WriteWithoutClosing(other, "a", "x"));
  ASSERT_OK_AND_ASSIGN(const pb::Attributes attributes, RunTask(StatPath(opener, "/a")));
  const InodeId inode_id{attributes.inode()};
  ASSERT_OK(RunTask(other.Write(written, 0, Bytes::Copy("y"))));
  SimulatedProcess& server = cluster.GetActiveServer(ShardId{0});
  simulator.network().Block(server, opener_process);
  const auto opening = StartTask(opener.Open(GetSuperuser(), inode_id, O_RDONLY));
  simulator.RunFor(100ms);
  ASSERT_OK(other.Close(written));
  simulator.RunFor(100ms);
  ASSERT_FALSE(opening->has_value());
  simulator.network().ResetConnections(opener_process);
  simulator.network().Heal();

  ASSERT_OK_AND_ASSIGN(const OpenedFile file, WaitForResult(opening));
  ASSERT_OK(opener.Close(file.handle));
  ASSERT_OK(RunTask(UnlinkPath(other, "/a")));
  simulator.RunFor(5s);
  EXPECT_ERROR(RunTask(other.GetAttributes(inode_id)), ErrorCode::kStale);
}

TEST_F(OpenFileTest, CreatedFileSurvivesAnUnlinkBeforeItsResponseIsReplayed) {
  ASSERT_OK(RunTask(WriteFile(opener, "/session", "x")));
  simulator.RunFor(1s);
  simulator.network().Block(cluster.GetActiveServer(ShardId{0}), opener_process);
  const auto creation = StartTask(opener.Create(GetSuperuser(), kRootInodeId, "a", 0644, O_RDONLY));
  simulator.RunFor(100ms);
  opener_process.Pause();
  FailOver();
  const auto removal = StartTask(UnlinkPath(other, "/a"));
  simulator.RunFor(3s);
  simulator.network().Heal();
  opener_process.Resume();

  ASSERT_OK(WaitForResult(removal));
  ASSERT_OK_AND_ASSIGN(const OpenedFile file, WaitForResult(creation));
  EXPECT_EQ(simulator.GetTracePointCount("request.replayed"), 1U);
  simulator.RunFor(1s);
  EXPECT_EQ(RunTask(ReadFile(opener, file.handle)), "");
  ExpectDeletionAtClose(file.handle);
}

}  // namespace
}  // namespace epochfs
