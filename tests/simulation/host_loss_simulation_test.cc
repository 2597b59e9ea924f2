// The longest stall after the loss of whole hosts, each of which runs several roles.
#include <fmt/format.h>

#include <list>

#include "map/server/etcd_store.h"
#include "map/server/map_server.h"
#include "metadata/metadata_server.h"
#include "simulation/etcd_gateways.h"
#include "storage/storage_node.h"
#include "support/client_files.h"
#include "support/map_service_fixture.h"

namespace epochfs {
namespace {

constexpr size_t kDomainCount = 5;
constexpr size_t kMapServerCount = 3;
constexpr size_t kClientCount = 4;
constexpr Duration kMaxStall = 5s;
constexpr DurationRange kDataCenterLatency{1ms, 2ms};  // One way.
constexpr uint16_t kPort = 7000;

enum class Fault : uint8_t { kKill, kPowerLoss };

// Five failure domains, each with an etcd member and `scale` metadata servers, and
// `nodes_per_server` storage nodes for each of those. The first three have a map server. At scale
// 1, a domain stands for a host.
class DomainCluster {
 public:
  DomainCluster(uint64_t seed, size_t scale, size_t nodes_per_server = 1)
      : simulator_(seed), shard_count_(kDomainCount * scale) {
    for (size_t index = 0; index < kMapServerCount; ++index)
      map_addresses_.push_back(fmt::format("map-{}:{}", index, kPort));
    for (size_t index = 0; index < kDomainCount; ++index)
      domains_[index].push_back(etcd_.members()[index]);
    const size_t first_index = simulator_.driver().GetRandom(kMapServerCount);
    for (size_t count = 0; count < kMapServerCount; ++count)
      AddMapServer((first_index + count) % kMapServerCount);
    for (size_t index = 0; index < shard_count_; ++index) {
      for (size_t count = 0; count < nodes_per_server; ++count) {
        AddServer<StorageNode, StorageNodeOptions>(
            fmt::format("storage-{:02}", index * nodes_per_server + count), index / scale);
      }
      AddServer<MetadataServer, MetadataServerOptions>(fmt::format("metadata-{:02}", index),
                                                       index / scale);
    }
    simulator_.RunFor(10s);
    while (clients_.size() < kClientCount) {
      ClientProcess& added = clients_.emplace_back(
          simulator_.AddProcess(fmt::format("client-{}", clients_.size())), map_addresses_);
      EXPECT_OK(simulator_.Run(added.client.Start()));
    }
  }
  ~DomainCluster() { simulator_.Shutdown(); }

  Simulator& simulator() { return simulator_; }
  // Makes the fault of domain 0 affect only its last metadata server.
  void RestrictFaultToMetadataServer() { domains_[0] = {domains_[0].back()}; }
  // Adds a client that has a session with every shard, and that fails with domain 0.
  void AddFailingClient() {
    SimulatedProcess& process = simulator_.AddProcess("failing-client");
    Client& client = clients_.emplace_back(process, map_addresses_).client;
    EXPECT_OK(simulator_.Run(client.Start()));
    for (uint32_t index = 0; index < shard_count_; ++index)
      std::ignore = simulator_.Run(client.GetAttributes(MakeInodeId(ShardId{index}, 1'000'000)));
    paused_process_ = &process;
  }

  // Stops the domains `domain_indexes` under load, `gap` after one another. Returns the longest
  // time that a client took to write or read one file.
  Duration MeasureLongestStall(const std::vector<size_t>& domain_indexes, Fault fault,
                               Duration gap = 0s) {
    TaskScope workers;
    for (size_t index = 0; index < 2 * shard_count_; ++index) workers.Spawn(RunWorker(index));
    simulator_.RunFor(2s + simulator_.driver().GetRandom(1000) * 1ms);
    if (paused_process_ != nullptr) paused_process_->Pause();
    for (const size_t index : domain_indexes) {
      for (SimulatedProcess* process : domains_[index])
        fault == Fault::kKill ? process->Crash() : process->CutPower();
      if (gap > 0s) simulator_.RunFor(gap);
    }
    simulator_.RunFor(10s);
    should_stop_ = true;
    simulator_.Run(workers.Join(), 1min);
    return longest_stall_;
  }

 private:
  struct ClientProcess {
    ClientProcess(SimulatedProcess& process, const std::vector<Address>& map_addresses)
        : pool(process, MapServiceFixture::GetKeyring(Role::kClient)),
          client(pool, {.map_addresses = map_addresses}) {}

    ConnectionPool pool;
    Client client;
  };

  ServerOptions AddProcess(const std::string& name, size_t domain_index) {
    SimulatedProcess& process = simulator_.AddProcess(name);
    domains_[domain_index].push_back(&process);
    return {.name = name,
            .address = process.GetAddress(kPort),
            .listen_address = process.GetAddress(kPort),
            .data_directory = "/data",
            .failure_domain = fmt::format("domain-{}", domain_index),
            .map_addresses = map_addresses_,
            .keyring = MapServiceFixture::GetKeyring()};
  }

  void AddMapServer(size_t index) {
    const ServerOptions options = AddProcess(fmt::format("map-{}", index), index);
    domains_[index].back()->Start([this, options](Runtime& runtime) -> Task<> {
      MapServer server(runtime, options, {.shard_count = static_cast<uint32_t>(shard_count_)},
                       CreateEtcdStore(runtime, runtime.network(), etcd_.ListAddresses()));
      EXPECT_OK(co_await server.Run());
    });
  }

  template <typename Server, typename RoleOptions>
  void AddServer(const std::string& name, size_t domain_index) {
    const ServerOptions options = AddProcess(name, domain_index);
    domains_[domain_index].back()->Start([options](Runtime& runtime) -> Task<> {
      Server server(runtime, options, RoleOptions());
      EXPECT_OK(co_await server.Run());
    });
  }

  Client& GetClient(size_t index) {
    return std::next(clients_.begin(), static_cast<ptrdiff_t>(index % kClientCount))->client;
  }

  // Writes files in a directory of its own, and reads each through another client.
  Task<> RunWorker(size_t worker_index) {
    const std::string directory = fmt::format("/directory-{}", worker_index);
    CO_ASSERT_OK(co_await MakeDirectory(GetClient(worker_index), directory));
    for (size_t file_index = 0; !should_stop_; ++file_index) {
      const std::string path = fmt::format("{}/{}", directory, file_index);
      const Duration start_time = simulator_.elapsed();
      CO_ASSERT_OK(co_await WriteFile(GetClient(worker_index), path, path));
      CO_ASSERT_OK_AND_ASSIGN(const std::string content,
                              co_await ReadFile(GetClient(worker_index + 1), path));
      EXPECT_EQ(content, path);
      longest_stall_ = std::max(longest_stall_, simulator_.elapsed() - start_time);
      co_await simulator_.driver().Sleep(simulator_.driver().GetRandom(400) * 1ms);
    }
  }

  Simulator simulator_;
  size_t shard_count_;
  EtcdGateways etcd_{simulator_, kDomainCount};
  std::vector<Address> map_addresses_;
  std::array<std::vector<SimulatedProcess*>, kDomainCount> domains_;
  std::list<ClientProcess> clients_;
  SimulatedProcess* paused_process_ = nullptr;
  bool should_stop_ = false;
  Duration longest_stall_{};
};

class HostLossSimulationTest : public testing::TestWithParam<Fault> {
 protected:
  static void ExpectShortStall(uint64_t seed, size_t scale,
                               const std::vector<size_t>& domain_indexes, Duration gap = 0s) {
    const Duration stall =
        DomainCluster(seed, scale).MeasureLongestStall(domain_indexes, GetParam(), gap);
    const std::string description = fmt::format("seed={} domain_indexes={} stall_s={:.2f}", seed,
                                                fmt::join(domain_indexes, ","), ToSeconds(stall));
    LOG(kInfo, "{}", description);
    EXPECT_TRUE(stall <= kMaxStall) << description;
  }
};

TEST_P(HostLossSimulationTest, AnyTwoHostsStallCallsForAtMostFiveSeconds) {
  for (const uint64_t seed : GetTestSeeds(2)) {
    for (size_t first_index = 0; first_index < kDomainCount; ++first_index) {
      for (size_t second_index = first_index + 1; second_index < kDomainCount; ++second_index)
        ExpectShortStall(seed, /*scale=*/1, {first_index, second_index});
    }
  }
}

TEST_P(HostLossSimulationTest, AnyDomainOfFiveStallsCallsForAtMostFiveSeconds) {
  for (const uint64_t seed : GetTestSeeds(1)) {
    for (size_t index = 0; index < kDomainCount; ++index)
      ExpectShortStall(seed, /*scale=*/2, {index});
  }
}

// A writer that had to discover each silent node by a timeout would wait until the map has them.
TEST_P(HostLossSimulationTest, DomainWithManyStorageNodesStallsCallsForAtMostFiveSeconds) {
  for (const uint64_t seed : GetTestSeeds(1)) {
    for (size_t index = 0; index < kDomainCount; ++index) {
      DomainCluster cluster(seed, /*scale=*/2, /*nodes_per_server=*/12);
      cluster.simulator().network().SetLatency(kDataCenterLatency);
      const Duration stall = cluster.MeasureLongestStall({index}, GetParam());
      LOG(kInfo, "seed={} domain_index={} stall_s={:.2f}", seed, index, ToSeconds(stall));
      EXPECT_LE(stall / 1ms, kMaxStall / 1ms) << "seed=" << seed << " domain_index=" << index;
    }
  }
}

// The successor cannot end its wait early, because one session never reconnects.
TEST_P(HostLossSimulationTest, MetadataServerAndClientStallCallsForAtMostThreeSeconds) {
  for (const uint64_t seed : GetTestSeeds(4)) {
    DomainCluster cluster(seed, /*scale=*/1);
    cluster.simulator().network().SetLatency(kDataCenterLatency);
    cluster.RestrictFaultToMetadataServer();
    cluster.AddFailingClient();
    const Duration stall = cluster.MeasureLongestStall({0}, GetParam());
    LOG(kInfo, "seed={} stall_s={:.2f}", seed, ToSeconds(stall));
    EXPECT_LE(stall / 1ms, 3000) << "seed=" << seed;
  }
}

TEST_P(HostLossSimulationTest, SecondHostMayFailOnceTheFirstIsReplaced) {
  for (const uint64_t seed : GetTestSeeds(1)) {
    for (size_t index = 0; index < kMapServerCount; ++index)
      ExpectShortStall(seed, /*scale=*/1, {index, (index + 1) % kMapServerCount}, kMaxStall);
  }
}

INSTANTIATE_TEST_SUITE_P(, HostLossSimulationTest, testing::Values(Fault::kKill, Fault::kPowerLoss),
                         [](const testing::TestParamInfo<Fault>& info) {
                           return info.param == Fault::kKill ? "Killed" : "Silent";
                         });

}  // namespace
}  // namespace epochfs
