#include "metadata/namespace/inspection_service.h"

#include <sys/stat.h>

#include "metadata/capabilities/revocation_set.h"
#include "metadata/files/stream_table.h"
#include "metadata/files/unreadable_ranges.h"
#include "metadata/tables/directory_table.h"
#include "metadata/tables/extent_table.h"
#include "stream/extent_map.h"

namespace epochfs {
namespace {

constexpr int kPageSize = 2048;

Result<pb::InodeDump> ReadDump(Transaction& transaction, const pb::StoredInode& inode,
                               uint64_t cursor, Role role) {
  pb::InodeDump dump;
  *dump.mutable_attributes() = inode.attributes();
  dump.set_entry_count(inode.entry_count());
  dump.set_symlink_target(inode.symlink_target());
  if (S_ISDIR(inode.attributes().mode())) {
    *dump.mutable_splits() = inode.splits();
    if (inode.has_partition()) *dump.mutable_partition() = inode.partition();
    const auto add_entry = [&](const EntryView& entry) {
      *dump.add_entries() = MakeDirectoryEntry(entry);
    };
    ASSIGN_OR_RETURN(const bool is_end,
                     ScanEntries(transaction, InodeId{inode.attributes().inode()}, cursor,
                                 kPageSize, add_entry));
    if (!is_end) dump.set_next_cursor(dump.entries().rbegin()->cookie());
    return dump;
  }
  if (role == Role::kConsumer) return dump;
  RETURN_IF_ERROR(VisitExtents(transaction, inode.content(), cursor, [&](const pb::Extent& extent) {
    *dump.add_extents() = extent;
    if (dump.extents_size() < kPageSize) return true;
    dump.set_next_cursor(GetEndOffset(extent));
    return false;
  }));
  return dump;
}

}  // namespace

Task<Result<pb::ListInodesResponse>> InspectionService::ListInodes(CallContext& /*call*/,
                                                                   pb::ListInodesRequest& request) {
  pb::ListInodesResponse response;
  response.set_clock_ns(context_.clock.GenerateTimestamp());
  CO_RETURN_IF_ERROR(co_await context_.store.Execute([&](Transaction& transaction) -> Status {
    response.set_end_inode(ToInteger(MakeInodeId(context_.shard_id, transaction.AllocateId())));
    return {};
  }));
  CO_ASSIGN_OR_RETURN(
      const std::vector<uint64_t> inodes,
      co_await context_.store.ListOwners(Table::kInode, request.begin_inode(), kPageSize));
  response.mutable_inodes()->Assign(inodes.begin(), inodes.end());
  co_return response;
}

Task<Result<pb::InodeDump>> InspectionService::DumpInode(CallContext& call,
                                                         pb::DumpInodeRequest& request) {
  pb::InodeDump dump;
  CO_RETURN_IF_ERROR(co_await context_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(const auto inode, inodes_.Load(transaction, InodeId{request.inode()}));
    RETURN_IF_ERROR(inodes_.CheckReceived(transaction, inode, request.min_received_cookie()));
    ASSIGN_OR_RETURN(dump, ReadDump(transaction, inode, request.cursor(), call.role));
    ASSIGN_OR_RETURN(const bool may_have_lost_writes, MayHaveLostWrites(transaction, inode));
    dump.set_may_have_lost_writes(may_have_lost_writes);
    return {};
  }));
  dump.set_epoch(ToInteger(context_.map().epoch()));
  dump.set_shard_epoch(context_.map().shard_epoch());
  co_return dump;
}

Task<Result<pb::AcceptLostWritesResponse>> InspectionService::AcceptLostWrites(
    CallContext& /*call*/, pb::AcceptLostWritesRequest& request) {
  const InodeId inode_id{request.inode()};
  RevocationSet revocations(capabilities_);
  CO_RETURN_IF_ERROR(co_await context_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(pb::StoredInode inode, inodes_.Load(transaction, inode_id));
    if (!S_ISREG(inode.attributes().mode()))
      return MakeError(ErrorCode::kInvalidArgument, "inode={} is not a regular file", inode_id);
    revocations.RevokeReaders(inode_id);
    revocations.RevokeWriters(inode_id);  // A dead writer's recovery would mark the file again.
    RETURN_IF_ERROR(revocations.CheckReleased(transaction));
    if (!inode.content().may_have_lost_writes()) return {};
    ClearLostWrites(inode);
    InodeTable::StoreSameVersion(transaction, inode);
    return {};
  }));
  co_return pb::AcceptLostWritesResponse();
}

Result<bool> InspectionService::MayHaveLostWrites(Transaction& transaction,
                                                  const pb::StoredInode& inode) {
  if (inode.content().may_have_lost_writes()) return true;
  const auto* writers =
      capabilities_.FindHolders(MakeStreamKey(InodeId{inode.attributes().inode()}));
  if (writers == nullptr) return false;
  ASSIGN_OR_RETURN(
      const auto stream,
      StreamTable::FindStream(transaction, StreamId{writers->begin()->second.sequence}));
  return stream && StreamTable::MayHaveLostWrites(*stream, context_.map());
}

}  // namespace epochfs
