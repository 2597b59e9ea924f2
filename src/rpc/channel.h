#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>

#include "rpc/frame.h"
#include "rpc/handshake.h"
#include "rpc/keyring.h"
#include "runtime/runtime.h"

namespace epochfs {

// The client's end of one connection: it connects, sends requests in order and matches responses.
//
// A request stays with its caller until the connection can take it, so a stalled connection buffers
// nothing for calls that have ended. A call that ends without any frame from the server starts a
// probe. The channel closes if the probe times out too, if the connection fails, or if it is idle.
class Channel {
 public:
  // One call. Destroying it withdraws an unsent request, and cancels a sent one at the server.
  class Call {
   public:
    Call(Channel& channel, uint16_t method_id, InstanceId instance_id, std::string message,
         BytesList payload, std::optional<uint32_t> payload_crc);
    Call(const Call&) = delete;
    ~Call();

    // Implements CallOptions::should_retain_connection. Call it before the first suspension.
    void RetainConnection();

    // Notified when `response` is set, or a partial response is added.
    Condition completed;
    std::optional<Result<Frame>> response;
    std::optional<std::vector<Bytes>> partial_responses;  // They are dropped unless it is set.

   private:
    friend class Channel;
    void Complete(Result<Frame> result);

    Channel* channel_;  // Null once the call is complete.
    FrameHeader header_;
    std::string message_;
    BytesList payload_;
    std::optional<uint32_t> payload_crc_;
    uint64_t initial_received_frame_count_;
  };

  // Close calls `on_close`. No call may start afterwards.
  Channel(Runtime& runtime, const Keyring& keyring, Address address, Address relay_address,
          std::move_only_function<void(bool is_unresponsive)> on_close);
  ~Channel();

  // Connects, and serves calls until the channel closes.
  Task<> Run();
  // Fails the pending calls with `error`. `is_unresponsive` means that a probe timed out.
  void Close(const Error& error, bool is_unresponsive = false);
  // Sends the ticket of `identity` unless this connection has carried it.
  void AnnounceIdentity(const Identity& identity);
  // A running server answers at once, which increases received_frame_count().
  void SendPing();

  const Address& address() const { return address_; }
  size_t instance_count() const { return ticket_checksums_.size(); }
  uint64_t received_frame_count() const { return received_frame_count_; }
  bool has_calls() const { return !calls_.empty(); }
  TimePoint last_call_time() const { return last_call_time_; }

 private:
  struct ControlFrame {
    FrameHeader header;
    std::string message;
  };

  Task<> CloseOnError(Task<Status> task);
  Task<Status> ConnectAndReceive();
  Task<Status> SendRequests(Connection& connection, FrameWriter writer);
  bool HasUnsentCalls() const;
  void EncodeUnsentCalls(FrameWriter& writer);
  void CancelCall(uint64_t call_id);
  void StartProbe();
  // Closes the channel, unless a received frame cancels the task.
  Task<> RunProbe();
  // Waits while the sent call `call_id` is pending and new connections get no answer either.
  Task<> WaitUntilReplaceable(uint64_t call_id);
  void CloseIfIdle();

  Runtime& runtime_;
  const Keyring& keyring_;
  Address address_;
  Address relay_address_;  // Empty for a direct connection.
  std::move_only_function<void(bool)> on_close_;
  absl::btree_map<uint64_t, Call*> calls_;  // By call id.
  uint64_t last_call_id_ = 0;
  uint64_t last_sent_call_id_ = 0;
  uint64_t retaining_call_id_ = 0;
  uint64_t received_frame_count_ = 0;
  TimePoint last_call_time_;
  absl::flat_hash_map<InstanceId, uint32_t> ticket_checksums_;
  std::vector<ControlFrame> unsent_control_frames_;  // They precede the unsent calls.
  Condition output_added_;
  Event closed_;
  Timer idle_timer_;
  TaskScope probe_;
};

}  // namespace epochfs
