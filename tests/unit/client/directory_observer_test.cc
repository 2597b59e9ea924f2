#include <algorithm>
#include <vector>

#include "client_fixture.h"

namespace epochfs {
namespace {

// Observes `second_`, which has the grants on the directory "old".
class DirectoryObserverTest : public ClientTest, public DirectoryObserver {
 protected:
  DirectoryObserverTest() {
    simulator_.Run([&]() -> Task<> {
      CO_ASSERT_OK_AND_ASSIGN(directory_, co_await MakeDirectory(first_, "old"));
      CO_ASSERT_OK_AND_ASSIGN(const pb::Attributes attributes, co_await StatPath(second_, "old"));
      EXPECT_TRUE(second_.HasEntryGrants(kRootInodeId, "old", attributes));
      EXPECT_GT(second_.LeaseAttributes(attributes), 0s);
    });
    second_.SetDirectoryObserver(this);
  }
  ~DirectoryObserverTest() override { second_.SetDirectoryObserver(nullptr); }

  void HandleGrantRelease(const GrantKey& key) override { released_keys_.push_back(key); }
  void HandleTimesChange(InodeId directory) override { has_new_times_ |= directory == directory_; }

  bool IsReleased(const GrantKey& key) const { return std::ranges::count(released_keys_, key) > 0; }

  Task<> ExpectCurrentTimes() {
    CO_ASSERT_OK_AND_ASSIGN(
        const pb::Attributes actual,
        co_await second_.GetAttributes(directory_, Freshness::kRecentDirectoryTimes));
    CO_ASSERT_OK_AND_ASSIGN(const pb::Attributes expected,
                            co_await first_.GetAttributes(directory_));
    EXPECT_EQ(actual.version(), expected.version());
  }

  InodeId directory_{};
  std::vector<GrantKey> released_keys_;
  bool has_new_times_ = false;
};

TEST_F(DirectoryObserverTest, RenameReportsTheEntryWithoutWaitingForATimeout) {
  simulator_.Run([&]() -> Task<> {
    const GrantKey key{pb::CAPABILITY_LOOKUP, kRootInodeId, "old"};
    const Duration start_time = simulator_.elapsed();
    CO_ASSERT_OK(co_await WriteFile(first_, "sibling", "content"));
    EXPECT_FALSE(IsReleased(key));
    CO_ASSERT_OK(co_await RenamePath(first_, "old", "new"));
    EXPECT_TRUE(IsReleased(key));
    EXPECT_LT(simulator_.elapsed() - start_time, kDirectoryCacheTimeout);
  });
}

TEST_F(DirectoryObserverTest, ChownReportsThePermissions) {
  simulator_.Run([&]() -> Task<> {
    pb::AttributeChanges changes;
    changes.set_uid(1000);
    CO_ASSERT_OK(co_await first_.SetAttributes(GetSuperuser(), directory_, changes));
    EXPECT_TRUE(IsReleased({pb::CAPABILITY_PERMISSIONS, directory_}));
  });
}

TEST_F(DirectoryObserverTest, EvictionReportsTheLostGrants) {
  simulator_.Run([&]() -> Task<> {
    const InstanceId evicted_instance_id = second_.instance_id();
    simulator_.network().Isolate(cluster_.GetClientProcess(second_));
    CO_ASSERT_OK(co_await RenamePath(first_, "old", "new"));
    simulator_.network().Heal();
    CO_ASSERT_TRUE(co_await simulator_.WaitUntil(
        [&] { return second_.instance_id() != evicted_instance_id; }));
    EXPECT_TRUE(IsReleased({pb::CAPABILITY_LOOKUP, kRootInodeId, "old"}));
    EXPECT_TRUE(IsReleased({pb::CAPABILITY_PERMISSIONS, directory_}));
  });
}

TEST_F(DirectoryObserverTest, TimesIncludeEachEntryChangeThatALookupShowed) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await WriteFile(first_, "old/file", "content"));
    CO_ASSERT_OK(co_await StatPath(second_, "old/file"));
    EXPECT_TRUE(has_new_times_);
    co_await ExpectCurrentTimes();

    CO_ASSERT_OK(co_await UnlinkPath(first_, "old/file"));
    EXPECT_ERROR(co_await StatPath(second_, "old/file"), ErrorCode::kNotFound);
    co_await ExpectCurrentTimes();
  });
}

TEST_F(DirectoryObserverTest, LookupOfAnUnchangedNameKeepsTheLease) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await WriteFile(first_, "old/temporary", "content"));
    CO_ASSERT_OK(co_await RenamePath(first_, "old/temporary", "old/earlier"));
    CO_ASSERT_OK_AND_ASSIGN(const pb::Attributes attributes,
                            co_await second_.GetAttributes(directory_));
    EXPECT_GT(second_.LeaseAttributes(attributes), 0s);
    has_new_times_ = false;

    CO_ASSERT_OK(co_await WriteFile(first_, "old/later", "content"));
    CO_ASSERT_OK(co_await StatPath(second_, "old/earlier"));
    EXPECT_ERROR(co_await StatPath(second_, "old/unused"), ErrorCode::kNotFound);
    EXPECT_FALSE(has_new_times_);
  });
}

TEST_F(DirectoryObserverTest, LookupRenewsOnlyTheTimesOfAnUnchangedDirectory) {
  // An empty directory has CAPABILITY_COMPLETE.
  ASSERT_OK(simulator_.Run(WriteFile(first_, "old/earlier", "content")));
  simulator_.RunFor(2 * kDirectoryCacheTimeout);
  simulator_.Run(ExpectCurrentTimes());
  simulator_.RunFor(2 * kDirectoryCacheTimeout);
  EXPECT_EQ(second_.CountTimesRefreshCalls(directory_), 1U);
  EXPECT_ERROR(simulator_.Run(second_.Lookup(GetSuperuser(), directory_, "first")),
               ErrorCode::kNotFound);
  EXPECT_EQ(second_.CountTimesRefreshCalls(directory_), 0U);

  ASSERT_OK(simulator_.Run(WriteFile(first_, "old/file", "content")));
  simulator_.RunFor(2 * kDirectoryCacheTimeout);
  EXPECT_ERROR(simulator_.Run(second_.Lookup(GetSuperuser(), directory_, "second")),
               ErrorCode::kNotFound);
  EXPECT_EQ(second_.CountTimesRefreshCalls(directory_), 1U);
}

}  // namespace
}  // namespace epochfs
