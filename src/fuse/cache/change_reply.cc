#include "fuse/cache/change_reply.h"

#include "fuse/caller/blocked_call.h"
#include "fuse/caller/call_buffers.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kMinPollInterval = 50us;
constexpr Duration kMaxPollInterval = 50ms;
// A probe costs several requests, so it starts once the poll interval has grown to this.
constexpr Duration kProbePollInterval = 10ms;
// A thread applies its reply long before it has used this much CPU time.
constexpr Duration kMaxReplyCpuTime = 10ms;
// For a wait that may never get its proof. Without a probe, a starved thread can have applied its
// reply long ago. Without a thread id, the probe can queue behind a call that waits for the waiter.
// So can it if the thread is in an uninterruptible sleep, which may be a wait for the inode lock.
constexpr Duration kProofTimeout = 5s;

// Returns whether the thread is blocked in a read, a write or a page fault of its program. A write
// holds the inode lock while it faults in its buffer, before any request, so it blocks the probe.
Task<bool> HasLeftZeroingCall(CallerContext& callers, pid_t thread_id) {
  const SystemCall call =
      (co_await ReadBlockedCall(callers, thread_id)).value_or(BlockedCall()).call;
  co_return call.is_page_fault || call.type == SystemCall::Type::kAio || IsReadCall(call) ||
      IsWriteCall(call);
}

}  // namespace

bool ChangeReply::IsCertainlyApplied() const { return applied_.is_set() || IsSleepingOrExited(); }

bool ChangeReply::MayBePending(Stage stage) const {
  if (applied_.is_set() || has_wait_ended_) return false;
  if (thread_id_ == 0) return probe_ != Probe::kUnavailable;
  return stage == Stage::kAttributesStored
             ? inspector_.ReadState(thread_id_) == ThreadState::kRunning
             : !IsSleepingOrExited() && !has_left_zeroing_call_;
}

Task<> ChangeReply::WaitForStage(Runtime& runtime, Stage stage, std::function<void()> start_probe) {
  if (!MayBePending(stage)) co_return;
  const TimePoint deadline = runtime.GetDeadline(kProofTimeout);
  TimePoint sleep_deadline = deadline;
  const Duration start_cpu_time = inspector_.ReadCpuTime(thread_id_);
  for (Duration interval = kMinPollInterval; MayBePending(stage);
       interval = std::min(2 * interval, kMaxPollInterval)) {
    if (stage == Stage::kPagesZeroed && thread_id_ != 0) {
      if (co_await HasLeftZeroingCall(callers_, thread_id_)) has_left_zeroing_call_ = true;
      if (has_left_zeroing_call_) break;
    }
    const bool is_thread_visible = start_cpu_time != Duration::max();
    if (!is_thread_visible || interval >= kProbePollInterval) start_probe();
    co_await RunUntil(applied_.Wait(), runtime.Sleep(interval));
    const bool has_timeout = !is_thread_visible || probe_ == Probe::kUnavailable;
    if (!inspector_.HasStateOrExited(thread_id_, ThreadState::kUninterruptible))
      sleep_deadline = runtime.GetDeadline(kProofTimeout);
    has_wait_ended_ |= runtime.GetTime() >= (has_timeout ? deadline : sleep_deadline) ||
                       (is_thread_visible &&
                        inspector_.ReadCpuTime(thread_id_) - start_cpu_time >= kMaxReplyCpuTime);
  }
}

bool ChangeReply::TryBeginProbe() {
  if (probe_ != Probe::kUnstarted || applied_.is_set()) return false;
  probe_ = Probe::kStarted;
  return true;
}

}  // namespace epochfs::fuse
