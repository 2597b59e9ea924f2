#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>

#include "base/ids.h"
#include "base/units.h"

namespace epochfs {

// The time of each shard writer's last accepted request. A shard's lease starts before such a
// request, so a successor need not wait for a lease that has already ended. Reads no clock.
class WriterActivity {
 public:
  explicit WriterActivity(TimePoint start_time) : start_time_(start_time) {}

  void RecordRequest(InstanceId writer_id, TimePoint now) {
    if (!request_times_.insert_or_assign(writer_id, now).second) return;
    absl::erase_if(request_times_,
                   [now](const auto& entry) { return now - entry.second > kMaxIdleDuration; });
  }

  // Returns a lower bound of the time since the last RecordRequest for `writer_id`.
  Duration GetIdleDuration(InstanceId writer_id, TimePoint now) const {
    const auto entry = request_times_.find(writer_id);
    return std::min(now - (entry != request_times_.end() ? entry->second : start_time_),
                    kMaxIdleDuration);
  }

 private:
  static constexpr Duration kMaxIdleDuration = 10s;

  TimePoint start_time_;
  absl::btree_map<InstanceId, TimePoint> request_times_;
};

}  // namespace epochfs
