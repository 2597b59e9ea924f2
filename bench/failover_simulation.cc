// Simulates 32 metadata servers, one of which has a limited packet rate. Each of 250 clients stands
// for 16, so its packets cost 16 times as much there. The clients have a session on every shard,
// and run the main job's tasks at the design rate. See journal/failover-herd.md.
//
// Usage: failover_simulation CASE PACKET_MICROSECONDS FILES_PER_TASK, where CASE is one of:
//   failover    that server takes over the shard of a lost one;
//   starvation  the limit applies for 5 s, and no server fails.
#include "support/client_files.h"
#include "support/namespace_fixture.h"

namespace epochfs {
namespace {

constexpr uint32_t kShardCount = 32;
constexpr size_t kClientCount = 250;
constexpr int kClientWeight = 16;
constexpr Duration kTaskInterval = Duration(1s) * kClientWeight / 2250;
constexpr ShardId kFailedShardId{5};

class FailoverSimulation {
 public:
  FailoverSimulation(uint64_t seed, int file_count)
      : fixture_({.shard_count = kShardCount,
                  .metadata_server_count = kShardCount,
                  .storage_node_count = 15},
                 {}, seed, kClientCount),
        file_count_(file_count) {
    std::map<ShardId, std::string> parents_by_shard;
    while (parents_.size() < size_t{4} * kShardCount) {
      const std::string& path = parents_.emplace_back(fmt::format("/a/p{}", parents_.size()));
      CHECK(simulator_.Run(MakeDirectory(*fixture_.clients()[0], path)).has_value());
      parents_by_shard[GetShard(fixture_.GetInodeId(path))] = path;
    }
    network_.SetLatency({1ms, 1500us});
    for (Client* client : fixture_.clients()) {
      tasks_.Spawn([&, client]() -> Task<> {
        co_await simulator_.driver().Sleep(simulator_.random().DrawDuration({0s, 2500ms}));
        for (const auto& [shard_id, path] : parents_by_shard)
          co_await MeasureCall(ListNames(*client, path));
      });
    }
    simulator_.Run(tasks_.Join());
  }

  void MeasureCase(bool has_failover, Duration packet_duration) {
    bool should_stop = false;
    tasks_.Spawn([&]() -> Task<> {
      int task_number = 0;
      while (!should_stop) {
        tasks_.Spawn(RunTask(++task_number));
        co_await simulator_.driver().Sleep(kTaskInterval);
      }
    });
    simulator_.RunFor(7s);
    const SimulatedProcess& successor = cluster_.GetStandbyServer(kFailedShardId);
    LimitPacketRate(successor, packet_duration);
    if (has_failover) simulator_.RunFor(1s);

    const double initial_count = CountWritesPerClient(successor);
    const uint64_t takeover_count = simulator_.GetTracePointCount("shard.serving");
    const uint64_t failover_count = simulator_.GetTracePointCount("map.shard_failover");
    const Duration fault_time = simulator_.elapsed();
    stalls_.clear();
    if (has_failover) {
      network_.Isolate(cluster_.GetActiveServer(kFailedShardId));
      CHECK(simulator_.RunUntil(
          [&] { return simulator_.GetTracePointCount("shard.serving") > takeover_count; }));
    }
    const Duration outage = simulator_.elapsed() - fault_time;
    const double outage_count = CountWritesPerClient(successor) - initial_count;
    simulator_.RunFor(std::max(5s - outage, 0ns));
    const double total_count = CountWritesPerClient(successor) - initial_count;
    if (!has_failover) LimitPacketRate(successor, 0s);
    simulator_.RunFor(3s);
    should_stop = true;
    simulator_.Run(tasks_.Join());
    fmt::print(
        "packet_us={} outage_s={:.2f} writes_in_outage={:.2f} writes_in_5_s={:.2f} "
        "max_stall_s={:.2f} calls_over_1_s={} failover_count={}\n",
        packet_duration / 1us, ToSeconds(outage), outage_count, total_count,
        ToSeconds(std::ranges::max(stalls_)),
        std::ranges::count_if(stalls_, [](Duration stall) { return stall > 1s; }),
        simulator_.GetTracePointCount("map.shard_failover") - failover_count);
  }

 private:
  void LimitPacketRate(const SimulatedProcess& server, Duration packet_duration) {
    for (const Client* client : fixture_.clients()) {
      network_.SetPacketDuration(server, cluster_.GetClientProcess(*client),
                                 packet_duration * kClientWeight);
    }
    for (const SimulatedProcess* peer : cluster_.metadata_servers())
      network_.SetPacketDuration(server, *peer, packet_duration);
    for (const SimulatedProcess* node : cluster_.nodes())
      network_.SetPacketDuration(server, *node, packet_duration);
    network_.SetPacketDuration(server, *cluster_.leader(), packet_duration);
  }

  double CountWritesPerClient(const SimulatedProcess& server) {
    uint64_t write_count = 0;
    for (const Client* client : fixture_.clients())
      write_count += network_.GetWriteCount(cluster_.GetClientProcess(*client), server);
    return static_cast<double>(write_count) / kClientCount;
  }

  template <typename T>
  Task<> MeasureCall(Task<T> call) {
    const Duration start_time = simulator_.elapsed();
    CHECK((co_await call).has_value());
    stalls_.push_back(simulator_.elapsed() - start_time);
  }

  const std::string& DrawParent() {
    return parents_[simulator_.random().DrawInteger(parents_.size())];
  }

  Task<> RunTask(int task_number) {
    Client& writer = fixture_.DrawClient();
    Client& reader = fixture_.DrawClient();
    const std::string directory = fmt::format("{}/t{}", DrawParent(), task_number);
    std::vector<std::string> paths;
    co_await MeasureCall(MakeDirectory(writer, directory));
    for (int index = 0; index < file_count_; ++index) {
      paths.push_back(fmt::format("{}/f{}", directory, index));
      co_await MeasureCall(WriteFile(writer, directory + "/tmp", "x"));
      co_await MeasureCall(RenamePath(writer, directory + "/tmp", paths.back()));
    }
    co_await MeasureCall(ListNames(reader, directory));
    for (const std::string& path : paths) co_await MeasureCall(ReadFile(reader, path));
    co_await MeasureCall(StatPath(reader, DrawParent()));
    co_await simulator_.driver().Sleep(5s);
    for (const std::string& path : paths) co_await MeasureCall(UnlinkPath(writer, path));
  }

  NamespaceFixture fixture_;
  int file_count_;
  Simulator& simulator_ = fixture_.simulator();
  SimulatedCluster& cluster_ = fixture_.cluster();
  SimulatedNetwork& network_ = simulator_.network();
  std::vector<std::string> parents_;
  std::vector<Duration> stalls_;
  TaskScope tasks_;
};

}  // namespace
}  // namespace epochfs

int main(int argc, char** argv) {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  CHECK(arguments.size() == 3 && (arguments[0] == "failover" || arguments[0] == "starvation"),
        "expected the arguments failover|starvation PACKET_MICROSECONDS FILES_PER_TASK");
  epochfs::FailoverSimulation(epochfs::GetTestSeeds(1).front(), std::stoi(arguments[2]))
      .MeasureCase(arguments[0] == "failover", std::chrono::microseconds(std::stoi(arguments[1])));
}
