#include "runtime/system/poller.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <array>
#include <span>
#include <system_error>

#include "base/log.h"
#include "runtime/system/fork_lock.h"

namespace epochfs {
namespace {

constexpr size_t kMaxEventCount = 1024;

int WaitForEvents(int epoll, std::array<epoll_event, kMaxEventCount>& events, bool should_block) {
  const ForkLockScope fork_lock(/*should_lock=*/false);
  int count = epoll_wait(epoll, events.data(), kMaxEventCount, should_block ? -1 : 0);
  // A process that resumes after SIGSTOP must see its input before its timeouts expire.
  if (count < 0 && errno == EINTR) count = epoll_wait(epoll, events.data(), kMaxEventCount, 0);
  CHECK(count >= 0, "epoll_wait failed with errno={}", errno);
  return count;
}

}  // namespace

Task<> Poller::Watcher::WaitUntilReadable() {
  SetEvents(events_ | EPOLLIN);
  co_await readable_.Wait();
}

Task<> Poller::Watcher::WaitUntilWritable() {
  SetEvents(events_ | EPOLLOUT);
  co_await writable_.Wait();
}

void Poller::Watcher::SetEvents(uint32_t events) {
  if (events == events_) return;
  int operation = events_ == 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD;
  if (events == 0) operation = EPOLL_CTL_DEL;  // Otherwise epoll still reports a hang-up.
  events_ = events;
  epoll_event event{.events = events, .data = {.ptr = this}};
  CHECK(epoll_ctl(poller_.epoll_.get(), operation, file_descriptor_, &event) == 0,
        "epoll_ctl for file_descriptor={} failed with errno={}", file_descriptor_, errno);
}

void Poller::Watcher::NotifyWaiters(uint32_t ready_events) {
  uint32_t events = events_;
  for (const auto& [event, condition] : {std::pair(EPOLLIN, &readable_), {EPOLLOUT, &writable_}}) {
    if ((ready_events & (event | EPOLLERR | EPOLLHUP)) == 0) continue;
    if (!condition->has_waiters()) events &= ~event;
    condition->NotifyAll();
  }
  SetEvents(events);
}

Poller::Poller()
    : epoll_(epoll_create1(EPOLL_CLOEXEC)),
      timer_(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC)),
      post_event_(std::make_shared<FileDescriptor>(eventfd(0, EFD_CLOEXEC))) {
  AddWakeupSource(timer_);
  AddWakeupSource(*post_event_);
}

// Edge-triggered, so that the descriptor never has to be read.
void Poller::AddWakeupSource(const FileDescriptor& descriptor) {
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.ptr = nullptr}};
  if (!descriptor.is_valid() || !epoll_.is_valid() ||
      epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor.get(), &event) != 0) {
    throw std::system_error(errno, std::system_category(), "create the event loop's descriptors");
  }
}

bool Poller::Poll(TimePoint now, TimePoint deadline) {
  const bool should_block = deadline > now && PrepareToBlock(now, deadline);
  std::array<epoll_event, kMaxEventCount> events;  // NOLINT(*-pro-type-member-init)
  const int count = WaitForEvents(epoll_.get(), events, should_block);
  for (const epoll_event& event : std::span(events).first(count)) {
    if (auto* watcher = static_cast<Watcher*>(event.data.ptr)) watcher->NotifyWaiters(event.events);
  }
  return RunPostedFunctions() || count > 0;
}

bool Poller::PrepareToBlock(TimePoint now, TimePoint deadline) {
  // A pending timer only ever moves to an earlier time: a cancelled timeout costs at most one early
  // wake-up, instead of a system call per request.
  if (deadline < timer_deadline_ || timer_deadline_ <= now) {
    timer_deadline_ = deadline;
    const Duration time = deadline.time_since_epoch();
    const itimerspec setting{.it_value = {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()}};
    CHECK(timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
  }
  const std::scoped_lock lock(mutex_);
  is_blocked_ = posted_functions_.empty();
  return is_blocked_;
}

bool Poller::RunPostedFunctions() {
  {
    const std::scoped_lock lock(mutex_);
    is_blocked_ = false;
    running_functions_.swap(posted_functions_);
  }
  if (running_functions_.empty()) return false;
  for (auto& function : running_functions_) std::exchange(function, nullptr)();
  running_functions_.clear();
  return true;
}

void Poller::Post(std::move_only_function<void()> function) {
  std::unique_lock lock(mutex_);
  posted_functions_.push_back(std::move(function));
  if (!std::exchange(is_blocked_, false)) return;
  const std::shared_ptr<const FileDescriptor> event = post_event_;
  lock.unlock();
  eventfd_write(event->get(), 1);
}

}  // namespace epochfs
