#include "fuse/thread_record.h"

#include <utility>

namespace epochfs::fuse {
namespace {

// Longer than a failover can delay the lookups of a second attempt.
constexpr Duration kRestartRetentionTime = 10min;

}  // namespace

ThreadRecord::RequestTrace ThreadRecord::BeginRequest(TimePoint now) {
  const auto receipt = std::exchange(receipt_, nullptr);
  if (receipt && thread_id_ != 0 && !receipt->confirmation_time) receipt->confirmation_time = now;
  if (restart_time_ && now - *restart_time_ > kRestartRetentionTime) FinishRestartedCall();
  return std::exchange(trace, {});
}

std::shared_ptr<ReplyReceipt> ThreadRecord::GetReceipt() {
  if (!receipt_) receipt_ = std::make_shared<ReplyReceipt>(ReplyReceipt{.thread_id = thread_id_});
  return receipt_;
}

bool ThreadRecord::IsRestarted(TimePoint now) const {
  return restart_time_ && now - *restart_time_ < kRestartTimeout;
}

void ThreadRecord::FinishRestartedCall() {
  restart_time_.reset();
  removed_name_.clear();
}

std::shared_ptr<ThreadRecord> ThreadTable::GetRecord(pid_t thread_id) {
  std::shared_ptr<ThreadRecord> record = records_.Find(thread_id).value_or(nullptr);
  if (!record) record = std::make_shared<ThreadRecord>(thread_id);
  records_.Store(thread_id, record);
  return record;
}

}  // namespace epochfs::fuse
