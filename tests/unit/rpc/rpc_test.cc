#include <gmock/gmock.h>
#include <google/protobuf/wrappers.pb.h>

#include <deque>

#include "base/checksum.h"
#include "rpc/frame.h"
#include "rpc/handshake.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "runtime/system_runtime.h"
#include "support/simulation/simulator.h"

namespace epochfs {
namespace {

using Number = google::protobuf::Int64Value;

// Echoes its request and payload.
constexpr Method<Number, Number> kEcho{{1, "Echo", kAnyRole}};
// Answers after the requested number of seconds.
constexpr Method<Number, Number> kSleep{{2, "Sleep", kAnyRole}};
constexpr Method<Number, Number> kFail{{3, "Fail", Role::kServer | Role::kAdmin}};
constexpr Method<Number, Number> kUnregistered{{4, "Unregistered", kAnyRole}};
constexpr Method<Number, Number> kUrgentEcho{{5, "UrgentEcho", kAnyRole, Priority::kUrgent}};
// Answers with 4 MiB, one response at a time.
constexpr Method<Number, Number> kRead{{6, "Read", kAnyRole}};
// Answers at once with 1 MiB.
constexpr Method<Number, Number> kList{{7, "List", kAnyRole}};

class RpcTest : public testing::Test {
 public:
  Task<Result<Number>> EchoRequest(CallContext& context, Number& request) {
    received_values_.push_back(request.value());
    last_instance_id_ = context.instance_id;
    was_latency_bound_ = context.is_latency_bound;
    context.response_payload = {context.payload};
    co_return request;
  }

 protected:
  RpcTest() {
    server_.Start([this](Runtime& runtime) { return Serve(runtime); });
  }

  Task<> Serve(Runtime& runtime) {
    Semaphore response_slots(1);
    RpcServer server(runtime, keyring_);
    rpc_server_ = &server;
    const auto echo = std::bind_front(&RpcTest::EchoRequest, this);
    server.Register(kEcho, echo);
    server.Register(kUrgentEcho, echo);
    server.Register(kSleep, [&](CallContext& context, Number& request) -> Task<Result<Number>> {
      received_values_.push_back(request.value());
      co_await runtime.Sleep(request.value() * 1s);
      if (context.is_cancelled) cancelled_values_.push_back(request.value());
      co_return request;
    });
    server.Register(kRead, [&](CallContext& context, Number& request) -> Task<Result<Number>> {
      context.response_permit = co_await response_slots.Acquire();
      co_await runtime.Sleep(100ms);
      received_values_.push_back(request.value());
      context.response_payload = {Bytes::FromString(std::string(4 * kMiB, 'x'))};
      co_return request;
    });
    server.Register(kList, [&](CallContext& context, Number& request) -> Task<Result<Number>> {
      received_values_.push_back(request.value());
      context.response_payload = {Bytes::FromString(std::string(kMiB, 'x'))};
      co_return request;
    });
    server.Register(kFail, [](CallContext&, Number& request) -> Task<Result<Number>> {
      co_return MakeError(ErrorCode::kNoSpace, "value={}", request.value());
    });
    for (uint16_t port = 7000; port < 7000 + port_count_; ++port) {
      EXPECT_OK(server.Listen(server_.GetAddress(port)));
    }
    co_await std::suspend_always();
  }

  Task<Result<int64_t>> Call(RpcClient client, const Method<Number, Number>& method, int64_t value,
                             CallOptions options = {}) {
    Number request;
    request.set_value(value);
    CO_ASSIGN_OR_RETURN(const Number response,
                        co_await client.Call(method, address_, request, std::move(options)));
    co_return response.value();
  }
  Result<int64_t> RunCall(const Method<Number, Number>& method, int64_t value,
                          CallOptions options = {}) {
    return simulator_.Run(Call(client_, method, value, std::move(options)));
  }
  // Runs `calls` so that all their requests reach the server while it is paused for 1 s.
  void RunCallsDuringPause(std::vector<Task<Result<int64_t>>> calls) {
    received_values_.clear();
    server_.Pause();
    Timer timer;
    driver_.StartTimer(timer, driver_.GetDeadline(1s), [this] { server_.Resume(); });
    simulator_.Run(WaitForAll(std::move(calls)));
  }
  size_t GetConnectionCount() { return network_.GetConnectionCount(server_); }

  const Keyring keyring_{Role::kServer, std::string(kKeySize, 'k')};
  uint16_t port_count_ = 1;
  RpcServer* rpc_server_ = nullptr;
  Address address_ = "server:7000";
  std::vector<int64_t> received_values_;
  std::vector<int64_t> cancelled_values_;
  InstanceId last_instance_id_{};
  bool was_latency_bound_ = false;
  Simulator simulator_;
  SimulatedNetwork& network_ = simulator_.network();
  SimulatedProcess& driver_ = simulator_.driver();
  SimulatedProcess& server_ = simulator_.AddProcess("server");
  ConnectionPool pool_{driver_, keyring_.DeriveKeyring(Role::kClient)};
  RpcClient client_{pool_};
};

TEST_F(RpcTest, EchoesPayloadsUpToTheFrameLimit) {
  for (const size_t size : {size_t{0}, size_t{1}, 70 * kKiB, kMaxFrameSize}) {
    const Bytes payload = Bytes::FromString(driver_.GetSecureRandomBytes(size));
    Bytes response_payload;
    ASSERT_OK(RunCall(kEcho, 0, {.payload = {payload}, .response_payload = &response_payload}));
    EXPECT_TRUE(response_payload.view() == payload.view()) << "size=" << size;
  }
  const Bytes oversized = MutableBytes(kMaxFrameSize + 1).Share();
  EXPECT_ERROR(RunCall(kEcho, 0, {.payload = {oversized}}), ErrorCode::kTooLarge);
}

TEST_F(RpcTest, MarksRequestsOnlyWhileTheCallerIsLatencyBound) {
  driver_.set_latency_bound_expiry(driver_.GetDeadline(1s));
  ASSERT_OK(RunCall(kEcho, 0));
  EXPECT_TRUE(was_latency_bound_);
  simulator_.RunFor(1s);
  ASSERT_OK(RunCall(kEcho, 0));
  EXPECT_FALSE(was_latency_bound_);
}

TEST_F(RpcTest, UnsentResponseHoldsItsPermitUntilATimeout) {
  simulator_.Run([&]() -> Task<> {
    TaskScope calls;
    for (int index = 0; index < 10; ++index) {
      calls.Spawn([&]() -> Task<> { std::ignore = co_await Call(client_, kRead, 0); });
    }
    co_await driver_.Sleep(90ms);
    network_.Isolate(server_);
    co_await driver_.Sleep(1s);
    EXPECT_EQ(received_values_.size(), 2) << "the first response fills the socket's buffer";
    co_await driver_.Sleep(1s);
    EXPECT_EQ(received_values_.size(), 3);
  });
}

TEST_F(RpcTest, ConcurrentCallsStartInOrderOnOneConnection) {
  std::vector<Task<Result<int64_t>>> calls;
  std::vector<int64_t> values;
  for (int64_t value = 0; value < 1000; ++value) {
    calls.push_back(Call(client_, kEcho, value));
    values.push_back(value);
  }
  EXPECT_THAT(simulator_.Run(WaitForAll(std::move(calls))), testing::ElementsAreArray(values));
  EXPECT_EQ(received_values_, values);
  EXPECT_EQ(GetConnectionCount(), 1);
}

TEST_F(RpcTest, EnforcesRolesAndReturnsHandlerErrors) {
  EXPECT_ERROR(RunCall(kFail, 5), ErrorCode::kNotPermitted);
  EXPECT_ERROR(RunCall(kUnregistered, 5), ErrorCode::kUnsupported);
  ConnectionPool admin_pool(driver_, keyring_.DeriveKeyring(Role::kAdmin));
  const auto result = simulator_.Run(Call(RpcClient(admin_pool), kFail, 5));
  EXPECT_ERROR(result, ErrorCode::kNoSpace);
  EXPECT_EQ(result.error().message, "value=5");
}

TEST_F(RpcTest, RejectsTheKeyOfAnotherRole) {
  ConnectionPool pool(driver_, Keyring(Role::kAdmin, pool_.keyring().key()));
  EXPECT_ERROR(simulator_.Run(Call(RpcClient(pool), kEcho, 1)), ErrorCode::kUnauthenticated);
  EXPECT_TRUE(received_values_.empty());
}

TEST_F(RpcTest, NamedKeyIsBoundToEveryFieldOfItsLabel) {
  ASSERT_OK(RunCall(kEcho, 1));
  rpc_server_->SetKeyPolicy([](const KeyIdentity&) { return KeyState::kAccepted; });
  const KeyLabel label{Role::kClient, std::string(kMaxKeyNameLength, 'a'), Epoch{5}, 6};
  const auto call_with_label = [&](const KeyLabel& claimed_label) {
    ConnectionPool pool(driver_, Keyring(claimed_label, keyring_.DeriveKeyring(label).key()));
    return simulator_.Run(Call(RpcClient(pool), kEcho, 1));
  };
  EXPECT_OK(call_with_label(label));
  for (const KeyLabel& other :
       {KeyLabel{Role::kAdmin, label.name, Epoch{5}, 6}, KeyLabel{Role::kClient, "a", Epoch{5}, 6},
        KeyLabel{Role::kClient, "", Epoch{5}, 6}, KeyLabel{Role::kClient, label.name, Epoch{4}, 6},
        KeyLabel{Role::kClient, label.name, Epoch{5}, 7}}) {
    EXPECT_ERROR(call_with_label(other), ErrorCode::kUnauthenticated);
  }
}

TEST_F(RpcTest, RevocationClosesOnlyTheConnectionsOfItsKey) {
  ASSERT_OK(RunCall(kEcho, 1));
  KeyState state = KeyState::kUnknown;
  rpc_server_->SetKeyPolicy(
      [&](const KeyIdentity& key) { return key.label.is_shared() ? KeyState::kAccepted : state; });
  ConnectionPool pool(driver_, keyring_.DeriveKeyring({.role = Role::kClient, .name = "host"}));
  EXPECT_ERROR(simulator_.Run(Call(RpcClient(pool), kEcho, 2)), ErrorCode::kUnavailable);
  state = KeyState::kAccepted;
  Timer timer;
  driver_.StartTimer(timer, driver_.GetDeadline(1s), [&] {
    state = KeyState::kRevoked;
    rpc_server_->CloseRefusedConnections();
  });
  EXPECT_ERROR(simulator_.Run(Call(RpcClient(pool), kSleep, 3)), ErrorCode::kUnavailable);
  EXPECT_ERROR(simulator_.Run(Call(RpcClient(pool), kEcho, 4)), ErrorCode::kBlocklisted);
  simulator_.RunFor(5s);
  EXPECT_EQ(GetConnectionCount(), 1);
  EXPECT_THAT(received_values_, testing::ElementsAre(1, 3));
}

TEST_F(RpcTest, ServerRejectsAWrongClientProof) {
  ASSERT_OK_AND_ASSIGN(const auto connection, simulator_.Run(driver_.network().Connect(address_)));
  FrameWriter writer;
  writer.AddFrame(
      {.type = FrameType::kHandshake},
      static_cast<char>(Role::kClient) + std::string(103, '\0'));  // A label and a nonce.
  writer.AddFrame({.type = FrameType::kHandshake}, std::string(kSignatureSize, 'x'));
  writer.AddFrame({.type = FrameType::kRequest, .method_id = kEcho.id});
  ASSERT_OK(simulator_.Run(writer.Flush(*connection)));
  simulator_.RunFor(1s);
  EXPECT_EQ(GetConnectionCount(), 0);
  EXPECT_TRUE(received_values_.empty());
}

TEST_F(RpcTest, TicketIsBoundToItsInstanceAndRole) {
  const Identity identity = keyring_.IssueIdentity(Role::kClient, InstanceId{7});
  const auto call_as = [&](const Identity& caller) {
    return simulator_.Run(Call(RpcClient(pool_, caller), kEcho, 1));
  };
  EXPECT_ERROR(call_as({InstanceId{8}, identity.ticket}), ErrorCode::kUnauthenticated);
  EXPECT_ERROR(call_as(keyring_.IssueIdentity(Role::kServer, InstanceId{7})),
               ErrorCode::kUnauthenticated);
  EXPECT_OK(call_as(identity));
  EXPECT_EQ(last_instance_id_, InstanceId{7});
}

TEST_F(RpcTest, MalformedFrameClosesOnlyItsConnection) {
  ASSERT_OK(RunCall(kEcho, 1));
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto connection, co_await driver_.network().Connect(address_));
    CO_ASSERT_OK(co_await AuthenticateToServer(driver_, pool_.keyring(), *connection));
    const Bytes random_bytes = Bytes::FromString(driver_.GetSecureRandomBytes(100));
    CO_ASSERT_OK(co_await connection->Write({&random_bytes, 1}));
    co_await driver_.Sleep(1s);
    CO_ASSERT_EQ(GetConnectionCount(), 1U);
  });
  EXPECT_OK(RunCall(kEcho, 2));
}

TEST_F(RpcTest, CrashFailsPendingCallsAndRefusesNewOnes) {
  Timer timer;
  driver_.StartTimer(timer, driver_.GetDeadline(1s), [this] { server_.Crash(); });
  EXPECT_ERROR(RunCall(kSleep, 3), ErrorCode::kUnavailable);
  EXPECT_ERROR(RunCall(kEcho, 1), ErrorCode::kConnectionRefused);
  server_.Restart();
  EXPECT_OK(RunCall(kEcho, 1));
}

TEST_F(RpcTest, ReconnectsAfterAPowerLoss) {
  ASSERT_OK(RunCall(kEcho, 1));
  server_.CutPower();
  EXPECT_ERROR(RunCall(kEcho, 2, {.timeout = 1s}), ErrorCode::kTimeout);
  server_.Restart();
  simulator_.RunFor(10ms);
  EXPECT_OK(RunCall(kEcho, 3));
  EXPECT_THAT(received_values_, testing::ElementsAre(1, 3));
}

TEST_F(RpcTest, TimeoutDoesNotFailOtherCallsToAResponsiveServer) {
  std::vector<Task<Result<int64_t>>> calls;
  calls.push_back(Call(client_, kSleep, 100, {.timeout = 1s}));
  calls.push_back(Call(client_, kSleep, 100, {.timeout = 200s}));
  const auto results = simulator_.Run(WaitForAll(std::move(calls)));
  EXPECT_ERROR(results[0], ErrorCode::kTimeout);
  EXPECT_OK(results[1]);
}

TEST_F(RpcTest, ReplacesAConnectionThatStaysSilent) {
  ASSERT_OK(RunCall(kEcho, 1));
  network_.Block(server_, driver_);
  EXPECT_ERROR(RunCall(kEcho, 2), ErrorCode::kTimeout);
  EXPECT_ERROR(RunCall(kEcho, 3, {.timeout = 1min}), ErrorCode::kUnavailable);
  EXPECT_EQ(simulator_.GetTracePointCount("rpc.probe_timed_out"), 1);
  network_.Heal();
  EXPECT_EQ(RunCall(kEcho, 4), 4);
}

TEST_F(RpcTest, RetainedConnectionDeliversRequestsUntilItsCallEnds) {
  ASSERT_OK(RunCall(kEcho, 1));
  network_.Block(server_, driver_);
  TaskScope poll;
  poll.Spawn([&]() -> Task<> {
    EXPECT_ERROR(
        co_await Call(client_, kSleep, 100, {.timeout = 30s, .should_retain_connection = true}),
        ErrorCode::kTimeout);
  });
  for (const int value : {2, 3, 4, 5}) EXPECT_ERROR(RunCall(kEcho, value), ErrorCode::kTimeout);
  EXPECT_THAT(received_values_, testing::IsSupersetOf({2, 3, 4, 5}));
  EXPECT_ERROR(RunCall(kEcho, 6, {.timeout = 20s}), ErrorCode::kUnavailable);
  EXPECT_TRUE(poll.empty());
}

TEST_F(RpcTest, StalledConnectionDropsRequestsThatTimedOut) {
  ASSERT_OK(RunCall(kEcho, 0));
  server_.Pause();
  const Bytes payload = Bytes::FromString(std::string(kMiB, 'x'));
  for (int index = 0; index < 100; ++index) {
    EXPECT_ERROR(RunCall(kEcho, 1, {.timeout = 10ms, .payload = {payload}}), ErrorCode::kTimeout);
  }
  server_.Resume();
  EXPECT_OK(RunCall(kEcho, 2));
  EXPECT_LT(received_values_.size(), 10);
}

TEST_F(RpcTest, ServerDropsQueuedRequestsThatTimedOut) {
  ASSERT_OK(RunCall(kEcho, 0));
  std::vector<Task<Result<int64_t>>> calls;
  calls.push_back(Call(client_, kEcho, 1));
  calls.push_back(Call(client_, kEcho, 2, {.timeout = 100ms}));
  calls.push_back(Call(client_, kEcho, 3));
  RunCallsDuringPause(std::move(calls));
  EXPECT_THAT(received_values_, testing::ElementsAre(1, 3));
}

TEST_F(RpcTest, RunningHandlerSeesATimeoutOrADisconnection) {
  EXPECT_ERROR(RunCall(kSleep, 2, {.timeout = 1s}), ErrorCode::kTimeout);
  EXPECT_OK(RunCall(kSleep, 3));
  Timer timer;
  driver_.StartTimer(timer, driver_.GetDeadline(1s),
                     [this] { network_.ResetConnections(server_); });
  EXPECT_ERROR(RunCall(kSleep, 4), ErrorCode::kUnavailable);
  simulator_.RunFor(5s);
  EXPECT_THAT(cancelled_values_, testing::ElementsAre(2, 4));
}

TEST_F(RpcTest, UrgentRequestBypassesTheQueue) {
  ASSERT_OK(RunCall(kEcho, 0));
  std::vector<Task<Result<int64_t>>> calls;
  calls.push_back(Call(client_, kEcho, 1));
  calls.push_back(Call(client_, kEcho, 2));
  calls.push_back(Call(client_, kUrgentEcho, 3));
  RunCallsDuringPause(std::move(calls));
  EXPECT_THAT(received_values_, testing::ElementsAre(3, 1, 2));
}

// It uses real sockets, because the simulator delivers the input of one connection at a time.
TEST_F(RpcTest, BacklogOfOneConnectionDoesNotDelayAnother) {
  const auto runtime = SystemRuntime::Create();
  RpcServer server(*runtime, keyring_);
  server.Register(kEcho, std::bind_front(&RpcTest::EchoRequest, this));
  ASSERT_OK_AND_ASSIGN(address_, server.Listen("127.0.0.1:0"));
  ConnectionPool pool(*runtime, keyring_);
  const auto send_requests = [&] {
    received_values_.clear();
    std::vector<Task<Result<int64_t>>> calls;
    while (calls.size() < 100) calls.push_back(Call(RpcClient(pool), kEcho, 1, {.timeout = 1min}));
    calls.push_back(Call(RpcClient(pool), kEcho, 2, {.timeout = 1min, .lane = Lane::kData}));
    runtime->Run(WaitForAll(std::move(calls)));
  };
  send_requests();  // Opens both connections.
  send_requests();
  received_values_.resize(2);
  EXPECT_THAT(received_values_, testing::UnorderedElementsAre(1, 2));
}

TEST_F(RpcTest, ServerBoundsThePendingRequestsOfAConnection) {
  const Bytes payload = Bytes::FromString(std::string(16 * kMiB, 'x'));
  TaskScope scope;
  for (int index = 0; index < 20; ++index) {
    scope.Spawn(
        [&]() -> Task<> { EXPECT_OK(co_await Call(client_, kSleep, 2, {.payload = {payload}})); });
  }
  simulator_.RunFor(1s);
  EXPECT_EQ(received_values_.size(), 16);
  simulator_.Run(scope.Join());
}

TEST_F(RpcTest, UnreadResponsesDelayQueuedRequestsButNoUrgentOne) {
  constexpr size_t kCallCount = 100;
  ASSERT_OK(RunCall(kEcho, 0));
  network_.Block(server_, driver_);
  TaskScope calls;
  const auto expect_success = [&](const Method<Number, Number>& method, int64_t value) -> Task<> {
    EXPECT_OK(co_await Call(client_, method, value, {.timeout = 1min}));
  };
  for (size_t index = 0; index < kCallCount; ++index) calls.Spawn(expect_success(kList, 1));
  simulator_.RunFor(1s);
  calls.Spawn(expect_success(kUrgentEcho, 2));
  simulator_.RunFor(1s);
  calls.Spawn(expect_success(kUrgentEcho, 2));
  simulator_.RunFor(1s);
  EXPECT_LE(std::ranges::count(received_values_, 1), 16);
  EXPECT_EQ(std::ranges::count(received_values_, 2), 2);
  network_.Unblock(server_, driver_);
  simulator_.Run(calls.Join());
  EXPECT_EQ(std::ranges::count(received_values_, 1), kCallCount);
}

class DescriptorLimitTest : public RpcTest {
 protected:
  static constexpr size_t kDescriptorLimit = 64;
  static constexpr size_t kMaxConnectionCount = kDescriptorLimit / 2;

  DescriptorLimitTest() {
    server_.SetDescriptorLimit(kDescriptorLimit);
    server_.Restart();
  }

  RpcClient AddClient(Role role = Role::kClient) {
    return RpcClient(pools_.emplace_back(driver_, keyring_.DeriveKeyring(role)));
  }

  std::deque<ConnectionPool> pools_;
};

TEST_F(DescriptorLimitTest, NewConnectionReplacesAnIdleOne) {
  for (size_t index = 0; index < 2 * kDescriptorLimit; ++index)
    ASSERT_OK(simulator_.Run(Call(AddClient(), kEcho, 1)));
  simulator_.RunFor(1s);
  EXPECT_LE(GetConnectionCount(), kMaxConnectionCount);
  EXPECT_OK(simulator_.Run(Call(RpcClient(pools_.front()), kEcho, 1)));
}

TEST_F(DescriptorLimitTest, ConnectionBetweenTwoLeaseRenewalsIsNotReplaced) {
  std::vector<RpcClient> holders;
  while (simulator_.Run(Call(AddClient(), kUrgentEcho, 1))) {
    holders.emplace_back(pools_.back());
    ASSERT_LE(holders.size(), kMaxConnectionCount);
  }
  simulator_.RunFor(10s);
  EXPECT_FALSE(simulator_.Run(Call(AddClient(), kEcho, 1)));
  for (const RpcClient& holder : holders) EXPECT_OK(simulator_.Run(Call(holder, kUrgentEcho, 1)));
  simulator_.RunFor(1min);
  EXPECT_OK(simulator_.Run(Call(AddClient(), kEcho, 1)));
}

TEST_F(DescriptorLimitTest, BusyClientsKeepTheirConnectionsAndAdmitServers) {
  TaskScope calls;
  size_t success_count = 0;
  for (size_t index = 0; index < 2 * kDescriptorLimit; ++index) {
    calls.Spawn([&]() -> Task<> {
      if (co_await Call(AddClient(), kSleep, 4)) ++success_count;
    });
  }
  simulator_.RunFor(2s);
  const size_t admitted_count = received_values_.size();
  EXPECT_THAT(admitted_count, testing::AllOf(testing::Gt(kMaxConnectionCount / 2),
                                             testing::Le(kMaxConnectionCount)));
  for (const Role role : {Role::kServer, Role::kAdmin})
    EXPECT_OK(simulator_.Run(Call(AddClient(role), kEcho, 1)));
  simulator_.Run(calls.Join());
  EXPECT_EQ(success_count, admitted_count);
}

TEST_F(DescriptorLimitTest, ConnectionsWithoutAKeyAreDisplaced) {
  std::vector<std::unique_ptr<Connection>> connections;
  while (connections.size() < 2 * kDescriptorLimit)
    connections.push_back(simulator_.Run(driver_.network().Connect(address_)).value());
  EXPECT_OK(RunCall(kEcho, 1, {.timeout = 10s}));
  EXPECT_LE(GetConnectionCount(), kMaxConnectionCount);
}

TEST_F(DescriptorLimitTest, PoolKeepsDescriptorsForFiles) {
  driver_.SetDescriptorLimit(kDescriptorLimit);
  port_count_ = kMaxConnectionCount;
  server_.Restart();
  for (uint16_t index = 0; index < port_count_; ++index) {
    address_ = server_.GetAddress(7000 + index);
    ASSERT_OK(RunCall(kEcho, index));
  }
  simulator_.RunFor(1s);
  EXPECT_EQ(GetConnectionCount(), kDescriptorLimit / 8);
}

class PayloadMemoryTest : public RpcTest {
 protected:
  PayloadMemoryTest() {
    simulator_.RunFor(1ms);
    rpc_server_->LimitPayloadMemory(2 * kMiB, /*max_exempt_size=*/kKiB);
  }

  RpcClient AddClient(Role role = Role::kClient) {
    return RpcClient(pools_.emplace_back(driver_, keyring_.DeriveKeyring(role)));
  }
  Task<> ExpectSleepSucceeds(RpcClient client, size_t payload_size, int64_t duration_s) {
    CallOptions options{.should_wait_while_responsive = true};
    options.payload.push_back(Bytes::FromString(std::string(payload_size, 'x')));
    EXPECT_OK(co_await Call(std::move(client), kSleep, duration_s, std::move(options)));
  }

  std::deque<ConnectionPool> pools_;
  TaskScope calls_;
};

TEST_F(PayloadMemoryTest, BoundsAllConnectionsWithoutFailingTheirCalls) {
  for (int index = 0; index < 8; ++index) calls_.Spawn(ExpectSleepSucceeds(AddClient(), kMiB, 30));
  simulator_.RunFor(20s);
  EXPECT_EQ(received_values_.size(), 2);
  calls_.Spawn(ExpectSleepSucceeds(AddClient(), kKiB, 0));
  calls_.Spawn(ExpectSleepSucceeds(AddClient(Role::kServer), kMiB, 0));
  simulator_.RunFor(1s);
  EXPECT_THAT(received_values_, testing::ElementsAre(30, 30, 0, 0));
  simulator_.Run(calls_.Join());
}

TEST_F(PayloadMemoryTest, KeepsTheOrderOfAConnection) {
  int64_t index = 0;
  for (const size_t size : {kMiB, 2 * kKiB, 2 * kKiB, kKiB, 3 * kMiB, size_t{0}}) {
    calls_.Spawn(ExpectSleepSucceeds(client_, size, ++index));
  }
  simulator_.Run(calls_.Join());
  EXPECT_THAT(received_values_, testing::ElementsAre(1, 2, 3, 4, 5, 6));
}

TEST_F(PayloadMemoryTest, EchoesEncryptedPayloadsBesideAConnectionOfProtocolThree) {
  Keyring keyring = keyring_.DeriveKeyring(Role::kClient);
  keyring.set_requires_encryption(true);
  const RpcClient client(pools_.emplace_back(driver_, keyring));
  for (const size_t size : {size_t{0}, size_t{1}, 70 * kKiB, kMaxFrameSize}) {
    const Bytes payload = Bytes::FromString(driver_.GetSecureRandomBytes(size));
    Bytes response_payload;
    ASSERT_OK(simulator_.Run(
        Call(client, kEcho, 0, {.payload = {payload}, .response_payload = &response_payload})));
    EXPECT_TRUE(response_payload.view() == payload.view()) << "size=" << size;
    EXPECT_OK(RunCall(kEcho, 1));
  }
  EXPECT_EQ(GetConnectionCount(), 2);
}

TEST_F(PayloadMemoryTest, CallerThatStopsWithinAPayloadDoesNotBlockOthers) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto connection, co_await driver_.network().Connect(address_));
    CO_ASSERT_OK(co_await AuthenticateToServer(driver_, pool_.keyring(), *connection));
    FrameHeader header{.type = FrameType::kRequest, .payload_size = 2 * kMiB};
    const std::string_view bytes(reinterpret_cast<const char*>(&header), sizeof(header));
    header.header_crc = ComputeCrc32c(bytes.substr(0, offsetof(FrameHeader, header_crc)));
    const std::array buffers = {Bytes::Copy(bytes)};
    CO_ASSERT_OK(co_await connection->Write(buffers));
    co_await driver_.Sleep(100ms);
    calls_.Spawn(ExpectSleepSucceeds(client_, kMiB, 0));
    co_await driver_.Sleep(500ms);
    EXPECT_EQ(received_values_.size(), 0);
    co_await driver_.Sleep(1s);
    EXPECT_EQ(received_values_.size(), 1);
  });
}

TEST_F(RpcTest, ClosesIdleConnections) {
  ASSERT_OK(RunCall(kEcho, 1));
  ASSERT_OK(RunCall(kEcho, 1, {.lane = Lane::kData}));
  simulator_.RunFor(3min);
  EXPECT_EQ(GetConnectionCount(), 2);
  simulator_.RunFor(2min);
  EXPECT_EQ(GetConnectionCount(), 0);
  EXPECT_OK(RunCall(kEcho, 1));
}

TEST_F(RpcTest, PoolIsBounded) {
  port_count_ = kMaxConnectionCountPerLane + 10;
  server_.Restart();
  for (uint16_t index = 0; index < port_count_; ++index) {
    address_ = server_.GetAddress(7000 + index);
    ASSERT_OK(RunCall(kEcho, index));
  }
  EXPECT_EQ(GetConnectionCount(), kMaxConnectionCountPerLane);
}

}  // namespace
}  // namespace epochfs
