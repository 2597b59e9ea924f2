// The input of one event loop: descriptors, a deadline, and functions from other threads.
// One iteration of a busy loop makes a single system call, epoll_wait (journal/event-loop.md).
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/file_descriptor.h"
#include "runtime/system_runtime.h"

namespace epochfs {

class Poller {
 public:
  // Level-triggered. The descriptor stays registered between waits, until it reports an event for
  // which no task waits. It must be destroyed before the poller, and before the descriptor closes.
  class Watcher final : public DescriptorWatcher {
   public:
    Watcher(Poller& poller, int file_descriptor)
        : poller_(poller), file_descriptor_(file_descriptor) {}
    Watcher(const Watcher&) = delete;
    ~Watcher() override { SetEvents(0); }

    // Each also returns after an error or a hang-up.
    Task<> WaitUntilReadable() override;
    Task<> WaitUntilWritable();

   private:
    friend class Poller;
    void SetEvents(uint32_t events);
    void NotifyWaiters(uint32_t ready_events);

    Poller& poller_;
    int file_descriptor_;
    uint32_t events_ = 0;
    Condition readable_;
    Condition writable_;
  };

  Poller();

  // Notifies the tasks whose descriptors are ready, and then runs the posted functions. If there
  // are none, blocks until there are, or at most until `deadline`. Returns whether there were any.
  bool Poll(TimePoint now, TimePoint deadline);
  // Queues `function` for Poll. This is the only thread-safe method.
  void Post(std::move_only_function<void()> function);

 private:
  void AddWakeupSource(const FileDescriptor& descriptor);
  // Returns false if a posted function is queued.
  bool PrepareToBlock(TimePoint now, TimePoint deadline);
  bool RunPostedFunctions();

  FileDescriptor epoll_;
  FileDescriptor timer_;
  TimePoint timer_deadline_ = TimePoint::min();
  // Shared with Post, which signals it after unlocking, when the poller may be destroyed.
  std::shared_ptr<const FileDescriptor> post_event_;
  std::mutex mutex_;  // Guards the next two members.
  std::vector<std::move_only_function<void()>> posted_functions_;
  bool is_blocked_ = false;
  std::vector<std::move_only_function<void()>> running_functions_;
};

}  // namespace epochfs
