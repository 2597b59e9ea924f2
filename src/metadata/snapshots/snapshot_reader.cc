#include "metadata/snapshots/snapshot_reader.h"

#include <sys/stat.h>
#include <unistd.h>

#include "metadata/files/inode_describer.h"
#include "metadata/peers/cut_methods.h"
#include "metadata/tables/attribute_rules.h"
#include "metadata/tables/directory_table.h"
#include "metadata/tables/xattr_table.h"
#include "metadata/transactions/name_operations.h"
#include "metadata/versions/snapshot_view.h"
#include "protocol/permissions.h"
#include "protocol/snapshot_methods.h"

namespace epochfs {
namespace {

constexpr size_t kPageSizeWithStates = 512;
constexpr size_t kPageSizeWithoutStates = 4096;
constexpr size_t kMaxSmallDirectorySize = 32;

Status DescribeSnapshotInode(Transaction& snapshot, pb::StoredInode inode, pb::InodeState& state,
                             std::optional<uint64_t> extents_offset = std::nullopt,
                             uint32_t extent_page_size = 0) {
  *state.mutable_attributes() = inode.attributes();
  *state.mutable_splits() = inode.splits();
  state.set_symlink_target(inode.symlink_target());
  if (!S_ISREG(inode.attributes().mode())) return {};
  state.set_barrier_epoch(inode.content().barrier_epoch());
  inode.mutable_content()->clear_embedded_segments();  // Their usage has changed since.
  return DescribeExtents(snapshot, inode.content(), extents_offset, extent_page_size, state);
}

// Ends a page whose scan has stopped at `unscanned_cookie`. See kSnapshotReadDirectory.
void AddContinuation(pb::ReadDirectoryResponse& response, uint64_t unscanned_cookie) {
  auto& entries = *response.mutable_entries();
  while (!entries.empty() && entries.rbegin()->cookie() == unscanned_cookie) entries.RemoveLast();
  entries.Add()->set_cookie(unscanned_cookie - 1);
  response.set_is_end(false);
}

}  // namespace

template <typename Request, typename Response>
void SnapshotReader::AddQuery(const ShardRoutes<SnapshotReader>& routes,
                              const Method<Request, Response>& method,
                              Query<Request, Response> query) {
  routes.Add(method, [query](SnapshotReader& reader, CallContext& call, Request& request) {
    return reader.RunQuery(call, request, query);
  });
}

void SnapshotReader::RegisterMethods(const ShardRoutes<SnapshotReader>& routes) {
  AddQuery(routes, kSnapshotLookup, &SnapshotReader::Lookup);
  AddQuery(routes, kSnapshotGetInode, &SnapshotReader::GetInode);
  AddQuery(routes, kSnapshotReadDirectory, &SnapshotReader::ReadDirectory);
  AddQuery(routes, kSnapshotGetXattr, &SnapshotReader::GetXattr);
}

template <typename Request, typename Response>
Task<Result<Response>> SnapshotReader::RunQuery(CallContext& call, const Request& request,
                                                Query<Request, Response> query) {
  const uint64_t snapshot_id = request.header().snapshot_id();
  SnapshotView view(shard_.runtime, snapshot_id);
  view.LimitEntryScans();
  const auto body = [&](Transaction& transaction, RequestContext& /*context*/, Response& response) {
    return view.Read(transaction, [&](Transaction& snapshot) {
      return (this->*query)(snapshot, request, response);
    });
  };
  Result<Response> result = co_await executor_.ExecuteQuery<Response>(call, request.header(), body);
  if (view.is_cut_missing()) CO_RETURN_IF_ERROR(co_await CheckSnapshotIsDeleted(snapshot_id));
  if constexpr (std::is_same_v<Response, pb::ReadDirectoryResponse>) {
    if (const std::optional<uint64_t> cookie = view.unscanned_cookie(); cookie && result)
      AddContinuation(*result, *cookie);
  }
  co_return result;
}

Task<Status> SnapshotReader::CheckSnapshotIsDeleted(uint64_t snapshot_id) const {
  pb::SnapshotIdRequest request;
  request.set_snapshot_id(snapshot_id);
  CO_ASSIGN_OR_RETURN(const auto state, co_await CallPeerShard(shard_, kSnapshotAuthorityShard,
                                                               kGetSnapshotState, request, 5s));
  if (!state.is_readable() || ToInteger(shard_.shard_id) >= state.shard_count()) co_return {};
  co_return MakeError(ErrorCode::kCorrupt, "a rollback of shard={} has removed snapshot_id={}",
                      shard_.shard_id, snapshot_id);
}

Status SnapshotReader::Lookup(Transaction& snapshot, const pb::LookupRequest& request,
                              pb::EntryResponse& response) {
  const InodeId parent{request.parent()};
  ASSIGN_OR_RETURN(const pb::StoredInode directory, inodes_.Load(snapshot, parent));
  RETURN_IF_ERROR(
      CheckSearch(request.header().credentials(), directory.attributes(), request.name()));
  RETURN_IF_ERROR(inodes_.CheckHoldsName(snapshot, directory, request.name()));
  ASSIGN_OR_RETURN(const pb::EntryTarget target, FindEntry(snapshot, parent, request.name()));
  pb::DirectoryEntry& entry = *response.mutable_entry();
  entry.set_inode(target.inode());
  entry.set_file_type(target.file_type());
  return AddStateIfLocal(snapshot, entry);
}

Status SnapshotReader::GetInode(Transaction& snapshot, const pb::GetInodeRequest& request,
                                pb::InodeResponse& response) {
  ASSIGN_OR_RETURN(pb::StoredInode inode, inodes_.Load(snapshot, InodeId{request.inode()}));
  if (request.should_open()) {
    RETURN_IF_ERROR(
        CheckAccess(request.header().credentials(), inode.attributes(), request.access_mask()));
  }
  std::optional<uint64_t> extents_offset;
  if (request.has_extents_offset()) extents_offset = request.extents_offset();
  return DescribeSnapshotInode(snapshot, std::move(inode), *response.mutable_state(),
                               extents_offset, request.extent_page_size());
}

Status SnapshotReader::ReadDirectory(Transaction& snapshot, const pb::ReadDirectoryRequest& request,
                                     pb::ReadDirectoryResponse& response) {
  const InodeId directory_id{request.inode()};
  const pb::Credentials& caller = request.header().credentials();
  ASSIGN_OR_RETURN(const pb::StoredInode directory, inodes_.Load(snapshot, directory_id));
  RETURN_IF_ERROR(CheckDirectoryAccess(caller, directory.attributes(), R_OK));
  RETURN_IF_ERROR(DescribeSnapshotInode(snapshot, directory, *response.mutable_directory()));
  response.set_is_end(true);
  if (directory.entry_count() == 0) return {};  // A scan would skip all later entries.

  const bool has_states =
      (request.should_include_states() || directory.entry_count() <= kMaxSmallDirectorySize) &&
      CheckAccess(caller, directory.attributes(), X_OK);
  const auto add_entry = [&](const EntryView& entry) {
    *response.add_entries() = MakeDirectoryEntry(entry);
  };
  ASSIGN_OR_RETURN(
      const bool is_end,
      ScanEntries(snapshot, directory_id, request.cookie(),
                  has_states ? kPageSizeWithStates : kPageSizeWithoutStates, add_entry));
  response.set_is_end(is_end);
  if (!has_states) return {};
  Status status;
  for (pb::DirectoryEntry& entry : *response.mutable_entries()) {
    // Continues after kRetry, so that the store reads all missing inodes in one batch.
    if (Status result = AddStateIfLocal(snapshot, entry); !result) status = std::move(result);
  }
  return status;
}

Status SnapshotReader::GetXattr(Transaction& snapshot, const pb::GetXattrRequest& request,
                                pb::GetXattrResponse& response) {
  ASSIGN_OR_RETURN(const pb::StoredInode inode, inodes_.Load(snapshot, InodeId{request.inode()}));
  return ReadXattrs(snapshot, request, inode.attributes(), response);
}

Status SnapshotReader::AddStateIfLocal(Transaction& snapshot, pb::DirectoryEntry& entry) {
  const InodeId inode_id{entry.inode()};
  if (inode_id == InodeId{} || GetShard(inode_id) != shard_.shard_id) return {};
  ASSIGN_OR_RETURN(pb::StoredInode inode, inodes_.Load(snapshot, inode_id));
  return DescribeSnapshotInode(snapshot, std::move(inode), *entry.mutable_state());
}

}  // namespace epochfs
