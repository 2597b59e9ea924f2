#pragma once

#include <absl/synchronization/mutex.h>

#include <mutex>
#include <shared_mutex>

namespace epochfs {

#if __has_feature(thread_sanitizer)
// Debian's Abseil is not instrumented, so ThreadSanitizer would not see its locks.
using AdaptiveMutex = std::shared_mutex;
#else
// A mutex for the standard lock guards that, unlike std::mutex, spins before it blocks.
class AdaptiveMutex {
 public:
  void lock() { mutex_.Lock(); }
  void unlock() { mutex_.Unlock(); }
  void lock_shared() { mutex_.ReaderLock(); }
  void unlock_shared() { mutex_.ReaderUnlock(); }

 private:
  absl::Mutex mutex_;
};
#endif

}  // namespace epochfs
