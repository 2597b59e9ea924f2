// Counting an existing tree for a quota while clients rename its directories.
#include "map/shard_call.h"
#include "protocol/quota_methods.h"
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

TEST(QuotaCountingTest, NoAllowanceOutlivesAFailoverAtTheEndOfTheCount) {
  constexpr int64_t kFileLimit = 64;
  // With an idle server, the failover would also move the other shard, and so end its allowance.
  NamespaceFixture fixture({.shard_count = 2, .metadata_server_count = 2}, {}, /*seed=*/1,
                           /*client_count=*/1);
  Simulator& simulator = fixture.simulator();
  ASSERT_EQ(GetShard(InodeId{fixture.GetAttributes("/a").inode()}), kQuotaAuthorityShard);
  ASSERT_NE(GetShard(InodeId{fixture.GetAttributes("/b").inode()}), kQuotaAuthorityShard);
  fixture.ExpectSuccess({RenamePath("/b", "/a/b")});
  std::string path = "/a";  // The files are counted after the first allowances have been divided.
  while (path.size() < 8 ||
         GetShard(InodeId{fixture.GetAttributes(path).inode()}) != kQuotaAuthorityShard)
    fixture.ExpectSuccess({MakeDirectory(path += "/x")});
  for (int64_t index = 0; index < kFileLimit; ++index)
    fixture.ExpectSuccess({MakeFile(fmt::format("{}/{}", path, index))});
  int change_count = 0;  // The first change adds the quota, and the second activates it.
  Timer crash_timer;
  simulator.AddTracePointObserver([&](SimulatedProcess& process, std::string_view name) {
    if (name != "quota.storing_change" || ++change_count != 2) return;
    // The journal write is then sent, but not yet acknowledged.
    simulator.driver().StartTimer(crash_timer, simulator.driver().GetDeadline(50us),
                                  [&process] { process.Crash(); });
  });
  SetQuota(fixture, "/a", kNoQuotaLimit, kFileLimit);
  simulator.RunFor(10s);
  ASSERT_EQ(change_count, 2);
  EXPECT_ERROR(simulator.Run(ExecuteOperation(fixture.DrawClient(), {}, MakeFile("/a/b/excess"))),
               ErrorCode::kQuotaExceeded);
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
