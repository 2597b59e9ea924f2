#include "rpc/rpc_server.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <deque>

#include "base/metrics.h"
#include "rpc/frame.h"
#include "rpc/handshake.h"
#include "rpc/metrics_method.h"
#include "rpc/ping_method.h"
#include "runtime/accept_loop.h"
#include "runtime/descriptor_budget.h"

namespace epochfs {
namespace {

constexpr Duration kHandshakeTimeout = 30s;
// A connection is not read while it exceeds either limit. The second counts only the responses
// that kMaxUnsentResponseBytes does not hold back, because unread lease renewals cause an eviction.
constexpr size_t kMaxPendingRequestBytes = 256 * kMiB;
constexpr size_t kMaxUnsentUrgentBytes = 16 * kMiB;
// A connection's queued requests do not start while it exceeds this.
constexpr size_t kMaxUnsentResponseBytes = 4 * kMiB;
// One in this many incoming connections is reserved for handshakes, servers and administrators.
constexpr size_t kReservedConnectionDivisor = 8;
constexpr Role kReservedRoles = Role::kServer | Role::kAdmin;
// Servers and administrators leave one in this many to handshakes, so that refusals can be
// recorded.
constexpr size_t kHandshakeConnectionDivisor = 32;
// A client that cannot connect again loses its lease, so a connection that has carried an urgent
// request, such as a renewal, is not idle for this long. It exceeds the timeout of an eviction.
constexpr Duration kUrgentRetentionDuration = 30s;
// Exceeds the interval at which a refused client connects again.
constexpr Duration kRefusalStateDuration = 10s;
// A refused caller has sent its first frames together with the end of its handshake.
constexpr Duration kRefusalTimeout = 500ms;
constexpr Duration kRefusalLogInterval = 1min;
constexpr Duration kResponsePermitTimeout = 1s;
// A caller that stops within a payload blocks the others for at most this long.
constexpr Duration kPayloadPermitTimeout = 1s;
// Shorter than a caller's timeout for a ping.
constexpr Duration kKeepaliveInterval = 1s;
// The approximate memory of one running handler, charged on top of the request's size.
constexpr size_t kHandlerOverheadBytes = 2 * kKiB;
// After starting queued requests for this long, the server polls for input and runs its timers.
constexpr Duration kDispatchTimeSlice = 5ms;

const Gauge kPeerCount("epochfs_rpc_incoming_connections", "Open connections from callers.");
const Counter kDroppedRequestCount("epochfs_rpc_dropped_requests_total",
                                   "Queued requests dropped because their calls were cancelled.");
const Counter kRejectedConnectionCount(
    "epochfs_rpc_rejected_connections_total",
    "Connections closed because of a malformed frame or a failed handshake.");
const Counter kExcessConnectionCount(
    "epochfs_rpc_excess_connections_total",
    "Connections with a valid key that were closed because of the limit on descriptors.");

size_t GetChargedSize(const Frame& request) {
  return request.message.size() + request.payload.size() + kHandlerOverheadBytes;
}

struct PendingRequest : Frame {
  Semaphore::Permit payload_permit;
  bool is_urgent = false;
};

// The server's end of one connection. Its handlers share it, because they outlive the connection.
struct Peer {
  bool IsOverloaded() const {
    return pending_request_bytes > kMaxPendingRequestBytes ||
           unsent_urgent_bytes > kMaxUnsentUrgentBytes;
  }
  bool CanStartRequest() const {
    return !queued_requests.empty() && writer.size() <= kMaxUnsentResponseBytes;
  }
  bool IsIdle(TimePoint now) const {
    return has_sent_request && now >= retention_expiry && pending_request_bytes == 0 &&
           writer.size() == 0 && started_flush_count == finished_flush_count;
  }
  void SendFrame(const FrameHeader& header, std::string_view message = {},
                 const BytesList& payload = {}) {
    if (is_closed) return;
    writer.AddFrame(header, message, payload);
    output_added.NotifyAll();
  }
  void CancelCall(uint64_t call_id) {
    if (const auto queued = queued_requests.extract(call_id)) {
      pending_request_bytes -= GetChargedSize(queued.mapped());
      kDroppedRequestCount.Increment();
    } else if (const auto running = running_calls.find(call_id); running != running_calls.end()) {
      running->second->is_cancelled = true;
    }
  }
  void Close() {
    is_closed = true;
    kDroppedRequestCount.Increment(std::exchange(queued_requests, {}).size());
    for (const auto& [call_id, context] : running_calls) context->is_cancelled = true;
  }
  void Disconnect() {
    Close();
    disconnected.Set();
  }

  KeyIdentity key;
  std::string host;
  Event disconnected;  // By this server.
  // By call id, which is the arrival order.
  absl::btree_map<uint64_t, PendingRequest> queued_requests;
  absl::flat_hash_map<uint64_t, CallContext*> running_calls;
  bool is_scheduled = false;  // It is in the server's scheduled_peers_.
  absl::flat_hash_map<InstanceId, bool> has_valid_ticket;
  size_t pending_request_bytes = 0;
  bool has_sent_request = false;
  TimePoint retention_expiry = TimePoint::min();
  bool is_closed = false;
  FrameWriter writer;
  size_t unsent_urgent_bytes = 0;  // The part of `writer` that answers pings and urgent requests.
  uint64_t started_flush_count = 0;
  uint64_t finished_flush_count = 0;
  Condition output_added;
  Condition load_decreased;
};

}  // namespace

class RpcServer::Impl {
 public:
  Impl(Runtime& runtime, Keyring keyring) : runtime_(runtime), keyring_(std::move(keyring)) {
    tasks_.Spawn(DispatchRequests());
  }

  void Register(const MethodInfo& method, UntypedHandler handler) {
    const bool is_new = methods_.try_emplace(method.id, method, std::move(handler)).second;
    CHECK(is_new, "method id={} name={} is already registered", method.id, method.name);
  }

  Result<Address> Listen(const Address& address) {
    return StartAcceptLoop(
        runtime_, runtime_.network(), tasks_, address,
        [this] { return DescriptorBudget(runtime_).incoming_connection_count(); },
        std::bind_front(&Impl::ServeConnection, this));
  }

  void LimitPayloadMemory(uint64_t capacity_bytes, size_t max_exempt_size) {
    payload_memory_ = std::make_unique<Semaphore>(capacity_bytes);
    max_exempt_payload_size_ = max_exempt_size;
  }

  void SetKeyPolicy(std::function<KeyState(const KeyIdentity&)> policy) {
    key_policy_ = std::move(policy);
  }

  void CloseRefusedConnections() {
    for (const auto& [peer_number, peer] : authenticated_peers_) {
      if (GetKeyState(peer->key) != KeyState::kAccepted) peer->Disconnect();
    }
  }

  void SetProbeMethod(const MethodInfo& method) { probe_method_id_ = method.id; }

  bool IsRefusingClients() const { return runtime_.GetTime() < refusal_state_expiry_; }

  bool IsRefusingInstance(InstanceId instance_id) const {
    // Without a free descriptor, it cannot tell which instances try to connect.
    if (authenticated_peers_.size() >= DescriptorBudget(runtime_).incoming_connection_count())
      return true;
    const auto entry = instance_refusal_expiries_.find(instance_id);
    return entry != instance_refusal_expiries_.end() && runtime_.GetTime() < entry->second;
  }

  std::vector<std::string> ListPeerHosts(Role role, size_t max_count) const {
    std::vector<std::string> hosts;
    for (const auto& [peer_number, peer] : authenticated_peers_) {
      if (hosts.size() == max_count) break;
      if (peer->key.label.role == role && std::ranges::count(hosts, peer->host) == 0)
        hosts.push_back(peer->host);
    }
    return hosts;
  }

 private:
  struct RegisteredMethod {
    MethodInfo info;
    UntypedHandler handler;
    Counter request_count{
        "epochfs_rpc_requests_total", "Requests received.", {"method", std::string(info.name)}};
  };

  Task<> ServeConnection(std::unique_ptr<Connection> connection, Event& authenticated) {
    kPeerCount.Add(1);
    const absl::Cleanup decrement_count = [] { kPeerCount.Add(-1); };
    const auto peer = std::make_shared<Peer>();
    const Status status = co_await ServePeer(*connection, peer, authenticated);
    peer->Close();
    peer->writer = FrameWriter();
    if (!status && status.error().code != ErrorCode::kUnavailable) {
      kRejectedConnectionCount.Increment();
      LOG(kWarning, "closing the connection from {}: {}", connection->GetPeerAddress(),
          status.error().message);
    }
  }

  KeyState GetKeyState(const KeyIdentity& key) const {
    if (key_policy_ && key.label.role != Role::kServer) return key_policy_(key);
    return key.label.is_shared() ? KeyState::kAccepted : KeyState::kUnknown;
  }

  Task<Status> ServePeer(Connection& connection, const std::shared_ptr<Peer>& peer,
                         Event& authenticated) {
    const auto get_key_state = std::bind_front(&Impl::GetKeyState, this);
    std::optional<Result<AuthenticatedClient>> result = co_await runtime_.RunWithTimeout(
        AuthenticateClient(runtime_, keyring_, get_key_state, connection), kHandshakeTimeout);
    if (!result) co_return MakeError(ErrorCode::kTimeout, "the handshake timed out");
    CO_ASSIGN_OR_RETURN(AuthenticatedClient client, *std::move(result));
    peer->key = std::move(client.key);
    peer->host = GetHost(connection.GetPeerAddress());
    peer->writer = FrameWriter(std::move(client.ciphers.responses));
    FrameReader reader(connection, std::move(client.ciphers.requests));
    // The key may have been revoked during the handshake.
    if (GetKeyState(peer->key) != KeyState::kAccepted) co_return {};
    if (!TryAdmitPeer(*peer)) {
      const auto status =
          co_await runtime_.RunWithTimeout(RefusePeer(connection, reader, peer), kRefusalTimeout);
      co_return status.value_or(Status());
    }
    authenticated.Set();
    const uint64_t peer_number = ++last_peer_number_;
    authenticated_peers_[peer_number] = peer.get();
    const absl::Cleanup remove_peer = [&] { authenticated_peers_.erase(peer_number); };
    const auto status =
        co_await RunUntil(ReceiveRequests(connection, reader, peer), peer->disconnected.Wait());
    co_return status.value_or(Status());
  }

  // At the limit on connections, `peer` replaces the oldest idle one, whose caller connects again
  // on demand. Without one, a client or consumer is refused, and retries.
  bool TryAdmitPeer(const Peer& peer) {
    const size_t max_count = DescriptorBudget(runtime_).incoming_connection_count();
    if (authenticated_peers_.size() < max_count - max_count / kReservedConnectionDivisor)
      return true;
    const TimePoint now = runtime_.GetTime();
    for (const auto& [peer_number, other] : authenticated_peers_) {
      if (other->is_closed || other->key.label.role == Role::kServer || !other->IsIdle(now))
        continue;
      kExcessConnectionCount.Increment();
      other->Disconnect();
      return true;
    }
    if (ContainsRole(kReservedRoles, peer.key.label.role)) {
      if (authenticated_peers_.size() + 1 + max_count / kHandshakeConnectionDivisor >= max_count)
        DisconnectNewestClient();
      return true;
    }
    kExcessConnectionCount.Increment();
    refusal_state_expiry_ = now + kRefusalStateDuration;
    if (now >= next_refusal_log_time_) {
      next_refusal_log_time_ = runtime_.GetDeadline(kRefusalLogInterval);
      absl::erase_if(instance_refusal_expiries_,
                     [now](const auto& entry) { return entry.second <= now; });
      LOG(kWarning, "refusing clients such as {} at connection_count={}; raise RLIMIT_NOFILE={}",
          peer.host, authenticated_peers_.size(), runtime_.GetDescriptorLimit());
    }
    return false;
  }

  void DisconnectNewestClient() {
    for (auto entry = authenticated_peers_.rbegin(); entry != authenticated_peers_.rend();
         ++entry) {
      Peer& peer = *entry->second;
      if (peer.is_closed || ContainsRole(kReservedRoles, peer.key.label.role)) continue;
      kExcessConnectionCount.Increment();
      peer.Disconnect();
      return;
    }
  }

  // Records the instances that the connection announces before its first request. It answers that
  // request if it is a probe, because another server would have the same limit.
  Task<Status> RefusePeer(Connection& connection, FrameReader& reader,
                          const std::shared_ptr<Peer>& peer) {
    CO_ASSIGN_OR_RETURN(Frame frame, co_await reader.ReadFrame());
    while (frame.header.type == FrameType::kIdentity) {
      const InstanceId instance_id = frame.header.instance_id;
      CO_RETURN_IF_ERROR(VerifyTicket(*peer, instance_id, frame.message.view()));
      if (peer->has_valid_ticket[instance_id])
        instance_refusal_expiries_[instance_id] = runtime_.GetDeadline(kRefusalStateDuration);
      CO_ASSIGN_OR_RETURN(frame, co_await reader.ReadFrame());
    }
    if (frame.header.type != FrameType::kRequest || frame.header.method_id != probe_method_id_ ||
        GetKeyState(peer->key) != KeyState::kAccepted) {
      co_return {};
    }
    AcceptRequest(peer, {std::move(frame), {}});
    while (peer->writer.size() == 0) co_await peer->output_added.Wait();
    co_return co_await peer->writer.Flush(connection);
  }

  Task<Status> ReceiveRequests(Connection& connection, FrameReader& reader,
                               const std::shared_ptr<Peer>& peer) {
    TaskScope scope;
    scope.Spawn(SendResponses(connection, peer));
    const size_t max_exempt_size =
        peer->key.label.role == Role::kServer ? kMaxFrameSize : max_exempt_payload_size_;
    Semaphore::Permit permit;  // For the payload that is being received.
    Timer permit_timer;
    reader.RequireReservations(max_exempt_size, [&](size_t payload_size) -> Task<Status> {
      CO_ASSIGN_OR_RETURN(permit, co_await ReservePayloadMemory(*peer, payload_size));
      runtime_.StartTimer(permit_timer, runtime_.GetDeadline(kPayloadPermitTimeout),
                          [&permit] { permit.reset(); });
      co_return {};
    });
    while (!peer->is_closed) {
      if (peer->IsOverloaded()) {
        co_await peer->load_decreased.Wait();
        continue;
      }
      CO_ASSIGN_OR_RETURN(Frame frame, co_await reader.ReadFrame());
      permit_timer.Cancel();
      if (!permit && frame.payload.size() > max_exempt_size) {
        CO_ASSIGN_OR_RETURN(permit, co_await ReservePayloadMemory(*peer, frame.payload.size()));
      }
      if (peer->disconnected.is_set()) break;
      CO_RETURN_IF_ERROR(HandleFrame(peer, {std::move(frame), std::exchange(permit, {})}));
    }
    co_return {};
  }

  Task<Result<Semaphore::Permit>> ReservePayloadMemory(Peer& peer, size_t payload_size) {
    auto permit = co_await RunUntil(payload_memory_->Acquire(payload_size), SendKeepalives(peer));
    if (!permit) co_return MakeError(ErrorCode::kUnavailable, "the connection is closed");
    co_return *std::move(permit);
  }

  // Replaces the answers to the pings on a connection that is not read, until it closes.
  Task<> SendKeepalives(Peer& peer) {
    while (!peer.is_closed) {
      co_await runtime_.Sleep(kKeepaliveInterval);
      if (peer.writer.size() == 0) peer.SendFrame({.type = FrameType::kPing});
    }
  }

  Task<> SendResponses(Connection& connection, const std::shared_ptr<Peer>& shared_peer) {
    Peer& peer = *shared_peer;
    while (!peer.is_closed) {
      while (peer.writer.size() == 0) co_await peer.output_added.Wait();
      co_await runtime_.WaitForIdle();
      ++peer.started_flush_count;
      peer.unsent_urgent_bytes = 0;
      SchedulePeer(shared_peer);  // The dispatcher runs after Flush has emptied the writer.
      peer.is_closed = !co_await peer.writer.Flush(connection);
      ++peer.finished_flush_count;
      peer.load_decreased.NotifyAll();
    }
  }

  Status HandleFrame(const std::shared_ptr<Peer>& peer, PendingRequest frame) {
    switch (frame.header.type) {
      case FrameType::kRequest:
        AcceptRequest(peer, std::move(frame));
        return {};
      case FrameType::kCancel:
        peer->CancelCall(frame.header.call_id);
        return {};
      case FrameType::kIdentity:
        return VerifyTicket(*peer, frame.header.instance_id, frame.message.view());
      case FrameType::kPing:
        peer->unsent_urgent_bytes += sizeof(FrameHeader);
        peer->SendFrame({.type = FrameType::kPing});
        return {};
      default:
        return MakeError(ErrorCode::kCorrupt, "unexpected frame type={}", frame.header.type);
    }
  }

  void AcceptRequest(const std::shared_ptr<Peer>& peer, PendingRequest request) {
    peer->pending_request_bytes += GetChargedSize(request);
    peer->has_sent_request = true;
    const auto method = methods_.find(request.header.method_id);
    if (method != methods_.end()) method->second.request_count.Increment();
    if (method != methods_.end() && method->second.info.priority == Priority::kUrgent) {
      request.is_urgent = true;
      tasks_.Spawn(HandleRequest(peer, std::move(request)));
      return;
    }
    const uint64_t call_id = request.header.call_id;
    peer->queued_requests.try_emplace(peer->queued_requests.end(), call_id, std::move(request));
    SchedulePeer(peer);
  }

  void SchedulePeer(const std::shared_ptr<Peer>& peer) {
    if (peer->queued_requests.empty() || std::exchange(peer->is_scheduled, true)) return;
    scheduled_peers_.push_back(peer);
    peer_scheduled_.NotifyAll();
  }

  Task<> DispatchRequests() {
    while (true) {
      while (scheduled_peers_.empty()) co_await peer_scheduled_.Wait();
      const TimePoint yield_time = runtime_.GetDeadline(kDispatchTimeSlice);
      do {
        DispatchNextRequest();
      } while (!scheduled_peers_.empty() && runtime_.GetTime() < yield_time);
      is_overloaded_ = !scheduled_peers_.empty();
      if (is_overloaded_) co_await runtime_.Sleep(0s);
    }
  }

  void DispatchNextRequest() {
    std::shared_ptr<Peer> peer = std::move(scheduled_peers_.front());
    scheduled_peers_.pop_front();
    peer->is_scheduled = false;
    if (!peer->CanStartRequest()) return;
    auto request = peer->queued_requests.extract(peer->queued_requests.begin());
    SchedulePeer(peer);
    tasks_.Spawn(HandleRequest(std::move(peer), std::move(request.mapped())));
  }

  Status VerifyTicket(Peer& peer, InstanceId instance_id, std::string_view ticket) const {
    peer.has_valid_ticket[instance_id] =
        AreSignaturesEqual(ticket, keyring_.IssueIdentity(peer.key.label.role, instance_id).ticket);
    if (peer.has_valid_ticket.size() <= kMaxInstanceCountPerConnection) return {};
    return MakeError(ErrorCode::kTooLarge, "more than {} instances on one connection",
                     kMaxInstanceCountPerConnection);
  }

  Result<const RegisteredMethod*> AuthorizeRequest(const Peer& peer,
                                                   const FrameHeader& header) const {
    const auto entry = methods_.find(header.method_id);
    if (entry == methods_.end()) {
      return MakeError(ErrorCode::kUnsupported, "unknown method id={}", header.method_id);
    }
    const RegisteredMethod& method = entry->second;
    if (!ContainsRole(method.info.allowed_roles, peer.key.label.role)) {
      return MakeError(ErrorCode::kNotPermitted, "role={} may not call {}",
                       GetRoleName(peer.key.label.role), method.info.name);
    }
    if (header.instance_id == InstanceId{}) return &method;
    const auto ticket = peer.has_valid_ticket.find(header.instance_id);
    if (ticket == peer.has_valid_ticket.end() || !ticket->second) {
      return MakeError(ErrorCode::kUnauthenticated, "invalid ticket for instance_id={} role={}",
                       header.instance_id, GetRoleName(peer.key.label.role));
    }
    return &method;
  }

  // Runs the handler and returns the response's message.
  Task<Result<std::string>> ExecuteRequest(const Peer& peer, Frame& request, CallContext& context) {
    CO_ASSIGN_OR_RETURN(const RegisteredMethod* method, AuthorizeRequest(peer, request.header));
    CO_ASSIGN_OR_RETURN(std::string response,
                        co_await method->handler(context, std::move(request.message)));
    CO_RETURN_IF_ERROR(
        CheckFrameSize(method->info, response.size() + GetTotalSize(context.response_payload)));
    co_return response;
  }

  Task<> HandleRequest(std::shared_ptr<Peer> peer, PendingRequest request) {
    const size_t size = GetChargedSize(request);
    FrameHeader header{.type = FrameType::kResponse, .call_id = request.header.call_id};
    CallContext context{.role = peer->key.label.role,
                        .instance_id = request.header.instance_id,
                        .payload = std::move(request.payload),
                        .is_server_overloaded = is_overloaded_,
                        .is_latency_bound = request.header.error_code == kLatencyBoundMark,
                        .key = &peer->key,
                        .peer_host = peer->host};
    context.send_partial_response = [&peer, &header](std::string_view message) {
      peer->SendFrame({.type = FrameType::kPartialResponse, .call_id = header.call_id}, message);
    };
    peer->running_calls[header.call_id] = &context;
    const absl::Cleanup end_call = [&] { peer->running_calls.erase(header.call_id); };
    const Result<std::string> response = co_await ExecuteRequest(*peer, request, context);
    const size_t initial_unsent_size = peer->writer.size();
    if (context.is_cancelled) {
      runtime_.ReachTracePoint("rpc.response_dropped");
    } else if (response) {
      peer->SendFrame(header, *response, context.response_payload);
    } else {
      header.error_code = response.error().code;
      peer->SendFrame(header, response.error().message);
    }
    if (request.is_urgent) {
      peer->unsent_urgent_bytes += peer->writer.size() - initial_unsent_size;
      peer->retention_expiry = runtime_.GetDeadline(kUrgentRetentionDuration);
    }
    peer->pending_request_bytes -= size;
    peer->load_decreased.NotifyAll();
    if (context.response_permit && !context.is_cancelled) co_await WaitForNextFlush(*peer);
  }

  Task<> WaitForNextFlush(Peer& peer) {
    const uint64_t flush_count = peer.started_flush_count + 1;
    const TimePoint deadline = runtime_.GetDeadline(kResponsePermitTimeout);
    while (peer.finished_flush_count < flush_count && !peer.is_closed) {
      if (!co_await runtime_.WaitUntil(peer.load_decreased, deadline)) break;
    }
  }

  Runtime& runtime_;
  Keyring keyring_;
  std::function<KeyState(const KeyIdentity&)> key_policy_;
  std::unique_ptr<Semaphore> payload_memory_;
  size_t max_exempt_payload_size_ = kMaxFrameSize;
  absl::btree_map<uint64_t, Peer*> authenticated_peers_;
  uint64_t last_peer_number_ = 0;
  absl::node_hash_map<uint16_t, RegisteredMethod> methods_;
  std::optional<uint16_t> probe_method_id_;
  TimePoint refusal_state_expiry_ = TimePoint::min();
  absl::flat_hash_map<InstanceId, TimePoint> instance_refusal_expiries_;
  TimePoint next_refusal_log_time_ = TimePoint::min();
  std::deque<std::shared_ptr<Peer>> scheduled_peers_;  // Includes each that can start a request.
  Condition peer_scheduled_;
  bool is_overloaded_ = false;
  TaskScope tasks_;
};

RpcServer::RpcServer(Runtime& runtime, Keyring keyring, std::string name)
    : name_(std::move(name)), impl_(std::make_unique<Impl>(runtime, std::move(keyring))) {
  using google::protobuf::StringValue;
  Register(kPing,
           [this](CallContext& context, google::protobuf::Empty&) -> Task<Result<StringValue>> {
             if (!context.payload.empty()) context.response_payload = {std::move(context.payload)};
             StringValue response;
             response.set_value(name_);
             co_return response;
           });
  Register(kGetMetrics, [](CallContext&, pb::GetMetricsRequest&) -> Task<Result<pb::MetricTotals>> {
    pb::MetricTotals response;
    for (const auto& [name, total] : GetMetricTotals()) (*response.mutable_totals())[name] = total;
    co_return response;
  });
}

RpcServer::~RpcServer() = default;

void RpcServer::SetKeyPolicy(std::function<KeyState(const KeyIdentity&)> get_key_state) {
  impl_->SetKeyPolicy(std::move(get_key_state));
}

void RpcServer::CloseRefusedConnections() { impl_->CloseRefusedConnections(); }

void RpcServer::SetProbeMethod(const MethodInfo& method) { impl_->SetProbeMethod(method); }

bool RpcServer::IsRefusingClients() const { return impl_->IsRefusingClients(); }

bool RpcServer::IsRefusingInstance(InstanceId instance_id) const {
  return impl_->IsRefusingInstance(instance_id);
}

std::vector<std::string> RpcServer::ListPeerHosts(Role role, size_t max_count) const {
  return impl_->ListPeerHosts(role, max_count);
}

void RpcServer::LimitPayloadMemory(uint64_t capacity_bytes, size_t max_exempt_size) {
  impl_->LimitPayloadMemory(capacity_bytes, max_exempt_size);
}

Result<Address> RpcServer::Listen(const Address& address) { return impl_->Listen(address); }

void RpcServer::RegisterUntyped(const MethodInfo& method, UntypedHandler handler) {
  impl_->Register(method, std::move(handler));
}

}  // namespace epochfs
