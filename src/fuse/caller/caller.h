// Shorthands for the thread states that GetProcInspector reads.
#pragma once

#include "base/text_file.h"
#include "fuse/caller/caller_inspector.h"

namespace epochfs::fuse {

inline bool HasStateOrExited(pid_t thread_id, ThreadState expected_state) {
  const ThreadState state = GetProcInspector().ReadState(thread_id);
  return state == expected_state || state == ThreadState::kExited;
}
inline bool IsSleepingOrExited(pid_t thread_id) {
  return HasStateOrExited(thread_id, ThreadState::kSleeping);
}
inline bool IsInUninterruptibleSleepOrExited(pid_t thread_id) {
  return HasStateOrExited(thread_id, ThreadState::kUninterruptible);
}
inline bool IsBlockedOrExited(pid_t thread_id) {
  return GetProcInspector().ReadState(thread_id) != ThreadState::kRunning;
}
inline Duration ReadCpuTime(pid_t thread_id) { return GetProcInspector().ReadCpuTime(thread_id); }
inline pid_t ReadProcessId(pid_t thread_id) { return GetProcInspector().ReadProcessId(thread_id); }

// Returns whether a thread of this process waits for the lock or the writeback of a page.
inline bool IsBlockedOnPage(pid_t thread_id) {
  return ReadTextFile(fmt::format("/proc/self/task/{}/wchan", thread_id))
      .value_or("")
      .starts_with("folio_");
}

}  // namespace epochfs::fuse
