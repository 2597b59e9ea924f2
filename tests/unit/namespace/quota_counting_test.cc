// Counting an existing tree for a quota while clients rename its directories.
#include <fcntl.h>

#include "map/shard_call.h"
#include "protocol/quota_methods.h"
#include "support/client_files.h"
#include "support/namespace_fixture.h"
#include "support/quota_admin.h"

namespace epochfs {
namespace {

// Sets a quota on `directory` while `rename_task` runs, and returns its usage once it is active.
int64_t CountFiles(NamespaceFixture& fixture, uint64_t directory, Task<> rename_task) {
  Simulator& simulator = fixture.simulator();
  ConnectionPool pool(simulator.driver(), MapServiceFixture::GetKeyring(Role::kAdmin));
  const RpcClient rpc(pool);
  MapFollower& follower = fixture.cluster().follower();
  int64_t file_count = 0;
  simulator.Run([&]() -> Task<> {
    TaskScope renames;
    renames.Spawn(std::move(rename_task));
    pb::SetQuotaRequest request;
    request.set_quota_id(directory);
    request.set_file_limit(1000);
    CO_ASSERT_OK(co_await CallShard(rpc, follower, kQuotaAuthorityShard, kSetQuota, request));
    for (bool is_active = false; !is_active;) {
      co_await simulator.driver().Sleep(100ms);
      CO_ASSERT_OK_AND_ASSIGN(const auto quotas,
                              co_await CallShard(rpc, follower, kQuotaAuthorityShard, kListQuotas,
                                                 pb::ListQuotasRequest()));
      for (const auto& entry : quotas.entries()) {
        if (entry.quota().id() != directory) continue;
        is_active = entry.quota().state() == pb::Quota::ACTIVE;
        file_count = entry.usage().file_count();
      }
    }
    co_await renames.Join();
  });
  return file_count;
}

// The authority crashes after it has assigned /a/x/.../x/moved, but not the file in it. While its
// successor descends the tree, that directory moves up into /a.
TEST(QuotaCountingTest, RenamedDirectoryHidesNoFileAfterAFailover) {
  constexpr uint64_t kDepth = 400;
  NamespaceFixture fixture(/*shard_count=*/1);
  Simulator& simulator = fixture.simulator();
  std::string path = "/a";
  for (uint64_t depth = 1; depth < kDepth; ++depth)
    fixture.ExpectSuccess({MakeDirectory(path += "/x")});
  path += "/moved";
  fixture.ExpectSuccess({MakeDirectory(path), MakeFile(path + "/file")});
  const uint64_t directory = fixture.GetAttributes("/a").inode();
  uint64_t page_count = 0;
  simulator.AddTracePointObserver([&](SimulatedProcess& process, std::string_view name) {
    if (name == "quota.page_assigned" && ++page_count == kDepth) process.Crash();
  });
  const auto move_directory = [&]() -> Task<> {
    CO_ASSERT_TRUE(co_await simulator.WaitUntil([&] { return page_count > kDepth; }));
    CO_ASSERT_OK(co_await ExecuteOperation(fixture.DrawClient(), {}, RenamePath(path, "/a/moved")));
  };

  EXPECT_EQ(CountFiles(fixture, directory, move_directory()), kDepth + 1);
}

// /a is on the authority's shard, and /a/b on the other.
class QuotaChangeTest : public testing::Test {
 protected:
  QuotaChangeTest() {
    EXPECT_EQ(FindShard("/a"), kQuotaAuthorityShard);
    EXPECT_NE(FindShard("/b"), kQuotaAuthorityShard);
    fixture_.ExpectSuccess({RenamePath("/b", "/a/b")});
    while (deep_path_.size() < 64 || FindShard(deep_path_) != kQuotaAuthorityShard)
      fixture_.ExpectSuccess({MakeDirectory(deep_path_ += "/x")});
  }

  ShardId FindShard(const std::string& path) {
    return GetShard(InodeId{fixture_.GetAttributes(path).inode()});
  }
  // Crashes the authority when the journal write of that change is sent, but not acknowledged.
  void CrashAtChange(int change_number) {
    simulator_.AddTracePointObserver([=, this](SimulatedProcess& process, std::string_view name) {
      if (name != "quota.storing_change" || ++change_count_ != change_number) return;
      driver_.StartTimer(crash_timer_, driver_.GetDeadline(50us), [&process] { process.Crash(); });
    });
  }
  Status CreateFile(const std::string& path) {
    return simulator_.Run(ExecuteOperation(fixture_.DrawClient(), {}, MakeFile(path)));
  }

  // With an idle server, a failover would also move the other shard, and so end its allowance.
  NamespaceFixture fixture_{
      {.shard_count = 2, .metadata_server_count = 2}, {}, /*seed=*/1, /*client_count=*/1};
  Simulator& simulator_ = fixture_.simulator();
  SimulatedProcess& driver_ = simulator_.driver();
  std::string deep_path_ = "/a";  // It is counted after the first allowances have been divided.
  int change_count_ = 0;
  Timer crash_timer_;
};

TEST_F(QuotaChangeTest, NoAllowanceOutlivesAFailoverAtTheEndOfTheCount) {
  constexpr int64_t kFileLimit = 256;
  for (int64_t index = 0; index < kFileLimit; ++index)
    ASSERT_OK(CreateFile(fmt::format("{}/{}", deep_path_, index)));
  CrashAtChange(3);  // The changes add the quota, link it to its parent and activate it.
  SetQuota(fixture_, "/a", kNoQuotaLimit, kFileLimit);
  simulator_.RunFor(10s);
  ASSERT_EQ(change_count_, 3);
  EXPECT_ERROR(CreateFile("/a/b/excess"), ErrorCode::kQuotaExceeded);
}

TEST_F(QuotaChangeTest, NoAllowanceOutlivesAnInterruptedReduction) {
  SetQuota(fixture_, "/a", kNoQuotaLimit, /*file_limit=*/1000);
  CrashAtChange(1);
  pb::SetQuotaRequest request;
  request.set_quota_id(fixture_.GetAttributes("/a").inode());
  request.set_file_limit(1);
  ConnectionPool pool(driver_, MapServiceFixture::GetKeyring(Role::kAdmin));
  ASSERT_FALSE(simulator_.Run(
      driver_.RunWithTimeout(CallShard(RpcClient(pool), fixture_.cluster().follower(),
                                       kQuotaAuthorityShard, kSetQuota, request),
                             100ms)));
  simulator_.RunFor(10s);
  ASSERT_EQ(CallAsAdmin(fixture_, kListQuotas).value().entries(0).quota().file_limit(), 1);
  EXPECT_ERROR(CreateFile("/a/b/excess"), ErrorCode::kQuotaExceeded);
}

TEST_F(QuotaChangeTest, NoReservationOutlivesTheCount) {
  Client& client = fixture_.DrawClient();
  ASSERT_OK(simulator_.Run(WriteFile(client, deep_path_ + "/large", std::string(2 * kMiB, 'x'))));
  ASSERT_OK_AND_ASSIGN(const FileHandle file,
                       simulator_.Run(OpenFileHandle(client, "/a/log", O_WRONLY | O_CREAT)));
  const auto append_byte = [&] { return client.Write(file, std::nullopt, Bytes::Copy("x")); };
  TaskScope appends;
  appends.Spawn([&]() -> Task<> {
    while (co_await append_byte()) co_await driver_.Sleep(1ms);
  });
  SetQuota(fixture_, "/a", /*byte_limit=*/kMiB, kNoQuotaLimit);
  ASSERT_EQ(CallAsAdmin(fixture_, kListQuotas).value().entries(0).quota().state(),
            pb::Quota::ACTIVE);
  EXPECT_ERROR(simulator_.Run(append_byte()), ErrorCode::kQuotaExceeded);
}

TEST(QuotaCountingTest, RenamesOfANestedQuotaDoNotRepeatTheCount) {
  constexpr uint64_t kDepth = 100;
  NamespaceFixture fixture(/*shard_count=*/1);
  std::string path = "/a";
  for (uint64_t depth = 1; depth < kDepth; ++depth)
    fixture.ExpectSuccess({MakeDirectory(path += "/x")});
  fixture.ExpectSuccess({MakeDirectory("/a/0"), MakeFile("/a/0/file")});
  const auto do_nothing = []() -> Task<> { co_return; };
  ASSERT_EQ(CountFiles(fixture, fixture.GetAttributes("/a/0").inode(), do_nothing()), 1);
  uint64_t page_count = 0;
  fixture.simulator().AddTracePointObserver([&](SimulatedProcess&, std::string_view name) {
    if (name == "quota.page_assigned") ++page_count;
  });
  const auto rename_directory = [&]() -> Task<> {
    CO_ASSERT_TRUE(co_await fixture.simulator().WaitUntil([&] { return page_count > 0; }));
    CO_ASSERT_OK(co_await ExecuteOperation(fixture.DrawClient(), {}, RenamePath("/a/0", "/a/1")));
    EXPECT_LT(page_count, kDepth);
  };
  EXPECT_EQ(CountFiles(fixture, fixture.GetAttributes("/a").inode(), rename_directory()),
            kDepth + 1);
  EXPECT_EQ(page_count, kDepth);
}

}  // namespace
}  // namespace epochfs
