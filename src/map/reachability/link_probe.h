// Tests whether a server answers this process, in a way that neither its load nor one dead
// connection can fail.
#pragma once

#include <google/protobuf/empty.pb.h>

#include <deque>
#include <functional>
#include <optional>

#include "map/reachability/event_loop_monitor.h"
#include "rpc/rpc_client.h"

namespace epochfs {

inline constexpr Duration kProbeRetryInterval = 1s;
inline constexpr Duration kProbeAttemptTimeout = 5s;
inline constexpr Duration kLossReportInterval = 10s;  // Of a client.
// Linux retransmits after at least 200 ms.
inline constexpr Duration kMinLateRoundTrip = 190ms;
// A link loses packets if this many of its recent probes are late, and a tenth of all.
inline constexpr uint32_t kLateProbeCountLimit = 6;

// A client calls it on its shared connection before it measures packet loss. Fails with
// kUnavailable if the metadata server has recently admitted enough measurements.
inline constexpr Method<google::protobuf::Empty, google::protobuf::Empty> kAdmitLossMeasurement{
    {159, "AdmitLossMeasurement", Role::kClient, Priority::kUrgent}};

// The answered probes of one link in the last kLifetime.
class ProbeSamples {
 public:
  static constexpr Duration kLifetime = 10s;

  void AddSample(TimePoint time, bool is_late) { samples_.push_back({time, is_late}); }
  void RemoveOldSamples(TimePoint now);
  uint32_t probe_count() const { return samples_.size(); }
  uint32_t CountLateProbes() const;

 private:
  struct Sample {
    TimePoint time;
    bool is_late = false;
  };

  std::deque<Sample> samples_;
};

struct ProbeAnswer {
  // The time since the server's event loop was last delayed, or 0 if that is unknown.
  Duration uninterrupted_duration{};
  bool is_from_new_connection = false;  // Set by ProbeUntilAnswered.
};

// One attempt. Returns nullopt without an answer.
using ProbeSender = std::function<Task<std::optional<ProbeAnswer>>(ConnectionPool&)>;

// Has a payload that the server returns. It fills a jumbo frame, so that the probe fails on a path
// that drops only large packets.
CallOptions MakeProbeOptions();

// Sends kProbeLink. A refusal of the method or of the key is an answer too.
Task<std::optional<ProbeAnswer>> SendLinkProbe(ConnectionPool& pool, Address address,
                                               CallOptions options = MakeProbeOptions());

// Sends a small kProbeLink. Returns whether its answer was late, or nullopt without one. The first
// call for a connection includes the handshake, so its result is no sample.
Task<std::optional<bool>> SendTimedProbe(ConnectionPool& pool, Address address,
                                         EventLoopMonitor& event_loop);

// Makes an attempt on `pool`, and after each `take_retry_delay()` another one on a new connection.
// The attempts overlap, so that lost packets rarely fail all of them. Returns the first answer.
Task<ProbeAnswer> ProbeUntilAnswered(
    ConnectionPool& pool, ProbeSender send_probe,
    std::function<Duration()> take_retry_delay = [] { return kProbeRetryInterval; });

}  // namespace epochfs
