#include "c_api/call_executor.h"

#include <csignal>
#include <future>

#include "epochfs/epochfs.h"

namespace epochfs::c_api {
namespace {

std::string& GetThreadErrorMessage() {
  thread_local std::string message;
  return message;
}

}  // namespace

extern "C" const char* epochfs_get_error_message() { return GetThreadErrorMessage().c_str(); }

int ReportError(const Error& error) {
  GetThreadErrorMessage() = error.message;
  return -ToErrno(error.code);
}

CallExecutor::CallExecutor() {
  // The library's threads inherit a full mask, so signals go to the application's threads.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  loop_ = std::make_unique<EventLoopThread>();
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

Status CallExecutor::Run(const std::function<Task<Status>()>& function) {
  if (loop_->IsCurrentThread()) {
    return MakeError(ErrorCode::kDeadlock, "a completion callback called a blocking function");
  }
  std::promise<Status> promise;
  std::future<Status> future = promise.get_future();
  loop_->SpawnTask([&function, promise = std::move(promise)]() mutable -> Task<> {
    promise.set_value(co_await function());
  });
  return future.get();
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
