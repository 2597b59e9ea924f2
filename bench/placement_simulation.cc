// Prints the create-to-close latency of small files in a simulated cluster of 600 storage nodes
// with a round trip of 3 ms, in virtual time. The simulator has no CPU cost, so only waiting
// counts.
#include <fcntl.h>

#include "support/client_files.h"
#include "support/simulated_cluster.h"

namespace epochfs {
namespace {

constexpr size_t kNodeCount = 600;
constexpr size_t kClientCount = 50;
constexpr size_t kConcurrentWriterCount = 3;  // Of each client.
constexpr int kFilesPerClient = 200;
constexpr Duration kFileInterval = 200ms;

// Every tenth file has eight appends of 8 KiB, and the others one.
Task<> WriteFiles(Simulator& simulator, Client& client, std::string directory,
                  std::vector<Duration>& latencies) {
  CHECK((co_await MakeDirectory(client, directory)).has_value());
  const Bytes data = Bytes::FromString(std::string(8 * kKiB, 'x'));
  for (int index = 0; index < kFilesPerClient; ++index) {
    co_await simulator.driver().Sleep(simulator.random().DrawDuration({0s, 2 * kFileInterval}));
    const Duration start_time = simulator.elapsed();
    const FileHandle file = (co_await OpenFileHandle(client, fmt::format("{}/{}", directory, index),
                                                     O_CREAT | O_EXCL | O_WRONLY))
                                .value();
    for (int block = 0; block < (index % 10 == 0 ? 8 : 1); ++block) {
      CHECK((co_await client.Write(file, block * data.size(), data)).has_value());
    }
    CHECK(client.Close(file).has_value());
    if (index >= kFilesPerClient / 4) latencies.push_back(simulator.elapsed() - start_time);
  }
}

// Keeps one of `nodes` paused.
Task<> StallNodes(Simulator& simulator, std::span<SimulatedProcess* const> nodes) {
  while (true) {
    SimulatedProcess& node = *nodes[simulator.random().DrawInteger(nodes.size())];
    node.Pause();
    co_await simulator.driver().Sleep(simulator.random().DrawDuration({100ms, 400ms}));
    node.Resume();
  }
}

void MeasureCase(std::string_view name) {
  Simulator simulator;
  SimulatedCluster cluster(simulator, {.shard_count = 1, .storage_node_count = kNodeCount});
  std::vector<Client*> clients(kClientCount);
  for (Client*& client : clients) client = &cluster.AddClient();
  simulator.network().SetLatency({1ms, 2ms});
  for (size_t index = 0; name == "slow-hosts" && index < kNodeCount; index += 6) {
    simulator.network().SetLinkFaults(*cluster.nodes()[index], {.max_extra_latency = 8ms});
  }
  std::vector<Duration> latencies;
  simulator.Run([&]() -> Task<> {
    TaskScope faults;
    for (size_t index = 0; name == "stalls" && index < kNodeCount; index += 30) {
      faults.Spawn(StallNodes(simulator, std::span(cluster.nodes()).subspan(index, 30)));
    }
    TaskScope writers;
    const size_t writer_count = kClientCount * (name == "concurrent" ? kConcurrentWriterCount : 1);
    for (size_t index = 0; index < writer_count; ++index) {
      writers.Spawn(WriteFiles(simulator, *clients[index % kClientCount], fmt::format("/{}", index),
                               latencies));
    }
    co_await writers.Join();
  });
  std::ranges::sort(latencies);
  fmt::print("{} p50_ms={:.1f} p99_ms={:.1f} max_ms={:.0f} client_connection_count={}\n", name,
             latencies[latencies.size() / 2] / 1.0ms,
             latencies[latencies.size() * 99 / 100] / 1.0ms, latencies.back() / 1.0ms,
             simulator.network().GetConnectionCount(cluster.GetClientProcess(*clients[0])));
}

}  // namespace
}  // namespace epochfs

int main() {
  for (const char* name : {"none", "slow-hosts", "stalls", "concurrent"})
    epochfs::MeasureCase(name);
}
