#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>

#include "runtime/sync.h"

namespace epochfs::fuse {

// Refers to a Runtime or a WorkerPool.
class WorkerReference {
 public:
  template <typename Executor>
  explicit WorkerReference(Executor* executor)
      : run_(std::bind_front(&Executor::RunOnWorker, executor)) {}
  Task<> RunOnWorker(std::move_only_function<void()> function) { return run_(std::move(function)); }

 private:
  std::function<Task<>(std::move_only_function<void()>)> run_;
};

// Limits the workers that the functions of one key, such as a uid, can occupy. Functions that block
// forever therefore delay only their own key.
class KeyedWorkers {
 public:
  // The executor for one key.
  struct Share {
    // A started function counts until it ends, even if this task is cancelled.
    Task<> RunOnWorker(std::move_only_function<void()> function);

    WorkerReference& workers;
    std::shared_ptr<Semaphore> semaphore;
  };

  KeyedWorkers(WorkerReference& workers, size_t max_count_per_key)
      : workers_(workers), max_count_per_key_(max_count_per_key) {}

  Share GetShare(uint32_t key);

 private:
  WorkerReference& workers_;
  size_t max_count_per_key_;
  absl::flat_hash_map<uint32_t, std::weak_ptr<Semaphore>> semaphores_;
};

}  // namespace epochfs::fuse
