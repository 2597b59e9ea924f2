// The remote procedures of map relays and of the map service.
#pragma once

#include "proto/map_service.pb.h"
#include "proto/map_state.pb.h"
#include "proto/map_update.pb.h"
#include "rpc/method.h"

namespace epochfs {

// Served by every MapRelay.

inline constexpr Duration kMaxWatchDuration = 20s;
inline constexpr Method<pb::WatchMapRequest, pb::MapUpdate> kWatchMap{{100, "WatchMap", kAnyRole}};

// Lists the instances that have called kWatchMap recently and are not blocklisted.
inline constexpr Method<pb::ListWatchersRequest, pb::ListWatchersResponse> kListWatchers{
    {101, "ListWatchers", Role::kServer | Role::kAdmin}};

// Served by every BackupMirror.

// Fails with kStale, and stores nothing, if the mirror has a newer version of a record.
inline constexpr Method<pb::BackupRecords, pb::PutBackupRecordsResponse> kPutBackupRecords{
    {102, "PutBackupRecords", Role::kServer}};

// The map leader serves it too.
inline constexpr Method<pb::GetBackupRecordsRequest, pb::BackupRecords> kGetBackupRecords{
    {103, "GetBackupRecords", Role::kServer | Role::kAdmin}};

// Served by every metadata server, also before it has joined the cluster.
inline constexpr Method<pb::GetMapSummaryRequest, pb::MapSummary> kGetMapSummary{
    {105, "GetMapSummary", Role::kServer}};

// Served by every metadata server and storage node. See LinkMonitor.
inline constexpr Method<pb::ProbeLinkRequest, pb::ProbeLinkResponse> kProbeLink{
    {150, "ProbeLink", kAnyRole, Priority::kUrgent}};

// Served by every metadata server. See SilenceReporter.
inline constexpr Method<pb::ReportSilentServerRequest, pb::ReportSilentServerResponse>
    kReportSilentServer{{151, "ReportSilentServer", kAnyRole, Priority::kUrgent}};

// Served by every server. Tells the leader whether this one can reach a silent server.
inline constexpr Method<pb::ProbeServerRequest, pb::ProbeServerResponse> kProbeServer{
    {104, "ProbeServer", Role::kServer, Priority::kUrgent}};

// Served by every map server. Answers once it leads in a term other than known_term_id, or after
// max_wait_ms, which is limited to kMaxWatchDuration.
inline constexpr Method<pb::WatchTermRequest, pb::WatchTermResponse> kWatchTerm{
    {106, "WatchTerm", kAnyRole, Priority::kUrgent}};

// Served by every map server. The map has the versions of the other servers.
inline constexpr Method<pb::GetServerVersionRequest, pb::ServerVersion> kGetServerVersion{
    {109, "GetServerVersion", Role::kServer | Role::kAdmin}};

// The rest is served by the map leader. Call it through MapServiceClient. All are safe to retry.

inline constexpr Method<pb::RegisterInstanceRequest, pb::RegisterInstanceResponse>
    kRegisterInstance{{110, "RegisterInstance", kAnyRole}};

// Adds the caller to the blocklist with a later epoch.
inline constexpr Method<pb::EndInstanceRequest, pb::EpochResponse> kEndInstance{
    {111, "EndInstance", kAnyRole}};

// The caller of both Start methods is a newly registered instance, so a delayed duplicate of the
// request cannot replace a later start.

// Commits an epoch that blocklists the node's previous instance, increases the versions of its
// groups and makes it untrusted in them. An unknown name joins the cluster. Fails with
// kUnavailable while the map service is behind persisted_epoch.
inline constexpr Method<pb::StartStorageNodeRequest, pb::StartServerResponse> kStartStorageNode{
    {112, "StartStorageNode", Role::kServer}};

// Commits an epoch that blocklists the server's previous instance and its shards' writers.
inline constexpr Method<pb::StartMetadataServerRequest, pb::StartServerResponse>
    kStartMetadataServer{{113, "StartMetadataServer", Role::kServer}};

// See HeartbeatSender.
inline constexpr Method<pb::HeartbeatRequest, pb::HeartbeatResponse> kHeartbeat{
    {114, "Heartbeat", Role::kServer, Priority::kUrgent}};

// See MapServiceClient::ReportFailure.
inline constexpr Method<pb::ReportFailureRequest, pb::EpochResponse> kReportFailure{
    {115, "ReportFailure", Role::kServer}};

// Fails with kNotFound for an id that was never issued, and kInvalidArgument for a current server.
inline constexpr Method<pb::BlocklistRequest, pb::EpochResponse> kBlocklist{
    {116, "Blocklist", Role::kServer | Role::kAdmin}};

inline constexpr Method<pb::GetSpaceUsageRequest, pb::SpaceUsage> kGetSpaceUsage{
    {117, "GetSpaceUsage", Role::kServer | Role::kAdmin}};

inline constexpr size_t kMaxManifestBodySize = 512 * kKiB;
inline constexpr int kMaxManifestSegmentCount = 12'000;

// Registers journal or checkpoint segments in the metadata pool, in groups from
// ClusterMap::ChooseWritableGroups; kUnavailable if there is none. The caller must be the shard's
// writer_instance_id, and gets kBlocklisted otherwise. A retry may register extra, empty segments.
inline constexpr Method<pb::RegisterShardSegmentsRequest, pb::RegisterShardSegmentsResponse>
    kRegisterShardSegments{{120, "RegisterShardSegments", Role::kServer}};

// Linearizable.
inline constexpr Method<pb::ReadManifestRequest, pb::ShardManifest> kReadManifest{
    {121, "ReadManifest", Role::kServer | Role::kAdmin}};

// Replaces the body and deregisters segments in one transaction. Fails with kVersionMismatch, or
// with kBlocklisted as above. The retry of a swap that has committed succeeds.
inline constexpr Method<pb::SwapManifestRequest, pb::SwapManifestResponse> kSwapManifest{
    {122, "SwapManifest", Role::kServer}};

// Returns the ids that the map service has issued and that no manifest lists any more.
inline constexpr Method<pb::FindUnregisteredSegmentsRequest, pb::FindUnregisteredSegmentsResponse>
    kFindUnregisteredSegments{{123, "FindUnregisteredSegments", Role::kServer}};

// Halts the service and fails with kUnavailable if the request shows that etcd has lost commits.
// The response's lineage includes the request's epoch. Added in release 0.3.1.
inline constexpr Method<pb::CheckLineageRequest, pb::CheckLineageResponse> kCheckLineage{
    {124, "CheckLineage", Role::kServer}};

inline constexpr Method<pb::GetClusterStatusRequest, pb::ClusterStatus> kGetClusterStatus{
    {130, "GetClusterStatus", Role::kServer | Role::kAdmin}};

inline constexpr Method<pb::SetPoolQuotaRequest, pb::EpochResponse> kSetPoolQuota{
    {131, "SetPoolQuota", Role::kServer | Role::kAdmin}};

// Fails with kUnsupported below feature level 2.
inline constexpr Method<pb::SetPoolCodingRequest, pb::SetPoolCodingResponse> kSetPoolCoding{
    {145, "SetPoolCoding", Role::kServer | Role::kAdmin}};

inline constexpr Method<pb::ChangeNodeRequest, pb::EpochResponse> kChangeNode{
    {132, "ChangeNode", Role::kServer | Role::kAdmin}};

// Shards are never removed, and each needs memory on two servers.
inline constexpr uint32_t kMaxShardsPerServer = 16;

// Idempotent. Fails with kTooLarge beyond kMaxShardCount or kMaxShardsPerServer. A new shard serves
// only once every older one has applied the map that has it.
inline constexpr Method<pb::AddShardsRequest, pb::AddShardsResponse> kAddShards{
    {134, "AddShards", Role::kServer | Role::kAdmin}};

// Raises the feature level. Idempotent. Fails with kBusy, and names them, if a server that is up or
// a live instance has a lower one. Afterwards, kRegisterInstance gives such callers
// kUnauthenticated. An attempt needs a timeout of kMaxUpgradeDuration.
inline constexpr Duration kMaxUpgradeDuration = 2 * kMaxWatchDuration;
inline constexpr Method<pb::UpgradeClusterRequest, pb::UpgradeClusterResponse> kUpgradeCluster{
    {139, "UpgradeCluster", Role::kServer | Role::kAdmin}};

// Bounds the map, which every client holds. Revoked keys count until their names are used again.
inline constexpr size_t kMaxKeyCount = 20'000;

// Fails with kAlreadyExists if the name has an active key with another salt.
inline constexpr Method<pb::CreateKeyRequest, pb::CreateKeyResponse> kCreateKey{
    {140, "CreateKey", Role::kServer | Role::kAdmin}};

// Revokes a key, and then blocklists the instances that the relays have seen with it.
inline constexpr Method<pb::RevokeKeyRequest, pb::EpochResponse> kRevokeKey{
    {141, "RevokeKey", Role::kServer | Role::kAdmin}};

// Lists the shared and named keys that derive from the current server key.
inline constexpr Method<pb::ListKeysRequest, pb::ListKeysResponse> kListKeys{
    {142, "ListKeys", Role::kServer | Role::kAdmin}};

// Replaces the state in etcd with the newest records among a backup and the storage nodes' mirrors,
// and blocklists every instance. Fails with kBusy unless etcd is empty or has lost state.
inline constexpr Method<pb::RestoreRequest, pb::RestoreResponse> kRestoreState{
    {133, "RestoreState", Role::kServer | Role::kAdmin}};

}  // namespace epochfs
