// Backup and restore of the map service's state.
#pragma once

#include <absl/container/btree_set.h>

#include "map/backup_records.h"
#include "map/server/map_service_state.h"
#include "rpc/rpc_client.h"

namespace epochfs {

// Shard ids for manifests, and kMapServiceAuthority for the map.
using BackupKeys = absl::btree_set<ShardId>;

BackupKeys ListBackupKeys(const MapServiceState& state);
BackupRecordSet EncodeBackup(const MapServiceState& state, const BackupKeys& keys);

// Returns the newest state among the request's backup and the storage nodes' mirrors. Its epoch and
// counters exceed any in use, every earlier instance is blocklisted, and every server is down.
// `etcd_lineage` and `etcd_summary` are those of the state to replace.
Task<Result<MapServiceState>> RebuildState(RpcClient rpc, const pb::RestoreRequest& request,
                                           pb::Lineage etcd_lineage, pb::MapSummary etcd_summary);

}  // namespace epochfs
