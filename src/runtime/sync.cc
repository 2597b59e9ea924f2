#include "runtime/sync.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace epochfs {
namespace {

thread_local internal::CoroutineList ready_tasks;

}  // namespace

void RunReadyTasks() {
  while (!ready_tasks.empty()) {
    const std::coroutine_handle<> handle = ready_tasks.front().handle;
    ready_tasks.pop_front();
    handle.resume();
  }
}

void Condition::Awaiter::Notify() {
  node_.unlink();
  ready_tasks.push_back(node_);
}

void Condition::NotifyAll() {
  if (!waiters_.empty()) ready_tasks.splice(ready_tasks.end(), waiters_);
}

void Semaphore::Releaser::operator()(Semaphore* semaphore) const {
  semaphore->available_ += count;
  semaphore->NotifyFirstWaiter();
}

Task<Semaphore::Permit> Semaphore::Acquire(uint64_t count) {
  count = std::min(count, capacity_);
  if (!queue_.empty() || available_ < count) {
    Waiter waiter;
    queue_.push_back(waiter);
    const absl::Cleanup leave_queue = [&] {
      queue_.erase(queue_.iterator_to(waiter));
      NotifyFirstWaiter();
    };
    while (&queue_.front() != &waiter || available_ < count) co_await waiter.wakeup.Wait();
  }
  available_ -= count;
  co_return Permit(this, Releaser{count});
}

void Semaphore::NotifyFirstWaiter() {
  if (!queue_.empty()) queue_.front().wakeup.NotifyAll();
}

}  // namespace epochfs
