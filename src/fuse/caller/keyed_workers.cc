#include "fuse/caller/keyed_workers.h"

namespace epochfs::fuse {

Task<> KeyedWorkers::Share::RunOnWorker(std::move_only_function<void()> function) {
  // The event loop destroys the function, possibly after this object.
  struct Lease {
    std::shared_ptr<Semaphore> semaphore;
    Semaphore::Permit permit;
  };
  Semaphore::Permit permit = co_await semaphore->Acquire();
  co_await workers.RunOnWorker([lease = Lease{semaphore, std::move(permit)},
                                function = std::move(function)]() mutable { function(); });
}

KeyedWorkers::Share KeyedWorkers::GetShare(uint32_t key) {
  std::shared_ptr<Semaphore> semaphore = semaphores_[key].lock();
  if (!semaphore) {
    semaphores_[key] = semaphore = std::make_shared<Semaphore>(max_count_per_key_);
    absl::erase_if(semaphores_, [](const auto& entry) { return entry.second.expired(); });
  }
  return {workers_, std::move(semaphore)};
}

}  // namespace epochfs::fuse
