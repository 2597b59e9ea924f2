#include "client/sessions/release_queue.h"

#include <algorithm>

namespace epochfs {
namespace {

constexpr Duration kSweepInterval = 1s;

}  // namespace

void ReleaseQueue::Add(GrantRelease release) {
  if (GetPostponement(release.key) > runtime_.GetTime()) {
    postponed_releases_.Spawn(AddAtDeadline(std::move(release)));
    return;
  }
  const bool is_ordered = release.is_open || release.key.capability == pb::CAPABILITY_OPEN;
  (is_ordered ? ordered_ : unordered_).push_back(std::move(release));
  added_.NotifyAll();
}

Task<> ReleaseQueue::AddAtDeadline(GrantRelease release) {
  Postponement& postponement = postponements_.at(release.key);
  if (!postponement.ended_early) postponement.ended_early = std::make_shared<Event>();
  const std::shared_ptr<Event> ended_early = postponement.ended_early;
  co_await RunUntil(ended_early->Wait(),
                    runtime_.Sleep(postponement.deadline - runtime_.GetTime()));
  Add(std::move(release));
}

void ReleaseQueue::Postpone(const GrantKey& key, TimePoint deadline) {
  if (const TimePoint now = runtime_.GetTime(); now >= next_sweep_time_) {
    absl::erase_if(postponements_,
                   [now](const auto& entry) { return entry.second.deadline <= now; });
    next_sweep_time_ = now + kSweepInterval;
  }
  Postponement& postponement = postponements_[key];
  postponement.deadline = std::max(postponement.deadline, deadline);
  postponement.lease_number = ++last_lease_number_;
  latest_postponement_ = std::max(latest_postponement_, deadline);
}

void ReleaseQueue::ShortenPostponement(const GrantKey& key, Task<> expiry) {
  if (GetPostponement(key) > runtime_.GetTime()) {
    postponed_releases_.Spawn(EndPostponementAfter(key, std::move(expiry)));
  }
}

Task<> ReleaseQueue::EndPostponementAfter(GrantKey key, Task<> expiry) {
  const Postponement initial = postponements_.at(key);
  const bool is_expired =
      co_await RunUntil(std::move(expiry), runtime_.Sleep(initial.deadline - runtime_.GetTime()));
  const auto entry = postponements_.find(key);
  if (!is_expired || entry == postponements_.end() ||
      entry->second.lease_number != initial.lease_number)
    co_return;
  if (entry->second.ended_early) entry->second.ended_early->Set();
  postponements_.erase(entry);
}

TimePoint ReleaseQueue::GetPostponement(const GrantKey& key) const {
  const auto iterator = postponements_.find(key);
  return iterator == postponements_.end() ? TimePoint{} : iterator->second.deadline;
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
