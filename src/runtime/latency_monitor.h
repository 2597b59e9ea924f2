#pragma once

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <optional>
#include <utility>

#include "runtime/runtime.h"

namespace epochfs {

// Measures operations, including those that never end. It starts no operation of its own.
class LatencyMonitor {
 public:
  // Runs `task` as one operation. A cancelled operation is not counted. Unless `is_sampled`,
  // the operation does not affect the mean latency.
  template <typename T>
  Task<T> MeasureOperation(Runtime& runtime, Task<T> task, bool is_sampled = true) {
    Operation operation(runtime.GetTime());
    pending_operations_.push_back(operation);
    T result = co_await task;
    if (!is_sampled) co_return result;
    total_latency_ += runtime.GetTime() - operation.start_time;
    ++completed_count_;
    co_return result;
  }

  // Returns the age of the oldest pending operation, or 0.
  Duration GetStallDuration(TimePoint now) const {
    return pending_operations_.empty() ? Duration() : now - pending_operations_.front().start_time;
  }

  // Returns the mean latency of the operations that ended since the previous call, if any did.
  std::optional<Duration> TakeMeanLatency() {
    if (completed_count_ == 0) return std::nullopt;
    return std::exchange(total_latency_, {}) / std::exchange(completed_count_, 0);
  }

 private:
  struct Operation : boost::intrusive::list_base_hook<
                         boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    explicit Operation(TimePoint time) : start_time(time) {}
    TimePoint start_time;
  };

  boost::intrusive::list<Operation, boost::intrusive::constant_time_size<false>>
      pending_operations_;
  Duration total_latency_{};
  int64_t completed_count_ = 0;
};

}  // namespace epochfs
