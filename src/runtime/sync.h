// Synchronization between the tasks of one event loop. Not thread-safe.
// A notification never runs a waiter inline: it moves the waiter to the thread's ready queue.
#pragma once

#include <boost/intrusive/list.hpp>
#include <coroutine>
#include <cstdint>
#include <memory>

#include "runtime/task.h"

namespace epochfs {

namespace internal {

// A list element inside a coroutine frame. Destroying the frame unlinks it.
struct CoroutineNode
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  std::coroutine_handle<> handle;
};
using CoroutineList =
    boost::intrusive::list<CoroutineNode, boost::intrusive::constant_time_size<false>>;

}  // namespace internal

// Resumes this thread's notified tasks in FIFO order until none is left. For event loops only.
void RunReadyTasks();

// A condition variable: `while (!predicate) co_await condition.Wait();`.
// Tasks that still wait when it is destroyed are never resumed.
class Condition {
 public:
  class [[nodiscard]] Awaiter : public std::suspend_always {
   public:
    explicit Awaiter(internal::CoroutineList& waiters) : waiters_(waiters) {}
    void await_suspend(std::coroutine_handle<> handle) {
      node_.handle = handle;
      waiters_.push_back(node_);
    }
    // Notifies only this waiter, which must be suspended.
    void Notify();

   private:
    internal::CoroutineList& waiters_;
    internal::CoroutineNode node_;
  };

  Awaiter Wait() { return Awaiter(waiters_); }
  void NotifyAll();
  bool has_waiters() const { return !waiters_.empty(); }

 private:
  internal::CoroutineList waiters_;
};

// A flag that is set once.
class Event {
 public:
  void Set() {
    is_set_ = true;
    condition_.NotifyAll();
  }
  Task<> Wait() {
    if (!is_set_) co_await condition_.Wait();
  }
  bool is_set() const { return is_set_; }

 private:
  bool is_set_ = false;
  Condition condition_;
};

// A FIFO counting semaphore; with capacity 1, a mutex. It must outlive its permits and waiters.
class Semaphore {
  struct Releaser {
    uint64_t count;
    void operator()(Semaphore* semaphore) const;
  };

 public:
  // Returns its units when it is destroyed or reset.
  using Permit = std::unique_ptr<Semaphore, Releaser>;

  explicit Semaphore(uint64_t capacity) : capacity_(capacity), available_(capacity) {}
  // A `count` above the capacity takes the whole capacity.
  Task<Permit> Acquire(uint64_t count = 1);
  bool is_idle() const { return available_ == capacity_ && queue_.empty(); }

 private:
  struct Waiter : boost::intrusive::list_base_hook<> {
    Condition wakeup;
  };
  void NotifyFirstWaiter();

  uint64_t capacity_;
  uint64_t available_;
  boost::intrusive::list<Waiter> queue_;
};

}  // namespace epochfs
