#pragma once

#include <functional>
#include <map>

#include "map/backup_records.h"
#include "map/cluster_map.h"
#include "rpc/rpc_client.h"

namespace epochfs {

// Keeps the BackupMirror of five storage nodes equal to the committed state.
class MirrorWriter {
 public:
  // `report_rollback` is called if a mirror holds newer state than etcd.
  MirrorWriter(RpcClient rpc, std::function<void(std::string)> report_rollback)
      : rpc_(std::move(rpc)), report_rollback_(std::move(report_rollback)) {}

  // The newest version of every record passed to Update.
  const BackupRecordSet& records() const { return records_; }

  // Chooses the nodes from `map`, and sends them `changed_records` in the background.
  void Update(const ClusterMap& map, const BackupRecordSet& changed_records);
  // Waits until three nodes have every record. The wait is short and ends without an error, because
  // the map service must work while storage nodes do not; the nodes get the records later.
  Task<> WaitUntilMirrored();
  // Fails with kUnavailable unless three nodes get the commit `commit_number` within `timeout`.
  Task<Status> WaitForCopies(uint64_t commit_number, Duration timeout);

 private:
  struct Target {
    absl::btree_map<ShardId, uint64_t> stored_versions;
    uint64_t commit_number = 0;
    bool is_current = false;
    bool has_failed = false;
    TaskScope sender;
  };

  Task<> RunSender(Address address, Target& target);

  RpcClient rpc_;
  std::function<void(std::string)> report_rollback_;
  BackupRecordSet records_;
  Condition records_changed_;
  Condition put_finished_;
  std::map<InstanceId, Target> targets_;
};

}  // namespace epochfs
