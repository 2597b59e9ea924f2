#include "runtime/system/fork_lock.h"

#include <pthread.h>

namespace epochfs {
namespace {

bool is_enabled = false;
// Prefers the writer, because busy event loops would otherwise starve a fork.
pthread_rwlock_t fork_lock = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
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

}  // namespace

void EnableForkLock() {
  is_enabled = true;
  // The child cannot unlock, because its thread id differs from the owner's.
  pthread_atfork([] { pthread_rwlock_wrlock(&fork_lock); },
                 [] { pthread_rwlock_unlock(&fork_lock); },
                 [] { fork_lock = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP; });
}

ForkLockScope::ForkLockScope(bool should_lock) : was_locked_(SetLocked(should_lock)) {}

ForkLockScope::~ForkLockScope() { SetLocked(was_locked_); }

}  // namespace epochfs
