#include "support/simulation/simulator.h"

#include <gmock/gmock.h>

#include <set>

namespace epochfs {
namespace {

using testing::ElementsAre;

TEST(SimulatorTest, SeedDeterminesTheRun) {
  const auto measure_run = [](uint64_t seed) {
    Simulator simulator(seed);
    EXPECT_OK(simulator.Run(simulator.driver().disk().ReplaceFile("/file", "content")));
    return simulator.elapsed();
  };
  EXPECT_EQ(measure_run(1), measure_run(1));
  EXPECT_NE(measure_run(1), measure_run(2));
}

TEST(SimulatorTest, PausedProcessRunsItsTimersAfterResume) {
  Simulator simulator;
  SimulatedProcess& process = simulator.AddProcess("process", {.clock_drift_ppm = 1000});
  Duration observed_delay{};
  process.Start([&](Runtime& runtime) -> Task<> {
    const TimePoint start_time = runtime.GetTime();
    co_await runtime.Sleep(1s);
    observed_delay = runtime.GetTime() - start_time;
  });
  process.Pause();
  simulator.RunFor(10s);
  process.Resume();
  simulator.RunFor(1s);
  EXPECT_NEAR(ToSeconds(observed_delay), 10.01, 1e-5);
}

TEST(SimulatorTest, CrashAtTracePointPreventsLaterEffects) {
  Simulator simulator;
  SimulatedProcess& process = simulator.AddProcess("process");
  process.CrashAtTracePoint("before_write", 3);
  process.Start([](Runtime& runtime) -> Task<> {
    for (const char* path : {"/a", "/b", "/c"}) {
      runtime.ReachTracePoint("before_write");
      EXPECT_OK(co_await runtime.disk().ReplaceFile(path, ""));
    }
  });
  simulator.RunFor(1s);
  EXPECT_FALSE(process.is_running());
  EXPECT_THAT(process.disk().ListFiles(), ElementsAre("/a", "/b"));
  process.Restart();
  simulator.RunFor(1s);
  EXPECT_THAT(process.disk().ListFiles(), ElementsAre("/a", "/b", "/c"));
  EXPECT_EQ(simulator.GetTracePointCount("before_write"), 6);
}

TEST(SimulatorTest, PowerLossKeepsSyncedDataAndTearsTheRest) {
  std::set<int64_t> surviving_sizes;
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    Simulator simulator(seed);
    SimulatedProcess& process = simulator.AddProcess("process");
    const std::string synced(5000, 's');
    process.Start([&](Runtime& runtime) -> Task<> {
      CO_ASSERT_OK_AND_ASSIGN(const auto file,
                              co_await runtime.disk().OpenFile("/file", {.should_create = true}));
      EXPECT_OK(co_await file->WriteAndSync(0, {Bytes::Copy(synced)}));
      EXPECT_OK(co_await file->Write(5000, {Bytes::FromString(std::string(20000, 'u'))}));
    });
    simulator.RunFor(1s);
    process.CutPower();
    const std::string content = process.disk().FindFile("/file")->Read(0, kMiB);
    EXPECT_TRUE(content.starts_with(synced));
    surviving_sizes.insert(std::ranges::count(content, 'u'));
  }
  EXPECT_THAT(surviving_sizes, testing::IsSupersetOf({0, 20000}));
  EXPECT_GT(surviving_sizes.size(), 10);
}

TEST(SimulatorTest, CrashKeepsAPrefixOfTheKeyValueBatches) {
  std::set<size_t> prefix_lengths;
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    Simulator simulator(seed);
    SimulatedProcess& process = simulator.AddProcess("process");
    process.Spawn([&]() -> Task<> {
      CO_ASSERT_OK_AND_ASSIGN(const auto store,
                              co_await process.disk().OpenKeyValueStore("/s", {}));
      for (int index = 1;; ++index) {
        EXPECT_OK(co_await store->Write({{fmt::format("{:05}", index), ""}}));
        if (index == 10) EXPECT_OK(co_await store->Flush());
      }
    });
    simulator.RunFor(200ms);
    process.CutPower();
    process.Restart();
    ASSERT_OK_AND_ASSIGN(const auto store,
                         simulator.Run(process.disk().OpenKeyValueStore("/s", {})));
    ASSERT_OK_AND_ASSIGN(const auto pairs, simulator.Run(store->Scan("0", "a", 100'000)));
    ASSERT_GE(pairs.size(), 10);
    EXPECT_EQ(std::stoull(pairs.back().key), pairs.size());
    prefix_lengths.insert(pairs.size());
  }
  EXPECT_GT(prefix_lengths.size(), 10);
}

TEST(SimulatorTest, InjectsDiskFaultsAndRestoresSnapshots) {
  Simulator simulator;
  SimulatedProcess& process = simulator.AddProcess("process");
  SimulatedDisk& disk = process.disk();
  ASSERT_OK(simulator.Run(disk.ReplaceFile("/file", "content")));
  const SimulatedDisk::Snapshot snapshot = disk.TakeSnapshot();

  ASSERT_TRUE(disk.CorruptRandomByte());
  EXPECT_NE(simulator.Run(disk.ReadFile("/file")).value(), "content");
  disk.SetFaults({.read_error_probability = 1, .is_full = true});
  EXPECT_ERROR(simulator.Run(disk.ReadFile("/file")), ErrorCode::kIo);
  EXPECT_ERROR(simulator.Run(disk.ReplaceFile("/file", "")), ErrorCode::kNoSpace);

  disk.SetFaults({});
  process.Crash();
  disk.RestoreSnapshot(snapshot);
  process.Restart();
  EXPECT_EQ(simulator.Run(disk.ReadFile("/file")), "content");
}

}  // namespace
}  // namespace epochfs
