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
      CO_ASSERT_OK(co_await StatPath(second_, "old"));
    });
    second_.SetDirectoryObserver(this);
  }
  ~DirectoryObserverTest() override { second_.SetDirectoryObserver(nullptr); }

  void HandleGrantRelease(const GrantKey& key) override { released_keys_.push_back(key); }

  bool IsReleased(const GrantKey& key) const { return std::ranges::count(released_keys_, key) > 0; }

  InodeId directory_{};
  std::vector<GrantKey> released_keys_;
};

TEST_F(DirectoryObserverTest, RenameReportsTheEntryWithoutWaitingForATimeout) {
  simulator_.Run([&]() -> Task<> {
    const GrantKey key{pb::CAPABILITY_LOOKUP, kRootInodeId, "old"};
    const Duration start_time = simulator_.elapsed();
    CO_ASSERT_OK(co_await WriteFile(first_, "sibling", "content"));
    EXPECT_FALSE(IsReleased(key));
    CO_ASSERT_OK(co_await RenamePath(first_, "old", "new"));
    EXPECT_TRUE(IsReleased(key));
    EXPECT_LT(simulator_.elapsed() - start_time, 250ms);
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

}  // namespace
}  // namespace epochfs
