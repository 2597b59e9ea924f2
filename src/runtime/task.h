// Coroutines with structured cancellation.
//
// A Task starts when it is awaited or spawned. Destroying a suspended Task cancels it: its frame
// and the frames that it awaits are destroyed, which runs their destructors. Every awaitable in
// runtime/ and rpc/ is safe to cancel. Tasks belong to one event loop and are not thread-safe.
//
// Lifetime rules:
//  - Reference parameters are safe in `co_await Function(argument)`. A task that is stored or
//    spawned takes its arguments by value, unless they outlive it.
//  - A capturing coroutine lambda must outlive its task: pass the lambda itself to Spawn.
//  - Declare a TaskScope after the members that its tasks use, so that it is destroyed first.
#pragma once

#include <concepts>
#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

namespace epochfs {

namespace internal {

template <typename T>
struct TaskResult {
  // Constructs the result in place, because moving a protobuf message swaps all of its fields.
  template <std::convertible_to<T> Value = T>
  void return_value(Value&& result) {
    value.emplace(std::forward<Value>(result));
  }
  T TakeValue() { return *std::move(value); }
  std::optional<T> value;
};

template <>
struct TaskResult<void> {
  void return_void() {}
  void TakeValue() {}
};

}  // namespace internal

template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : internal::TaskResult<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> handle) noexcept {
        return handle.promise().continuation;
      }
    };
    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() noexcept { std::terminate(); }

    std::coroutine_handle<> continuation;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const noexcept { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) noexcept {
    handle_.promise().continuation = continuation;
    return handle_;
  }
  T await_resume() { return handle_.promise().TakeValue(); }

 private:
  using Handle = std::coroutine_handle<promise_type>;
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

}  // namespace epochfs
