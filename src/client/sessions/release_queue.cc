#include "client/sessions/release_queue.h"

#include <algorithm>

namespace epochfs {

void ReleaseQueue::Add(GrantRelease release) {
  const bool is_ordered = release.is_open || release.key.capability == pb::CAPABILITY_OPEN;
  (is_ordered ? ordered_ : unordered_).push_back(std::move(release));
  added_.NotifyAll();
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
}

}  // namespace epochfs
