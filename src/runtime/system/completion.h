#pragma once

#include <memory>
#include <tuple>

#include "runtime/sync.h"

namespace epochfs {

// Lets a task wait for one callback on its event loop. The callback must not run before Wait, and
// has no effect if the task was cancelled meanwhile.
template <typename... Arguments>
class Completion {
 public:
  auto GetHandler() const {
    return [state = state_](Arguments... arguments) {
      state->arguments = {std::move(arguments)...};
      state->called.NotifyAll();
    };
  }
  Condition::Awaiter Wait() const { return state_->called.Wait(); }
  // The callback's arguments, after Wait.
  const std::tuple<Arguments...>& arguments() const { return state_->arguments; }

 private:
  struct State {
    std::tuple<Arguments...> arguments;
    Condition called;
  };

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace epochfs
