#pragma once

#include "shard/server/checkpointer.h"
#include "shard/server/server_resources.h"
#include "shard/store/journaled_store.h"

namespace epochfs {

// One assignment of a shard to this server: the takeover, and then the service.
class ShardActivation {
 public:
  ShardActivation(ServerResources& server, LocalReplica& replica,
                  const pb::ShardAssignment& assignment);

  // Returns only after an error; kBlocklisted if the shard was reassigned.
  Task<Status> Run();

  void FillReport(pb::ShardReport& report) const;
  void SetMemoryBudget(const ShardMemoryBudget& budget);
  // Serves kFollowJournal. Requires is_serving(). The task may outlive this object.
  Task<Result<pb::ShardImage>> FollowJournal(const pb::JournalPosition& position);

  bool is_serving() const { return target_ != nullptr; }
  // Stays true after Run has ended.
  bool are_earlier_leases_over() const { return are_earlier_leases_over_; }

 private:
  // What exists once the takeover has found the journal's end.
  struct RecoveredState {
    explicit RecoveredState(ShardActivation& activation);

    SpaceBudget space;
    JournalWriter journal;
    JournaledStore store;
    Checkpointer checkpointer;
  };

  Task<Status> TakeOver();
  Task<Status> CatchUpReplica();
  Task<> MeasureCatchUpStall();
  // Keeps reaches_storage_ current during a long takeover.
  Task<> CheckStorageReachability();
  // Sets previous_lease_end_time_ and previous_write_time_.
  Task<> WaitForLeaseEnd(PreviousWriter previous_writer);
  Task<Status> Serve();
  void RecordStepEnd(std::string_view step_name);

  ServerResources& server_;
  LocalReplica& replica_;
  TimePoint start_time_;
  RpcClient rpc_;
  MapServiceClient map_service_;
  StorageClient storage_;
  ShardWriter writer_;
  JournalManifest manifest_{writer_};
  StandbyTracker standby_{server_.runtime, manifest_};
  Duration catch_up_stall_{};  // Since the last read of the journal or the checkpoint.
  bool reaches_storage_ = true;
  TimePoint previous_lease_end_time_;
  TimePoint previous_write_time_;
  std::string step_durations_;  // Of the takeover, for the log.
  TimePoint step_start_time_ = start_time_;
  bool are_earlier_leases_over_ = false;
  std::unique_ptr<RecoveredState> state_;
  ShardServices* services_ = nullptr;      // In the frame of Serve.
  ShardRouter::Target* target_ = nullptr;  // In the frame of Serve.
};

}  // namespace epochfs
