// Blocking lock requests of clients that all retain locks, with and without faults.
#include <absl/strings/numbers.h>

#include <set>

#include "evicted_lock_fixture.h"

namespace epochfs {
namespace {

// Byte 1 of the lock file protects a counter on the other shard. Byte 0 protects nothing.
class RetainedLockFaultsTest : public EvictedLockFixture {
 protected:
  struct Worker {
    Client* client;
    uint64_t owner;
  };

  RetainedLockFaultsTest()
      : EvictedLockFixture(kHighestFeatureLevel, {.should_retain_locks = true}) {
    EXPECT_OK(RunTask(WriteFile(other_, GetDataPath(), FormatCounter(0))));
    workers_ = {{&holder_, 1}, {&holder_, 2}};
    for (int count = 0; count < 2; ++count)
      workers_.push_back({&cluster_.AddClient({.should_retain_locks = true}), 1});
  }

  static std::string FormatCounter(uint64_t value) { return fmt::format("{:09}", value); }

  // As F_SETLKW in a mount.
  Task<Status> ChangeLock(const Worker& worker, FileHandle file, pb::FileLock::Type type,
                          uint64_t byte) {
    pb::FileLock lock = MakeLock(type, byte, byte + 1);
    lock.set_owner(worker.owner);
    while (true) {
      const Status status = co_await worker.client->SetLock(file, lock);
      if (!HasErrorCode(status, ErrorCode::kWouldBlock)) co_return status;
      ++wait_count_;
      CO_RETURN_IF_ERROR(co_await worker.client->WaitForLock(file, lock, wait_count_));
    }
  }

  Task<Status> IncrementCounter(const Worker& worker, FileHandle data_file) {
    CO_ASSIGN_OR_RETURN(const std::string text, co_await ReadFile(*worker.client, data_file));
    uint64_t value = 0;
    EXPECT_TRUE(absl::SimpleAtoi(text, &value)) << text;
    CO_RETURN_IF_ERROR(
        co_await worker.client->Write(data_file, 0, Bytes::FromString(FormatCounter(value + 1))));
    EXPECT_TRUE(written_values_.insert(value + 1).second) << "two owners have read " << value;
    co_return {};
  }

  // No owner waits for byte 0 while it has byte 1, so only a retained range could form a cycle.
  Task<Status> RunBurst(const Worker& worker, FileHandle lock_file, FileHandle data_file,
                        uint64_t count) {
    RandomSource& random = simulator_.random();
    for (; count > 0; --count) {
      const bool has_outer_lock = random.DrawBoolean(0.3);
      if (has_outer_lock) CO_RETURN_IF_ERROR(co_await ChangeLock(worker, lock_file, kExclusive, 0));
      const bool is_writer = random.DrawBoolean(0.5);
      CO_RETURN_IF_ERROR(
          co_await ChangeLock(worker, lock_file, is_writer ? kExclusive : kShared, 1));
      if (is_writer) CO_RETURN_IF_ERROR(co_await IncrementCounter(worker, data_file));
      CO_RETURN_IF_ERROR(co_await ChangeLock(worker, lock_file, kUnlock, 1));
      if (has_outer_lock) CO_RETURN_IF_ERROR(co_await ChangeLock(worker, lock_file, kUnlock, 0));
    }
    co_return {};
  }

  Task<Status> OpenAndRunBurst(const Worker& worker, uint64_t count) {
    Client& client = *worker.client;
    CO_ASSIGN_OR_RETURN(const FileHandle lock_file,
                        co_await OpenFileHandle(client, GetLockPath(), O_RDWR));
    const Result<FileHandle> data_file = co_await OpenFileHandle(client, GetDataPath(), O_RDWR);
    const Status status = data_file ? co_await RunBurst(worker, lock_file, *data_file, count)
                                    : std::unexpected(data_file.error());
    if (data_file) std::ignore = client.Close(*data_file);
    std::ignore = client.Close(lock_file);
    co_return status;
  }

  // Starts a burst of each worker. The others begin while the first retains a range.
  void StartRound(Worker& first) {
    const auto run_worker = [this](const Worker& worker, Duration delay, uint64_t count) -> Task<> {
      co_await simulator_.driver().Sleep(delay);
      statuses_.push_back(co_await OpenAndRunBurst(worker, count));
    };
    const uint64_t omitted_count = simulator_.GetTracePointCount("lock.request_omitted");
    bursts_.Spawn(std::bind_front(run_worker, std::ref(first), 0s, 60));
    ASSERT_TRUE(simulator_.RunUntil([&] {
      return bursts_.empty() ||
             simulator_.GetTracePointCount("lock.request_omitted") > omitted_count + 4;
    }));
    if (!bursts_.empty()) ++retaining_round_count_;
    for (const Worker& worker : workers_) {
      if (&worker == &first) continue;
      bursts_.Spawn(std::bind_front(run_worker, std::ref(worker),
                                    simulator_.random().DrawDuration({0s, 150ms}), 8));
    }
  }

  std::vector<Status> FinishRound() {
    EXPECT_TRUE(simulator_.RunUntil([&] { return bursts_.empty(); }));
    simulator_.RunFor(3s);  // A conflict has stopped the retention.
    return std::exchange(statuses_, {});
  }

  Worker& DrawWorker() { return workers_[simulator_.random().DrawInteger(workers_.size())]; }

  void CheckCounterAndLocks() {
    EXPECT_GE(RunTask(ReadFile(other_, GetDataPath())).value(),
              FormatCounter(*written_values_.rbegin()));
    EXPECT_TRUE(TryLockAndUnlock(MakeLock(kExclusive)));
    EXPECT_GT(retaining_round_count_, kRoundCount / 2);
    EXPECT_GT(wait_count_, uint64_t{kRoundCount});
  }

  static constexpr int kRoundCount = 20;
  std::vector<Worker> workers_;
  std::set<uint64_t> written_values_;
  std::vector<Status> statuses_;
  uint64_t wait_count_ = 0;
  int retaining_round_count_ = 0;
  TaskScope bursts_;
};

TEST_F(RetainedLockFaultsTest, EveryBlockingRequestSucceedsWithoutFaults) {
  for (int round = 0; round < kRoundCount && !HasFailure(); ++round) {
    StartRound(DrawWorker());
    for (const Status& status : FinishRound()) EXPECT_OK(status);
  }
  CheckCounterAndLocks();
}

TEST_F(RetainedLockFaultsTest, OwnersExcludeEachOtherThroughPartitionsAndEvictions) {
  RandomSource& random = simulator_.random();
  for (int round = 0; round < kRoundCount && !HasFailure(); ++round) {
    Worker& first = DrawWorker();
    const SimulatedProcess& process = cluster_.GetClientProcess(*first.client);
    StartRound(first);
    simulator_.RunFor(random.DrawDuration({0s, 30ms}));
    if (round % 5 == 0) {
      GetServer(0).Restart();
    } else if (round % 5 == 1) {
      Blocklist(*first.client);
    } else if (round % 5 == 2) {
      simulator_.network().Partition(process, GetServer(0));
    } else if (round % 5 == 3) {
      simulator_.network().Block(GetServer(0), process);
    } else {
      simulator_.network().Isolate(process);
    }
    simulator_.RunFor(random.DrawDuration({0s, 25s}));
    simulator_.network().Heal();
    for (const Status& status : FinishRound()) {
      if (!status) EXPECT_ERROR(status, ErrorCode::kIo);
    }
    simulator_.RunFor(15s);  // An evicted client rejoins.
  }
  StartRound(DrawWorker());
  for (const Status& status : FinishRound()) EXPECT_OK(status);
  CheckCounterAndLocks();
}

}  // namespace
}  // namespace epochfs
