#pragma once

#include <map>
#include <span>
#include <string>

#include "base/ids.h"
#include "base/result.h"
#include "feed/feed_methods.h"
#include "runtime/runtime.h"

namespace epochfs {

// Lets one instance at a time acknowledge for each consumer of a shard, so that a second process
// with the same consumer name cannot release records that the first still needs.
// The cursor stores the holder. The expiry time is in memory, and a failover renews each lease.
class ConsumerLeases {
 public:
  // Returns the time from which `instance_id` may acknowledge, unless the holder renews its lease.
  // Fails with kBusy if that is after `deadline`.
  Result<TimePoint> GetAvailableTime(const std::string& consumer_name, InstanceId instance_id,
                                     TimePoint deadline) const;
  // Requires that `now` has reached GetAvailableTime.
  void AcquireLease(const std::string& consumer_name, InstanceId instance_id, TimePoint now);
  // Has no effect unless `instance_id` is the holder.
  void RenewLease(const std::string& consumer_name, InstanceId instance_id, TimePoint now);
  // The same, and it wakes WaitForRelease.
  void ReleaseLease(const std::string& consumer_name, InstanceId instance_id);
  // Returns at the release of any lease, or at `deadline`.
  Task<> WaitForRelease(Runtime& runtime, TimePoint deadline);
  // Removes the lease of each consumer that is not in `cursors`.
  void RetainLeases(std::span<const pb::FeedCursor> cursors);

 private:
  struct Lease {
    InstanceId holder_id{};
    TimePoint expiry_time;
  };

  std::map<std::string, Lease> leases_;
  Condition lease_released_;
};

}  // namespace epochfs
