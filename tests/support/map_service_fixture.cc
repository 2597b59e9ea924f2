#include "support/map_service_fixture.h"

#include "map/server/map_server.h"

namespace epochfs {
namespace {

std::string GetMapServerName(int index) { return fmt::format("map-{}", index + 1); }
Address GetServerAddress(const std::string& name) { return name + ":7000"; }

std::vector<Address> ListMapAddresses(int server_count) {
  std::vector<Address> addresses;
  addresses.reserve(server_count);
  for (int index = 0; index < server_count; ++index)
    addresses.push_back(GetServerAddress(GetMapServerName(index)));
  return addresses;
}

}  // namespace

MapServiceFixture::MapServiceFixture(Simulator& simulator, const MapServerOptions& options,
                                     int server_count)
    : simulator_(simulator),
      addresses_(ListMapAddresses(server_count)),
      pool_(simulator.driver(), GetKeyring()),
      client_(pool_, addresses_),
      follower_(RpcClient(pool_), {.source_addresses = addresses_}) {
  simulator.AddTracePointObserver([this](SimulatedProcess& process, std::string_view name) {
    if (name == "map.leader_elected") leader_ = &process;
  });
  for (int index = 0; index < server_count; ++index) {
    const std::string name = GetMapServerName(index);
    processes_.push_back(&simulator.AddProcess(name));
    processes_.back()->Start([this, name, options](Runtime& runtime) -> Task<> {
      MapServer server(runtime, MakeServerOptions(name), options, etcd_.CreateStore(runtime));
      EXPECT_OK(co_await server.Run());
    });
  }
}

MapServiceFixture::~MapServiceFixture() { simulator_.Shutdown(); }

Keyring MapServiceFixture::GetKeyring(Role role) {
  const Keyring server_keyring(Role::kServer, std::string(kKeySize, 'k'));
  return role == Role::kServer ? server_keyring : server_keyring.DeriveKeyring(role);
}

ServerOptions MapServiceFixture::MakeServerOptions(const std::string& name) const {
  Keyring keyring = GetKeyring();
  // Only some seeds encrypt, because each key exchange takes 0.4 ms of real time.
  keyring.set_requires_encryption(simulator_.seed() % 4 == 3);
  return {.name = name,
          .address = GetServerAddress(name),
          .listen_address = GetServerAddress(name),
          .data_directory = "/data",
          .failure_domain = name,
          .map_addresses = addresses_,
          .keyring = std::move(keyring)};
}

bool MapServiceFixture::IsStorageHealthy(size_t node_count) const {
  const auto is_catching_up = [&](const ReplicaGroup& group) {
    return std::ranges::any_of(group.node_ids, [&](NodeId node_id) {
      return !group.HasTrustedMember(node_id) && map().FindNode(node_id)->is_up();
    });
  };
  if (std::ranges::any_of(map().coded_groups(), is_catching_up)) return false;
  return std::ranges::all_of(kAllPools, [&](PoolId pool_id) {
    std::set<NodeId> members;
    for (const ReplicaGroup& group : map().groups(pool_id)) {
      if (map().CountAvailableReplicas(group) < kReplicaCount) return false;
      members.insert(group.node_ids.begin(), group.node_ids.end());
    }
    return members.size() == node_count;
  });
}

}  // namespace epochfs
