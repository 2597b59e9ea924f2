#pragma once

#include <cstddef>

#include "base/units.h"

namespace epochfs {

// Decides when a journal batch may be sent while earlier ones are unacknowledged. That hides round
// trips and pauses of hosts, but each batch costs six packets and three syncs, and gains nothing if
// it queues at a disk. See journal/pipelined-journal.md. Performs no I/O and reads no clock.
class BatchPacer {
 public:
  static constexpr size_t kMaxInFlightCount = 8;
  static constexpr Duration kMinInterval = 2ms;

  bool CanSend(TimePoint now, size_t in_flight_count) const;
  void RecordSend(TimePoint now) { last_send_time_ = now; }
  // `latency` counts from the batch's sending. `service_time` is StreamWrite::service_time.
  void RecordAcknowledgement(Duration latency, Duration service_time);

 private:
  TimePoint last_send_time_;
  Duration mean_latency_{};
  Duration mean_service_time_{};
};

}  // namespace epochfs
