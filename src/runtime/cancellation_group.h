#pragma once

#include <boost/intrusive/list.hpp>
#include <optional>

#include "runtime/task_scope.h"

namespace epochfs {

// Lets a third party cancel tasks that their callers await.
class CancellationGroup {
 public:
  // Returns the result of `task`, or nullopt if CancelAll came first. `guard` is destroyed with
  // `task`, so at the latest by CancelAll.
  template <typename T, typename Guard = std::nullptr_t>
  Task<std::optional<T>> Run(Task<T> task, Guard guard = {}) {
    std::optional<T> result;
    Member member;
    members_.push_back(member);
    member.scope.Spawn([](Task<T> owned_task, std::optional<T>& slot, Guard) -> Task<> {
      slot.emplace(co_await owned_task);
    }(std::move(task), result, std::move(guard)));
    if (!result) co_await member.scope.Join();
    co_return result;
  }

  // Destroys the running tasks before it returns. None of them may call it.
  void CancelAll() {
    for (Member& member : members_) member.scope.Cancel();
  }

 private:
  struct Member : boost::intrusive::list_base_hook<
                      boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    TaskScope scope;
  };
  boost::intrusive::list<Member, boost::intrusive::constant_time_size<false>> members_;
};

}  // namespace epochfs
