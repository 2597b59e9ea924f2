// The methods for quotas on directory trees. proto/quota.proto has their contracts.
#pragma once

#include "base/ids.h"
#include "proto/quota.pb.h"
#include "rpc/method.h"

namespace epochfs {

inline constexpr ShardId kQuotaAuthorityShard = GetShard(kRootInodeId);
inline constexpr int64_t kNoQuotaLimit = int64_t{1} << 62;

// Served by the authority.
inline constexpr Method<pb::SetQuotaRequest, pb::EmptyQuotaResponse> kSetQuota{
    {430, "SetQuota", Role::kAdmin}};
inline constexpr Method<pb::ListQuotasRequest, pb::ListQuotasResponse> kListQuotas{
    {431, "ListQuotas", Role::kAdmin}};
inline constexpr Method<pb::RequestAllowanceRequest, pb::RequestAllowanceResponse>
    kRequestAllowance{{432, "RequestAllowance", Role::kServer}};
inline constexpr Method<pb::RecountFilesRequest, pb::RecountFilesResponse> kRecountFiles{
    {438, "RecountFiles", Role::kAdmin}};

// Called by the authority.
inline constexpr Method<pb::CollectUsageRequest, pb::CollectUsageResponse> kCollectUsage{
    {433, "CollectUsage", Role::kServer}};
inline constexpr Method<pb::SetAllowancesRequest, pb::EmptyQuotaResponse> kSetAllowances{
    {434, "SetAllowances", Role::kServer}};
inline constexpr Method<pb::AssignQuotaRequest, pb::AssignQuotaResponse> kAssignQuota{
    {435, "AssignQuota", Role::kServer}};
inline constexpr Method<pb::ListOrphansRequest, pb::ListOrphansResponse> kListOrphans{
    {436, "ListOrphans", Role::kServer}};
inline constexpr Method<pb::ReadAssignmentsRequest, pb::ReadAssignmentsResponse> kReadAssignments{
    {437, "ReadAssignments", Role::kServer}};

}  // namespace epochfs
