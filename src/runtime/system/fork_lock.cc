#include "runtime/system/fork_lock.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include <system_error>
#include <thread>

namespace epochfs {
namespace {

bool is_enabled = false;
// Prefers the writer, because busy event loops would otherwise starve a fork.
pthread_rwlock_t fork_lock = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
// Shared by RunExcludingFork. Fork takes it first, so the event loops run while it waits.
pthread_rwlock_t blocking_call_lock = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
thread_local bool is_locked = false;

// Returns the previous state.
bool SetLocked(bool should_lock) {
  if (!is_enabled || should_lock == is_locked) return is_locked;
  if (should_lock) {
    pthread_rwlock_rdlock(&fork_lock);
  } else {
    pthread_rwlock_unlock(&fork_lock);
  }
  is_locked = should_lock;
  return !should_lock;
}

template <pthread_rwlock_t& kLock>
void RegisterForkHandlers() {
  // The child cannot unlock, because its thread id differs from the owner's.
  pthread_atfork([] { pthread_rwlock_wrlock(&kLock); }, [] { pthread_rwlock_unlock(&kLock); },
                 [] { kLock = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP; });
}

}  // namespace

void EnableForkLock() {
  is_enabled = true;
  // Fork takes the locks in the reverse order of their registration.
  RegisterForkHandlers<fork_lock>();
  RegisterForkHandlers<blocking_call_lock>();
}

Status RunExcludingFork(const std::function<void()>& function) {
  pthread_rwlock_rdlock(&blocking_call_lock);
  const absl::Cleanup unlock = [] { pthread_rwlock_unlock(&blocking_call_lock); };
  try {
    // The destructors of its thread-local state may take locks too, as the resolver's do.
    std::thread(function).join();
  } catch (const std::system_error& error) {
    return MakeError(ErrorCode::kUnavailable, "cannot start a thread: {}", error.what());
  }
  return {};
}

ForkLockScope::ForkLockScope(bool should_lock) : was_locked_(SetLocked(should_lock)) {}

ForkLockScope::~ForkLockScope() { SetLocked(was_locked_); }

}  // namespace epochfs
