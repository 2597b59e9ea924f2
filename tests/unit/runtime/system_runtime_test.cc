#include "runtime/system_runtime.h"

#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <csignal>
#include <latch>
#include <thread>

#include "base/file_descriptor.h"
#include "base/text_file.h"
#include "runtime/disk.h"
#include "runtime/network.h"
#include "runtime/system/worker_pool.h"
#include "support/assertions.h"
#include "support/temporary_directory.h"

namespace epochfs {
namespace {

class SystemRuntimeTest : public testing::Test {
 protected:
  TemporaryDirectory directory_;
  std::unique_ptr<SystemRuntime> runtime_ = SystemRuntime::Create();
};

TEST_F(SystemRuntimeTest, PostRunsOnTheEventLoop) {
  Event posted;
  std::thread::id thread_id;
  const std::jthread poster([&] {
    runtime_->Post([&] {
      thread_id = std::this_thread::get_id();
      posted.Set();
    });
  });
  runtime_->Run(posted.Wait());
  EXPECT_EQ(thread_id, std::this_thread::get_id());
}

TEST_F(SystemRuntimeTest, ModeratedPollWaitsForItsIntervalOrATimer) {
  const auto run_workers = [&]() -> Task<> {
    for (int count = 0; count < 3; ++count) co_await runtime_->RunOnWorker([] {});
  };
  const TimePoint start_time = runtime_->GetTime();
  runtime_->ModeratePollsUntil(TimePoint::max(), /*interval=*/20ms);
  runtime_->Run(run_workers());
  EXPECT_GE(runtime_->GetTime() - start_time, 40ms);
  runtime_->ModeratePollsUntil(TimePoint::max(), /*interval=*/24h);
  runtime_->Run(runtime_->Sleep(1ms));
  runtime_->ModeratePollsUntil(runtime_->GetTime(), /*interval=*/24h);
  runtime_->Run(run_workers());
}

TEST_F(SystemRuntimeTest, CancelledWorkerFunctionStillRunsBesideOthers) {
  const auto both_running = std::make_shared<std::latch>(2);
  const auto wait_for_other = [both_running] { both_running->arrive_and_wait(); };
  TaskScope().Spawn(runtime_->RunOnWorker(wait_for_other));
  runtime_->Run(runtime_->RunOnWorker(wait_for_other));
  EXPECT_TRUE(both_running->try_wait());
}

// A lost notification would leave one job of a pair waiting for the other.
TEST_F(SystemRuntimeTest, PollingWorkerDelaysNoConcurrentJob) {
  WorkerPool workers(*runtime_, /*max_thread_count=*/2);
  std::atomic<int> finished_count = 0;
  const auto run_rounds = [&]() -> Task<> {
    for (int round = 0; round < 200; ++round) {
      workers.PollAfterNextJob();
      std::latch both_running(2);
      TaskScope jobs;
      for (int index = 0; index < 2; ++index) {
        jobs.Spawn(workers.RunOnWorker([&] {
          both_running.arrive_and_wait();
          ++finished_count;
        }));
      }
      co_await jobs.Join();
      co_await runtime_->Sleep(round * 4us);
    }
  };
  runtime_->Run(run_rounds());
  EXPECT_EQ(finished_count, 400);
}

TEST_F(SystemRuntimeTest, DescriptorStaysReadableUntilItIsRead) {
  const FileDescriptor descriptor(eventfd(7, EFD_NONBLOCK));
  auto watcher = runtime_->WatchDescriptor(descriptor.get());
  runtime_->Run(watcher->WaitUntilReadable());
  runtime_->Run(watcher->WaitUntilReadable());
  watcher.reset();
  eventfd_t value = 0;
  EXPECT_EQ(eventfd_read(descriptor.get(), &value), 0);
  EXPECT_EQ(value, 7);
}

TEST_F(SystemRuntimeTest, ReadableDescriptorWithoutWaiterIsReportedToALaterWaiter) {
  const FileDescriptor descriptor(eventfd(1, EFD_NONBLOCK));
  const auto watcher = runtime_->WatchDescriptor(descriptor.get());
  runtime_->Run(watcher->WaitUntilReadable());
  runtime_->Run(runtime_->Sleep(1ms));  // The loop deregisters the descriptor.
  EXPECT_TRUE(runtime_->Run(RunUntil(watcher->WaitUntilReadable(), runtime_->Sleep(1min))));
}

TEST_F(SystemRuntimeTest, ReceivesTerminationSignal) {
  runtime_->Post([] { EXPECT_EQ(std::raise(SIGTERM), 0); });
  runtime_->Run(runtime_->WaitForTerminationSignal());
}

TEST_F(SystemRuntimeTest, ResolvesHostNamesAndRejectsMalformedAddresses) {
  Network& network = runtime_->network();
  for (const char* address : {"", "localhost", ":80", "localhost:65536", "localhost:http"}) {
    EXPECT_ERROR(network.Listen(address), ErrorCode::kInvalidArgument) << address;
  }
  ASSERT_OK_AND_ASSIGN(const auto listener, network.Listen("localhost:0"));
  const Address address = listener->GetAddress();
  EXPECT_OK(runtime_->Run(network.Connect("localhost" + address.substr(address.find(':')))));
}

TEST_F(SystemRuntimeTest, KeyValueStoreEvictsBlocksWhenItsBudgetShrinks) {
  constexpr int kKeyCount = 4000;
  ASSERT_OK_AND_ASSIGN(const auto store,
                       runtime_->Run(runtime_->disk().OpenKeyValueStore(directory_.path(), {})));
  std::vector<KeyUpdate> batch(kKeyCount);
  for (int index = 0; index < kKeyCount; ++index) {
    batch[index] = {std::to_string(index), runtime_->GetSecureRandomBytes(kKiB)};
  }
  ASSERT_OK(runtime_->Run(store->Write(batch)));
  ASSERT_OK(runtime_->Run(store->Flush()));
  for (const KeyUpdate& update : batch) ASSERT_OK(runtime_->Run(store->Get(update.key)));
  const auto is_cached = [&](const KeyUpdate& update) {
    return store->GetIfCached(update.key).has_value();
  };
  EXPECT_EQ(std::ranges::count_if(batch, is_cached), kKeyCount);
  ASSERT_OK(runtime_->Run(store->SetMemoryBudget(kMiB)));
  EXPECT_LE(std::ranges::count_if(batch, is_cached), 512);
}

TEST_F(SystemRuntimeTest, GetIfCachedNeverReturnsAWrongValueWithASmallCache) {
  constexpr int kKeyCount = 50'000;
  const auto get_value = [](int index, int version) {
    return fmt::format("{:100}{}", index, version);
  };
  ASSERT_OK_AND_ASSIGN(const auto store, runtime_->Run(runtime_->disk().OpenKeyValueStore(
                                             directory_.path(), {.memory_budget_bytes = kMiB})));
  for (int version = 0; version < 2; ++version) {
    std::vector<KeyUpdate> batch(kKeyCount);
    for (int index = 0; index < kKeyCount; ++index) {
      batch[index] = {std::to_string(index), get_value(index, version)};
    }
    ASSERT_OK(runtime_->Run(store->Write(std::move(batch))));
    ASSERT_OK(runtime_->Run(store->Flush()));
    int miss_count = 0;
    for (int step = 0; step < kKeyCount; ++step) {
      // The second pass starts with the keys whose old values are cached.
      const int index = version == 0 ? step : kKeyCount - 1 - step;
      auto value = store->GetIfCached(std::to_string(index));
      if (HasErrorCode(value, ErrorCode::kWouldBlock)) {
        ++miss_count;
        value = runtime_->Run(store->Get(std::to_string(index)));
      }
      ASSERT_EQ(value.value(), get_value(index, version));
    }
    EXPECT_THAT(miss_count, testing::AllOf(testing::Gt(0), testing::Lt(kKeyCount / 2)));
  }
}

TEST_F(SystemRuntimeTest, GetIfCachedNeverReadsAFile) {
  constexpr int kKeyCount = 50'000;
  const auto get_read_count = [] {
    const std::string text = ReadTextFile("/proc/thread-self/io").value_or("syscr: 0");
    return std::stoull(text.substr(text.find(' ', text.find("syscr:"))));
  };
  ASSERT_OK_AND_ASSIGN(const auto store, runtime_->Run(runtime_->disk().OpenKeyValueStore(
                                             directory_.path(), {.memory_budget_bytes = kMiB})));
  // Enough tables for a compaction, because the indexes of level 0 are pinned.
  for (int version = 0; version < 8; ++version) {
    std::vector<KeyUpdate> batch(kKeyCount);
    for (int index = 0; index < kKeyCount; ++index) {
      batch[index] = {fmt::format("{:100}", index), std::string(100, 'x')};
    }
    ASSERT_OK(runtime_->Run(store->Write(std::move(batch))));
    ASSERT_OK(runtime_->Run(store->Flush()));
  }
  const uint64_t initial_read_count = get_read_count();
  for (int step = 0; step < 5000; ++step) {
    const std::string key = fmt::format("{:100}", runtime_->GetRandom(kKeyCount));
    if (store->GetIfCached(key)) continue;
    ASSERT_OK(runtime_->Run(store->Get(key + "absent")));  // Caches only a partition of the filter.
  }
  EXPECT_LT(get_read_count() - initial_read_count, 5);  // Includes its own reads.
}

TEST(CrashPointDeathTest, KillsAtTheOccurrenceAndKeepsTheAuditTrace) {
  const TemporaryDirectory directory;
  const auto run_until_crash = [&] {
    setenv("EPOCHFS_CRASH_POINT", "step:2", 1);
    setenv("EPOCHFS_AUDIT_DIRECTORY", directory.path().c_str(), 1);
    const auto runtime = SystemRuntime::Create();
    for (uint64_t epoch = 1; epoch <= 3; ++epoch) {
      runtime->ReachTracePoint("other");
      runtime->RecordAuditEvent({.type = AuditEventType::kEpochAdopted, .epoch = Epoch{epoch}});
      runtime->ReachTracePoint("step");
    }
  };
  EXPECT_EXIT(run_until_crash(), testing::KilledBySignal(SIGKILL), "EPOCHFS_CRASH_POINT=step");
  ASSERT_OK_AND_ASSIGN(const std::string trace,
                       ReadTextFile(std::filesystem::directory_iterator(directory.path())->path()));
  EXPECT_EQ(std::ranges::count(trace, '\n'), 2);
  EXPECT_THAT(trace,
              testing::ContainsRegex(R"("type":"epoch_adopted","time_ns":[0-9]+,"epoch":2,)"));
}

}  // namespace
}  // namespace epochfs
