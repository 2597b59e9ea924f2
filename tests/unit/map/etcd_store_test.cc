// The HTTP and JSON handling. The integration tests run the store against real etcd.
#include "map/server/etcd_store.h"

#include "support/simulation/simulator.h"

namespace epochfs {
namespace {

// Answers each connection with `response`, one byte at a time.
Task<> ServeResponse(Runtime& runtime, Address address, std::string response) {
  CO_ASSERT_OK_AND_ASSIGN(const auto listener, runtime.network().Listen(address));
  while (true) {
    CO_ASSERT_OK_AND_ASSIGN(const auto connection, co_await listener->Accept());
    co_await connection->WaitUntilReadable();
    for (const char& byte : response) {
      const std::array buffers = {Bytes::Copy({&byte, 1})};
      if (!co_await connection->Write(buffers)) break;
      co_await runtime.Sleep(1ms);
    }
  }
}

// Reads twice from a cluster with one member for each response. One without a response is down.
Result<std::vector<ConsensusStore::Entry>> ReadWithResponses(
    const std::vector<std::optional<std::string>>& responses) {
  Simulator simulator;
  std::vector<Address> addresses;
  for (const std::optional<std::string>& response : responses) {
    const std::string name = fmt::format("etcd{}", addresses.size());
    const Address address = addresses.emplace_back(name + ":2379");
    auto& process = simulator.AddProcess(name);
    if (!response) continue;
    process.Start([address, text = *response](Runtime& runtime) {
      return ServeResponse(runtime, address, text);
    });
  }
  const auto store = CreateEtcdStore(simulator.driver(), simulator.driver().network(), addresses);
  auto entries = simulator.Run(store->ReadRange({}, 1s));
  return entries ? entries : simulator.Run(store->ReadRange({}, 1s));
}

Result<std::vector<ConsensusStore::Entry>> ReadWithResponse(const std::string& response) {
  return ReadWithResponses({std::nullopt, response, response});
}

std::string MakeChunkedResponse(int status_code, std::string_view body) {
  return fmt::format("HTTP/1.1 {} X\r\nTransfer-Encoding: chunked\r\n\r\n{:x}\r\n{}\r\n0\r\n\r\n",
                     status_code, body.size(), body);
}

TEST(EtcdStoreTest, DecodesAChunkedResponseFromTheMemberThatIsUp) {
  ASSERT_OK_AND_ASSIGN(const auto entries,
                       ReadWithResponse(MakeChunkedResponse(
                           200, R"({"header":{"revision":"9"},)"
                                R"("kvs":[{"key":"YQ==","value":"Yg==","mod_revision":"7"}]})")));
  ASSERT_EQ(entries.size(), 1);
  EXPECT_EQ(entries[0].key, "a");
  EXPECT_EQ(entries[0].value, "b");
  EXPECT_EQ(entries[0].revision, 7);
}

std::string MakeValueResponse(std::string_view encoded_value) {
  return MakeChunkedResponse(
      200, fmt::format(R"({{"header":{{"revision":"9"}},)"
                       R"("kvs":[{{"key":"YQ==","value":"{}","mod_revision":"7"}}]}})",
                       encoded_value));
}

TEST(EtcdStoreTest, NeverReturnsTheValueOfOneDamagedMember) {
  for (size_t damaged_index = 0; damaged_index < 3; ++damaged_index) {
    std::vector<std::optional<std::string>> responses(3, MakeValueResponse("Yg=="));
    responses[damaged_index] = MakeValueResponse("Yw==");
    ASSERT_OK_AND_ASSIGN(const auto entries, ReadWithResponses(responses));
    EXPECT_EQ(entries.at(0).value, "b");
    responses[(damaged_index + 1) % 3].reset();
    EXPECT_ERROR(ReadWithResponses(responses), ErrorCode::kUnavailable);
  }
}

// Starts five members, of which the one at `silent_index` and the next have no power.
std::unique_ptr<ConsensusStore> StartMembers(Simulator& simulator, const std::string& response,
                                             size_t silent_index) {
  std::vector<Address> addresses;
  for (size_t index = 0; index < 5; ++index) {
    SimulatedProcess& process = simulator.AddProcess(fmt::format("etcd{}", index));
    const Address address = addresses.emplace_back(process.GetAddress(2379));
    process.Start([=](Runtime& runtime) { return ServeResponse(runtime, address, response); });
    if (index == silent_index || index == (silent_index + 1) % 5) process.CutPower();
  }
  return CreateEtcdStore(simulator.driver(), simulator.driver().network(), addresses);
}

TEST(EtcdStoreTest, TwoSilentMembersFailNoRead) {
  for (size_t silent_index = 0; silent_index < 5; ++silent_index) {
    Simulator simulator;
    const auto store = StartMembers(simulator, MakeValueResponse("Yg=="), silent_index);
    EXPECT_OK(simulator.Run(store->ReadRange({}, ConsensusStore::kRequestTimeout)));
  }
}

TEST(EtcdStoreTest, ReadThatAMajorityRefusesDoesNotWaitForSilentMembers) {
  Simulator simulator;
  const auto store = StartMembers(simulator, MakeChunkedResponse(503, "{}"), /*silent_index=*/0);
  EXPECT_ERROR(simulator.Run(store->ReadRange({}, 10s)), ErrorCode::kUnavailable);
  EXPECT_LT(simulator.elapsed(), 3s);
}

TEST(EtcdStoreTest, TwoCorrectAddressesSuffice) {
  const std::string response = MakeValueResponse("Yg==");
  EXPECT_OK(ReadWithResponses({std::nullopt, response, std::nullopt, response, std::nullopt}));
}

TEST(EtcdStoreTest, BadResponseIsAnErrorAndNotAnEmptyRange) {
  const std::vector<std::string> responses = {
      "",
      "not HTTP\r\n\r\n",
      "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n{",
      MakeChunkedResponse(503, R"({"error":"no leader"})"),
      MakeChunkedResponse(200, "{}"),
      MakeChunkedResponse(200, "[1"),
      MakeChunkedResponse(200, R"({"header":{"revision":"9"},"kvs":[{"mod_revision":"x"}]})")};
  for (const std::string& response : responses) {
    EXPECT_ERROR(ReadWithResponse(response), ErrorCode::kUnavailable) << response;
  }
}

}  // namespace
}  // namespace epochfs
