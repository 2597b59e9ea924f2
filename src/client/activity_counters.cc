#include "client/activity_counters.h"

namespace epochfs {
namespace {

void AddUser(uint32_t uid, const ActivityCounters::Totals& totals, pb::ActivitySample& sample) {
  pb::ActivitySample::User& user = *sample.add_users();
  user.set_uid(uid);
  user.set_metadata_operation_count(totals.metadata_operation_count);
  user.set_read_bytes(totals.read_bytes);
  user.set_written_bytes(totals.written_bytes);
}

}  // namespace

void ActivityCounters::User::AdvanceToWindow(int64_t index) {
  if (index == window_index) return;
  at_previous_window_start = index == window_index + 1 ? at_window_start : totals;
  at_window_start = totals;
  window_index = index;
}

ActivityCounters::Totals& ActivityCounters::GetTotals(uint32_t uid) {
  User& user =
      users_[users_.size() < kMaxUserCount || users_.contains(uid) ? uid : kUnattributedUid];
  user.AdvanceToWindow((runtime_.GetTime() - start_time_) / kWindowDuration);
  return user.totals;
}

pb::ClientActivity ActivityCounters::BuildReport() {
  const Duration age = runtime_.GetTime() - start_time_;
  const int64_t window_index = age / kWindowDuration;
  pb::ClientActivity report;
  report.mutable_earlier()->set_time_ns(std::max<int64_t>(window_index - 1, 0) *
                                        kWindowDuration.count());
  report.mutable_current()->set_time_ns(age.count());
  for (auto& [uid, user] : users_) {
    user.AdvanceToWindow(window_index);
    AddUser(uid, user.at_previous_window_start, *report.mutable_earlier());
    AddUser(uid, user.totals, *report.mutable_current());
  }
  return report;
}

}  // namespace epochfs
