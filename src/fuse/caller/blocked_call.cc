#include "fuse/caller/blocked_call.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kReadTimeout = 1s;

// The thread can wake between the reads.
std::optional<BlockedCall> InspectThread(CallerInspector& inspector, pid_t thread_id) {
  const bool is_blocked_on_page = inspector.IsBlockedOnPage(thread_id);
  return inspector.ReadSystemCall(thread_id, InodeId{}).transform([&](const SystemCall& call) {
    return BlockedCall{call, is_blocked_on_page};
  });
}

}  // namespace

Task<std::optional<BlockedCall>> ReadBlockedCall(CallerContext& context, pid_t thread_id) {
  if (context.inspector.ReadState(thread_id) == ThreadState::kRunning) co_return std::nullopt;
  KeyedWorkers::Share workers = context.call_readers.GetShare(thread_id);
  const auto call = co_await context.runtime.RunWithTimeout(
      ComputeOnWorker(workers,
                      std::bind_front(InspectThread, std::ref(context.inspector), thread_id)),
      kReadTimeout);
  co_return call.value_or(std::nullopt);
}

}  // namespace epochfs::fuse
