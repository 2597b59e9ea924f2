#include "rpc/channel.h"

#include "base/checksum.h"
#include "base/metrics.h"
#include "rpc/rpc_client.h"

namespace epochfs {
namespace {

constexpr Duration kProbeTimeout = 5s;
constexpr size_t kMaxBatchSize = 1 * kMiB;

const Gauge kChannelCount("epochfs_rpc_outgoing_connections", "Open connections to servers.");

}  // namespace

Channel::Call::Call(Channel& channel, uint16_t method_id, InstanceId instance_id,
                    std::string message, BytesList payload, std::optional<uint32_t> payload_crc)
    : channel_(&channel),
      header_{.type = FrameType::kRequest,
              .method_id = method_id,
              .call_id = ++channel.last_call_id_,
              .instance_id = instance_id},
      message_(std::move(message)),
      payload_(std::move(payload)),
      payload_crc_(payload_crc),
      initial_received_frame_count_(channel.received_frame_count_) {
  channel.calls_.emplace_hint(channel.calls_.end(), header_.call_id, this);
  channel.last_call_time_ = channel.runtime_.GetTime();
  if (channel.last_call_time_ < channel.runtime_.latency_bound_expiry())
    header_.error_code = kLatencyBoundMark;
  channel.output_added_.NotifyAll();
}

Channel::Call::~Call() {
  if (channel_ == nullptr) return;
  channel_->CancelCall(header_.call_id);
  if (channel_->received_frame_count_ == initial_received_frame_count_) channel_->StartProbe();
}

void Channel::Call::RetainConnection() { channel_->retaining_call_id_ = header_.call_id; }

void Channel::Call::Complete(Result<Frame> result) {
  channel_ = nullptr;
  response.emplace(std::move(result));
  completed.NotifyAll();
}

Channel::Channel(Runtime& runtime, const Keyring& keyring, Address address, Address relay_address,
                 std::move_only_function<void(bool)> on_close)
    : runtime_(runtime),
      keyring_(keyring),
      address_(std::move(address)),
      relay_address_(std::move(relay_address)),
      on_close_(std::move(on_close)),
      last_call_time_(runtime.GetTime()) {
  kChannelCount.Add(1);
}

Channel::~Channel() {
  Close({ErrorCode::kUnavailable, "the connection pool was destroyed"});
  kChannelCount.Add(-1);
}

Task<> Channel::Run() {
  co_await runtime_.WaitForIdle();  // The first call starts before a connection error can close.
  TaskScope scope;
  scope.Spawn(CloseOnError(ConnectAndReceive()));
  CloseIfIdle();
  co_await closed_.Wait();
}

void Channel::Close(const Error& error, bool is_unresponsive) {
  if (closed_.is_set()) return;
  LOG(kDebug, "closing the channel to {}: {}", address_, error.message);
  closed_.Set();
  on_close_(is_unresponsive);
  for (const auto& [call_id, call] : std::exchange(calls_, {})) {
    call->Complete(std::unexpected(error));
  }
}

void Channel::AnnounceIdentity(const Identity& identity) {
  if (identity.instance_id == InstanceId{}) return;
  const uint32_t checksum = ComputeCrc32c(identity.ticket);
  const auto [entry, is_new] = ticket_checksums_.try_emplace(identity.instance_id, checksum);
  if (is_new || std::exchange(entry->second, checksum) != checksum) {
    unsent_control_frames_.push_back(
        {.header = {.type = FrameType::kIdentity, .instance_id = identity.instance_id},
         .message = identity.ticket});
  }
}

Task<> Channel::CloseOnError(Task<Status> task) {
  Error error = (co_await task).error();
  if (error.code != ErrorCode::kConnectionRefused && error.code != ErrorCode::kUnauthenticated &&
      error.code != ErrorCode::kBlocklisted) {
    error = {ErrorCode::kUnavailable,
             fmt::format("connection to {} failed: {}", address_, error.message)};
  }
  Close(error);
}

Task<Status> Channel::ConnectAndReceive() {
  CO_ASSIGN_OR_RETURN(AuthenticatedConnection opened,
                      co_await ConnectToServer(runtime_, keyring_, address_, relay_address_));
  auto& [connection, ciphers, writer] = opened;
  writer.set_cipher(std::move(ciphers.requests));
  TaskScope scope;
  scope.Spawn(CloseOnError(SendRequests(*connection, std::move(writer))));
  FrameReader reader(*connection, std::move(ciphers.responses));
  while (true) {
    CO_ASSIGN_OR_RETURN(Frame frame, co_await reader.ReadFrame());
    ++received_frame_count_;
    probe_.Cancel();
    const auto entry = calls_.find(frame.header.call_id);
    if (entry == calls_.end()) continue;
    Call& call = *entry->second;
    if (frame.header.type == FrameType::kResponse) {
      call.Complete(std::move(frame));
      calls_.erase(entry);
    } else if (frame.header.type == FrameType::kPartialResponse && call.partial_responses) {
      call.partial_responses->push_back(std::move(frame.message));
      call.completed.NotifyAll();
    }
  }
}

Task<Status> Channel::SendRequests(Connection& connection, FrameWriter writer) {
  while (true) {
    while (writer.size() == 0 && unsent_control_frames_.empty() && !HasUnsentCalls())
      co_await output_added_.Wait();
    co_await runtime_.WaitForIdle();
    for (const auto& [header, message] : std::exchange(unsent_control_frames_, {})) {
      writer.AddFrame(header, message);
    }
    EncodeUnsentCalls(writer);
    CO_RETURN_IF_ERROR(co_await writer.Flush(connection));
  }
}

bool Channel::HasUnsentCalls() const {
  return !calls_.empty() && calls_.rbegin()->first > last_sent_call_id_;
}

void Channel::EncodeUnsentCalls(FrameWriter& writer) {
  for (auto entry = calls_.upper_bound(last_sent_call_id_);
       entry != calls_.end() && writer.size() < kMaxBatchSize; ++entry) {
    Call& call = *entry->second;
    writer.AddFrame(call.header_, std::exchange(call.message_, {}),
                    std::exchange(call.payload_, {}), call.payload_crc_);
    last_sent_call_id_ = entry->first;
  }
}

void Channel::CancelCall(uint64_t call_id) {
  calls_.erase(call_id);
  if (call_id > last_sent_call_id_) return;
  unsent_control_frames_.push_back({.header = {.type = FrameType::kCancel, .call_id = call_id}});
  output_added_.NotifyAll();
}

void Channel::SendPing() {
  unsent_control_frames_.push_back({.header = {.type = FrameType::kPing}});
  output_added_.NotifyAll();
}

void Channel::StartProbe() {
  if (probe_.empty()) probe_.Spawn(RunProbe());
}

Task<> Channel::RunProbe() {
  SendPing();
  co_await runtime_.Sleep(kProbeTimeout / 2);
  TaskScope handshakes;  // They start early, so as not to delay a dead connection's replacement.
  handshakes.Spawn(WaitUntilReplaceable(retaining_call_id_));
  co_await runtime_.Sleep(kProbeTimeout / 2);
  co_await handshakes.Join();
  runtime_.ReachTracePoint("rpc.probe_timed_out");
  Close({ErrorCode::kUnavailable,
         fmt::format("{} did not answer a probe within {} s", address_, ToSeconds(kProbeTimeout))},
        /*is_unresponsive=*/true);
}

Task<> Channel::WaitUntilReplaceable(uint64_t call_id) {
  while (call_id <= last_sent_call_id_ && calls_.contains(call_id) &&
         !co_await runtime_.RunWithTimeout(
             ConnectToServer(runtime_, keyring_, address_, relay_address_), kProbeTimeout)) {
  }
}

void Channel::CloseIfIdle() {
  const TimePoint now = runtime_.GetTime();
  const TimePoint deadline = (has_calls() ? now : last_call_time_) + kIdleConnectionTimeout;
  if (deadline <= now) {
    Close({ErrorCode::kUnavailable, "the connection is idle"});
  } else {
    runtime_.StartTimer(idle_timer_, deadline, [this] { CloseIfIdle(); });
  }
}

}  // namespace epochfs
