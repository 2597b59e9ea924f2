// What a dead writer's file reads as after `node accept-loss`.
#include "client_fixture.h"
#include "map/map_methods.h"
#include "stream/stream_writer.h"

namespace epochfs {
namespace {

constexpr std::string_view kMarker = "the first write";
constexpr size_t kFileSize = 2000;

// The file has one uncommitted write on written_nodes_, and a spare segment on other_nodes_.
class AcceptedLossTest : public ClientTest {
 protected:
  void SetUp() override {
    file_ = simulator_.Run(OpenFileHandle(first_, "/file", O_RDWR | O_CREAT)).value();
    content_.resize(kFileSize, '.');
    ASSERT_OK(Write(first_, file_, 0, content_));
    for (SimulatedProcess* node : cluster_.nodes()) {
      const auto has_marker = [&](const std::string& path) {
        SimulatedFile& file = *node->disk().FindFile(path);
        return file.Read(0, file.size()).contains(kMarker);
      };
      const bool is_written =
          std::ranges::any_of(node->disk().ListFiles("/data/containers"), has_marker);
      (is_written ? written_nodes_ : other_nodes_).push_back(node);
    }
    ASSERT_EQ(written_nodes_.size(), kReplicaCount);
  }

  Result<uint64_t> Write(Client& client, FileHandle file, uint64_t offset, std::string data) {
    return simulator_.Run(client.Write(file, offset, Bytes::FromString(std::move(data))));
  }

  Result<std::string> Read(uint64_t offset, uint64_t length) {
    Client& reader = cluster_.AddClient();
    ASSIGN_OR_RETURN(const auto file, simulator_.Run(OpenFileHandle(reader, "/file", O_RDONLY)));
    return simulator_.Run(ReadFile(reader, file, offset, length));
  }

  void WriteWithoutNode(const SimulatedProcess& node, std::string data) {
    simulator_.network().Heal();
    simulator_.network().Partition(cluster_.GetClientProcess(first_), node);
    EXPECT_OK(Write(first_, file_, 0, std::move(data)));
  }

  void EraseAndAcceptLoss(const std::vector<SimulatedProcess*>& nodes) {
    for (SimulatedProcess* node : nodes) {
      node->Crash();
      node->disk().RestoreSnapshot({});
      node->Restart();
    }
    simulator_.RunFor(1s);
    for (const SimulatedProcess* node : nodes) {
      pb::ChangeNodeRequest request;
      request.set_name(node->name());
      request.set_action(pb::ChangeNodeRequest::ACCEPT_LOSS);
      ASSERT_TRUE(simulator_.Run(cluster_.client().Call(kChangeNode, request)) ||
                  node != nodes.front());
    }
    simulator_.RunFor(100ms);  // The command waits until the nodes have the map.
  }

  FileHandle file_{};
  std::string content_{kMarker};
  std::vector<SimulatedProcess*> written_nodes_;
  std::vector<SimulatedProcess*> other_nodes_;
};

TEST_F(AcceptedLossTest, WriteWithAnOutdatedMapOutlivesItsWriter) {
  first_.map_follower().SetSuspended(true);
  EraseAndAcceptLoss(other_nodes_);
  cluster_.GetClientProcess(first_).Spawn([this]() -> Task<> {
    co_await first_.map_follower().runtime().Sleep(100ms);
    first_.map_follower().SetSuspended(false);
  });
  ASSERT_OK(Write(first_, file_, kFileSize, "kept"));
  cluster_.CrashClient(first_);
  EXPECT_EQ(Read(0, kFileSize + 4), content_ + "kept");
}

// The hedge leaves the first segment registered as a standby.
TEST_F(AcceptedLossTest, CommittedWriteOutlivesItsWriter) {
  WriteWithoutNode(*written_nodes_.front(), "older");
  simulator_.network().Heal();
  simulator_.RunFor(500ms);
  ASSERT_OK(Write(first_, file_, 0, "older"));
  EraseAndAcceptLoss(written_nodes_);
  ASSERT_OK(Write(first_, file_, 0, "newer"));
  simulator_.RunFor(5s);  // Exceeds the commit interval.
  cluster_.CrashClient(first_);
  EXPECT_EQ(Read(0, 5), "newer");
}

TEST_F(AcceptedLossTest, WriteBetweenTwoLostWritesIsUnreadable) {
  WriteWithoutNode(*written_nodes_.front(), "older");
  WriteWithoutNode(*other_nodes_.front(), "newer");
  cluster_.CrashClient(first_);
  std::vector<SimulatedProcess*> lost_nodes = cluster_.nodes();
  std::erase(lost_nodes, other_nodes_.front());
  EraseAndAcceptLoss(lost_nodes);
  EXPECT_EQ(Read(0, 5).value_or("error"), "error");
}

// The second write is durable on other_nodes_, but waits for the first, which ends its segment.
TEST_F(AcceptedLossTest, WriteThatIsLostBeforeItsAcknowledgementFails) {
  const std::string block(kMiB, 'b');
  for (uint64_t size = kMiB; size < StreamWriterOptions().segment_size; size += kMiB)
    ASSERT_OK(Write(first_, file_, kFileSize, block));
  SimulatedProcess& process = cluster_.GetClientProcess(first_);
  simulator_.network().Partition(process, *written_nodes_.front());
  std::optional<Result<uint64_t>> first_result;
  std::optional<Result<uint64_t>> second_result;
  process.Spawn([&]() -> Task<> {
    first_result = co_await first_.Write(file_, 2 * kMiB, Bytes::FromString(block));
  });
  process.Spawn([&]() -> Task<> {
    second_result = co_await first_.Write(file_, 0, Bytes::FromString("newer"));
  });
  simulator_.RunFor(100ms);
  simulator_.network().Isolate(process);
  EraseAndAcceptLoss(other_nodes_);
  ASSERT_FALSE(first_result);
  simulator_.network().Heal();
  simulator_.network().Partition(process, *written_nodes_.front());
  while (!second_result) simulator_.RunFor(1ms);
  cluster_.CrashClient(first_);
  EXPECT_OK(first_result.value());
  EXPECT_EQ(Read(2 * kMiB, 1), "b");
  EXPECT_EQ(Read(0, 5), *second_result ? "newer" : kMarker.substr(0, 5));
  EXPECT_TRUE(HasErrorCode(*second_result, ErrorCode::kIo));
}

TEST_F(AcceptedLossTest, ScatteredWritesMakeOnlyTheirOwnBytesReadable) {
  cluster_.CrashClient(first_);
  EraseAndAcceptLoss(other_nodes_);
  ASSERT_OK_AND_ASSIGN(const auto file, simulator_.Run(OpenFileHandle(second_, "/file", O_RDWR)));
  for (size_t offset = 1; offset < kFileSize; offset += 2)
    ASSERT_OK(Write(second_, file, offset, "x"));
  ASSERT_OK(second_.Close(file));
  simulator_.RunFor(1min);  // Exceeds the delay of a compaction.
  for (const size_t offset : {0UL, kFileSize / 2, kFileSize - 2}) {
    EXPECT_FALSE(Read(offset, 1));
    EXPECT_EQ(Read(offset + 1, 1), "x");
  }
}

}  // namespace
}  // namespace epochfs
