#include "rpc/tunnel.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/metrics.h"
#include "proto/tunnel.pb.h"
#include "rpc/rpc_client.h"
#include "runtime/descriptor_budget.h"

namespace epochfs {
namespace {

// Urgent, because a tunnel carries lease renewals.
constexpr Method<pb::OpenTunnelRequest, pb::OpenTunnelResponse> kOpenTunnel{
    {95, "OpenTunnel", kAnyRole, Priority::kUrgent}};
constexpr Method<pb::TunnelRequest, pb::TunnelResponse> kSendToTunnel{
    {96, "SendToTunnel", kAnyRole, Priority::kUrgent}};
constexpr Method<pb::TunnelRequest, pb::TunnelResponse> kReceiveFromTunnel{
    {97, "ReceiveFromTunnel", kAnyRole, Priority::kUrgent}};

constexpr Duration kConnectTimeout = 2s;
constexpr Duration kReceiveDuration = 2s;
constexpr Duration kTransferTimeout = 10s;
constexpr size_t kMaxTransferSize = 256 * kKiB;
constexpr size_t kMaxTunnelCount = 1024;

const Gauge kTunnelCount("epochfs_rpc_tunnels", "Connections that this server relays to another.");

// No call is repeated, because a failed one may have transferred bytes.
class TunnelConnection final : public Connection {
 public:
  TunnelConnection(Runtime& runtime, Keyring keyring, Address relay_address, Address address)
      : pool_(runtime, std::move(keyring)),
        relay_address_(std::move(relay_address)),
        address_(std::move(address)) {}

  Task<Status> Open() {
    pb::OpenTunnelRequest request;
    request.set_address(address_);
    const auto response = co_await RpcClient(pool_).Call(kOpenTunnel, relay_address_, request);
    if (!response) co_return MakeRelayError(response.error());
    request_.set_tunnel_id(response->tunnel_id());
    co_return {};
  }

  Task<> WaitUntilReadable() override {
    while (received_.empty() && receive_status_) {
      const auto response = co_await RpcClient(pool_).Call(
          kReceiveFromTunnel, relay_address_, request_,
          {.timeout = kReceiveDuration + kTransferTimeout, .response_payload = &received_});
      if (!response) receive_status_ = MakeRelayError(response.error());
    }
  }

  Result<size_t> Read(std::span<char> buffer) override {
    RETURN_IF_ERROR(receive_status_);
    const size_t size = std::min(buffer.size(), received_.size());
    std::ranges::copy(received_.view().substr(0, size), buffer.begin());
    received_ = received_.Slice(size);
    return size;
  }

  Task<Status> Write(std::span<const Bytes> buffers) override {
    const Bytes bytes = Concatenate({buffers.begin(), buffers.end()});
    for (size_t offset = 0; offset < bytes.size(); offset += kMaxTransferSize) {
      CallOptions options{.timeout = kTransferTimeout};
      options.payload.push_back(Bytes::Copy(bytes.view().substr(offset, kMaxTransferSize)));
      const auto response = co_await RpcClient(pool_).Call(kSendToTunnel, relay_address_, request_,
                                                           std::move(options));
      if (!response) co_return MakeRelayError(response.error());
    }
    co_return {};
  }

  Address GetPeerAddress() const override { return address_; }

 private:
  // The relay's error code says nothing about the server behind it.
  std::unexpected<Error> MakeRelayError(const Error& error) const {
    return MakeError(ErrorCode::kUnavailable, "the tunnel through {} failed: {}", relay_address_,
                     error.message);
  }

  ConnectionPool pool_;
  Address relay_address_;
  Address address_;
  pb::TunnelRequest request_;
  Bytes received_;
  Status receive_status_;
};

}  // namespace

Task<Result<std::unique_ptr<Connection>>> ConnectThroughRelay(Runtime& runtime, Keyring keyring,
                                                              Address relay_address,
                                                              Address address) {
  auto connection = std::make_unique<TunnelConnection>(
      runtime, std::move(keyring), std::move(relay_address), std::move(address));
  CO_RETURN_IF_ERROR(co_await connection->Open());
  co_return connection;
}

struct TunnelService::Tunnel {
  explicit Tunnel(std::unique_ptr<Connection> opened) : connection(std::move(opened)) {
    kTunnelCount.Add(1);
  }
  ~Tunnel() { kTunnelCount.Add(-1); }

  std::unique_ptr<Connection> connection;
  bool is_sending = false;
  bool is_receiving = false;
  bool was_used = true;  // Since the last check for idle tunnels.
};

TunnelService::TunnelService(Runtime& runtime, RpcServer& server,
                             std::function<bool(const Address&)> is_allowed)
    : runtime_(runtime), is_allowed_(std::move(is_allowed)) {
  server.Register(
      kOpenTunnel,
      [this](CallContext&, pb::OpenTunnelRequest& request) -> Task<Result<pb::OpenTunnelResponse>> {
        CO_ASSIGN_OR_RETURN(const uint64_t tunnel_id, co_await OpenTunnel(request.address()));
        pb::OpenTunnelResponse response;
        response.set_tunnel_id(tunnel_id);
        co_return response;
      });
  server.Register(
      kSendToTunnel,
      [this](CallContext& context, pb::TunnelRequest& request) -> Task<Result<pb::TunnelResponse>> {
        CO_RETURN_IF_ERROR(co_await SendBytes(request.tunnel_id(), std::move(context.payload)));
        co_return pb::TunnelResponse();
      });
  server.Register(
      kReceiveFromTunnel,
      [this](CallContext& context, pb::TunnelRequest& request) -> Task<Result<pb::TunnelResponse>> {
        CO_ASSIGN_OR_RETURN(Bytes bytes, co_await ReceiveBytes(request.tunnel_id()));
        if (context.is_cancelled) tunnels_.erase(request.tunnel_id());
        if (!bytes.empty()) context.response_payload = {std::move(bytes)};
        co_return pb::TunnelResponse();
      });
}

TunnelService::~TunnelService() = default;

Task<Result<uint64_t>> TunnelService::OpenTunnel(Address address) {
  if (!is_allowed_(address))
    co_return MakeError(ErrorCode::kNotPermitted, "address={:.100} is not relayed", address);
  if (tunnels_.size() + connecting_count_ >=
      std::min(kMaxTunnelCount, DescriptorBudget(runtime_).tunnel_count()))
    co_return MakeError(ErrorCode::kUnavailable, "the relay has {} tunnels", tunnels_.size());
  ++connecting_count_;
  const absl::Cleanup end_connecting = [this] { --connecting_count_; };
  CO_ASSIGN_OR_RETURN(
      std::unique_ptr<Connection> connection,
      (co_await runtime_.RunWithTimeout(runtime_.network().Connect(address), kConnectTimeout))
          .value_or(MakeError(ErrorCode::kTimeout, "address={} does not answer", address)));
  const uint64_t tunnel_id = runtime_.GetRandom(UINT64_MAX);
  tunnels_[tunnel_id] = std::make_shared<Tunnel>(std::move(connection));
  if (idle_check_.empty()) idle_check_.Spawn(CloseIdleTunnels());
  co_return tunnel_id;
}

Result<std::shared_ptr<TunnelService::Tunnel>> TunnelService::AcquireTunnel(
    uint64_t tunnel_id, bool Tunnel::* is_in_use) {
  const auto entry = tunnels_.find(tunnel_id);
  if (entry == tunnels_.end())
    return MakeError(ErrorCode::kNotFound, "tunnel_id={} is not open", tunnel_id);
  if (std::exchange((*entry->second).*is_in_use, true))
    return MakeError(ErrorCode::kBusy, "tunnel_id={} has a call in that direction", tunnel_id);
  entry->second->was_used = true;
  return entry->second;
}

Task<Status> TunnelService::SendBytes(uint64_t tunnel_id, Bytes bytes) {
  if (bytes.empty() || bytes.size() > kMaxTransferSize) {
    co_return MakeError(ErrorCode::kInvalidArgument, "payload size={} is not between 1 and {}",
                        bytes.size(), kMaxTransferSize);
  }
  CO_ASSIGN_OR_RETURN(const auto tunnel, AcquireTunnel(tunnel_id, &Tunnel::is_sending));
  const Status status =
      (co_await runtime_.RunWithTimeout(tunnel->connection->Write({&bytes, 1}), kTransferTimeout))
          .value_or(
              MakeError(ErrorCode::kTimeout, "the peer of tunnel_id={} does not read", tunnel_id));
  tunnel->is_sending = false;
  if (!status) tunnels_.erase(tunnel_id);
  co_return status;
}

Task<Result<Bytes>> TunnelService::ReceiveBytes(uint64_t tunnel_id) {
  CO_ASSIGN_OR_RETURN(const auto tunnel, AcquireTunnel(tunnel_id, &Tunnel::is_receiving));
  const bool is_readable =
      co_await RunUntil(tunnel->connection->WaitUntilReadable(), runtime_.Sleep(kReceiveDuration));
  tunnel->is_receiving = false;
  if (!is_readable) co_return Bytes();
  const MutableBytes buffer(kMaxTransferSize);
  const Result<size_t> size = tunnel->connection->Read({buffer.data(), buffer.size()});
  if (size) co_return Bytes::Copy({buffer.data(), *size});
  tunnels_.erase(tunnel_id);
  co_return std::unexpected(size.error());
}

Task<> TunnelService::CloseIdleTunnels() {
  while (!tunnels_.empty()) {
    co_await runtime_.Sleep(kReceiveDuration + kTransferTimeout);
    std::erase_if(tunnels_,
                  [](const auto& entry) { return !std::exchange(entry.second->was_used, false); });
  }
}

}  // namespace epochfs
