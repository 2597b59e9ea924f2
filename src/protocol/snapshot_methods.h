// The methods for snapshots. proto/snapshot.proto has their contracts.
#pragma once

#include "base/ids.h"
#include "proto/snapshot.pb.h"
#include "protocol/metadata_methods.h"

namespace epochfs {

inline constexpr ShardId kSnapshotAuthorityShard = GetShard(kRootInodeId);
// pb::Snapshot::slot must fit into the 11 bits of st_ino above an inode id.
inline constexpr uint32_t kMaxSnapshotCount = 2047;

// Served by the authority.
inline constexpr Method<pb::CreateSnapshotRequest, pb::CreateSnapshotResponse> kCreateSnapshot{
    {450, "CreateSnapshot", Role::kAdmin}};
inline constexpr Method<pb::DeleteSnapshotRequest, pb::EmptySnapshotResponse> kDeleteSnapshot{
    {451, "DeleteSnapshot", Role::kAdmin}};
inline constexpr Method<pb::ListSnapshotsRequest, pb::ListSnapshotsResponse> kListSnapshots{
    {452, "ListSnapshots", Role::kAdmin}};
inline constexpr Method<pb::SetSnapshotScheduleRequest, pb::EmptySnapshotResponse>
    kSetSnapshotSchedule{{453, "SetSnapshotSchedule", Role::kAdmin}};
inline constexpr Method<pb::EmptyRequest, pb::FindSnapshotsResponse> kFindSnapshots{
    {454, "FindSnapshots", metadata_methods::kCallers}};

// The queries of metadata_methods.h, at pb::RequestHeader::snapshot_id. A response has no grants
// and no listing blocks, and never changes. They fail with kStale if the snapshot is deleted or
// lacks the inode, and with kCorrupt if the shard has lost the snapshot.
inline constexpr Method<pb::LookupRequest, pb::EntryResponse> kSnapshotLookup{
    {360, "SnapshotLookup", metadata_methods::kCallers}};
inline constexpr Method<pb::GetInodeRequest, pb::InodeResponse> kSnapshotGetInode{
    {361, "SnapshotGetInode", metadata_methods::kCallers}};
// A request skips a bounded number of other snapshots' entries. If that ends the page, its last
// entry has no name, and only gives the cookie from which to continue.
inline constexpr Method<pb::ReadDirectoryRequest, pb::ReadDirectoryResponse> kSnapshotReadDirectory{
    {362, "SnapshotReadDirectory", metadata_methods::kCallers}};
inline constexpr Method<pb::GetXattrRequest, pb::GetXattrResponse> kSnapshotGetXattr{
    {363, "SnapshotGetXattr", metadata_methods::kCallers}};

// SetAttributes with is_excluded_from_snapshots, a field that a server of 0.2.0 would ignore.
inline constexpr Method<pb::SetAttributesRequest, pb::InodeResponse> kSetSnapshotExclusion{
    {364, "SetSnapshotExclusion", metadata_methods::kCallers}};

}  // namespace epochfs
