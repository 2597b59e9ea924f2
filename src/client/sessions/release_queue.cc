#include "client/sessions/release_queue.h"

#include <algorithm>

namespace epochfs {
namespace {

constexpr Duration kSweepInterval = 1s;

}  // namespace

void ReleaseQueue::Add(GrantRelease release) {
  if (const TimePoint deadline = GetPostponement(release.key); deadline > runtime_.GetTime()) {
    postponed_releases_.Spawn(AddAtDeadline(std::move(release), deadline));
    return;
  }
  const bool is_ordered = release.is_open || release.key.capability == pb::CAPABILITY_OPEN;
  (is_ordered ? ordered_ : unordered_).push_back(std::move(release));
  added_.NotifyAll();
}

Task<> ReleaseQueue::AddAtDeadline(GrantRelease release, TimePoint deadline) {
  co_await runtime_.Sleep(deadline - runtime_.GetTime());
  Add(std::move(release));
}

void ReleaseQueue::Postpone(const GrantKey& key, TimePoint deadline) {
  if (const TimePoint now = runtime_.GetTime(); now >= next_sweep_time_) {
    absl::erase_if(postponements_, [now](const auto& entry) { return entry.second <= now; });
    next_sweep_time_ = now + kSweepInterval;
  }
  TimePoint& postponement = postponements_[key];
  postponement = std::max(postponement, deadline);
  latest_postponement_ = std::max(latest_postponement_, deadline);
}

TimePoint ReleaseQueue::GetPostponement(const GrantKey& key) const {
  const auto iterator = postponements_.find(key);
  return iterator == postponements_.end() ? TimePoint{} : iterator->second;
}

Task<> ReleaseQueue::WaitForRelease() {
  while (ordered_.empty() && unordered_.empty()) co_await added_.Wait();
}

std::vector<GrantRelease> ReleaseQueue::TakeAll() {
  std::vector<GrantRelease> releases = TakeUnordered();
  std::ranges::move(std::exchange(ordered_, {}), std::back_inserter(releases));
  return releases;
}

void ReleaseQueue::Clear() {
  ordered_.clear();
  unordered_.clear();
  postponed_releases_.Cancel();
}

}  // namespace epochfs
