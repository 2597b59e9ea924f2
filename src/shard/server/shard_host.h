#pragma once

#include "shard/server/shard_activation.h"

namespace epochfs {

// Runs the role that the map gives this server for one shard: active, standby or none.
class ShardHost {
 public:
  ShardHost(ServerResources& server, ShardId shard_id);

  // Follows the roles of the process instance `instance_id`. Returns kRetry if the process must
  // join as a new instance, so that the shard gets a new writer. Any other error is fatal.
  Task<Status> Run(InstanceId instance_id);

  void AddReport(pb::HeartbeatRequest& heartbeat) const;
  void SetMemoryBudget(const ShardMemoryBudget& budget);

  // See shard/server/shard_methods.h.
  Task<Result<pb::ShardImage>> FollowJournal(const pb::FollowJournalRequest& request);
  Task<Result<pb::ConfirmWriterStoppedResponse>> ConfirmWriterStopped(
      const pb::ConfirmWriterStoppedRequest& request);
  Task<Result<pb::JournalPosition>> GetReplicaPosition(const pb::FollowJournalRequest& request);
  Task<Result<pb::ConfirmWriterStoppedResponse>> RequestTakeover(
      const pb::ConfirmWriterStoppedRequest& request);

 private:
  struct ShardRole {
    InstanceId writer_instance_id{};  // 0 unless active.
    bool is_standby = false;

    bool is_active() const { return writer_instance_id != InstanceId{}; }
    bool operator==(const ShardRole&) const = default;
  };

  const pb::ShardAssignment& GetAssignment() const;
  ShardRole GetRole() const;
  Task<Status> WaitForRoleChange(ShardRole role);
  Task<Status> RunRole(ShardRole role);
  Task<Status> RunActive();
  Task<Status> RunStandby();
  Task<Status> DiscardUnusedReplica();
  Task<bool> HasReplicaFiles();
  void SetStandbyReady(bool is_ready);

  ServerResources& server_;
  ShardId shard_id_;
  InstanceId instance_id_{};
  LocalReplica replica_;
  ShardActivation* activation_ = nullptr;  // In the frame of RunActive.
  bool is_standby_ready_ = false;
  // No writer up to this one holds a lease any more.
  InstanceId stopped_writer_instance_id_{};
  Condition writer_stopped_;
  InstanceId takeover_requester_id_{};  // The latest writer that has called RequestTakeover.
};

}  // namespace epochfs
