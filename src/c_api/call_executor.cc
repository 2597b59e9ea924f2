#include "c_api/call_executor.h"

#include <absl/cleanup/cleanup.h>

#include <csignal>
#include <cstdlib>
#include <cstring>
#include <system_error>

#include "base/log.h"
#include "epochfs/epochfs.h"
#include "runtime/system/fork_lock.h"

namespace epochfs::c_api {
namespace {

constexpr auto kInterruptCheckInterval = 100ms;

// Unlike a thread_local string, this message still exists in exit handlers.
pthread_key_t error_message_key;

[[gnu::constructor]] void InitializeLibrary() {
  EnableForkLock();
  CHECK(pthread_key_create(&error_message_key, std::free) == 0);
}

struct InterruptCheck {
  epochfs_interrupt_check function = nullptr;
  void* context = nullptr;
};

InterruptCheck& GetThreadInterruptCheck() {
  thread_local InterruptCheck check;
  return check;
}

// Returns false if the thread's interrupt check fires before `future` is ready.
bool WaitUnlessInterrupted(const std::future<Status>& future) {
  const InterruptCheck check = std::exchange(GetThreadInterruptCheck(), {});
  const absl::Cleanup restore_check = [&] { GetThreadInterruptCheck() = check; };
  while (future.wait_for(kInterruptCheckInterval) == std::future_status::timeout) {
    if (check.function(check.context) != 0) return false;
  }
  return true;
}

}  // namespace

extern "C" const char* epochfs_get_error_message() {
  const void* message = pthread_getspecific(error_message_key);
  return message != nullptr ? static_cast<const char*>(message) : "";
}

extern "C" void epochfs_set_interrupt_check(epochfs_interrupt_check check, void* context) {
  GetThreadInterruptCheck() = {.function = check, .context = context};
}

int ReportError(const Error& error) {
  void* previous_message = pthread_getspecific(error_message_key);
  CHECK(pthread_setspecific(error_message_key, strdup(error.message.c_str())) == 0);
  std::free(previous_message);  // NOLINT(*-no-malloc)
  return -ToErrno(error.code);
}

Status CallExecutor::StartEventLoop() {
  // pthread_create frees a reused stack's thread-local storage, which a child could free again.
  const ForkLockScope fork_lock(/*should_lock=*/true);
  // The library's threads inherit a full mask, so signals go to the application's threads.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const absl::Cleanup restore_mask = [&] {
    pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  };
  try {
    loop_ = std::make_unique<EventLoopThread>();
  } catch (const std::system_error& error) {
    return MakeSystemError(error.code().value(), "start the library's event loop");
  }
  return {};
}

Status CallExecutor::Run(const Function& function) {
  if (GetThreadInterruptCheck().function == nullptr) return RunUninterruptibly(function);
  // Shared, because the task may end before the event loop receives the interrupt.
  const auto interrupted = std::make_shared<Event>();
  const Function run_until_interrupt = [&]() -> Task<Status> {
    std::optional<Status> status = co_await RunUntil(function(), interrupted->Wait());
    if (status) co_return *std::move(status);
    co_return MakeError(ErrorCode::kInterrupted, "the interrupt check ended the call");
  };
  std::future<Status> future = Submit(run_until_interrupt);
  if (!WaitUnlessInterrupted(future)) runtime().Post([interrupted] { interrupted->Set(); });
  return future.get();
}

std::future<Status> CallExecutor::Submit(const Function& function) {
  std::promise<Status> promise;
  std::future<Status> future = promise.get_future();
  if (loop_->IsCurrentThread()) {
    promise.set_value(
        MakeError(ErrorCode::kDeadlock, "a completion callback called a blocking function"));
    return future;
  }
  loop_->SpawnTask([&function, promise = std::move(promise)]() mutable -> Task<> {
    promise.set_value(co_await function());
  });
  return future;
}

void CallExecutor::Start(std::move_only_function<Task<>()> function) {
  ++started_task_count_;
  loop_->SpawnTask([this, function = std::move(function)]() mutable -> Task<> {
    co_await function();
    if (--started_task_count_ == 0) started_task_ended_.NotifyAll();
  });
}

Task<> CallExecutor::JoinStartedTasks() {
  while (started_task_count_ > 0) co_await started_task_ended_.Wait();
}

}  // namespace epochfs::c_api
