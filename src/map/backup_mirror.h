#pragma once

#include <functional>
#include <string>

#include "map/backup_records.h"
#include "map/cluster_id_file.h"
#include "rpc/rpc_server.h"

namespace epochfs {

// A storage node's copy of the map service's state, one file per record. With it, the loss of every
// etcd disk loses nothing. The leader writes to the mirrors of five nodes.
class BackupMirror {
 public:
  // The mirror accepts only records of the history that `cluster_id_file` names. It reports no
  // rollback to a leader whose `node_start` satisfies `is_foreign_start`, which may be null.
  BackupMirror(Runtime& runtime, const std::string& data_directory,
               const ClusterIdFile& cluster_id_file, std::function<pb::MirrorDisk()> describe_disk,
               std::function<bool(const pb::NodeStart&)> is_foreign_start = {})
      : runtime_(runtime),
        directory_(data_directory + "/map-backup"),
        cluster_id_file_(cluster_id_file),
        describe_disk_(std::move(describe_disk)),
        is_foreign_start_(std::move(is_foreign_start)) {}

  // Moves the records of a history that the node leaves to a directory with a random suffix.
  Task<Status> MoveAside();

  // Registers kPutBackupRecords and kGetBackupRecords. `server` must listen also while the map
  // service refuses to start the node, and must be destroyed before the mirror.
  void RegisterMethods(RpcServer& server);

 private:
  // Fails with kNoSpace only after MarkCommitAsMissed has succeeded.
  Task<Result<pb::PutBackupRecordsResponse>> PutRecords(const pb::BackupRecords& request);
  // Creates an empty file, which needs no data block. While it exists, the mirror is incomplete.
  Task<Status> MarkCommitAsMissed(uint64_t commit_number);
  // Removes those files for the commits before `end_commit_number`.
  Task<Status> RemoveMissedCommitFiles(uint64_t end_commit_number);
  Task<Result<pb::BackupRecords>> GetRecords();
  // Ignores a missing or damaged file: other nodes have the record, and the next put replaces it.
  // Returns false for a damaged one.
  Task<bool> MergeFile(std::string path, BackupRecordSet& records);

  Runtime& runtime_;
  std::string directory_;
  const ClusterIdFile& cluster_id_file_;
  std::function<pb::MirrorDisk()> describe_disk_;
  std::function<bool(const pb::NodeStart&)> is_foreign_start_;
  bool is_lineage_loaded_ = false;
  std::optional<pb::Lineage> lineage_;  // That of the newest file.
  Semaphore write_mutex_{1};
};

}  // namespace epochfs
