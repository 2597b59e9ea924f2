#include "metadata/sessions/session_table.h"
#include "unit/metadata/single_shard_fixture.h"

namespace epochfs {
namespace {

using EvictionTest = SingleShardFixture;

TEST_F(EvictionTest, DeadWritersFileIsRecoveredAndRegrantedWithTheBlocklistBarrier) {
  Client& writer = cluster.AddClient();
  Client& reader = cluster.AddClient();
  const InstanceId writer_id = writer.instance_id();
  const auto blocklist_epoch = std::make_shared<Epoch>();
  simulator.AddAuditObserver([=](const SimulatedProcess&, const AuditEvent& event) {
    if (event.type == AuditEventType::kBlocklisted && event.instance_id == writer_id) {
      *blocklist_epoch = event.epoch;
    }
  });
  ASSERT_OK(WriteWithoutClosing(writer, "a", "acknowledged"));
  cluster.CrashClient(writer);
  const Duration crash_time = simulator.elapsed();

  EXPECT_EQ(RunTask(ReadFile(reader, "/a")), "acknowledged");
  EXPECT_GT(simulator.elapsed() - crash_time, kSessionLease);
  EXPECT_LT(simulator.elapsed() - crash_time, 15s);
  ASSERT_OK_AND_ASSIGN(const auto found,
                       AddRawSession().Call(methods::kLookup, MakeLookupRequest("a")));
  ASSERT_NE(*blocklist_epoch, Epoch{});
  EXPECT_GE(Epoch{found.entry().state().grants(0).barrier_epoch()}, *blocklist_epoch);
  EXPECT_LT(Epoch{found.entry().grant().barrier_epoch()}, *blocklist_epoch);
}

TEST_F(EvictionTest, TakeoverResumesAnEvictionAtEachStep) {
  Client& reader = cluster.AddClient();
  for (const std::string step :
       {"eviction.started", "stream.recovery_fenced", "eviction.stream_recovered"}) {
    Client& writer = cluster.AddClient();
    ASSERT_OK(WriteWithoutClosing(writer, step, "acknowledged"));
    cluster.CrashClient(writer);
    SimulatedProcess& server = cluster.GetActiveServer(ShardId{0});
    server.CrashAtTracePoint(step);
    EXPECT_EQ(RunTask(ReadFile(reader, "/" + step)), "acknowledged") << step;
    EXPECT_FALSE(server.is_running()) << step;
    server.Restart();
  }
}

TEST_F(EvictionTest, RecoveryCopiesATailWhoseReplicaIsDown) {
  Client& writer = cluster.AddClient();
  Client& reader = cluster.AddClient();
  ASSERT_OK_AND_ASSIGN(const FileHandle file, WriteWithoutClosing(writer, "a", "acknowledged"));
  ASSERT_OK_AND_ASSIGN(const auto extents, RunTask(writer.ListExtents(file)));
  cluster.CrashClient(writer);
  cluster.GetMembers(GroupId{extents.at(0).group_id()})[0]->Crash();

  EXPECT_EQ(RunTask(ReadFile(reader, "/a")), "acknowledged");
  const std::set<uint64_t> original_ids{extents[0].segment_id()};
  EXPECT_EQ(FindUnreferencedSegments(original_ids), original_ids);
}

TEST_F(EvictionTest, BlocklistedHolderBlocksUntilItsLeaseEndsOrItConfirms) {
  Client& client = cluster.AddClient();
  for (const bool should_confirm : {false, true}) {
    const std::string name = should_confirm ? "confirmed" : "expired";
    const Duration start_time = simulator.elapsed();
    RawSession& holder = AddRawSession();
    ASSERT_OK(holder.Call(methods::kLookup, MakeLookupRequest(name)));
    ASSERT_OK(RunTask(cluster.client().Blocklist({holder.instance_id()})));
    const auto creation = StartTask(WriteFile(client, "/" + name, "x"));
    simulator.RunFor(1s);
    EXPECT_FALSE(creation->has_value());
    EXPECT_ERROR(holder.Call(methods::kPollSession, pb::PollSessionRequest()),
                 ErrorCode::kBlocklisted);
    EXPECT_ERROR(holder.Open(), ErrorCode::kBlocklisted);
    if (should_confirm) {
      ASSERT_OK(holder.Call(methods::kConfirmEviction, pb::ConfirmEvictionRequest()));
    }
    EXPECT_OK(WaitForResult(creation));
    EXPECT_EQ(simulator.elapsed() - start_time < kSessionLease, should_confirm);
  }
}

TEST_F(EvictionTest, RenewingClientIsEvictedOnlyIfItIgnoresARevocation) {
  Client& client = cluster.AddClient();
  RawSession& holder = AddPollingSession();
  ASSERT_OK(holder.Call(methods::kLookup, MakeLookupRequest("a")));
  simulator.RunFor(1min);
  EXPECT_FALSE(IsBlocklisted(holder.instance_id()));
  EXPECT_OK(RunTask(WriteFile(client, "/a", "x")));
  EXPECT_TRUE(IsBlocklisted(holder.instance_id()));
}

TEST_F(EvictionTest, UnusedSessionEndsWithoutBlocklisting) {
  RawSession& session = AddRawSession();
  simulator.RunFor(30s);
  EXPECT_FALSE(IsBlocklisted(session.instance_id()));
  EXPECT_ERROR(session.Call(methods::kLookup, MakeLookupRequest("a")), ErrorCode::kNoSession);
}

TEST_F(EvictionTest, FailoverEvictsOnlyClientsThatUsedTheirSession) {
  RawSession& closed = AddRawSession();
  ASSERT_OK(closed.Call(methods::kCloseSession, pb::EmptyRequest()));
  ASSERT_OK(closed.Open());  // A delayed duplicate.
  RawSession& polled = AddRawSession();
  ASSERT_OK(polled.Call(methods::kPollSession, pb::PollSessionRequest()));
  RawSession& writer = AddRawSession();
  ASSERT_OK(CreateWithStream(writer, "a"));

  FailOver();
  simulator.RunFor(30s);
  EXPECT_FALSE(IsBlocklisted(closed.instance_id()));
  EXPECT_TRUE(IsBlocklisted(polled.instance_id()));
  EXPECT_TRUE(IsBlocklisted(writer.instance_id()));
}

TEST_F(EvictionTest, WriterCannotRegisterSegmentsOnceItsEvictionStarts) {
  RawSession& writer = AddRawSession();
  ASSERT_OK_AND_ASSIGN(const auto file, CreateWithStream(writer, "a"));
  pb::AddSegmentsRequest request;
  request.set_stream_id(file.stream().stream_id());
  request.set_inode(file.entry().inode());
  request.set_segment_count(1);
  ASSERT_OK(writer.Mutate(methods::kAddSegments, request));

  ASSERT_OK(RunTask(cluster.client().Blocklist({writer.instance_id()})));
  ASSERT_TRUE(
      simulator.RunUntil([&] { return simulator.GetTracePointCount("eviction.started") > 0; }));
  EXPECT_ERROR(writer.Mutate(methods::kAddSegments, request), ErrorCode::kBlocklisted);
  EXPECT_EQ(simulator.GetTracePointCount("eviction.completed"), 0U);
}

TEST_F(EvictionTest, ReplacedServerCannotCommitItsRecoveryResult) {
  Client& writer = cluster.AddClient();
  Client& reader = cluster.AddClient();
  ASSERT_OK(WriteWithoutClosing(writer, "a", "acknowledged"));
  cluster.CrashClient(writer);
  SimulatedProcess& server = cluster.GetActiveServer(ShardId{0});
  simulator.AddTracePointObserver(
      [this, &server](SimulatedProcess& process, std::string_view name) {
        if (&process != &server || name != "eviction.stream_recovered") return;
        simulator.network().Isolate(server);  // Delays the journal write of this event.
        server.Pause();
      });
  EXPECT_EQ(RunTask(ReadFile(reader, "/a")), "acknowledged");
  ASSERT_EQ(simulator.GetTracePointCount("eviction.stream_recovered"), 2U);
  ASSERT_OK(RunTask(WriteFile(reader, "/a", "later")));

  simulator.network().Heal();
  server.Resume();
  simulator.RunFor(30s);
  FailOver();
  EXPECT_EQ(simulator.GetTracePointCount("eviction.completed"), 1U);
  EXPECT_EQ(RunTask(ReadFile(cluster.AddClient(), "/a")), "later");
}

TEST_F(EvictionTest, NoSpaceIsReturnedOnlyAfterTheCancelCommits) {
  Client& writer = cluster.AddClient();
  ASSERT_OK_AND_ASSIGN(const FileHandle file, WriteWithoutClosing(writer, "a", "first"));
  writer.map_follower().SetSuspended(true);  // The write must reach the storage nodes.
  SetDataQuota(1);
  ASSERT_TRUE(simulator.RunUntil([&] { return cluster.map().pool(PoolId::kData).is_full(); }));
  simulator.RunFor(100ms);
  const auto write = StartTask(writer.Write(file, 0, Bytes::Copy("later")));
  writer.map_follower().SetSuspended(false);
  ASSERT_TRUE(simulator.RunUntil(
      [&] { return simulator.GetTracePointCount("client.cancelling_write") > 0; }));
  simulator.network().Isolate(cluster.GetClientProcess(writer));
  simulator.RunFor(3s);
  EXPECT_FALSE(write->has_value());

  simulator.network().Heal();
  EXPECT_ERROR(WaitForResult(write), ErrorCode::kNoSpace);
  cluster.CrashClient(writer);
  EXPECT_EQ(RunTask(ReadFile(cluster.AddClient(), "/a")), "first");
}

TEST_F(EvictionTest, RecoveryOmitsACancelledWriteAndKeepsTheNextOne) {
  Client& writer = cluster.AddClient();
  ASSERT_OK_AND_ASSIGN(const FileHandle file, WriteWithoutClosing(writer, "a", "first"));
  ASSERT_OK_AND_ASSIGN(const auto extents, RunTask(writer.ListExtents(file)));
  const auto members = cluster.GetMembers(GroupId{extents.at(0).group_id()});
  simulator.RunFor(2s);  // The nodes report their usage.
  const auto applied_count = std::make_shared<int>(0);
  simulator.AddAuditObserver([=](const SimulatedProcess&, const AuditEvent& event) {
    if (event.type == AuditEventType::kAppendApplied &&
        event.object_id == extents[0].segment_id()) {
      ++*applied_count;
    }
  });
  // One replica misses the full flag, and stores the write that the others refuse.
  for (const SimulatedProcess* map_server : cluster.processes()) {
    simulator.network().Block(*map_server, *members[0]);
  }
  writer.map_follower().SetSuspended(true);
  SetDataQuota(1);
  simulator.RunFor(100ms);
  const auto write = StartTask(writer.Write(file, 0, Bytes::Copy("wrong")));
  writer.map_follower().SetSuspended(false);
  EXPECT_ERROR(WaitForResult(write), ErrorCode::kNoSpace);
  ASSERT_EQ(*applied_count, 1);

  simulator.network().Heal();
  SetDataQuota(0);
  simulator.RunFor(100ms);
  ASSERT_OK(RunTask(writer.Write(file, std::nullopt, Bytes::Copy(" and later"))));
  cluster.CrashClient(writer);
  members[1]->Crash();
  members[2]->Crash();
  EXPECT_EQ(RunTask(ReadFile(cluster.AddClient(), "/a")), "first and later");
}

TEST_F(EvictionTest, DeadWritersFileIsNotRegrantedUntilTheBlocklistEntryCommits) {
  Client& writer = cluster.AddClient();
  Client& reader = cluster.AddClient();
  ASSERT_OK(WriteWithoutClosing(writer, "a", "acknowledged"));
  cluster.etcd().SetAvailable(false);
  cluster.CrashClient(writer);
  const auto read = StartTask(ReadFile(reader, "/a"));
  simulator.RunFor(1min);
  EXPECT_FALSE(read->has_value());
  cluster.etcd().SetAvailable(true);
  EXPECT_EQ(WaitForResult(read), "acknowledged");
}

TEST_F(EvictionTest, BlocklistEntrySurvivesRestartsAndAYearOfWallTime) {
  RawSession& session = AddRawSession();
  ASSERT_OK(RunTask(cluster.client().Blocklist({session.instance_id()})));
  for (SimulatedProcess* map_server : cluster.processes()) {
    map_server->SetWallClockSkew(366 * 24h);
    map_server->Restart();
  }
  simulator.RunFor(2min);
  FailOver();
  EXPECT_ERROR(session.Open(), ErrorCode::kBlocklisted);
}

TEST_F(EvictionTest, EvictedWriterMayAnswerARevocationBeforeItsShardHasTheEpoch) {
  Client& writer = cluster.AddClient();
  Client& reader = cluster.AddClient();
  ASSERT_OK_AND_ASSIGN(const FileHandle file, WriteWithoutClosing(writer, "a", "first"));
  // The shard learns epochs only from the map service, and the clients only from the shard.
  for (const SimulatedProcess* server : cluster.metadata_servers()) {
    for (const SimulatedProcess* map_server : cluster.processes()) {
      simulator.network().Block(*map_server, *server);
    }
  }
  ASSERT_OK(RunTask(cluster.client().Blocklist({writer.instance_id()})));
  EXPECT_EQ(RunTask(ReadFile(reader, "/a")), "first");
  EXPECT_EQ(simulator.GetTracePointCount("eviction.started"), 0U);
  EXPECT_ERROR(RunTask(writer.Write(file, 0, Bytes::Copy("later"))), ErrorCode::kIo);
  EXPECT_GT(simulator.GetTracePointCount("storage.blocklisted_append_rejected"), 0U);

  simulator.network().Heal();
  EXPECT_EQ(RunTask(ReadFile(reader, "/a")), "first");
}

TEST_F(EvictionTest, DeadReaderStopsBlockingWithoutTheMapService) {
  Client& client = cluster.AddClient();
  ASSERT_OK(RunTask(WriteFile(client, "/other", "x")));
  RawSession& holder = AddRawSession();
  ASSERT_OK(holder.Call(methods::kLookup, MakeLookupRequest("a")));
  for (SimulatedProcess* map_server : cluster.processes()) map_server->Crash();
  EXPECT_OK(simulator.Run(WriteFile(client, "/a", "x"), 15s));
}

TEST_F(EvictionTest, ServerOutagesEvictNobody) {
  Client& writer = cluster.AddClient();
  Client& reader = cluster.AddClient();
  const std::array instance_ids{writer.instance_id(), reader.instance_id()};
  for (const auto* servers : {&cluster.nodes(), &cluster.metadata_servers()}) {
    const std::string name = servers->front()->name();
    ASSERT_OK_AND_ASSIGN(const FileHandle file, WriteWithoutClosing(writer, name, "first"));
    for (SimulatedProcess* server : *servers) server->Pause();
    const auto write = StartTask(writer.Write(file, 0, Bytes::Copy("later")));
    const auto read = StartTask(ReadFile(reader, "/" + name));
    simulator.RunFor(2min);
    for (SimulatedProcess* server : *servers) server->Resume();
    EXPECT_OK(WaitForResult(write));
    EXPECT_EQ(WaitForResult(read), "later");
    simulator.RunFor(30s);
    for (const InstanceId id : instance_ids) EXPECT_FALSE(IsBlocklisted(id)) << name;
  }
}

TEST_F(EvictionTest, WriterThatCannotReachStorageGetsALongerRevocationTimeout) {
  Client& writer = cluster.AddClient();
  Client& reader = cluster.AddClient();
  ASSERT_OK_AND_ASSIGN(const FileHandle file, WriteWithoutClosing(writer, "a", "first"));
  for (const SimulatedProcess* node : cluster.nodes()) {
    simulator.network().Partition(cluster.GetClientProcess(writer), *node);
  }
  const auto write = StartTask(writer.Write(file, 0, Bytes::Copy("later")));
  const auto read = StartTask(ReadFile(reader, "/a"));
  simulator.RunFor(30s);
  simulator.network().Heal();
  EXPECT_OK(WaitForResult(write));
  EXPECT_EQ(WaitForResult(read), "later");
}

TEST_F(EvictionTest, WriterThatCannotReachStorageIsEvictedAfterTheLongerTimeout) {
  Client& writer = cluster.AddClient();
  const InstanceId writer_id = writer.instance_id();
  ASSERT_OK_AND_ASSIGN(const FileHandle file, WriteWithoutClosing(writer, "a", "first"));
  for (const SimulatedProcess* node : cluster.nodes()) {
    simulator.network().Partition(cluster.GetClientProcess(writer), *node);
  }
  const auto write = StartTask(writer.Write(file, 0, Bytes::Copy("later")));
  EXPECT_EQ(simulator.Run(ReadFile(cluster.AddClient(), "/a"), 90s), "first");
  EXPECT_TRUE(IsBlocklisted(writer_id));
}

TEST_F(EvictionTest, WriterInTheQueuesOfOverloadedStorageNodesIsNotEvicted) {
  // The journal moves to small, fast nodes, so the shard's own clock does not slow down.
  const std::vector<SimulatedProcess*> data_nodes = cluster.nodes();
  for (int index = 0; index < 5; ++index) {
    cluster.AddNode({.quota_bytes = 64 * kMiB, .device_class = "ssd"});
  }
  simulator.RunFor(30s);
  FailOver();
  Client& writer = cluster.AddClient();
  Client& reader = cluster.AddClient();
  const InstanceId writer_id = writer.instance_id();
  ASSERT_OK_AND_ASSIGN(const FileHandle file, WriteWithoutClosing(writer, "a", "first"));

  for (SimulatedProcess* node : data_nodes) node->disk().SetLatency({4s, 4s});
  const std::string content(32 * kMiB, 'x');
  const auto write = StartTask(writer.Write(file, 0, Bytes::Copy(content)));
  const auto read = StartTask(ReadFile(reader, "/a"));
  EXPECT_OK(WaitForResult(write));
  for (SimulatedProcess* node : data_nodes) node->disk().SetLatency(SimulatedDisk::kDefaultLatency);
  EXPECT_TRUE(WaitForResult(read) == content);
  EXPECT_FALSE(IsBlocklisted(writer_id));
}

TEST_F(EvictionTest, ManyDeadWritersShareFewEpochs) {
  constexpr uint64_t kWriterCount = 500;
  std::vector<Client*> writers(kWriterCount);
  for (Client*& writer : writers) writer = &cluster.AddClient();
  for (uint64_t index = 0; index < kWriterCount; ++index) {
    ASSERT_OK(WriteWithoutClosing(*writers[index], std::to_string(index), std::to_string(index)));
  }
  Client& reader = cluster.AddClient();
  const Epoch first_epoch = cluster.map().epoch();
  for (const Client* writer : writers) cluster.CrashClient(*writer);
  simulator.RunFor(15s);

  EXPECT_EQ(simulator.GetTracePointCount("eviction.completed"), kWriterCount);
  EXPECT_LE(ToInteger(cluster.map().epoch()) - ToInteger(first_epoch), 8U);
  for (uint64_t index = 0; index < kWriterCount; ++index) {
    ASSERT_EQ(RunTask(ReadFile(reader, "/" + std::to_string(index))), std::to_string(index));
  }
}

}  // namespace
}  // namespace epochfs
