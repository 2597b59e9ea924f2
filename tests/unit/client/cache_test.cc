#include "client_fixture.h"

namespace epochfs {
namespace {

using CacheTest = ClientTest;

TEST_F(CacheTest, AnswersLookupsInItsOwnNewDirectoryLocally) {
  simulator_.Run([&]() -> Task<> {
    for (const std::string directory : {"a", "b", "c", "d"}) {
      CO_ASSERT_OK(co_await MakeDirectory(first_, directory));
      CO_ASSERT_OK(co_await WriteFile(first_, directory + "/temporary", "content"));
      EXPECT_TRUE(co_await IsAnsweredLocally(StatPath(first_, directory + "/temporary")));
      EXPECT_TRUE(co_await IsAnsweredLocally(StatPath(first_, directory + "/final")));
      CO_ASSERT_OK(co_await RenamePath(first_, directory + "/temporary", directory + "/final"));
      EXPECT_ERROR(co_await StatPath(first_, directory + "/temporary"), ErrorCode::kNotFound);
      EXPECT_EQ(co_await ReadFile(first_, directory + "/final"), "content");
    }
  });
}

TEST_F(CacheTest, CachedLookupChecksTheNameAndTheSearchPermission) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const InodeId directory, co_await MakeDirectory(first_, "directory"));
    CO_ASSERT_OK(co_await WriteFile(first_, "directory/file", "content"));
    Credentials user;
    user.set_uid(1000);
    user.set_gid(1000);
    const auto look_up = [&](std::string_view name) {
      return first_.Lookup(user, directory, name);
    };
    pb::AttributeChanges changes;
    changes.set_mode(0711);
    CO_ASSERT_OK(co_await first_.SetAttributes(GetSuperuser(), directory, changes));
    EXPECT_OK(co_await look_up("file"));
    EXPECT_ERROR(co_await look_up("missing"), ErrorCode::kNotFound);
    EXPECT_ERROR(co_await look_up(std::string(256, 'x')), ErrorCode::kNameTooLong);
    EXPECT_TRUE(co_await IsAnsweredLocally(look_up("file")));
    changes.set_mode(0744);
    CO_ASSERT_OK(co_await first_.SetAttributes(GetSuperuser(), directory, changes));
    for (const char* name : {"file", "missing"}) {
      EXPECT_ERROR(co_await look_up(name), ErrorCode::kAccessDenied);
      EXPECT_TRUE(co_await IsAnsweredLocally(look_up(name)));
    }
  });
}

TEST_F(CacheTest, ListingCachesASmallDirectoryUntilAnotherClientChangesIt) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await MakeDirectory(first_, "task"));
    CO_ASSERT_OK(co_await WriteFile(first_, "task/old", "1"));
    co_await Sleep(100ms);
    CO_ASSERT_OK(co_await ListNames(second_, "task"));
    EXPECT_EQ(co_await ReadFile(second_, "task/old"), "1");
    EXPECT_TRUE(co_await IsAnsweredLocally(ReadFile(second_, "task/old")));
    EXPECT_TRUE(co_await IsAnsweredLocally(StatPath(second_, "task/new")));

    CO_ASSERT_OK(co_await WriteFile(first_, "task/new", "2"));
    CO_ASSERT_OK(co_await WriteFile(first_, "task/old", "3"));
    EXPECT_EQ(co_await ReadFile(second_, "task/new"), "2");
    EXPECT_EQ(co_await ReadFile(second_, "task/old"), "3");
  });
}

TEST_F(CacheTest, TimesOfAWidelyUsedDirectoryAreCachedUntilItChanges) {
  std::vector<Client*> clients = {&first_};
  while (clients.size() < 64) clients.push_back(&cluster_.AddClient());
  const auto get_times = [](Client* client) { return client->GetAttributes(kRootInodeId); };
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await MakeDirectory(first_, "initial"));
    for (Client* client : clients) CO_ASSERT_OK(co_await get_times(client));
    for (const char* name : {"local", "remote"}) {
      co_await Sleep(2s);
      for (Client* client : clients) CO_ASSERT_OK(co_await get_times(client));
      co_await Sleep(2s);
      for (Client* client : clients) EXPECT_TRUE(co_await IsAnsweredLocally(get_times(client)));

      CO_ASSERT_OK(co_await MakeDirectory(first_, name));
      CO_ASSERT_OK_AND_ASSIGN(const auto expected, co_await second_.GetAttributes(kRootInodeId));
      for (Client* client : clients) {
        CO_ASSERT_OK_AND_ASSIGN(const auto actual, co_await get_times(client));
        EXPECT_EQ(actual.mtime_ns(), expected.mtime_ns());
      }
    }
  });
}

TEST_F(CacheTest, EmptyingAListedDirectoryNeedsTheOtherClientOnlyOnce) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await MakeDirectory(first_, "task"));
    for (const char* path : {"task/a", "task/b"})
      CO_ASSERT_OK(co_await WriteFile(first_, path, "1"));
    co_await Sleep(100ms);
    CO_ASSERT_OK(co_await ListNames(second_, "task"));
    CO_ASSERT_OK(co_await UnlinkPath(first_, "task/a"));
    simulator_.network().Isolate(cluster_.GetClientProcess(second_));
    const Duration start_time = simulator_.elapsed();
    CO_ASSERT_OK(co_await UnlinkPath(first_, "task/b"));
    EXPECT_LT(simulator_.elapsed() - start_time, 1s);
  });
}

TEST_F(CacheTest, LookupWaitsForAnUnacknowledgedChmodButNotForASibling) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const InodeId directory, co_await MakeDirectory(first_, "task"));
    const auto is_lookup_answered = [&](std::string name) -> Task<bool> {
      co_await Sleep(20ms);
      co_return (
          co_await simulator_.driver().RunWithTimeout(second_.Lookup({}, directory, name), 50ms))
          .has_value();
    };
    EXPECT_TRUE(co_await is_lookup_answered("first"));
    for (SimulatedProcess* node : cluster_.nodes()) node->Pause();
    TaskScope mutations;
    mutations.Spawn([&]() -> Task<> {
      CO_ASSERT_OK(co_await first_.MakeNode({}, directory, "sibling", S_IFIFO));
    });
    EXPECT_TRUE(co_await is_lookup_answered("second"));
    EXPECT_FALSE(co_await is_lookup_answered("sibling"));
    mutations.Spawn([&]() -> Task<> {
      pb::AttributeChanges changes;
      changes.set_mode(ACCESSPERMS);
      CO_ASSERT_OK(co_await first_.SetAttributes({}, directory, changes));
    });
    EXPECT_FALSE(co_await is_lookup_answered("third"));
    for (SimulatedProcess* node : cluster_.nodes()) node->Resume();
    co_await mutations.Join();
  });
}

TEST_F(CacheTest, RepeatedLookupsInADirectoryPrefetchTheRest) {
  simulator_.Run([&]() -> Task<> {
    const auto get_path = [](int index) { return fmt::format("task/{}", index); };
    CO_ASSERT_OK(co_await MakeDirectory(first_, "task"));
    for (int index = 0; index < 40; ++index)
      CO_ASSERT_OK(co_await WriteFile(first_, get_path(index), "1"));
    co_await Sleep(100ms);
    for (int index = 0; index < 40; ++index)
      EXPECT_EQ(co_await IsAnsweredLocally(StatPath(second_, get_path(index))), index >= 5)
          << index;
    CO_ASSERT_OK(co_await WriteFile(first_, get_path(39), "2"));
    EXPECT_EQ(co_await ReadFile(second_, get_path(39)), "2");
  });
}

TEST_F(CacheTest, ShardWithFewSessionsAllowsAPrefetchOfMoreThan512Entries) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const InodeId directory, co_await MakeDirectory(first_, "task"));
    for (int index = 0; index < 600; ++index)
      CO_ASSERT_OK(co_await first_.MakeNode({}, directory, std::to_string(index), S_IFREG));
    for (int index = 0; index < 600; ++index) {
      EXPECT_EQ(co_await IsAnsweredLocally(StatPath(second_, fmt::format("task/{}", index))),
                index >= 40);
    }
  });
}

TEST_F(CacheTest, PartitionedClientStopsAnsweringBeforeAnotherClientWrites) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await WriteFile(first_, "file", "old"));
    EXPECT_EQ(co_await ReadFile(second_, "file"), "old");
    simulator_.network().Isolate(cluster_.GetClientProcess(second_));
    CO_ASSERT_OK(co_await WriteFile(first_, "file", "new"));
    EXPECT_FALSE(
        (co_await simulator_.driver().RunWithTimeout(ReadFile(second_, "file"), 1s)).has_value());

    const InstanceId evicted_instance_id = second_.instance_id();
    simulator_.network().Heal();
    CO_ASSERT_TRUE(co_await simulator_.WaitUntil(
        [&] { return second_.instance_id() != evicted_instance_id; }));
    EXPECT_EQ(co_await ReadFile(second_, "file"), "new");
  });
}

TEST_F(CacheTest, GrantLimitReleasesTheOldestGrantsAndKeepsOpenFiles) {
  Client& client = cluster_.AddClient({.max_grant_count = 8});
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await WriteFile(client, "open", "still readable"));
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle file,
                            co_await OpenFileHandle(client, "open", O_RDONLY));
    for (int index = 0; index < 20; ++index)
      CO_ASSERT_OK(co_await WriteFile(client, std::to_string(index), "content"));
    EXPECT_TRUE(co_await IsAnsweredLocally(StatPath(client, "19")));
    EXPECT_FALSE(co_await IsAnsweredLocally(StatPath(client, "0")));

    CO_ASSERT_OK(co_await UnlinkPath(first_, "open"));
    co_await Sleep(30s);
    EXPECT_EQ(co_await ReadFile(client, file), "still readable");
  });
}

TEST_F(CacheTest, IdleSessionClosesAndReopensWithoutAnEviction) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await WriteFile(first_, "file", "content"));
    EXPECT_TRUE(co_await IsAnsweredLocally(StatPath(first_, "file")));
    co_await Sleep(2min);
    EXPECT_FALSE(co_await IsAnsweredLocally(StatPath(first_, "file")));
    EXPECT_OK(co_await UnlinkPath(first_, "file"));
  });
  EXPECT_EQ(simulator_.GetTracePointCount("client.evicted"), 0);
}

}  // namespace
}  // namespace epochfs
