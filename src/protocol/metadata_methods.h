// The methods that clients call on metadata shards. proto/metadata.proto has their contracts.
#pragma once

#include "base/units.h"
#include "proto/metadata.pb.h"
#include "rpc/method.h"

namespace epochfs::metadata_methods {

inline constexpr Role kCallers = Role::kClient | Role::kAdmin;

// See pb::PollSessionRequest::is_passive.
inline constexpr Duration kPassivePollDuration = 2min;
// See pb::OpenSessionResponse::takeover_epoch.
inline constexpr Duration kWriterConfirmationValidity = 1500ms;

// Sessions.
inline constexpr Method<pb::OpenSessionRequest, pb::OpenSessionResponse> kOpenSession{
    {300, "OpenSession", kCallers, Priority::kUrgent}};
inline constexpr Method<pb::PollSessionRequest, pb::PollSessionResponse> kPollSession{
    {301, "PollSession", kCallers, Priority::kUrgent}};
inline constexpr Method<pb::EmptyRequest, pb::EmptyResponse> kReleaseGrants{
    {302, "ReleaseGrants", kCallers, Priority::kUrgent}};
// The client closes its streams first.
inline constexpr Method<pb::EmptyRequest, pb::EmptyResponse> kCloseSession{
    {303, "CloseSession", kCallers, Priority::kUrgent}};
inline constexpr Method<pb::ConfirmEvictionRequest, pb::EmptyResponse> kConfirmEviction{
    {304, "ConfirmEviction", kCallers, Priority::kUrgent}};
// Has no effect but to set pb::ResponseHeader::is_writer_confirmed.
inline constexpr Method<pb::EmptyRequest, pb::EmptyResponse> kConfirmWriter{
    {306, "ConfirmWriter", kCallers, Priority::kUrgent}};

// Queries.
// Waits for all that the rename or exchange would wait for before its commit, and has no effect.
inline constexpr Method<pb::RenameRequest, pb::EmptyResponse> kWaitForRename{
    {308, "WaitForRename", kCallers}};
// Its predecessor in release 0.2.0, which waits only for the other shards' clocks.
inline constexpr Method<pb::EmptyRequest, pb::EmptyResponse> kWaitForShards{
    {309, "WaitForShards", kCallers}};
inline constexpr Method<pb::LookupRequest, pb::EntryResponse> kLookup{{310, "Lookup", kCallers}};
inline constexpr Method<pb::GetInodeRequest, pb::InodeResponse> kGetInode{
    {311, "GetInode", kCallers}};
inline constexpr Method<pb::ReadDirectoryRequest, pb::ReadDirectoryResponse> kReadDirectory{
    {312, "ReadDirectory", kCallers}};
inline constexpr Method<pb::GetXattrRequest, pb::GetXattrResponse> kGetXattr{
    {313, "GetXattr", kCallers}};
inline constexpr Method<pb::LockRequest, pb::TestLockResponse> kTestLock{
    {314, "TestLock", kCallers}};
inline constexpr Method<pb::RefreshMountsRequest, pb::EmptyResponse> kRefreshMounts{
    {318, "RefreshMounts", kCallers}};
inline constexpr Method<pb::AnswerCheckRequest, pb::EmptyResponse> kAnswerCheck{
    {319, "AnswerCheck", kCallers}};

inline constexpr Method<pb::SpaceUsageRequest, pb::SpaceUsageResponse> kGetSpaceUsage{
    {315, "GetSpaceUsage", kCallers}};

// Mutations: each request id takes effect at most once.
inline constexpr Method<pb::CreateRequest, pb::EntryResponse> kCreate{{330, "Create", kCallers}};
inline constexpr Method<pb::LinkRequest, pb::EntryResponse> kLink{{331, "Link", kCallers}};
inline constexpr Method<pb::RemoveRequest, pb::EmptyResponse> kRemove{{332, "Remove", kCallers}};
inline constexpr Method<pb::RenameRequest, pb::RenameResponse> kRename{{333, "Rename", kCallers}};
// Rename with is_exchange. A server of 0.2.0 refuses the method, but would ignore the field.
inline constexpr Method<pb::RenameRequest, pb::RenameResponse> kExchange{
    {356, "Exchange", kCallers}};
inline constexpr Method<pb::SetAttributesRequest, pb::InodeResponse> kSetAttributes{
    {334, "SetAttributes", kCallers}};
// SetAttributes with an allocation. A server of 0.2.0 refuses the method, but would ignore the
// field.
inline constexpr Method<pb::SetAttributesRequest, pb::InodeResponse> kAllocate{
    {355, "Allocate", kCallers}};
inline constexpr Method<pb::SetXattrRequest, pb::EmptyResponse> kSetXattr{
    {335, "SetXattr", kCallers}};
inline constexpr Method<pb::OpenStreamRequest, pb::OpenStreamResponse> kOpenStream{
    {336, "OpenStream", kCallers}};
inline constexpr Method<pb::AddSegmentsRequest, pb::AddSegmentsResponse> kAddSegments{
    {337, "AddSegments", kCallers}};
inline constexpr Method<pb::CommitStreamRequest, pb::CommitStreamResponse> kCommitStream{
    {338, "CommitStream", kCallers}};
inline constexpr Method<pb::LockRequest, pb::EmptyResponse> kSetLock{{339, "SetLock", kCallers}};
inline constexpr Method<pb::CloseFileRequest, pb::EmptyResponse> kCloseFile{
    {345, "CloseFile", kCallers}};
inline constexpr Method<pb::ReserveQuotaRequest, pb::ReserveQuotaResponse> kReserveQuota{
    {346, "ReserveQuota", kCallers}};

}  // namespace epochfs::metadata_methods
