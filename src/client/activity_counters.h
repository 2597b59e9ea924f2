#pragma once

#include <absl/container/btree_map.h>

#include "client/client_types.h"
#include "proto/map_service.pb.h"
#include "runtime/runtime.h"

namespace epochfs {

// One client instance's load by user, for `epochfs top` and `client list`. It uses no timer.
class ActivityCounters {
 public:
  static constexpr size_t kMaxUserCount = 1024;
  static constexpr Duration kWindowDuration = 2s;

  struct Totals {
    uint64_t metadata_operation_count = 0;
    uint64_t read_bytes = 0;
    uint64_t written_bytes = 0;
  };

  explicit ActivityCounters(Runtime& runtime) : runtime_(runtime) {}

  // Returns the totals to increase. Do not keep the reference.
  Totals& GetTotals(uint32_t uid);
  // `earlier` is from the start of the previous window, or of the instance.
  pb::ClientActivity BuildReport();

 private:
  struct User {
    void AdvanceToWindow(int64_t index);

    int64_t window_index = 0;
    Totals totals;
    Totals at_window_start;
    Totals at_previous_window_start;
  };

  Runtime& runtime_;
  TimePoint start_time_ = runtime_.GetTime();
  absl::btree_map<uint32_t, User> users_;
};

}  // namespace epochfs
