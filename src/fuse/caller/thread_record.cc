#include "fuse/caller/thread_record.h"

#include <utility>

namespace epochfs::fuse {
namespace {

// Longer than a failover can delay the lookups of a second attempt.
constexpr Duration kRestartRetentionTime = 10min;

}  // namespace

ThreadRecord::RequestTrace ThreadRecord::BeginRequest(TimePoint now) {
  if (restart_time_ && now - *restart_time_ > kRestartRetentionTime) FinishRestartedCall();
  ++request_count_;
  return std::exchange(trace, {});
}

bool ThreadRecord::IsRestarted(TimePoint now) const {
  return restart_time_ && now - *restart_time_ < kRestartTimeout;
}

bool ThreadRecord::NeedsHandler(TimePoint now) const {
  return deferred_rename || create_conflict || outdated_ancestor.id != 0 ||
         trace.former_parent.node_id != 0 || !removed_name_.empty() || IsRestarted(now);
}

ThreadRecord::DeferredTarget* ThreadRecord::FindDeferredTarget(InodeId parent,
                                                               std::string_view name) const {
  const bool is_match =
      deferred_target && deferred_target->parent == parent && deferred_target->name == name;
  return is_match ? deferred_target.get() : nullptr;
}

void ThreadRecord::FinishRestartedCall() {
  deferred_target.reset();
  restart_time_.reset();
  removed_name_.clear();
}

std::shared_ptr<ThreadRecord> ThreadTable::GetRecord(pid_t thread_id) {
  if (thread_id == 0) return std::make_shared<ThreadRecord>(thread_id);
  std::shared_ptr<ThreadRecord> record = records_.Find(thread_id).value_or(nullptr);
  if (!record) record = std::make_shared<ThreadRecord>(thread_id);
  records_.Store(thread_id, record);
  return record;
}

}  // namespace epochfs::fuse
