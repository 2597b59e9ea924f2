// Simulates one shard's share of the main job at the design size: 625 files/s on 600 storage nodes.
// Prints latencies in virtual time as mean(p50/p90/p99), and totals per file. Arguments are cases:
//   none         no fault;
//   node-jitter  every storage node pauses independently for milliseconds at a time;
//   host-jitter  so does every client and metadata server, with shorter pauses;
//   slow-nodes   one node in six adds up to 8 ms to each message;
//   stalls       one node in 30 is paused at any time, for 100 to 400 ms;
//   steal        each host loses its own share of time in short pauses, which changes every 30 s;
//   slow-disks   every disk request takes 8 to 10 ms, as on spinning disks.
// The jitter cases are calibrated to the appends of journal/tail-latency.md, and `steal` to the
// journal batches of journal/where-the-time-goes.md.
#include <fcntl.h>

#include <cmath>
#include <numeric>

#include "base/metrics.h"
#include "support/client_files.h"
#include "support/simulated_cluster.h"

namespace epochfs {
namespace {

constexpr size_t kNodeCount = 600;
constexpr size_t kNodesPerHost = 8;
constexpr size_t kClientCount = 125;
constexpr Duration kFileInterval = 200ms;
constexpr Duration kWarmUpDuration = 10s;
constexpr Duration kMeasuredDuration = 30s;

struct Latencies {
  std::vector<Duration> creates;
  std::vector<Duration> appends;
  std::vector<Duration> files;  // From create to close.
};

std::string FormatQuantiles(std::vector<Duration> samples) {
  std::ranges::sort(samples);
  const auto get_ms = [&](size_t percent) {
    return samples[samples.size() * percent / 100] / 1.0ms;
  };
  const double mean_ms = std::reduce(samples.begin(), samples.end()) / 1.0ms / std::ssize(samples);
  return fmt::format("{:.1f}({:.1f}/{:.1f}/{:.1f})", mean_ms, get_ms(50), get_ms(90), get_ms(99));
}

class ShardSimulation {
 public:
  explicit ShardSimulation(uint64_t seed) : simulator_(seed) {
    for (Client*& client : clients_) client = &cluster_.AddClient();
    simulator_.network().SetLatency({1ms, 1900us});
  }

  void MeasureCase(std::string_view name) {
    simulator_.Run([&]() -> Task<> {
      TaskScope tasks;
      StartFaults(name, tasks);
      for (size_t index = 0; index < kClientCount; ++index) tasks.Spawn(StartFiles(index));
      co_await simulator_.driver().Sleep(kWarmUpDuration);
      latencies_ = {};
      auto initial_totals = GetTotals();
      co_await simulator_.driver().Sleep(kMeasuredDuration);
      fmt::print("{} create_ms={} append_ms={} file_ms={}; per file:", name,
                 FormatQuantiles(latencies_.creates), FormatQuantiles(latencies_.appends),
                 FormatQuantiles(latencies_.files));
      for (const auto& [key, total] : GetTotals()) {
        fmt::print(" {}={:.2f}", key,
                   (total - initial_totals[key]) / static_cast<double>(latencies_.files.size()));
      }
      fmt::print("\n");
    });
  }

 private:
  std::map<std::string, double> GetTotals() {
    auto metrics = GetMetricTotals();
    const auto count_writes = [&](const std::vector<SimulatedProcess*>& processes) {
      uint64_t write_count = 0;
      for (const auto* process : processes)
        write_count += simulator_.network().GetWriteCount(*process);
      return static_cast<double>(write_count);
    };
    return {
        {"batches", static_cast<double>(simulator_.GetTracePointCount("shard.batch_acknowledged"))},
        {"hedges", metrics["epochfs_stream_hedged_appends_total"]},
        {"shard_sends", count_writes(cluster_.metadata_servers())},
        {"storage_sends", count_writes(cluster_.nodes())},
        {"appended_kib", metrics["epochfs_storage_appended_bytes_total"] / kKiB}};
  }

  void StartFaults(std::string_view name, TaskScope& tasks) {
    if (name == "steal") return StartStealTime(tasks);
    std::vector<SimulatedProcess*> processes = cluster_.nodes();
    if (name == "host-jitter") {
      std::ranges::copy(cluster_.metadata_servers(), std::back_inserter(processes));
      for (const Client* client : clients_)
        processes.push_back(&cluster_.GetClientProcess(*client));
    }
    for (size_t index = 0; index < processes.size(); ++index) {
      SimulatedProcess& process = *processes[index];
      if (name == "node-jitter") tasks.Spawn(RepeatPauses(process, {1ms, 17ms}, 50ms));
      if (name == "host-jitter") tasks.Spawn(RepeatPauses(process, {1ms, 15ms}, 60ms));
      if (name == "stalls") tasks.Spawn(RepeatPauses(process, {100ms, 400ms}, 6300ms));
      if (name == "slow-disks") process.disk().SetLatency({8ms, 10ms});
      if (name == "slow-nodes" && index % 6 == 0) {
        simulator_.network().SetLinkFaults(process, {.max_extra_latency = 8ms});
      }
    }
  }

  Duration DrawLogUniform(DurationRange range) {
    const double exponent = ToSeconds(simulator_.random().DrawDuration({0s, 1s}));
    const double factor = std::pow(ToSeconds(range.max) / ToSeconds(range.min), exponent);
    return std::chrono::duration_cast<Duration>(range.min * factor);
  }

  Task<> PauseAfterGap(std::vector<SimulatedProcess*> processes, DurationRange pause_range,
                       Duration mean_gap) {
    co_await simulator_.driver().Sleep(simulator_.random().DrawDuration({0s, 2 * mean_gap}));
    for (SimulatedProcess* process : processes) process->Pause();
    co_await simulator_.driver().Sleep(DrawLogUniform(pause_range));
    for (SimulatedProcess* process : processes) process->Resume();
  }

  Task<> RepeatPauses(SimulatedProcess& process, DurationRange pause_range, Duration mean_gap) {
    const std::vector processes{&process};
    while (true) co_await PauseAfterGap(processes, pause_range, mean_gap);
  }

  // The mean pause is 3.4 ms, so a host loses 3 to 40% of its time, and the median one 13%.
  Task<> RepeatStealTime(std::vector<SimulatedProcess*> host, DurationRange mean_gap_range) {
    for (Duration period = simulator_.random().DrawDuration({0s, 30s});; period = 30s) {
      const Duration mean_gap = DrawLogUniform(mean_gap_range);
      for (const Duration end_time = simulator_.elapsed() + period;
           simulator_.elapsed() < end_time;)
        co_await PauseAfterGap(host, {500us, 12ms}, mean_gap);
    }
  }

  void StartStealTime(TaskScope& tasks) {
    constexpr DurationRange kMeanGapRange{5ms, 100ms};
    constexpr DurationRange kMedianMeanGap{22ms, 22ms};
    simulator_.network().SetLatency({700us, 1500us});
    std::vector<std::vector<SimulatedProcess*>> hosts(kNodeCount / kNodesPerHost);
    for (size_t index = 0; SimulatedProcess * node : cluster_.nodes()) {
      node->disk().SetLatency({200us, 700us});
      hosts[index++ / kNodesPerHost].push_back(node);
    }
    for (const Client* client : clients_) hosts.push_back({&cluster_.GetClientProcess(*client)});
    for (const auto& host : hosts) tasks.Spawn(RepeatStealTime(host, kMeanGapRange));
    for (SimulatedProcess* server : cluster_.metadata_servers())
      tasks.Spawn(RepeatStealTime({server}, kMedianMeanGap));
  }

  Task<> StartFiles(size_t client_index) {
    Client& client = *clients_[client_index];
    CHECK((co_await MakeDirectory(client, fmt::format("/{}", client_index))).has_value());
    TaskScope files;
    for (size_t index = 0;; ++index) {
      co_await simulator_.driver().Sleep(simulator_.random().DrawDuration({0s, 2 * kFileInterval}));
      files.Spawn(RunFileLifecycle(client, fmt::format("/{}/{}", client_index, index)));
    }
  }

  Task<> RunFileLifecycle(Client& client, std::string path) {
    const Duration start_time = simulator_.elapsed();
    const FileHandle file =
        (co_await OpenFileHandle(client, path + ".tmp", O_CREAT | O_EXCL | O_WRONLY)).value();
    latencies_.creates.push_back(simulator_.elapsed() - start_time);
    const uint64_t block_count = 1U << simulator_.random().DrawInteger(4);
    for (uint64_t index = 0; index < block_count; ++index) {
      const Duration append_time = simulator_.elapsed();
      CHECK((co_await client.Write(file, index * block_.size(), block_)).has_value());
      latencies_.appends.push_back(simulator_.elapsed() - append_time);
    }
    CHECK(client.Close(file).has_value());
    latencies_.files.push_back(simulator_.elapsed() - start_time);
    CHECK((co_await RenamePath(client, path + ".tmp", path)).has_value());
    co_await simulator_.driver().Sleep(1s);
    CHECK((co_await UnlinkPath(client, path)).has_value());
  }

  Simulator simulator_;
  SimulatedCluster cluster_{simulator_, {.shard_count = 1, .storage_node_count = kNodeCount}};
  std::array<Client*, kClientCount> clients_{};
  Bytes block_ = Bytes::FromString(std::string(8 * kKiB, 'x'));
  Latencies latencies_;
};

}  // namespace
}  // namespace epochfs

int main(int argc, char** argv) {
  for (int index = 1; index < argc; ++index) {
    epochfs::ShardSimulation(epochfs::GetTestSeeds(1).front()).MeasureCase(argv[index]);
  }
}
