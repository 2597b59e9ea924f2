#include "metadata/locks/lock_waits.h"

#include <algorithm>
#include <set>

namespace epochfs {
namespace {

constexpr Duration kConfirmationTimeout = 2s;

}  // namespace

LockWaits::Poll::Poll(LockWaits& waits, const CallContext& call, const pb::LockRequest& request,
                      TimePoint& deadline)
    : waits_(waits),
      call_(call),
      request_(request),
      deadline_(deadline),
      position_(waits.polls_.emplace(Owner(call.instance_id, request.lock().owner()), this)) {
  waits.poll_started_.NotifyAll();
}

Result<std::vector<LockWaits::Edge>> LockWaits::FindCycle(Transaction& transaction, Owner waiter,
                                                          Owner holder) const {
  std::vector<Edge> cycle;
  std::set<Owner> visited_owners;
  while (holder != waiter) {
    const Poll* const poll = FindPoll(holder);
    if (poll == nullptr || !visited_owners.insert(holder).second) return std::vector<Edge>();
    const pb::LockRequest& request = poll->request_;
    ASSIGN_OR_RETURN(const auto conflict,
                     LockTable::FindConflict(transaction, holder.first, InodeId{request.inode()},
                                             request.lock()));
    if (!conflict) return std::vector<Edge>();
    cycle.push_back(
        {.owner = holder, .wait_id = request.wait_id(), .poll_index = request.poll_index()});
    holder = {InstanceId{conflict->instance_id()}, conflict->lock().owner()};
  }
  return cycle;
}

Task<bool> LockWaits::ConfirmCycle(std::vector<Edge> cycle) {
  for (const Edge& edge : cycle) {
    const Poll* const poll = FindPoll(edge.owner, edge.wait_id);
    if (poll == nullptr) continue;
    poll->deadline_ = runtime_.GetTime();
    locks_.GetChangeCondition(InodeId{poll->request_.inode()}).NotifyAll();
  }
  const TimePoint deadline = runtime_.GetDeadline(kConfirmationTimeout);
  do {
    std::erase_if(cycle, [this](const Edge& edge) {
      const Poll* const poll = FindPoll(edge.owner, edge.wait_id);
      return poll != nullptr && poll->request_.poll_index() > edge.poll_index;
    });
    if (cycle.empty()) co_return true;
  } while (co_await runtime_.WaitUntil(poll_started_, deadline));
  co_return false;
}

LockWaits::Poll* LockWaits::FindPoll(Owner owner, std::optional<uint64_t> wait_id) const {
  for (auto [entry, end] = polls_.equal_range(owner); entry != end; ++entry) {
    Poll* const poll = entry->second;
    if (!poll->call_.is_cancelled && (!wait_id || poll->request_.wait_id() == wait_id)) return poll;
  }
  return nullptr;
}

}  // namespace epochfs
