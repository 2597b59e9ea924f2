// The close reasons, callers and paths of a file system's records.
#include <fcntl.h>
#include <gmock/gmock.h>

#include "feed/feed_reader.h"
#include "support/client_files.h"
#include "support/namespace_fixture.h"

namespace epochfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class RecordContentTest : public testing::Test {
 public:
  FileHandle OpenFile(Client& client, const std::string& path) {
    return simulator.Run(OpenFileHandle(client, path, O_RDWR | O_CREAT)).value();
  }
  void AppendByte(Client& client, FileHandle file) {
    EXPECT_OK(simulator.Run(client.Write(file, std::nullopt, Bytes::Copy("x"))));
  }

  // Returns the new records, and acknowledges them.
  std::vector<pb::FeedRecord> TakeRecords(const RecordFilter& filter = {}) {
    simulator.RunFor(30s);
    return TakeCurrentRecords(filter);
  }
  std::vector<pb::FeedRecord> TakeCurrentRecords(const RecordFilter& filter = {}) {
    FeedClient& feed = fixture.feed_client();
    FeedReader reader(feed, NamespaceFixture::kConsumerName,
                      {.should_stop_at_end = true, .should_add_paths = true, .filter = filter});
    std::vector<pb::FeedRecord> records;
    simulator.Run([&]() -> Task<> {
      while (!reader.IsAtEnd()) {
        CO_ASSERT_OK_AND_ASSIGN(const ShardBatch batch, co_await reader.ReadBatch());
        for (const pb::FeedRecord* record : batch.records) records.push_back(*record);
        CO_ASSERT_OK(co_await feed.Acknowledge(NamespaceFixture::kConsumerName, batch.shard_id,
                                               batch.cursor));
      }
    });
    return records;
  }

  std::vector<std::string> TakeCloses() {
    std::vector<std::string> closes;
    for (const pb::FeedRecord& record : TakeRecords()) {
      if (record.close_reason() == pb::FeedRecord::NOT_CLOSED) continue;
      closes.push_back(fmt::format("{} {} {}",
                                   pb::FeedRecord::CloseReason_Name(record.close_reason()),
                                   record.path(), record.attributes().size()));
    }
    return closes;
  }

  // The participants learn the decision `delay` after the rename has returned.
  void RenameWithDelayedDecision(const std::string& source, const std::string& target,
                                 Duration delay = 1s) {
    simulator.RunFor(1s);
    simulator.AddTracePointObserver(
        [this, is_pending = true](SimulatedProcess& process, std::string_view name) mutable {
          if (name != "transaction.decided" || !std::exchange(is_pending, false)) return;
          for (const SimulatedProcess* server : fixture.cluster().metadata_servers())
            simulator.network().Block(process, *server);
        });
    ASSERT_OK(simulator.Run(RenamePath(writer, source, target)));
    simulator.driver().StartTimer(heal_timer, simulator.driver().GetDeadline(delay),
                                  [this] { simulator.network().Heal(); });
  }

  NamespaceFixture fixture{4};
  Simulator& simulator = fixture.simulator();
  Client& writer = fixture.cluster().AddClient();
  Client& other_client = *fixture.clients()[0];
  Timer heal_timer;
};

TEST_F(RecordContentTest, WriteAfterAReturnedRenameHasTheNewPath) {
  const FileHandle file = OpenFile(writer, "/a/file");
  AppendByte(writer, file);
  ASSERT_OK(simulator.Run(RenamePath(writer, "/a/file", "/b/file")));
  RenameWithDelayedDecision("/b/file", "/c/file");
  AppendByte(writer, file);
  ASSERT_OK(writer.Close(file));
  EXPECT_THAT(TakeCloses(), ElementsAre("CLOSED /c/file 2"));
}

// The file's shard recovers the stream while it lacks the decision of the rename.
TEST_F(RecordContentTest, EvictionAfterAReturnedRenameHasTheNewPath) {
  ASSERT_OK(simulator.Run(WriteFile(writer, "/a/file", "")));
  ASSERT_OK(simulator.Run(RenamePath(writer, "/a/file", "/b/file")));
  TakeRecords();
  AppendByte(writer, OpenFile(writer, "/b/file"));
  RenameWithDelayedDecision("/b/file", "/c/file", /*delay=*/1min);
  fixture.cluster().CrashClient(writer);
  simulator.RunFor(1min);
  EXPECT_GT(simulator.GetTracePointCount("eviction.stream_recovered"), 0);
  EXPECT_THAT(TakeCloses(), ElementsAre("EVICTED /c/file 1"));
}

TEST_F(RecordContentTest, ReadToTheEndHasBothPartsOfAReturnedRename) {
  ASSERT_OK(simulator.Run(WriteFile(writer, "/a/file", "")));
  RenameWithDelayedDecision("/a/file", "/b/file");
  EXPECT_EQ(
      std::ranges::count(TakeCurrentRecords(), pb::FeedRecord::ENTRY_ADD, &pb::FeedRecord::type),
      1);
}

TEST_F(RecordContentTest, LastRecordsCoverAReturnedRename) {
  const auto count_records = [&] {
    uint64_t record_count = 0;
    const auto shards = simulator.Run(fixture.feed_client().GetStatus()).value();
    for (const pb::FeedStatus& shard : shards) record_count += shard.last_record();
    return record_count;
  };
  ASSERT_OK(simulator.Run(WriteFile(writer, "/a/file", "")));
  TakeRecords();
  RenameWithDelayedDecision("/a/file", "/b/file");
  const uint64_t record_count = count_records();
  simulator.RunFor(30s);
  EXPECT_EQ(count_records(), record_count);
}

TEST_F(RecordContentTest, OnlyTheLastCloseAfterWritingIsReported) {
  const FileHandle first = OpenFile(writer, "/a/file");
  const FileHandle second = OpenFile(writer, "/a/file");
  AppendByte(writer, first);
  ASSERT_OK(writer.Close(first));
  EXPECT_THAT(TakeCloses(), IsEmpty());
  ASSERT_OK(writer.Close(second));
  EXPECT_THAT(TakeCloses(), ElementsAre("CLOSED /a/file 1"));
  ASSERT_OK(writer.Close(OpenFile(writer, "/a/file")));
  EXPECT_THAT(TakeCloses(), IsEmpty());
  ASSERT_OK(writer.Close(OpenFile(writer, "/a/empty")));
  EXPECT_THAT(TakeCloses(), ElementsAre("CLOSED /a/empty 0"));
}

TEST_F(RecordContentTest, RevocationIsNoClose) {
  const FileHandle file = OpenFile(writer, "/a/file");
  for (const uint64_t size : {1, 2}) {
    AppendByte(writer, file);
    EXPECT_EQ(fixture.GetAttributes("/a/file").size(), size);
    EXPECT_THAT(TakeCloses(), IsEmpty());
  }
  fixture.ExpectSuccess({RenamePath("/a/file", "/b/renamed"), RenamePath("/b", "/c/b")});
  fixture.cluster().GetActiveServer(GetShard(fixture.GetInodeId("/a"))).Crash();
  ASSERT_OK(writer.Close(file));
  EXPECT_THAT(TakeCloses(), ElementsAre("CLOSED /c/b/renamed 2"));
}

TEST_F(RecordContentTest, EachFileOfADeadWriterIsReportedOnce) {
  for (const char* path : {"/a/revoked", "/a/shared", "/a/committed"}) {
    AppendByte(writer, OpenFile(writer, path));
  }
  OpenFile(writer, "/a/empty");
  fixture.GetAttributes("/a/revoked");
  const FileHandle shared = OpenFile(other_client, "/a/shared");
  for (int count = 0; count < 4; ++count) {
    AppendByte(other_client, shared);
    AppendByte(writer, OpenFile(writer, "/a/shared"));
  }
  ASSERT_GT(simulator.GetTracePointCount("capability.shared_write_granted"), 0);
  ASSERT_OK(other_client.Close(shared));
  EXPECT_THAT(TakeCloses(), ElementsAre("CLOSED /a/shared 9"));
  AppendByte(writer, OpenFile(writer, "/a/uncommitted"));
  fixture.cluster().CrashClient(writer);
  EXPECT_THAT(TakeCloses(), UnorderedElementsAre("EVICTED /a/revoked 1", "EVICTED /a/shared 9",
                                                 "EVICTED /a/committed 1",
                                                 "EVICTED /a/uncommitted 1", "EVICTED /a/empty 0"));
}

TEST_F(RecordContentTest, UnlinkedFileIsDeletedOnlyAfterItsCloseIsReported) {
  std::vector<InodeId> inode_ids;
  std::vector<FileHandle> files;
  for (const char* path : {"/a/closed", "/a/failover", "/a/evicted"}) {
    AppendByte(writer, files.emplace_back(OpenFile(writer, path)));
    inode_ids.push_back(InodeId{fixture.GetAttributes(path).inode()});  // Revokes the stream.
    fixture.ExpectSuccess({UnlinkPath(path)});
  }
  EXPECT_THAT(TakeCloses(), IsEmpty());
  ASSERT_OK(writer.Close(files[0]));
  EXPECT_THAT(TakeCloses(), ElementsAre(testing::StartsWith("CLOSED")));
  fixture.cluster().GetActiveServer(GetShard(inode_ids[1])).Crash();
  ASSERT_OK(writer.Close(files[1]));
  EXPECT_THAT(TakeCloses(), ElementsAre(testing::StartsWith("CLOSED")));
  fixture.cluster().CrashClient(writer);
  EXPECT_THAT(TakeCloses(), ElementsAre(testing::StartsWith("EVICTED")));
  for (const InodeId inode_id : inode_ids)
    EXPECT_ERROR(simulator.Run(other_client.GetAttributes(inode_id)), ErrorCode::kStale);
}

TEST_F(RecordContentTest, BatchOfRecordsInADeepDirectoryHasBoundedPaths) {
  TakeRecords();
  const std::string name(255, 'd');
  std::string directory_path = "/a";
  InodeId directory = fixture.GetInodeId(directory_path);
  for (int depth = 0; depth < 400; ++depth) {
    directory =
        InodeId{simulator.Run(writer.MakeNode({}, directory, name, S_IFDIR | 0777))->inode()};
    directory_path += "/" + name;
  }
  TakeRecords();
  constexpr int kFileCount = 300;
  for (int index = 0; index < kFileCount; ++index)
    ASSERT_OK(simulator.Run(writer.MakeNode({}, directory, std::to_string(index), S_IFREG)));

  FeedReader reader(fixture.feed_client(), NamespaceFixture::kConsumerName,
                    {.should_stop_at_end = true, .should_add_paths = true});
  int record_count = 0;
  while (!reader.IsAtEnd()) {
    ASSERT_OK_AND_ASSIGN(const ShardBatch batch, simulator.Run(reader.ReadBatch()));
    EXPECT_LT(batch.records.size() * directory_path.size(), 5 * kMiB);
    for (const pb::FeedRecord* record : batch.records)
      ASSERT_TRUE(record->path() == fmt::format("{}/{}", directory_path, record_count++));
  }
  EXPECT_EQ(record_count, kFileCount);
}

TEST_F(RecordContentTest, EveryRecordHasItsCallerAndPath) {
  TakeRecords();
  Credentials caller;
  caller.set_uid(1234);
  for (const PathOperation& operation :
       {MakeDirectory("/a/x"), MakeDirectory("/a/y"), RenamePath("/a/x", "/b/x"),
        RemoveDirectory("/a/y"), SetAttributes("/b/x", "mode: 0700")}) {
    ASSERT_OK(simulator.Run(ExecuteOperation(writer, caller, operation)));
  }
  const InodeId parent = fixture.GetInodeId("/b/x");
  ASSERT_OK_AND_ASSIGN(const auto file,
                       simulator.Run(writer.Create(caller, parent, "file", 0644, O_RDWR)));
  AppendByte(writer, file.handle);
  std::set<pb::FeedRecord::Type> types;
  for (const pb::FeedRecord& record : TakeRecords()) {
    types.insert(record.type());
    EXPECT_EQ(record.caller().uid(), caller.uid());
    EXPECT_EQ(InstanceId{record.caller().instance_id()}, writer.instance_id());
    EXPECT_THAT(record.path(), testing::AnyOf("/a/x", "/a/y", "/b/x", "/b/x/file"));
  }
  EXPECT_THAT(types, testing::IsSupersetOf({pb::FeedRecord::ENTRY_ADD, pb::FeedRecord::INODE_UPDATE,
                                            pb::FeedRecord::WRITE}));
}

TEST_F(RecordContentTest, SubtreeHasRenamesIntoItOutOfItAndOfItsAncestors) {
  fixture.ExpectSuccess({MakeDirectory("/a/run"), MakeFile("/a/run2"), MakeFile("/b/in"),
                         RenamePath("/b/in", "/a/run/out"), RenamePath("/a/run/out", "/c/out"),
                         RenamePath("/a", "/e"), MakeFile("/e/run/file")});
  RecordFilter filter;
  ASSERT_OK(filter.SetSubtree("a//run/"));
  ASSERT_OK(filter.SetTypes("mkdir,create,rename"));
  std::vector<std::string> paths;
  for (const pb::FeedRecord& record : TakeRecords(filter)) paths.push_back(record.path());
  EXPECT_THAT(paths, UnorderedElementsAre("/a/run", "/b/in", "/a/run/out", "/a"));
  EXPECT_THAT(TakeRecords(), IsEmpty());
}

TEST_F(RecordContentTest, DirectoryRenamesWithSkewedClocksLeaveNoRecordWithoutPath) {
  RandomSource& random = simulator.random();
  for (SimulatedProcess* server : fixture.cluster().metadata_servers())
    server->SetWallClockSkew(random.DrawDuration({-60s, 60s}));
  for (const char* name : {"e", "f", "g", "h"})
    fixture.ExpectSuccess({MakeDirectory(std::string("/") + name)});
  for (int count = 0; count < 1500; ++count) {
    const NamespaceSnapshot snapshot = fixture.TakeSnapshot();
    const auto draw_path = [&] {
      return std::next(snapshot.begin(), random.DrawInteger(snapshot.size()))->first;
    };
    const std::string path = draw_path();
    if (path.empty()) continue;
    fixture.Execute(RenamePath(path, draw_path() + path.substr(path.rfind('/'))));
  }
  for (const pb::FeedRecord& record : TakeRecords()) {
    ASSERT_NE(record.path(), "") << record.ShortDebugString();
    if (record.new_parent() != 0) ASSERT_NE(record.new_path(), "") << record.ShortDebugString();
  }
}

TEST_F(RecordContentTest, CachedNameEndsAfterFailoverToSlowerClock) {
  FeedReaderOptions options{.should_add_paths = true};
  ASSERT_OK(options.filter.SetTypes("create"));
  FeedReader reader(fixture.feed_client(), NamespaceFixture::kConsumerName, options);
  const auto read_path = [&] {
    ShardBatch batch;
    while (batch.records.empty()) batch = simulator.Run(reader.ReadBatch()).value();
    return batch.records.front()->path();
  };
  SimulatedProcess& server = fixture.cluster().GetActiveServer(GetShard(fixture.GetInodeId("/b")));
  fixture.ExpectSuccess({MakeFile("/b/first")});
  server.SetWallClockSkew(1h);
  EXPECT_EQ(read_path(), "/b/first");
  server.Crash();
  fixture.ExpectSuccess({RenamePath("/b", "/e"), MakeFile("/e/second")});
  EXPECT_EQ(read_path(), "/e/second");
}

TEST_F(RecordContentTest, FormerNamesLastUntilEveryShardIsAcknowledged) {
  fixture.ExpectSuccess({MakeDirectory("/a/x"), MakeDirectory("/a/y")});
  const InodeId directory = fixture.GetInodeId("/a");
  fixture.ExpectSuccess({RemoveDirectory("/a/x"), RemoveDirectory("/a/y"), RenamePath("/a", "/e"),
                         RemoveDirectory("/e")});
  FeedClient& feed = fixture.feed_client();
  const auto get_first_name = [&] {
    simulator.RunFor(1min);
    pb::GetDirectoryLinksRequest request;
    request.set_shard_id(ToInteger(GetShard(directory)));
    request.add_queries()->set_directory(ToInteger(directory));
    return simulator.Run(feed.GetDirectoryLinks(request)).value().intervals(0).link().name();
  };
  simulator.RunFor(1s);
  ASSERT_OK_AND_ASSIGN(const auto status, simulator.Run(feed.GetShardStatus(GetShard(directory))));
  ASSERT_OK(simulator.Run(feed.Acknowledge(NamespaceFixture::kConsumerName, GetShard(directory),
                                           status.last_record())));
  EXPECT_EQ(get_first_name(), "a");
  TakeRecords();
  EXPECT_EQ(get_first_name(), "");
}

}  // namespace
}  // namespace epochfs
