#include "rpc/rpc_client.h"

#include <absl/container/flat_hash_map.h>

#include <array>

#include "base/metrics.h"
#include "rpc/channel.h"
#include "runtime/descriptor_budget.h"
#include "runtime/latency_monitor.h"

namespace epochfs {
namespace {

// Exceeds the interval between the failed probes of a server that is called continuously.
constexpr Duration kUnresponsiveStateDuration = 30s;

const Counter kTimeoutCount("epochfs_rpc_timeouts_total", "Calls that ended by their timeout.");

// Waits until `call` completes, or the server ignores a ping for half of `timeout`. Returns whether
// it completed. `channel` exists for as long as `call` is incomplete.
Task<bool> WaitWhileResponsive(Runtime& runtime, Channel& channel, Channel::Call& call,
                               Duration timeout) {
  while (true) {
    co_await runtime.WaitUntil(call.completed, runtime.GetDeadline(timeout / 2));
    if (call.response) co_return true;
    const uint64_t frame_count = channel.received_frame_count();
    channel.SendPing();
    co_await runtime.WaitUntil(call.completed, runtime.GetDeadline(timeout / 2));
    if (call.response) co_return true;
    if (channel.received_frame_count() == frame_count) co_return false;
  }
}

// Returns whether `call` completed before the timeout.
Task<bool> ReceivePartialResponses(Runtime& runtime, Channel::Call& call,
                                   const CallOptions& options) {
  const TimePoint deadline = runtime.GetDeadline(options.timeout);
  call.partial_responses.emplace();
  while (!call.response && runtime.GetTime() < deadline) {
    co_await runtime.WaitUntil(call.completed, deadline);
    for (const Bytes& message : std::exchange(*call.partial_responses, {}))
      options.on_partial_response(message);
  }
  co_return call.response.has_value();
}

}  // namespace

class ConnectionPool::Impl {
 public:
  Impl(Runtime& runtime, Keyring keyring) : runtime_(runtime), keyring_(std::move(keyring)) {}

  Runtime& runtime() const { return runtime_; }
  const Keyring& keyring() const { return keyring_; }
  LatencyMonitor& data_calls() { return data_calls_; }
  bool HasUnresponsiveDataServer() const { return runtime_.GetTime() < unresponsive_state_expiry_; }

  Result<Channel*> GetOrOpenChannel(const Address& address, Lane lane) {
    ChannelMap& channels = channels_by_lane_[ToInteger(lane)];
    if (const auto entry = channels.find(address); entry != channels.end()) {
      if (entry->second->instance_count() < kMaxInstanceCountPerConnection) return entry->second;
      entry->second->Close({ErrorCode::kUnavailable, "the connection reached its instance limit"});
    }
    const size_t max_channel_count =
        std::min(kMaxConnectionCountPerLane,
                 DescriptorBudget(runtime_).outgoing_connection_count_per_lane());
    if (channels.size() >= max_channel_count) RETURN_IF_ERROR(EvictChannel(channels));
    const auto relay = relay_addresses_.find(address);
    auto channel = std::make_unique<Channel>(
        runtime_, keyring_, address, relay != relay_addresses_.end() ? relay->second : Address(),
        [this, &channels, address, lane](bool is_unresponsive) {
          channels.erase(address);
          if (is_unresponsive && lane == Lane::kData) {
            unresponsive_state_expiry_ = runtime_.GetDeadline(kUnresponsiveStateDuration);
          }
        });
    Channel* opened_channel = channels[address] = channel.get();
    channel_tasks_.Spawn([channel = std::move(channel)] { return channel->Run(); });
    return opened_channel;
  }

  void SetRelay(const Address& address, Address relay_address) {
    const bool has_changed =
        relay_address.empty()
            ? relay_addresses_.erase(address) > 0
            : relay_addresses_.insert_or_assign(address, std::move(relay_address)).second;
    for (ChannelMap& channels : channels_by_lane_) {
      if (const auto entry = channels.find(address); has_changed && entry != channels.end())
        entry->second->Close({ErrorCode::kUnavailable, "the route to the server has changed"});
    }
  }

 private:
  using ChannelMap = absl::flat_hash_map<Address, Channel*>;

  // Closes the least recently used channel that has no calls.
  static Status EvictChannel(const ChannelMap& channels) {
    const auto get_rank = [](const ChannelMap::value_type& entry) {
      return std::tuple(entry.second->has_calls(), entry.second->last_call_time(),
                        std::string_view(entry.first));
    };
    Channel& channel = *std::ranges::min_element(channels, {}, get_rank)->second;
    if (channel.has_calls()) {
      return MakeError(ErrorCode::kUnavailable, "all {} connections of the lane have pending calls",
                       channels.size());
    }
    channel.Close({ErrorCode::kUnavailable, "the connection pool is full"});
    return {};
  }

  Runtime& runtime_;
  Keyring keyring_;
  std::array<ChannelMap, kLaneCount> channels_by_lane_;
  absl::flat_hash_map<Address, Address> relay_addresses_;
  LatencyMonitor data_calls_;
  TimePoint unresponsive_state_expiry_;
  TaskScope channel_tasks_;  // Each task owns its channel.
};

ConnectionPool::ConnectionPool(Runtime& runtime, Keyring keyring)
    : impl_(std::make_unique<Impl>(runtime, std::move(keyring))) {}

ConnectionPool::~ConnectionPool() = default;

Runtime& ConnectionPool::runtime() const { return impl_->runtime(); }

const Keyring& ConnectionPool::keyring() const { return impl_->keyring(); }

Duration ConnectionPool::GetDataCallDelay() const {
  return impl_->data_calls().GetStallDuration(runtime().GetTime());
}

bool ConnectionPool::HasUnresponsiveDataServer() const {
  return impl_->HasUnresponsiveDataServer();
}

void ConnectionPool::SetRelay(const Address& address, Address relay_address) {
  impl_->SetRelay(address, std::move(relay_address));
}

Task<Status> ConnectionPool::Call(const Identity& identity, const MethodInfo& method,
                                  const Address& address,
                                  const google::protobuf::MessageLite& request,
                                  google::protobuf::MessageLite& response, CallOptions options) {
  std::string message = request.SerializeAsString();
  CO_RETURN_IF_ERROR(CheckFrameSize(method, message.size() + GetTotalSize(options.payload)));
  CO_ASSIGN_OR_RETURN(Channel* const channel, impl_->GetOrOpenChannel(address, options.lane));
  channel->AnnounceIdentity(identity);
  Channel::Call call(*channel, method.id, identity.instance_id, std::move(message),
                     std::move(options.payload), options.payload_crc);
  if (options.should_retain_connection) call.RetainConnection();
  Task<bool> wait =
      options.on_partial_response ? ReceivePartialResponses(runtime(), call, options)
      : options.should_wait_while_responsive
          ? WaitWhileResponsive(runtime(), *channel, call, options.timeout)
          : runtime().WaitUntil(call.completed, runtime().GetDeadline(options.timeout));
  if (options.lane == Lane::kData) {
    wait = impl_->data_calls().MeasureOperation(runtime(), std::move(wait));
  }
  co_await wait;
  if (!call.response) {  // The channel is still open, because closing it completes its calls.
    kTimeoutCount.Increment();
    co_return MakeError(ErrorCode::kTimeout, "{} to {} timed out after {} s", method.name,
                        channel->address(), ToSeconds(options.timeout));
  }
  CO_ASSIGN_OR_RETURN(Frame frame, *std::move(call.response));
  CO_RETURN_IF_ERROR(frame.GetStatus());
  if (!response.ParseFromArray(frame.message.data(), static_cast<int>(frame.message.size()))) {
    co_return MakeError(ErrorCode::kCorrupt, "malformed {} response of {} bytes", method.name,
                        frame.message.size());
  }
  if (options.response_payload != nullptr) *options.response_payload = std::move(frame.payload);
  co_return {};
}

}  // namespace epochfs
