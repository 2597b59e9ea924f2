#include "simulation/etcd_gateways.h"

#include <absl/strings/escaping.h>

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "runtime/accept_loop.h"

namespace epochfs {
namespace {

namespace http = boost::beast::http;
using Json = nlohmann::json;

constexpr uint16_t kClientPort = 2379;
constexpr Duration kLeaderCheckInterval = 10ms;
constexpr Duration kProposalTimeout = 7s;
constexpr size_t kReadSize = 64 * kKiB;

bool IsResponsive(const SimulatedProcess* process) {
  return process->is_running() && !process->is_paused();
}

std::string DecodeBytes(const Json& value) {
  std::string bytes;
  CHECK(absl::Base64Unescape(value.get<std::string>(), &bytes));
  return bytes;
}

ConsensusStore::KeyRange DecodeRange(const Json& range) {
  return {.begin = DecodeBytes(range.at("key")), .end = DecodeBytes(range.at("range_end"))};
}

ConsensusStore::Transaction DecodeTransaction(const Json& request) {
  const Json& guard = request.at("compare").at(0);
  ConsensusStore::Transaction transaction{
      .guard_key = DecodeBytes(guard.at("key")),
      .guard_revision = std::stoll(guard.at("mod_revision").get<std::string>())};
  for (const Json& operation : request.at("success")) {
    if (const auto put = operation.find("request_put"); put != operation.end()) {
      transaction.puts.emplace_back(DecodeBytes(put->at("key")), DecodeBytes(put->at("value")));
    } else {
      transaction.deletions.push_back(DecodeRange(operation.at("request_delete_range")));
    }
  }
  return transaction;
}

Task<Result<http::request<http::string_body>>> ReadRequest(Connection& connection) {
  http::request_parser<http::string_body> parser;
  parser.eager(true);
  boost::beast::flat_buffer buffer;
  while (!parser.is_done()) {
    co_await connection.WaitUntilReadable();
    char* const data = static_cast<char*>(buffer.prepare(kReadSize).data());
    CO_ASSIGN_OR_RETURN(const size_t size, connection.Read({data, kReadSize}));
    buffer.commit(size);
    boost::system::error_code error;
    buffer.consume(parser.put(buffer.data(), error));
    CHECK(!error || error == http::error::need_more, "{}", error.message());
  }
  co_return parser.release();
}

}  // namespace

EtcdGateways::EtcdGateways(Simulator& simulator, size_t member_count) : simulator_(simulator) {
  while (members_.size() < member_count) {
    SimulatedProcess& member = simulator.AddProcess(fmt::format("etcd-{}", members_.size()));
    members_.push_back(&member);
    member.Start([this, address = member.GetAddress(kClientPort)](Runtime& runtime) {
      return RunMember(runtime, address);
    });
  }
  leader_ = members_[simulator.driver().GetRandom(member_count)];
  elections_.Spawn(RunElections());
}

std::vector<Address> EtcdGateways::ListAddresses() const {
  std::vector<Address> addresses;
  addresses.reserve(members_.size());
  for (const SimulatedProcess* member : members_)
    addresses.push_back(member->GetAddress(kClientPort));
  return addresses;
}

Task<> EtcdGateways::RunElections() {
  Runtime& runtime = simulator_.driver();
  for (;; co_await runtime.Sleep(kLeaderCheckInterval)) {
    if (IsResponsive(leader_)) continue;
    co_await runtime.Sleep(1s + runtime.GetRandom(1000) * 1ms);
    std::vector<SimulatedProcess*> voters;
    std::ranges::copy_if(members_, std::back_inserter(voters), IsResponsive);
    if (2 * voters.size() > members_.size()) leader_ = voters[runtime.GetRandom(voters.size())];
  }
}

Task<> EtcdGateways::RunMember(Runtime& runtime, Address address) {
  TaskScope connections;
  CO_ASSERT_OK(StartAcceptLoop(
      runtime, runtime.network(), connections, address, [] { return SIZE_MAX; },
      [&](std::unique_ptr<Connection> connection, Event& /*authenticated*/) -> Task<> {
        std::ignore = co_await ServeConnection(runtime, *connection);
      }));
  co_await connections.Join();
}

Task<Status> EtcdGateways::ServeConnection(Runtime& runtime, Connection& connection) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto request, co_await ReadRequest(connection));
    const Result<std::string> result =
        co_await ServeRequest(runtime, std::string(request.target()), request.body());
    const std::string& body = result ? *result : result.error().message;
    const Bytes response =
        Bytes::FromString(fmt::format("HTTP/1.1 {}\r\nContent-Length: {}\r\n\r\n{}",
                                      result ? "200 OK" : "503 Unavailable", body.size(), body));
    CO_RETURN_IF_ERROR(co_await connection.Write({&response, 1}));
  }
}

Task<Result<std::string>> EtcdGateways::ServeRequest(Runtime& runtime, std::string path,
                                                     std::string body) {
  const bool is_read = path == "/v3/kv/range";
  if (!IsResponsive(leader_)) {
    while (is_read && !IsResponsive(leader_)) co_await runtime.Sleep(kLeaderCheckInterval);
    if (!is_read) co_await runtime.Sleep(kProposalTimeout);
    co_return MakeError(ErrorCode::kUnavailable, "the leader has changed");
  }
  const std::unique_ptr<ConsensusStore> store = etcd_.CreateStore(runtime);
  if (is_read) co_return co_await ServeRange(*store, std::move(body));
  Json response = Json::object();
  if (path == "/v3/kv/txn") {
    const ConsensusStore::Transaction transaction = DecodeTransaction(Json::parse(body));
    if (const Result<int64_t> revision = co_await store->Commit(transaction)) {
      response["succeeded"] = true;
      response["header"]["revision"] = std::to_string(*revision);
    }
  }
  co_return response.dump();
}

Task<Result<std::string>> EtcdGateways::ServeRange(ConsensusStore& store, std::string body) {
  const Json request = Json::parse(body);
  const ConsensusStore::KeyRange range = DecodeRange(request);
  if (request.contains("revision"))
    co_return range_responses_.at({range.begin, request.at("revision").get<std::string>()});
  int64_t revision = 0;
  std::vector<ConsensusStore::Entry> entries;
  while (std::exchange(revision, etcd_.contents().revision) != etcd_.contents().revision) {
    CO_ASSIGN_OR_RETURN(entries, co_await store.ReadRange(range, ConsensusStore::kRequestTimeout));
  }
  Json response;
  response["header"]["revision"] = std::to_string(revision);
  for (const ConsensusStore::Entry& entry : entries) {
    response["kvs"].push_back({{"key", absl::Base64Escape(entry.key)},
                               {"value", absl::Base64Escape(entry.value)},
                               {"mod_revision", std::to_string(entry.revision)}});
  }
  co_return range_responses_[{range.begin, std::to_string(revision)}] = response.dump();
}

}  // namespace epochfs
