#include "client_fixture.h"
#include "map/map_follower.h"

namespace epochfs {
namespace {

using EpochGateTest = ClientTest;

TEST_F(EpochGateTest, HoldsOnlyTheFileWhoseBarrierIsAheadOfTheMap) {
  uint64_t early_use_count = 0;
  simulator_.AddAuditObserver([&](const SimulatedProcess&, const AuditEvent& event) {
    if ((event.type == AuditEventType::kGrantUsed || event.type == AuditEventType::kStateUsed) &&
        event.epoch < event.barrier_epoch)
      ++early_use_count;
  });
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await WriteFile(first_, "other", "unrelated"));
    CO_ASSERT_OK(co_await WriteFile(first_, "held", ""));
    co_await Sleep(1s);  // Without contention the next write is exclusive, so it stays uncommitted.
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle file,
                            co_await OpenFileHandle(first_, "held", O_WRONLY));
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle held_file,
                            co_await OpenFileHandle(second_, "held", O_RDWR));
    CO_ASSERT_OK(co_await first_.Write(file, 0, Bytes::Copy("evicted ")));

    // Paused, the writer cannot answer a revocation before the shard learns of its eviction.
    cluster_.GetClientProcess(first_).Pause();
    second_.map_follower().SetSuspended(true);
    CO_ASSERT_OK_AND_ASSIGN(const Epoch barrier,
                            co_await cluster_.client().Blocklist({first_.instance_id()}));
    std::optional<Result<std::string>> read_result;
    std::optional<Result<uint64_t>> write_result;
    TaskScope held_work;
    held_work.Spawn([&]() -> Task<> { read_result = co_await ReadFile(second_, held_file, 0, 8); });
    co_await Sleep(15s);
    cluster_.GetClientProcess(first_).Resume();
    held_work.Spawn([&]() -> Task<> {
      write_result = co_await second_.Write(held_file, std::nullopt, Bytes::Copy("writer"));
    });
    co_await Sleep(2s);

    EXPECT_EQ(co_await ReadFile(second_, "other"), "unrelated");
    EXPECT_OK(co_await WriteFile(second_, "new", "not delayed"));
    EXPECT_LT(second_.map_follower().epoch(), barrier);
    EXPECT_EQ(simulator_.GetTracePointCount("client.held_at_barrier"), 2);
    EXPECT_FALSE(read_result.has_value());
    EXPECT_FALSE(write_result.has_value());
    co_await Sleep(5s);  // A poll and a heartbeat report the held operations.
    CO_ASSERT_OK_AND_ASSIGN(const pb::ClusterStatus status,
                            co_await cluster_.client().Call(kGetClusterStatus, {}));
    CO_ASSERT_TRUE(!status.problems().empty());
    EXPECT_EQ(status.problems(0).code(), pb::HealthProblem::GRANTS_HELD);
    EXPECT_TRUE(status.problems(0).resolution().contains(
        fmt::format("`epochfs client evict {}`", second_.instance_id())));

    second_.map_follower().SetSuspended(false);
    co_await held_work.Join();
    EXPECT_EQ(read_result, Result<std::string>("evicted "));
    EXPECT_EQ(write_result, Result<uint64_t>(8));
    EXPECT_EQ(co_await ReadFile(first_, "held"), "evicted writer");
  });
  EXPECT_EQ(early_use_count, 0);
}

TEST_F(EpochGateTest, TracesStateUseOnlyIfNoReplyCarriedAGrant) {
  std::vector<AuditEventType> uses;
  simulator_.AddAuditObserver([&](const SimulatedProcess&, const AuditEvent& event) {
    if (event.type == AuditEventType::kGrantUsed || event.type == AuditEventType::kStateUsed)
      uses.push_back(event.type);
  });
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const OpenedFile file,
                            co_await first_.Create({}, kRootInodeId, "file", 0644, O_WRONLY));
    const InodeId inode{file.attributes.inode()};
    CO_ASSERT_OK(co_await first_.Write(file.handle, 0, Bytes::Copy("exclusive")));
    CO_ASSERT_OK(co_await second_.GetAttributes(inode));
    CO_ASSERT_OK(co_await first_.Write(file.handle, 0, Bytes::Copy("shared")));

    uses.clear();
    CO_ASSERT_OK(co_await second_.GetAttributes(inode));
    EXPECT_EQ(uses, std::vector{AuditEventType::kStateUsed});
    uses.clear();
    CO_ASSERT_OK(co_await second_.Open({}, inode, O_RDONLY));  // Grants only CAPABILITY_OPEN.
    EXPECT_EQ(uses, std::vector{AuditEventType::kGrantUsed});
  });
}

}  // namespace
}  // namespace epochfs
