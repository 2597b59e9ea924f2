// The HTTP and JSON handling. The integration tests run the store against real etcd.
#include "map/server/etcd_store.h"

#include "support/simulation/simulator.h"

namespace epochfs {
namespace {

// Answers each connection with `response`, one byte at a time.
Task<> ServeResponse(Runtime& runtime, std::string response) {
  CO_ASSERT_OK_AND_ASSIGN(const auto listener, runtime.network().Listen("etcd:2379"));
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

// Reads twice from a cluster of two members, one of which is down.
Result<std::vector<ConsensusStore::Entry>> ReadWithResponse(const std::string& response) {
  Simulator simulator;
  simulator.AddProcess("down");
  simulator.AddProcess("etcd").Start(
      [&](Runtime& runtime) { return ServeResponse(runtime, response); });
  const auto store =
      CreateEtcdStore(simulator.driver(), simulator.driver().network(), {"down:2379", "etcd:2379"});
  auto entries = simulator.Run(store->ReadRange({}, 1s));
  return entries ? entries : simulator.Run(store->ReadRange({}, 1s));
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
