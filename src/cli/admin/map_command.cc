// `epochfs map backup` and `restore`
#include <filesystem>

#include "base/text_file.h"
#include "cli/admin/admin_connection.h"
#include "cli/commands.h"
#include "map/backup_records.h"
#include "map/lineage.h"

namespace epochfs {
namespace {

// Covers the queries to storage nodes that do not answer.
constexpr Duration kRestoreTimeout = 1min;

struct MapArguments {
  std::string config_path;
  std::string backup_path;
  bool should_force = false;
  bool should_keep_keys = false;
};

// After etcd has lost state, the previous backup may be the only copy of its commits.
Status CheckBackupIsSuperseded(const std::string& path, const pb::BackupRecords& backup) {
  std::error_code error;
  pb::BackupRecords previous;
  if (!std::filesystem::is_regular_file(path, error) ||
      !previous.ParseFromString(ReadTextFile(path).value_or("")) || !previous.has_lineage() ||
      !BackupRecordSet().Merge(previous) || IncludesLineage(backup.lineage(), previous.lineage())) {
    return {};
  }
  return MakeError(ErrorCode::kAlreadyExists,
                   "{} is a backup with commits that etcd lacks. If etcd has lost its data, run "
                   "`epochfs map restore`; otherwise move the file, or choose another path",
                   path);
}

Task<Status> RunBackup(AdminConnection& connection, const MapArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const pb::BackupRecords backup, co_await connection.Call(kGetBackupRecords));
  CO_RETURN_IF_ERROR(CheckBackupIsSuperseded(arguments.backup_path, backup));
  co_return WriteOutputFile(arguments.backup_path, backup.SerializeAsString(), 0600);
}

// A map service without its state cannot tell whether a named admin key was revoked.
Result<ClusterAccess> LoadRestoreAccess(const std::string& config_path) {
  Result<ClusterAccess> access = LoadClusterAccess(config_path, Role::kAdmin);
  if (access && access->keyring.label().is_shared()) return access;
  Result<ClusterAccess> server_access = LoadClusterAccess(config_path, Role::kServer);
  return server_access ? server_access : access;
}

Task<Status> RunRestore(SystemRuntime& runtime, const MapArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const ClusterAccess access, LoadRestoreAccess(arguments.config_path));
  AdminConnection connection(runtime, access);
  pb::RestoreRequest request;
  request.set_request_id(runtime.GetRandom(UINT64_MAX));
  request.set_should_force(arguments.should_force);
  request.set_should_keep_keys(arguments.should_keep_keys);
  if (!arguments.backup_path.empty()) {
    CO_ASSIGN_OR_RETURN(const std::string content, ReadTextFile(arguments.backup_path));
    if (!request.mutable_backup()->ParseFromString(content)) {
      co_return MakeError(ErrorCode::kCorrupt, "{} is not a file from `epochfs map backup`",
                          arguments.backup_path);
    }
  }
  CO_ASSIGN_OR_RETURN(const ClusterConfig config, LoadClusterConfig(arguments.config_path));
  for (const NodeConfig& node : config.nodes) {
    if (node.role == NodeRole::kMetadata) request.add_metadata_addresses(node.address);
    if (node.role != NodeRole::kStorage) continue;
    request.add_storage_names(node.name);
    request.add_storage_addresses(node.address);
  }
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await connection.map_service().Call(kRestoreState, request,
                                                             kRestoreTimeout, kRestoreTimeout / 2));
  fmt::print("Restored at epoch {}. Restart the nodes on every host.\n", response.epoch());
  if (response.revoked_key_count() > 0) {
    fmt::print(
        "Revoked all {} named keys, because later revocations may be lost. Replace those that are "
        "in use with `epochfs key create`.\n",
        response.revoked_key_count());
  }
  co_return {};
}

}  // namespace

void AddMapCommand(Command root) {
  Command map = root.AddCommand("map", "Back up and restore the state that etcd holds",
                                "epochfs map backup map.backup");
  Command backup =
      map.AddCommand("backup", "Write the cluster map and the shard manifests to a file",
                     "epochfs map backup map.backup");
  backup.AddOption("FILE", &SetAdminHandler(backup, RunBackup).backup_path, "The file to write")
      .SetRequired();
  Command restore = map.AddCommand(
      "restore", "Rebuild etcd's lost state from the running storage nodes and a backup of any age",
      "epochfs map restore map.backup");
  MapArguments& arguments = restore.SetHandler(RunRestore);
  restore.AddConfigOption(&arguments.config_path);
  restore.AddOption("FILE", &arguments.backup_path, "From `epochfs map backup`; optional");
  restore.AddFlag("--force", &arguments.should_force,
                  "Proceed although three or more storage nodes do not answer; may lose data");
  restore.AddFlag("--keep-keys", &arguments.should_keep_keys,
                  "With --force: revoke and suspend no key; a revoked one may work again");
}

}  // namespace epochfs
