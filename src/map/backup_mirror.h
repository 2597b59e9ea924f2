#pragma once

#include <string>

#include "map/backup_records.h"
#include "rpc/rpc_server.h"

namespace epochfs {

// A storage node's copy of the map service's state, one file per record. With it, the loss of every
// etcd disk loses nothing. The leader writes to the mirrors of five nodes.
class BackupMirror {
 public:
  BackupMirror(Runtime& runtime, const std::string& data_directory)
      : runtime_(runtime), directory_(data_directory + "/map-backup") {}

  // Registers kPutBackupRecords and kGetBackupRecords. `server` must listen also while the map
  // service refuses to start the node, and must be destroyed before the mirror.
  void RegisterMethods(RpcServer& server);

 private:
  Task<Result<pb::PutBackupRecordsResponse>> PutRecords(const pb::BackupRecords& request);
  Task<Result<pb::BackupRecords>> GetRecords();
  // Ignores a missing or damaged file: other nodes have the record, and the next put replaces it.
  Task<> MergeFile(std::string path, BackupRecordSet& records);

  Runtime& runtime_;
  std::string directory_;
  Semaphore write_mutex_{1};
};

}  // namespace epochfs
