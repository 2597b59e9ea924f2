// What a request does not say about its calling thread, read from /proc.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <tuple>

#include "base/file_descriptor.h"
#include "base/generational_map.h"
#include "client/client_types.h"
#include "fuse/session/kernel_session.h"

namespace epochfs::fuse {

inline const Credentials& GetRootCredentials() { return Credentials::default_instance(); }

// Reads each thread's supplementary groups and user namespace once a second. An outdated entry
// grants nothing, because the kernel checks permissions too.
class CredentialCache {
 public:
  Credentials GetCredentials(fuse_req_t request, TimePoint now);
  void ExpireEntry(fuse_req_t request);

 private:
  absl::flat_hash_map<std::tuple<pid_t, uid_t, gid_t>, Credentials> credentials_by_caller_;
  TimePoint expiry_time_;
};

// Keeps /proc/TID/syscall open for the recent threads, because opening costs more than reading.
class SystemCallFiles {
 public:
  // Returns an empty string without ptrace access to the thread.
  std::string ReadText(pid_t thread_id);

 private:
  GenerationalMap<pid_t, std::shared_ptr<FileDescriptor>, 200> files_;
};

// Returns whether the thread will exit as soon as its request is answered.
bool HasFatalSignalPending(pid_t thread_id);

// Returns whether the thread is in an interruptible sleep or has exited. It has then finished with
// every reply that was sent to it before. Returns false for the id 0 of another PID namespace.
bool IsSleepingOrExited(pid_t thread_id);
// The same, but also true for a thread that is stopped or in an uninterruptible sleep.
bool IsBlockedOrExited(pid_t thread_id);
// A wait for a lock is uninterruptible, and one for a reply is not.
bool IsInUninterruptibleSleepOrExited(pid_t thread_id);
// Returns whether a thread of this process waits for the lock or the writeback of a page.
bool IsBlockedOnPage(pid_t thread_id);
// Returns Duration::max() if it is unknown, as after the thread's exit.
Duration ReadCpuTime(pid_t thread_id);

// Returns 0 for a thread that this process cannot see.
pid_t ReadProcessId(pid_t thread_id);

}  // namespace epochfs::fuse
