#include "metadata/files/file_service.h"

#include <sys/stat.h>
#include <unistd.h>

#include "metadata/files/inode_describer.h"
#include "metadata/tables/link_table.h"
#include "metadata/versions/preserving_transaction.h"
#include "protocol/directory_partition.h"
#include "protocol/metadata_methods.h"
#include "protocol/permissions.h"

namespace epochfs {
namespace {

constexpr Duration kEpochTimeout = 2s;
constexpr uint32_t kMaxAddedSegmentCount = 64;
constexpr size_t kMaxAvoidedNodeCount = 64;

// Applies the rule that a write by an unprivileged user clears the setuid and setgid bits.
// Returns whether the mode has changed.
bool ClearPrivilegeBits(const pb::Credentials& credentials, pb::Attributes& attributes) {
  const uint32_t mode = attributes.mode();
  const uint32_t cleared_bits = GetSetIdBits(mode);
  if (credentials.uid() == 0 || cleared_bits == 0) return false;
  attributes.set_mode(mode & ~cleared_bits);
  return true;
}

}  // namespace

void FileService::RegisterMethods(const ShardRoutes<FileService>& routes) {
  routes.Add(metadata_methods::kGetInode, &FileService::GetInode);
  routes.Add(metadata_methods::kOpenStream, &FileService::OpenStream);
  routes.Add(metadata_methods::kAddSegments, &FileService::AddSegments);
  routes.Add(metadata_methods::kReserveQuota, &FileService::ReserveQuota);
  routes.Add(metadata_methods::kCommitStream, &FileService::CommitStream);
  routes.Add(metadata_methods::kAnswerCheck, &FileService::AnswerCheck);
}

Task<Result<pb::InodeResponse>> FileService::GetInode(CallContext& call,
                                                      const pb::GetInodeRequest& request) {
  auto body = [this, &request, close_checks = poisoned_files_.MakeCloseChecks()](
                  Transaction& transaction, RequestContext& context,
                  pb::InodeResponse& response) mutable -> Status {
    const InodeId inode_id{request.inode()};
    ASSIGN_OR_RETURN(pb::StoredInode inode, inodes_.Load(transaction, inode_id));
    if (request.should_open()) {
      RETURN_IF_ERROR(
          CheckAccess(context.credentials(), inode.attributes(), request.access_mask()));
      RETURN_IF_ERROR(poisoned_files_.AdmitOpen(transaction, close_checks, inode));
    }
    if (request.has_extents_offset()) RETURN_IF_ERROR(CheckNotPoisoned(inode));
    if (request.removal_delay_ms() > 0 && BelongsToSplitDirectory(inode.attributes())) {
      transaction.OnCommit([this, inode_id, delay = request.removal_delay_ms() * 1ms] {
        inodes_.removal_delays().ExtendDelay(inode_id, delay);
      });
    }
    std::optional<uint64_t> extents_offset;
    if (request.has_extents_offset()) extents_offset = request.extents_offset();
    pb::InodeState& state = *response.mutable_state();
    RETURN_IF_ERROR(DescribeInode(transaction, capabilities_, context, inode, state, extents_offset,
                                  request.extent_page_size()));
    if (request.should_grant_times())
      capabilities_.GrantRequestedTimes(transaction, context.session.grants, state);
    compactor_.ScheduleIfFragmented(inode);  // A failover may have lost the schedule.
    if (!request.should_open()) return {};
    GrantOpen(transaction, capabilities_, context, inode, state);
    if ((request.access_mask() & W_OK) != 0) {
      response.set_write_token(files_.IssueWriteToken(context.instance_id(), inode_id));
    }
    return {};
  };
  return executor_.ExecuteQuery<pb::InodeResponse>(call, request.header(), body);
}

Task<Result<pb::OpenStreamResponse>> FileService::OpenStream(CallContext& call,
                                                             const pb::OpenStreamRequest& request) {
  const auto body = [this, &request](Transaction& transaction, RequestContext& context,
                                     pb::OpenStreamResponse& response) -> Status {
    const InodeId inode_id{request.inode()};
    ASSIGN_OR_RETURN(pb::StoredInode inode, inodes_.Load(transaction, inode_id));
    pb::Attributes& attributes = *inode.mutable_attributes();
    if (!S_ISREG(attributes.mode())) {
      return MakeError(ErrorCode::kInvalidArgument, "inode={} with mode={:o} is not a regular file",
                       inode_id, attributes.mode());
    }
    RETURN_IF_ERROR(files_.CheckWriteAccess(context, attributes, request.write_token()));
    RETURN_IF_ERROR(CheckNotPoisoned(inode));
    // Reads need a page stream too, so its client refuses the pages of writable mappings itself.
    if (!request.is_page_stream()) RETURN_IF_ERROR(streams_.CheckSpace());
    ASSIGN_OR_RETURN(
        const pb::Capability capability,
        AcquireWriteCapability(transaction, context, inode_id, request.is_page_stream()));
    streams_.OpenStream(transaction, context.session.grants, capability,
                        context.header.affinity_seed(), inode, *response.mutable_stream());
    RETURN_IF_ERROR(StreamTable::InheritWrites(transaction, context.instance_id(), inode_id,
                                               StreamId{response.stream().stream_id()}));
    if (request.is_page_stream())
      RETURN_IF_ERROR(streams_.MarkPageStream(transaction, attributes, *response.mutable_stream()));
    if (ClearPrivilegeBits(context.credentials(), attributes)) {
      attributes.set_ctime_ns(shard_.clock.GenerateTimestamp());
      InodeTable::Store(transaction, inode);
      RETURN_IF_ERROR(AddInodeRecord(transaction, MakeFeedRecord(pb::FeedRecord::SETATTR, inode)));
    } else {
      InodeTable::StoreSameVersion(transaction, inode);
    }
    response.mutable_header()->set_has_other_mounts(
        request.is_page_stream() &&
        capabilities_.MayHaveOtherMounts(context.instance_id(), inode_id));
    if (capability == pb::CAPABILITY_SHARED_WRITE) {
      *response.mutable_state()->mutable_attributes() = attributes;
      return {};
    }
    return DescribeInode(transaction, capabilities_, context, inode, *response.mutable_state());
  };
  return executor_.ExecuteMutation<pb::OpenStreamResponse>(call, request.header(), body);
}

Result<pb::Capability> FileService::AcquireWriteCapability(Transaction& transaction,
                                                           RequestContext& context,
                                                           InodeId inode_id,
                                                           bool must_be_exclusive) {
  if (const HeldGrant* grant =
          capabilities_.FindGrant(context.instance_id(), MakeStreamKey(inode_id))) {
    return MakeError(ErrorCode::kBusy, "instance_id={} already has stream_id={} on inode={}",
                     context.instance_id(), grant->sequence, inode_id);
  }
  RETURN_IF_ERROR(context.revocations.CheckStreamsUnblocked(transaction, inode_id));
  if (must_be_exclusive) {
    context.revocations.RevokeWriters(inode_id);
  } else {
    context.revocations.RevokeExclusiveWriter(inode_id);
  }
  context.revocations.RevokeReaders(inode_id);
  RETURN_IF_ERROR(context.revocations.CheckReleased(transaction));
  if (capabilities_.MayHaveOtherMounts(context.instance_id(), inode_id))
    capabilities_.contention().MarkContended(inode_id);
  if (!capabilities_.HasOtherWriter(context.instance_id(), inode_id) &&
      (must_be_exclusive || !capabilities_.contention().IsContended(inode_id))) {
    return pb::CAPABILITY_EXCLUSIVE_WRITE;
  }
  shard_.runtime.ReachTracePoint("capability.shared_write_granted");
  if (capabilities_.HasOtherWriter(context.instance_id(), inode_id)) {
    capabilities_.contention().MarkContended(inode_id);
  }
  return pb::CAPABILITY_SHARED_WRITE;
}

Result<HeldGrant*> FileService::GetWriteGrant(const RequestContext& context, InodeId inode_id,
                                              StreamId stream_id) {
  HeldGrant* grant = capabilities_.FindGrant(context.instance_id(), MakeStreamKey(inode_id));
  if (grant != nullptr && StreamId{grant->sequence} == stream_id) return grant;
  return MakeError(ErrorCode::kBadDescriptor, "instance_id={} has no stream_id={} on inode={}",
                   context.instance_id(), stream_id, inode_id);
}

Task<Result<pb::AddSegmentsResponse>> FileService::AddSegments(
    CallContext& call, const pb::AddSegmentsRequest& request) {
  const auto body = [this, &request](Transaction& transaction, RequestContext& context,
                                     pb::AddSegmentsResponse& response) -> Status {
    const StreamId stream_id{request.stream_id()};
    ASSIGN_OR_RETURN(HeldGrant * grant,
                     GetWriteGrant(context, InodeId{request.inode()}, stream_id));
    grant->is_writer_stalled = grant->is_revoked;
    if (const Status space = streams_.CheckSpace(); !space) {
      if (!request.is_page_stream()) return space;
      CapabilityTable::RevokeGrant(*grant);  // Bounds the time for which it exceeds the quota.
    }
    ASSIGN_OR_RETURN(pb::StoredStream stream, StreamTable::LoadStream(transaction, stream_id));
    std::vector<NodeId> avoided_nodes;
    for (const uint32_t node : request.avoided_nodes()) {
      if (avoided_nodes.size() < kMaxAvoidedNodeCount) avoided_nodes.push_back(NodeId{node});
    }
    const uint32_t count = std::clamp(request.segment_count(), 1U, kMaxAddedSegmentCount);
    GroupPreferences preferences;
    if (!request.is_bulk()) preferences.slow_node_ids = shard_.storage.GetSlowNodes();
    const auto groups = request.is_page_stream()
                            ? streams_.ChooseGroupsForReserve(count, avoided_nodes)
                            : shard_.map().ChooseWritableGroups(shard_.runtime, PoolId::kData,
                                                                count, avoided_nodes, preferences);
    return streams_.AddSegments(transaction, stream, groups, context.instance_id(),
                                *response.mutable_segments());
  };
  return executor_.ExecuteMutation<pb::AddSegmentsResponse>(call, request.header(), body);
}

Task<Result<pb::ReserveQuotaResponse>> FileService::ReserveQuota(
    CallContext& call, const pb::ReserveQuotaRequest& request) {
  QuotaAdmission admission(streams_.allowances());
  const auto body = [&](Transaction& transaction, RequestContext& context,
                        pb::ReserveQuotaResponse& response) -> Status {
    ASSIGN_OR_RETURN(HeldGrant * grant, GetWriteGrant(context, InodeId{request.inode()},
                                                      StreamId{request.stream_id()}));
    grant->is_writer_stalled = grant->is_revoked;
    ASSIGN_OR_RETURN(const auto inode,
                     inodes_.Load(transaction, InodeId{request.inode()}, LockMode::kNone));
    ASSIGN_OR_RETURN(const int64_t reserved_bytes,
                     streams_.ReserveQuota(transaction, request, inode.attributes(), admission));
    response.set_reserved_bytes(reserved_bytes);
    return {};
  };
  co_return co_await executor_.ExecuteMutation<pb::ReserveQuotaResponse>(call, request.header(),
                                                                         body);
}

Task<Result<pb::CommitStreamResponse>> FileService::CommitStream(
    CallContext& call, const pb::CommitStreamRequest& request) {
  const InodeId inode_id{request.inode()};
  const StreamId stream_id{request.stream_id()};
  const Epoch last_seen_epoch{request.header().epoch()};
  shard_.storage.AddDelayReport(request.node_delays());
  // As the file's barrier, an epoch that does not exist would block every later grant.
  if (request.should_close() && last_seen_epoch > shard_.map().epoch()) {
    CO_RETURN_IF_ERROR(co_await shard_.map_follower.WaitForEpoch(last_seen_epoch, kEpochTimeout));
  }
  co_await inodes_.locks().ApplyDecisions(inode_id);  // The feed record has the file's link.
  const auto body = [&](Transaction& transaction, RequestContext& context,
                        pb::CommitStreamResponse& response) -> Status {
    RETURN_IF_ERROR(GetWriteGrant(context, inode_id, stream_id));
    if (!request.extents().empty()) {
      context.revocations.RevokeReaders(inode_id);
      RETURN_IF_ERROR(context.revocations.CheckReleased(transaction));
      response.mutable_header()->set_has_other_mounts(
          capabilities_.MayHaveOtherMounts(context.instance_id(), inode_id));
      if (capabilities_.HasOtherWriter(context.instance_id(), inode_id) ||
          !capabilities_.ListOtherMounts(context.instance_id(), inode_id).empty()) {
        capabilities_.contention().MarkContended(inode_id);
      }
    }
    ASSIGN_OR_RETURN(pb::StoredStream stream, StreamTable::LoadStream(transaction, stream_id));
    ASSIGN_OR_RETURN(pb::StoredInode inode, inodes_.Load(transaction, inode_id, LockMode::kNone));
    if (request.pending_snapshot_id() != GetPendingSnapshotId(transaction))
      response.set_finished_snapshot_id(request.pending_snapshot_id());
    if (request.is_append()) response.set_append_offset(inode.attributes().size());
    RETURN_IF_ERROR(
        commits_.CommitStream(transaction, request, pb::FeedRecord::CLOSED, stream, inode));
    if (request.should_close() || shard_.map().pool(PoolId::kData).is_full())
      compactor_.ScheduleIfFragmented(inode);
    if (request.should_close()) {
      transaction.OnCommit([this, &context, &request] {
        capabilities_.ReportRelease(context.session.grants, InodeId{request.inode()},
                                    Epoch{request.header().epoch()});
      });
    }
    response.mutable_header()->mutable_changed_inodes()->AddAllocated(inode.release_attributes());
    return {};
  };
  co_return co_await executor_.ExecuteMutation<pb::CommitStreamResponse>(call, request.header(),
                                                                         body);
}

Task<Result<pb::EmptyResponse>> FileService::AnswerCheck(CallContext& call,
                                                         const pb::AnswerCheckRequest& request) {
  CO_RETURN_IF_ERROR(executor_.AdmitRequest(call, request.header()));
  capabilities_.holder_checks().RecordAnswer(call.instance_id, request.check_id());
  pb::EmptyResponse response;
  executor_.FillResponseHeader(Epoch{request.header().epoch()}, *response.mutable_header());
  co_return response;
}

}  // namespace epochfs
