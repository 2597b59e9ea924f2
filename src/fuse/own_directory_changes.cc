#include "fuse/own_directory_changes.h"

#include <algorithm>

#include "client/client_types.h"
#include "fuse/caller.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kThreadPollInterval = 200us;
// The kernel applies a reply in microseconds, so a thread that has run this long is past that.
constexpr Duration kMaxApplyCpuTime = 5ms;

}  // namespace

void OwnDirectoryChanges::BeginChange(InodeId directory, pid_t thread_id) {
  const auto& change = changes_.emplace_back(std::make_shared<Change>());
  change->directory = directory;
  change->thread_id = thread_id;
  change->lease_expiry = runtime_.GetDeadline(kMaxKernelLeaseDuration);
  // The kernel ignores the attributes in a reply that this notification overtakes.
  for (const KernelNode node : nodes_.ListNodes(directory)) session_.InvalidateAttributes(node);
}

void OwnDirectoryChanges::RecordReply(pid_t thread_id) {
  for (const auto& change : changes_) {
    if (change->thread_id == thread_id) change->answered.Set();
  }
}

void OwnDirectoryChanges::RecordRequest(pid_t thread_id) {
  for (const auto& change : changes_) {
    // All threads of another PID namespace have the id 0.
    if (change->thread_id == thread_id && thread_id != 0 && change->answered.is_set()) {
      change->applied.Set();
    }
  }
  RemoveFinishedChanges();
}

bool OwnDirectoryChanges::HasChange(InodeId directory) const {
  return std::ranges::any_of(changes_,
                             [&](const auto& change) { return change->directory == directory; });
}

Task<> OwnDirectoryChanges::WaitUntilApplied(InodeId directory) {
  if (!HasChange(directory)) co_return;
  for (const auto& change : auto(changes_)) {
    if (change->directory != directory) continue;
    co_await RunUntil(PollUntilApplied(*change),
                      runtime_.Sleep(change->lease_expiry - runtime_.GetTime()));
  }
  RemoveFinishedChanges();
}

Task<> OwnDirectoryChanges::PollUntilApplied(Change& change) {
  co_await change.answered.Wait();
  std::optional<Duration> first_cpu_time;
  while (!change.applied.is_set() && !IsAsleepOrGone(change.thread_id)) {
    const Duration cpu_time = ReadCpuTime(change.thread_id);
    if (!first_cpu_time) first_cpu_time = cpu_time;
    if (cpu_time - *first_cpu_time > kMaxApplyCpuTime) break;
    co_await RunUntil(change.applied.Wait(), runtime_.Sleep(kThreadPollInterval));
  }
  change.applied.Set();
}

void OwnDirectoryChanges::RemoveFinishedChanges() {
  std::erase_if(changes_, [this](const auto& change) {
    return change->applied.is_set() || change->lease_expiry <= runtime_.GetTime();
  });
}

}  // namespace epochfs::fuse
