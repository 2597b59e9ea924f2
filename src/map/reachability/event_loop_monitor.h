#pragma once

#include "rpc/rpc_server.h"

namespace epochfs {

// Tells a late answer that the network has caused from one that a busy event loop has. Its timer
// runs only for some seconds after each use.
class EventLoopMonitor {
 public:
  explicit EventLoopMonitor(Runtime& runtime) : runtime_(runtime) {}

  // Makes `server` serve kProbeLink.
  void RegisterProbeMethod(RpcServer& server);

  // Returns a lower bound of the time since the event loop was last delayed.
  Duration GetUninterruptedDuration();
  // Returns whether `round_trip`, which has just ended, took as long as a retransmission although
  // neither this event loop nor the peer's was delayed.
  bool IsAnswerLate(Duration round_trip, Duration peer_uninterrupted_duration);

 private:
  Task<> RunTicks();
  bool IsTickLate() const;

  Runtime& runtime_;
  TimePoint tick_time_;
  TimePoint delay_end_time_;
  TimePoint last_use_time_;
  TaskScope ticks_;
};

}  // namespace epochfs
