#include "metadata/namespace/attribute_service.h"

#include <sys/stat.h>

#include "metadata/files/file_operations.h"
#include "metadata/files/inode_describer.h"
#include "metadata/files/stream_table.h"
#include "metadata/namespace/attribute_rules.h"
#include "metadata/namespace/xattr_table.h"

namespace epochfs {
namespace {

void RevokeCachedAttributes(RevocationSet& revocations, const pb::Attributes& attributes) {
  if (S_ISDIR(attributes.mode())) {
    revocations.RevokeDirectoryPermissions(InodeId{attributes.inode()});
  } else {
    revocations.RevokeReaders(InodeId{attributes.inode()});
  }
}

Status CheckCommitted(Transaction& transaction, const pb::StreamPosition& position) {
  ASSIGN_OR_RETURN(const auto stream,
                   StreamTable::FindStream(transaction, StreamId{position.stream_id()}));
  if (!stream || stream->committed_sequence() >= position.sequence()) return {};
  return MakeError(ErrorCode::kVersionMismatch, "stream_id={} is not committed through sequence={}",
                   position.stream_id(), position.sequence());
}

}  // namespace

Task<Result<pb::InodeResponse>> AttributeService::SetAttributes(CallContext& call,
                                                                pb::SetAttributesRequest& request) {
  const auto body = [this, &request](Transaction& transaction, RequestContext& context,
                                     pb::InodeResponse& response) -> Status {
    const InodeId inode_id{request.inode()};
    const pb::AttributeChanges& changes = request.changes();
    ASSIGN_OR_RETURN(pb::StoredInode inode, inodes_.Load(transaction, inode_id));
    pb::Attributes& attributes = *inode.mutable_attributes();
    if (request.has_required_commit())
      RETURN_IF_ERROR(CheckCommitted(transaction, request.required_commit()));
    const bool is_open_for_writing = !request.write_token().empty();
    if (is_open_for_writing) {
      RETURN_IF_ERROR(files_.CheckWriteAccess(context, attributes, request.write_token()));
    }
    RETURN_IF_ERROR(
        CheckAttributeChanges(context.credentials(), attributes, changes, is_open_for_writing));

    RevokeCachedAttributes(context.revocations, attributes);
    if (S_ISREG(attributes.mode())) context.revocations.RevokeWriters(inode_id);
    RETURN_IF_ERROR(context.revocations.CheckReleased(transaction));

    RETURN_IF_ERROR(files_.ChangeContent(transaction, inode, changes));
    if (S_ISDIR(attributes.mode())) transaction.AddPeekBarrier();
    ApplyAttributeChanges(context.credentials(), changes, clock_.GenerateTimestamp(), attributes);
    InodeTable::Store(transaction, inode);
    RETURN_IF_ERROR(transaction.AddFeedRecord(MakeFeedRecord(pb::FeedRecord::SETATTR, attributes)));
    return DescribeInode(transaction, capabilities_, context, inode, *response.mutable_state());
  };
  return executor_.ExecuteMutation<pb::InodeResponse>(call, request.header(), body);
}

Task<Result<pb::GetXattrResponse>> AttributeService::GetXattr(CallContext& call,
                                                              pb::GetXattrRequest& request) {
  const auto body = [this, &request](Transaction& transaction, RequestContext& /*context*/,
                                     pb::GetXattrResponse& response) -> Status {
    ASSIGN_OR_RETURN(const auto inode,
                     inodes_.Load(transaction, InodeId{request.inode()}, LockMode::kShared));
    return ReadXattrs(transaction, request, inode.attributes(), response);
  };
  return executor_.ExecuteQuery<pb::GetXattrResponse>(call, request.header(), body);
}

Task<Result<pb::EmptyResponse>> AttributeService::SetXattr(CallContext& call,
                                                           pb::SetXattrRequest& request) {
  const auto body = [this, &request](Transaction& transaction, RequestContext& context,
                                     pb::EmptyResponse& response) -> Status {
    ASSIGN_OR_RETURN(pb::StoredInode inode, inodes_.Load(transaction, InodeId{request.inode()}));
    pb::Attributes& attributes = *inode.mutable_attributes();
    RETURN_IF_ERROR(WriteXattr(transaction, request, attributes));
    RevokeCachedAttributes(context.revocations, attributes);
    RETURN_IF_ERROR(context.revocations.CheckReleased(transaction));

    attributes.set_ctime_ns(clock_.GenerateTimestamp());
    InodeTable::Store(transaction, inode);
    *response.mutable_header()->add_changed_inodes() = attributes;
    pb::FeedRecord record = MakeFeedRecord(pb::FeedRecord::XATTR, attributes);
    record.set_xattr_name(request.name());
    if (request.has_value()) record.set_xattr_value(request.value());
    return transaction.AddFeedRecord(std::move(record));
  };
  return executor_.ExecuteMutation<pb::EmptyResponse>(call, request.header(), body);
}

}  // namespace epochfs
