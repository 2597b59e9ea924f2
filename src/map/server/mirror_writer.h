#pragma once

#include <absl/container/btree_set.h>

#include <functional>
#include <map>

#include "map/backup_records.h"
#include "map/cluster_map.h"
#include "map/health_problem.h"
#include "rpc/rpc_client.h"

namespace epochfs {

// Keeps the BackupMirror of five storage nodes equal to the committed state. For each of them whose
// puts fail or are slow, a spare node gets the state too.
//
// etcd records which nodes these are. A commit that a shard relies on is in three of their failure
// domains, so a new leader is verified once those in all but two domains have accepted its lineage,
// or are lost or removed. Counting nodes would let one host with three mirrors block the leader.
class MirrorWriter {
 public:
  // `report_rollback` is called if a mirror holds newer state than etcd.
  MirrorWriter(RpcClient rpc, std::function<void(std::string)> report_rollback)
      : rpc_(std::move(rpc)), report_rollback_(std::move(report_rollback)) {}

  // The newest version of every record passed to Update.
  const BackupRecordSet& records() const { return records_; }

  // Call it before the first Update, with the nodes that etcd has recorded.
  void RequireVerification(const ClusterMap& map, std::span<const NodeId> node_ids);
  // Fails with kUnavailable after `timeout`.
  Task<Status> WaitForVerification(Duration timeout);
  // Returns the nodes to record. It is empty before the verification, or if the working ones are in
  // fewer than three failure domains.
  std::vector<NodeId> ListWorkingMirrors() const;

  // Chooses the nodes from `map`, and sends them `changed_records` in the background.
  void Update(const ClusterMap& map, const BackupRecordSet& changed_records);
  // Waits until three nodes have every record, and AreCopiesSpread. The wait is short and ends
  // without an error, because the map service must work while storage nodes do not; the nodes get
  // the records later.
  Task<> WaitUntilMirrored();
  // Fails with kUnavailable unless three nodes get the commit `commit_number`, and AreCopiesSpread,
  // within `timeout`. If fewer than three nodes can store it, a node with a full disk counts too:
  // it has recorded that it lacks the commit, so a restore does not rely on its answer.
  Task<Status> WaitForCopies(uint64_t commit_number, Duration timeout);
  // Returns a warning for each mirror whose disk has refused the latest put, and one if the
  // verification needs nodes that are down.
  std::vector<pb::HealthProblem> FindProblems(const ClusterMap& map) const;

 private:
  struct Candidate {
    NodeId node_id;
    InstanceId instance_id;
    std::string name;
    std::string failure_domain;
    Address address;
    pb::NodeStart start;
  };

  struct Target {
    absl::btree_map<ShardId, uint64_t> stored_versions;
    uint64_t commit_number = 0;
    uint64_t missed_commit_number = 0;  // The latest that the node has recorded as missing.
    bool is_current = false;
    bool has_accepted_put = false;  // The latest one, also if the disk had no space for it.
    Status put_status;
    TaskScope sender;
  };

  bool IsVerified() const;
  // Returns whether nodes in three failure domains have stored or recorded `commit_number`. If
  // fewer domains have a working node, that many suffice.
  bool AreCopiesSpread(uint64_t commit_number) const;
  void ListCandidates(const ClusterMap& map);
  // Returns the time until which the node counts as failing, which may be in the past.
  TimePoint GetFailureExpiry(const Candidate& candidate) const;
  bool IsFailing(const Candidate& candidate) const;
  void RecordFailure(const Candidate& candidate);
  void ChooseTargets();
  Task<> ReplaceFailingTargets();
  Task<> RunSender(Candidate candidate, Target& target);

  RpcClient rpc_;
  std::function<void(std::string)> report_rollback_;
  BackupRecordSet records_;
  Condition records_changed_;
  Condition put_finished_;
  std::vector<Candidate> candidates_;  // The nodes that are up, in order of preference.
  std::map<std::string, std::pair<InstanceId, TimePoint>> failure_expiries_;  // By node name.
  bool has_new_failure_ = false;
  Condition failure_recorded_;
  absl::btree_map<NodeId, std::string> awaited_nodes_;  // The values are failure domains.
  std::map<InstanceId, Target> targets_;
  TaskScope replacement_task_;
};

}  // namespace epochfs
