#pragma once

#include <type_traits>

#include "base/result.h"
#include "runtime/runtime.h"

namespace epochfs {

// Repeats `read` while it fails with kIo, for about a second. A node that starts gives up
// unreadable data and copies it again, which a transient error must not cause.
template <typename Read>
std::invoke_result_t<Read> RetryRead(Runtime& runtime, Read read) {
  constexpr int kMaxAttemptCount = 5;
  constexpr Duration kRetryDelay = 250ms;
  for (int attempt_count = 1;; ++attempt_count) {
    auto result = co_await read();
    if (attempt_count == kMaxAttemptCount || !HasErrorCode(result, ErrorCode::kIo))
      co_return result;
    co_await runtime.Sleep(kRetryDelay);
  }
}

}  // namespace epochfs
