#include "metadata/capabilities/reconnect_window.h"

#include <algorithm>
#include <utility>

namespace epochfs {

void ReconnectWindow::AddHolder(InstanceId instance_id, bool may_be_mount) {
  holders_[instance_id] = {.may_be_mount = may_be_mount};
  ++unrecorded_holder_count_;
  if (may_be_mount) ++mount_count_;
}

void ReconnectWindow::RemoveHolder(InstanceId instance_id) {
  const auto holder = holders_.extract(instance_id);
  if (holder.empty()) return;
  declared_ranges_.erase(instance_id);
  if (holder.mapped().may_hold_any_grant) --unrecorded_holder_count_;
  const bool was_last_mount = holder.mapped().may_be_mount && --mount_count_ == 0;
  if (holders_.empty()) holders_by_key_hash_.clear();
  if (unrecorded_holder_count_ == 0 || was_last_mount) changed_.NotifyAll();
}

void ReconnectWindow::AddRecordedGrant(InstanceId instance_id, uint64_t key_hash) {
  if (holders_.contains(instance_id)) holders_by_key_hash_[key_hash].push_back(instance_id);
}

void ReconnectWindow::AddDeclaredRange(InstanceId instance_id, InodeRange range) {
  if (holders_.contains(instance_id)) declared_ranges_[instance_id] = range;
}

void ReconnectWindow::EndUnrecordedGrants(InstanceId instance_id) {
  const auto holder = holders_.find(instance_id);
  if (holder != holders_.end() && std::exchange(holder->second.may_hold_any_grant, false) &&
      --unrecorded_holder_count_ == 0) {
    changed_.NotifyAll();
  }
}

bool ReconnectWindow::MayBeHeld(const GrantKey& key) const {
  if (!is_open()) return false;
  if (unrecorded_holder_count_ > 0) return true;
  const auto position = holders_by_key_hash_.find(ComputeGrantKeyHash(key));
  return position != holders_by_key_hash_.end() &&
         std::ranges::any_of(position->second,
                             [this](InstanceId id) { return holders_.contains(id); });
}

bool ReconnectWindow::MayBeOpenOnMount(InodeId file_id) const {
  return has_mounts() &&
         (file_id >= first_recent_id_ || shared_file_ids_.contains(file_id) ||
          MayBeHeld({pb::CAPABILITY_READ, file_id}) || MayBeHeld({pb::CAPABILITY_OPEN, file_id}) ||
          std::ranges::any_of(declared_ranges_,
                              [&](const auto& entry) { return entry.second.Contains(file_id); }));
}

Task<> ReconnectWindow::WaitUntilClosed() {
  while (is_open()) co_await changed_.Wait();
}

Task<> ReconnectWindow::WaitForMounts() {
  while (has_mounts()) co_await changed_.Wait();
}

Task<> ReconnectWindow::WaitForMountsWithFile(InodeId file_id) {
  while (MayBeOpenOnMount(file_id)) co_await changed_.Wait();
}

Task<> ReconnectWindow::WaitForRelease(GrantKey key) {
  while (MayBeHeld(key)) co_await changed_.Wait();
}

}  // namespace epochfs
