#include "runtime/runtime.h"

namespace epochfs {
namespace {

// Idle waiters may add idle waiters. After this many passes the loop polls for input first.
constexpr int kMaxIdlePassCount = 8;

}  // namespace

void Runtime::StartTimer(Timer& timer, TimePoint deadline,
                         std::move_only_function<void()> callback) {
  timer.Cancel();
  timer.deadline_ = deadline;
  timer.callback_ = std::move(callback);
  timers_.insert(timer);
  RequestWakeup(deadline);
}

TimePoint Runtime::GetDeadline(Duration timeout) {
  const TimePoint now = GetTime();
  return now + std::min(timeout, TimePoint::max() - now);
}

Task<> Runtime::Sleep(Duration duration) {
  Condition expired;
  Timer timer;
  StartTimer(timer, GetDeadline(duration), [&expired] { expired.NotifyAll(); });
  co_await expired.Wait();
}

Task<bool> Runtime::WaitUntil(Condition& condition, TimePoint deadline) {
  bool is_expired = false;
  Condition::Awaiter awaiter = condition.Wait();
  Timer timer;
  StartTimer(timer, deadline, [&] {
    is_expired = true;
    awaiter.Notify();
  });
  co_await awaiter;
  co_return !is_expired;
}

std::optional<TimePoint> Runtime::RunUntilIdle() {
  // Read before the tasks run: input that arrives meanwhile is polled before its timeout expires.
  const TimePoint now = GetTime();
  RunReadyTasks();
  while (!timers_.empty() && timers_.begin()->deadline_ < now) {
    Timer& timer = *timers_.begin();
    timer.Cancel();
    std::exchange(timer.callback_, nullptr)();
    RunReadyTasks();
  }
  for (int pass = 0; idle_.has_waiters(); ++pass) {
    if (pass == kMaxIdlePassCount) return now;
    idle_.NotifyAll();
    RunReadyTasks();
  }
  if (timers_.empty() || timers_.begin()->deadline_ == TimePoint::max()) return std::nullopt;
  return std::max(now, timers_.begin()->deadline_);
}

}  // namespace epochfs
