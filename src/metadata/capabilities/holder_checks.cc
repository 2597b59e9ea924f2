#include "metadata/capabilities/holder_checks.h"

#include <absl/cleanup/cleanup.h>

namespace epochfs {

Task<bool> HolderChecks::QueryHolder(GrantHolder& holder, pb::Revocation::Check type,
                                     InodeId inode_id, TimePoint deadline) {
  pb::Revocation check;
  check.set_check(type);
  check.set_inode(ToInteger(inode_id));
  return QueryHolder(holder, std::move(check), deadline);
}

Task<bool> HolderChecks::QueryHolder(GrantHolder& holder, pb::Revocation check,
                                     TimePoint deadline) {
  // Random, because a client may resend its answer to the shard's next server.
  const std::pair<InstanceId, uint64_t> key(holder.instance_id, runtime_.GetRandom(UINT64_MAX));
  Condition answered;
  pending_checks_.emplace(key, &answered);
  const absl::Cleanup remove_check = [&] { pending_checks_.erase(key); };
  check.set_sequence(key.second);
  holder.revocations.push_back(std::move(check));
  holder.poll_wakeup.NotifyAll();
  co_return co_await runtime_.WaitUntil(answered, deadline);
}

void HolderChecks::RecordAnswer(InstanceId holder_id, uint64_t check_id) {
  const auto check = pending_checks_.find({holder_id, check_id});
  if (check != pending_checks_.end()) check->second->NotifyAll();
}

}  // namespace epochfs
