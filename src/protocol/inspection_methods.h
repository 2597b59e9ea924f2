// The methods that scan shards. proto/inspection.proto has their contracts.
#pragma once

#include "proto/inspection.pb.h"
#include "proto/snapshot_check.pb.h"
#include "rpc/method.h"

namespace epochfs {

inline constexpr Role kInspectionRoles = Role::kServer | Role::kAdmin | Role::kConsumer;

inline constexpr Method<pb::ListInodesRequest, pb::ListInodesResponse> kListInodes{
    {380, "ListInodes", kInspectionRoles}};
inline constexpr Method<pb::DumpInodeRequest, pb::InodeDump> kDumpInode{
    {381, "DumpInode", kInspectionRoles}};
inline constexpr Method<pb::AcceptLostWritesRequest, pb::AcceptLostWritesResponse>
    kAcceptLostWrites{{382, "AcceptLostWrites", Role::kAdmin}};
inline constexpr Method<pb::RepairLinksRequest, pb::RepairLinksResponse> kRepairInode{
    {383, "RepairInode", Role::kAdmin}};
inline constexpr Method<pb::RepairLinksRequest, pb::RepairLinksResponse> kRemoveInvalidName{
    {384, "RemoveInvalidName", Role::kAdmin}};
inline constexpr Method<pb::CheckSnapshotRowsRequest, pb::CheckSnapshotRowsResponse>
    kCheckSnapshotRows{{467, "CheckSnapshotRows", Role::kServer | Role::kAdmin}};
// Served by kSnapshotAuthorityShard.
inline constexpr Method<pb::GetSnapshotTotalsRequest, pb::SnapshotTotals> kGetSnapshotTotals{
    {468, "GetSnapshotTotals", Role::kAdmin}};

}  // namespace epochfs
