#include "feed/server/consumer_leases.h"

#include <algorithm>

namespace epochfs {

Result<TimePoint> ConsumerLeases::GetAvailableTime(const std::string& consumer_name,
                                                   InstanceId instance_id,
                                                   TimePoint deadline) const {
  const auto entry = leases_.find(consumer_name);
  if (entry == leases_.end() || entry->second.holder_id == instance_id) return TimePoint::min();
  const Lease& lease = entry->second;
  if (lease.expiry_time <= deadline) return lease.expiry_time;
  return MakeError(ErrorCode::kBusy,
                   "consumer {:?} is in use by another process (instance_id={}); stop that process "
                   "or register another name",
                   consumer_name, lease.holder_id);
}

void ConsumerLeases::AcquireLease(const std::string& consumer_name, InstanceId instance_id,
                                  TimePoint now) {
  leases_[consumer_name].holder_id = instance_id;
  RenewLease(consumer_name, instance_id, now);
}

void ConsumerLeases::RenewLease(const std::string& consumer_name, InstanceId instance_id,
                                TimePoint now) {
  const auto entry = leases_.find(consumer_name);
  if (entry != leases_.end() && entry->second.holder_id == instance_id) {
    entry->second.expiry_time = now + kConsumerLeaseDuration;
  }
}

void ConsumerLeases::ReleaseLease(const std::string& consumer_name, InstanceId instance_id) {
  const auto entry = leases_.find(consumer_name);
  if (entry == leases_.end() || entry->second.holder_id != instance_id) return;
  leases_.erase(entry);
  lease_released_.NotifyAll();
}

Task<> ConsumerLeases::WaitForRelease(Runtime& runtime, TimePoint deadline) {
  co_await runtime.WaitUntil(lease_released_, deadline);
}

void ConsumerLeases::RetainLeases(std::span<const pb::FeedCursor> cursors) {
  std::erase_if(leases_, [&](const auto& entry) {
    return std::ranges::count(cursors, entry.first, &pb::FeedCursor::consumer_name) == 0;
  });
}

}  // namespace epochfs
