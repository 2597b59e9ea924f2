#pragma once

#include "runtime/runtime.h"

namespace epochfs {

// The client's end of one session's lease. A lease runs from the sending of the request that
// renewed it: a poll of the session itself, or one that another shard has forwarded.
class SessionLease {
 public:
  explicit SessionLease(Runtime& runtime) : runtime_(runtime) {}

  TimePoint expiry() const { return expiry_; }
  Duration duration() const { return duration_; }

  // Never shortens the lease, because renewals are confirmed in any order.
  void Renew(TimePoint send_time, Duration duration);
  void End();
  void NotifyChange() { changed_.NotifyAll(); }
  // Returns false at `deadline`.
  Task<bool> WaitForChange(TimePoint deadline) { return runtime_.WaitUntil(changed_, deadline); }

  // Whether a forwarded renewal is missing, so that the session must renew the lease itself.
  bool IsRenewalOverdue() const { return runtime_.GetTime() >= GetRenewalDeadline(); }
  Task<> WaitUntilRenewalIsOverdue();
  // Returns false if a renewal was forwarded recently.
  bool TryStartForwardedRenewal();

 private:
  TimePoint GetRenewalDeadline() const;

  Runtime& runtime_;
  Duration duration_{};
  TimePoint expiry_;
  TimePoint next_forward_time_;
  Condition changed_;
};

}  // namespace epochfs
