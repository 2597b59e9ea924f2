#include "fuse/caller/calling_thread.h"

#include <poll.h>

#include "base/log.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kWarningInterval = 1min;
constexpr Duration kMinSleepPollInterval = 10us;
constexpr Duration kMaxSleepPollInterval = 30s;
// Any one suffices, so the kernel's compiler may inline the others.
constexpr auto kIoUringFunctions = std::to_array<std::string_view>(
    {"tctx_task_work", "io_req_task_submit", "io_issue_sqe", "io_read", "io_write"});

bool IsConnected(int device) {
  pollfd event{.fd = device};
  return poll(&event, 1, /*timeout=*/0) <= 0;  // An aborted connection reports POLLERR.
}

}  // namespace

bool CallingThread::IsPinned() const { return !is_answered() && IsConnected(context_.device); }

Task<bool> CallingThread::StoreInMemory(Bytes data, std::vector<iovec> buffers) {
  if (data.empty()) co_return true;
  store_ = RevocableStore::Create(std::move(data)).value_or(nullptr);
  if (!store_) co_return false;
  const auto copy_data = [store = store_, buffers, device = context_.device](
                             CallerInspector& /*inspector*/, pid_t thread_id) {
    return store->CopyTo(thread_id, buffers, std::bind_front(IsConnected, device));
  };
  const std::optional<bool> is_stored = co_await InspectCallMemory(copy_data);
  if (is_stored) store_.reset();
  co_return is_stored.value_or(false);
}

void CallingThread::LogRefusal(InodeId inode, std::string_view reason) const {
  const TimePoint now = context_.runtime.GetTime();
  if (now < context_.next_refusal_warning_time) return;
  context_.next_refusal_warning_time = now + kWarningInterval;
  LOG(kWarning, "refusing a call of thread_id={} on inode={}: {}", thread_id(), inode, reason);
}

Task<SystemCall> CallingThread::ReadLookupCall() {
  if (!lookup_call_) lookup_call_ = co_await ReadSystemCallOrUnknown(*this, InodeId{});
  co_return *lookup_call_;
}

Task<Result<SystemCall>> ReadSystemCall(CallingThread& request, InodeId inode) {
  for (Duration delay = kMinSleepPollInterval;
       delay < kMaxSleepPollInterval && !request.is_answered(); delay *= 2) {
    if (const auto call = request.inspector().ReadSystemCall(request.thread_id(), inode))
      co_return *call;
    co_await request.context().runtime.Sleep(delay);
  }
  co_return MakeError(ErrorCode::kIo, "thread_id={} does not wait for its request",
                      request.thread_id());
}

std::optional<bool> IsInterruptedByIoUring(CallingThread& request, const SystemCall& call) {
  using enum SystemCall::Type;
  if ((call.type != kSynchronous && call.type != kAio) || request.is_answered()) return false;
  return request.inspector().IsInKernelFunction(request.thread_id(), kIoUringFunctions);
}

Task<Result<SystemCall>> ConfirmSystemCall(CallingThread& request, SystemCall call) {
  using enum SystemCall::Type;
  if (call.type == kUnknown) {
    // Without the stack, it may be a synchronous call whose descriptor was replaced.
    if (request.is_answered() ||
        request.inspector().IsInKernelFunction(request.thread_id(), {}).has_value())
      co_return call;
  } else if (const std::optional<bool> is_io_uring = IsInterruptedByIoUring(request, call)) {
    co_return *is_io_uring ? SystemCall{.type = kIoUring} : call;
  }
  if (request.is_answered())
    co_return MakeError(ErrorCode::kInterrupted, "thread_id={} was killed", request.thread_id());
  co_return SystemCall{.type = kIoUring, .is_type_assumed = true};
}

Task<SystemCall> ReadSystemCallOrUnknown(CallingThread& request, InodeId inode) {
  co_return (co_await ReadSystemCall(request, inode)).value_or(SystemCall());
}

}  // namespace epochfs::fuse
