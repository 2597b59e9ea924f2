#include "client/sessions/session_lease.h"

#include <algorithm>

namespace epochfs {
namespace {

// Revocations end polls early, and so make them frequent.
constexpr Duration kMinForwardInterval = 300ms;
// A forwarded renewal is confirmed two polls after the sending of the previous one, which is half
// of the lease. This covers kMinForwardInterval and the network.
constexpr Duration kRenewalMargin = 600ms;

}  // namespace

void SessionLease::Renew(TimePoint send_time, Duration duration) {
  duration_ = std::max(duration_, duration);
  expiry_ = std::max(expiry_, send_time + duration);
  changed_.NotifyAll();
}

void SessionLease::End() {
  expiry_ = {};
  changed_.NotifyAll();
}

Task<> SessionLease::WaitUntilRenewalIsOverdue() {
  while (!IsRenewalOverdue()) co_await WaitForChange(GetRenewalDeadline());
}

bool SessionLease::TryStartForwardedRenewal() {
  if (runtime_.GetTime() < next_forward_time_) return false;
  next_forward_time_ = runtime_.GetDeadline(kMinForwardInterval);
  return true;
}

TimePoint SessionLease::GetRenewalDeadline() const {
  return expiry_ - duration_ / 2 + kRenewalMargin;
}

}  // namespace epochfs
