#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_map.h>

#include <memory>
#include <type_traits>

#include "client/abandoned_mutations.h"
#include "client/client_instance.h"
#include "map/map_service_client.h"
#include "runtime/busy_poll_policy.h"

namespace epochfs {

// Runs a client's operations on its current instance, and replaces that after an eviction.
// An eviction cancels the operations in progress, so they need no error path of their own.
class InstanceSupervisor {
 public:
  InstanceSupervisor(ConnectionPool& pool, ClientOptions options);
  InstanceSupervisor(const InstanceSupervisor&) = delete;
  InstanceSupervisor& operator=(const InstanceSupervisor&) = delete;
  ~InstanceSupervisor();

  // See Client.
  Task<Status> Start();
  Task<> Stop();

  // The current instance or, until it has been replaced, the evicted one. Requires Start.
  ClientInstance& instance() const { return *instance_; }
  ClientOptions& options() { return options_; }
  bool IsInstanceUsable() const { return instance_ && !instance_->context().evicted.is_set(); }

  template <typename Operation>
  using TaskOf = std::invoke_result_t<Operation, ClientInstance&>;

  // Runs the task that `operation` returns for the current instance. Fails with kIo at an eviction.
  template <typename Operation>
  TaskOf<Operation> RunQuery(Operation operation) {
    if (!IsInstanceUsable()) CO_RETURN_IF_ERROR(co_await WaitForInstance());
    auto result = co_await queries_.Run(operation(*instance_), busy_poll_policy_.StartOperation());
    if (!result) co_return MakeEvictionError();
    co_return *std::move(result);
  }

  // The same for an `operation` without an open file, which the next instance can repeat.
  template <typename Operation>
  TaskOf<Operation> RunRepeatableQuery(Operation operation) {
    while (true) {
      if (!IsInstanceUsable()) CO_RETURN_IF_ERROR(co_await WaitForInstance());
      auto result =
          co_await queries_.Run(operation(*instance_), busy_poll_policy_.StartOperation());
      if (result) co_return *std::move(result);
      if (!is_running_) co_return MakeEvictionError();
    }
  }

  // Runs `task` of the current instance until its end, an eviction or Stop. It is no caller's
  // operation. Requires IsInstanceUsable.
  void SpawnQuery(Task<> task) { background_queries_.Spawn(std::move(task)); }

  // Like RunQuery, but the task continues if the caller is cancelled, so it must own its arguments.
  // Fails with kIo while the client has a lost lock.
  template <typename Operation>
  TaskOf<Operation> RunMutation(Operation operation) {
    if (!IsInstanceUsable() || held_locks_.has_expired_locks())
      CO_RETURN_IF_ERROR(co_await WaitForReclaims());
    if (const Status status = held_locks_.CheckNotFenced(); !status) {
      pool_.runtime().ReachTracePoint("client.mutation_fenced");
      co_return std::unexpected(status.error());
    }
    co_return co_await RunDetached(operation(*instance_), mutations_);
  }

  // The same for an `operation` that needs an open file. It needs no fence: while a lock is expired
  // or lost, all open files belong to evicted instances.
  template <typename Operation>
  TaskOf<Operation> RunFileMutation(Operation operation) {
    if (!IsInstanceUsable()) CO_RETURN_IF_ERROR(co_await WaitForInstance());
    co_return co_await RunDetached(operation(*instance_), mutations_);
  }

  // RunMutation for an `operation` that opens a file. Cancelling the task closes the file.
  template <typename Operation>
  Task<Result<OpenedFile>> RunOpen(Operation operation) {
    const FileHandle handle{++last_handle_};
    files_.emplace_hint(files_.end(), handle, HandleState());
    absl::Cleanup remove_handle = [&] { files_.erase(handle); };
    auto opened = co_await RunMutation(
        [&](ClientInstance& instance) { return StoreFile(handle, operation(instance)); });
    if (opened) std::move(remove_handle).Cancel();
    co_return opened;
  }

  // Fails with kIo for a file that an evicted instance opened.
  Result<std::shared_ptr<OpenFile>> FindFile(FileHandle handle) const;
  // Also succeeds for such a file.
  Result<InodeId> FindInodeId(FileHandle handle) const;
  // See Client.
  Task<Status> SetLock(FileHandle handle, pb::FileLock lock);
  void ReleaseLocks(FileHandle handle);
  Status CloseFile(FileHandle handle);
  AbandonedMutations& abandoned_mutations() { return abandoned_mutations_; }
  BusyPollPolicy& busy_poll_policy() { return busy_poll_policy_; }
  HeldLocks& held_locks() { return held_locks_; }
  // Waits until the instance is usable, and has reclaimed or lost each lock of the evicted ones.
  Task<Status> WaitForReclaims();

 private:
  struct HandleState {
    InodeId inode_id{};
    std::shared_ptr<OpenFile> file;  // Null after an eviction.
  };

  template <typename T>
  Task<Result<T>> RunDetached(Task<Result<T>> task, TaskScope& scope) {
    struct Outcome {
      std::optional<Result<T>> result;
      Event ended;
      PendingOperations::Guard abandonment;
    };
    const auto outcome = std::make_shared<Outcome>();
    scope.Spawn([](Task<Result<T>> mutation, std::shared_ptr<Outcome> shared,
                   BusyPollPolicy::Operation) -> Task<> {
      const absl::Cleanup notify_caller = [&] { shared->ended.Set(); };
      shared->result = co_await mutation;
    }(std::move(task), outcome, busy_poll_policy_.StartOperation()));
    const absl::Cleanup record_cancellation = [&] {
      if (!outcome->ended.is_set()) outcome->abandonment = abandoned_mutations_.Add();
    };
    co_await outcome->ended.Wait();
    if (!outcome->result) co_return MakeEvictionError();
    co_return *std::move(outcome->result);
  }

  static std::unexpected<Error> MakeEvictionError();
  Task<Result<OpenedFile>> StoreFile(FileHandle handle,
                                     Task<Result<ClientInstance::OpenResult>> open);
  Task<Status> WaitForInstance();
  Task<Status> StartInstance();
  Task<> ReplaceEvictedInstances();
  void CancelOperations();
  void ConfirmEviction(const std::shared_ptr<Event>& caches_dropped);

  ConnectionPool& pool_;
  BusyPollPolicy busy_poll_policy_{pool_.runtime(), BusyPollPolicy::ProcessRole::kClient};
  ClientOptions options_;
  AbandonedMutations abandoned_mutations_;
  HeldLocks held_locks_;
  MapServiceClient map_service_;
  bool is_running_ = false;
  Status key_status_;  // A refusal of the key or of the history, until the next instance starts.
  std::unique_ptr<ClientInstance> instance_;
  absl::btree_map<FileHandle, HandleState> files_;
  uint64_t last_handle_ = 0;
  Condition instance_changed_;  // Also notified at the end of its reclaims.
  CancellationGroup queries_;
  TaskScope background_queries_;
  TaskScope mutations_;
  TaskScope reclaims_;
  TaskScope lock_requests_;
  TaskScope confirmations_;
  TaskScope supervision_;
};

}  // namespace epochfs
