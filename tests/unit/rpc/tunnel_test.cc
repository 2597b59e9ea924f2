#include "rpc/tunnel.h"

#include <gtest/gtest.h>

#include "rpc/ping_method.h"
#include "rpc/rpc_client.h"
#include "support/assertions.h"
#include "support/map_service_fixture.h"

namespace epochfs {
namespace {

// The client cannot reach the server directly.
class TunnelTest : public testing::Test {
 protected:
  TunnelTest() {
    simulator_.network().Partition(simulator_.driver(), server_process_);
    pool_.SetRelay(address_, relay_address_);
  }
  ~TunnelTest() override { simulator_.Shutdown(); }

  // Returns the payload that the server has sent back.
  Result<std::string> Ping(ConnectionPool& pool, const Address& address,
                           const std::string& payload) {
    Bytes response_payload;
    CallOptions options{.response_payload = &response_payload};
    options.payload.push_back(Bytes::Copy(payload));
    RETURN_IF_ERROR(simulator_.Run(RpcClient(pool).Call(kPing, address, {}, std::move(options))));
    return std::string(response_payload.view());
  }

  Simulator simulator_;
  Keyring keyring_ = MapServiceFixture::GetKeyring();
  SimulatedProcess& server_process_ = simulator_.AddProcess("server");
  SimulatedProcess& relay_process_ = simulator_.AddProcess("relay");
  RpcServer server_{server_process_, keyring_};
  RpcServer relay_{relay_process_, keyring_};
  Address address_ = server_.Listen(server_process_.GetAddress(1)).value();
  Address relay_address_ = relay_.Listen(relay_process_.GetAddress(1)).value();
  TunnelService tunnels_{relay_process_, relay_,
                         [this](const Address& address) { return address == address_; }};
  ConnectionPool pool_{simulator_.driver(), keyring_};
};

TEST_F(TunnelTest, CarriesPayloadsOfAnySizeAcrossIdlePeriods) {
  for (const size_t size : {size_t{1}, 256 * kKiB, 3 * kMiB + 1}) {
    std::string payload(size, 0);
    for (char& byte : payload) byte = static_cast<char>(simulator_.driver().GetRandom(256));
    const Result<std::string> result = Ping(pool_, address_, payload);
    ASSERT_OK(result);
    EXPECT_TRUE(*result == payload) << "size=" << size;
    simulator_.RunFor(1min);
  }
}

TEST_F(TunnelTest, RelayRefusesOtherAddresses) {
  RpcServer other(server_process_, keyring_);
  const Address other_address = other.Listen(server_process_.GetAddress(2)).value();
  pool_.SetRelay(other_address, relay_address_);
  const Result<std::string> result = Ping(pool_, other_address, "payload");
  ASSERT_FALSE(result);
  EXPECT_TRUE(result.error().message.contains("is not relayed")) << result.error().message;
}

TEST_F(TunnelTest, ServerAppliesItsOwnKeyPolicy) {
  server_.SetKeyPolicy([](const KeyIdentity&) { return KeyState::kRevoked; });
  ConnectionPool pool(simulator_.driver(), MapServiceFixture::GetKeyring(Role::kClient));
  pool.SetRelay(address_, relay_address_);
  EXPECT_ERROR(Ping(pool, address_, "payload"), ErrorCode::kBlocklisted);
}

TEST_F(TunnelTest, RelayClosesTheTunnelOfAClientThatConnectsDirectlyAgain) {
  ASSERT_OK(Ping(pool_, address_, "payload"));
  simulator_.network().Heal();
  pool_.SetRelay(address_, "");
  ASSERT_OK(Ping(pool_, address_, "payload"));
  simulator_.RunFor(5s);
  EXPECT_EQ(simulator_.network().GetConnectionCount(relay_process_), 0);
}

}  // namespace
}  // namespace epochfs
