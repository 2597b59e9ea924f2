// The methods for quotas on directory trees and on users. proto/quota.proto has their contracts.
#pragma once

#include "base/ids.h"
#include "proto/quota.pb.h"
#include "rpc/method.h"

namespace epochfs {

inline constexpr ShardId kQuotaAuthorityShard = GetShard(kRootInodeId);
inline constexpr int64_t kNoQuotaLimit = int64_t{1} << 62;

// No inode id has this bit.
inline constexpr uint64_t kUserQuotaFlag = uint64_t{1} << 63;
constexpr uint64_t MakeUserQuotaId(uint32_t uid) { return kUserQuotaFlag | uid; }
constexpr bool IsUserQuota(uint64_t quota_id) { return (quota_id & kUserQuotaFlag) != 0; }
constexpr uint32_t GetQuotaUid(uint64_t quota_id) { return static_cast<uint32_t>(quota_id); }

// Served by the authority.
inline constexpr Method<pb::SetQuotaRequest, pb::EmptyQuotaResponse> kSetQuota{
    {430, "SetQuota", Role::kAdmin}};
inline constexpr Method<pb::ListQuotasRequest, pb::ListQuotasResponse> kListQuotas{
    {431, "ListQuotas", Role::kAdmin}};
inline constexpr Method<pb::RequestAllowanceRequest, pb::RequestAllowanceResponse>
    kRequestAllowance{{432, "RequestAllowance", Role::kServer}};
inline constexpr Method<pb::RecountFilesRequest, pb::RecountFilesResponse> kRecountFiles{
    {438, "RecountFiles", Role::kAdmin}};
inline constexpr Method<pb::SetQuotaRequest, pb::EmptyQuotaResponse> kSetUserQuota{
    {439, "SetUserQuota", Role::kAdmin}};
inline constexpr Method<pb::UserQuotaRequest, pb::ListUserQuotasResponse> kListUserQuotas{
    {440, "ListUserQuotas", Role::kAdmin}};
inline constexpr Method<pb::RequestAllowanceRequest, pb::RequestAllowanceResponse>
    kRequestUserAllowance{{441, "RequestUserAllowance", Role::kServer}};
inline constexpr Method<pb::UserQuotaRequest, pb::LimitedUsers> kGetLimitedUsers{
    {442, "GetLimitedUsers", Role::kServer}};

// Served by every shard.
inline constexpr Method<pb::ListUserUsageRequest, pb::ListUserUsageResponse> kListUserUsage{
    {444, "ListUserUsage", Role::kAdmin | Role::kServer}};
inline constexpr Method<pb::VerifyUserUsageRequest, pb::VerifyUserUsageResponse> kVerifyUserUsage{
    {445, "VerifyUserUsage", Role::kAdmin | Role::kServer}};

// Called by the authority.
// Returns once the shard has stored the result of a new call of GetLimitedUsers.
inline constexpr Method<pb::UserQuotaRequest, pb::EmptyQuotaResponse> kRefreshLimitedUsers{
    {443, "RefreshLimitedUsers", Role::kServer}};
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
