#include "metadata/transactions/remote_state.h"

#include "metadata/peers/cross_shard_methods.h"
#include "metadata/tables/directory_table.h"
#include "protocol/limits.h"

namespace epochfs {
namespace {

constexpr int kMaxAncestorCount = 64;

}  // namespace

Result<std::optional<pb::StoredInode>> RemoteState::FindInode(Transaction& transaction,
                                                              InodeId inode_id,
                                                              std::string_view prefetched_name) {
  if (const auto found = inodes_.find(inode_id); found != inodes_.end()) return found->second;
  return RetryAfterFetch(transaction, inode_id,
                         ValidateName(prefetched_name) ? prefetched_name : "");
}

Result<pb::EntryTarget> RemoteState::FindEntry(Transaction& transaction, InodeId parent,
                                               std::string_view name) {
  const auto found = entries_.find({parent, std::string(name)});
  if (found != entries_.end()) return found->second;
  return RetryAfterFetch(transaction, parent, name);
}

std::unexpected<Error> RemoteState::RetryAfterPrefetch(Transaction& transaction, InodeId directory,
                                                       size_t count) {
  is_fetching_ = true;
  return transaction.RetryAfter(PrefetchAncestors(directory, count));
}

Task<> RemoteState::PrefetchAncestors(InodeId directory, size_t count) {
  is_fetching_ = false;
  for (; count > 0 && directory != InodeId{}; --count) {
    if (!inodes_.contains(directory)) co_await Fetch(directory, /*name=*/{});
    if (!fetch_status_) break;
    const std::optional<pb::StoredInode>& inode = inodes_.at(directory);
    if (!inode || directory == kRootInodeId) break;
    directory = InodeId{inode->attributes().parent()};
  }
}

void RemoteState::Clear() {
  inodes_.clear();
  entries_.clear();
}

std::unexpected<Error> RemoteState::RetryAfterFetch(Transaction& transaction, InodeId inode_id,
                                                    std::string_view name) {
  if (!fetch_status_) return std::unexpected(fetch_status_.error());
  context_.runtime.ReachTracePoint("transaction.state_awaited");
  is_fetching_ = true;
  return transaction.RetryAfter(Fetch(inode_id, std::string(name)));
}

Task<> RemoteState::Fetch(InodeId inode_id, std::string name) {
  pb::FetchStateRequest request;
  request.set_inode(ToInteger(inode_id));
  request.set_name(name);
  const auto response = co_await CallPeerShard(context_, GetShard(inode_id), kFetchState, request);
  is_fetching_ = false;
  if (!response) {
    fetch_status_ = std::unexpected(response.error());
    co_return;
  }
  inodes_[inode_id] = std::nullopt;
  for (const pb::StoredInode& inode : response->inodes()) {
    inodes_[InodeId{inode.attributes().inode()}] = inode;
  }
  entries_[{inode_id, std::move(name)}] = response->entry();
}

Result<pb::FetchStateResponse> ReadStateForPeer(Transaction& transaction, InodeTable& inodes,
                                                const pb::FetchStateRequest& request) {
  pb::FetchStateResponse response;
  // Returns the parent of the added inode, or 0.
  const auto add_inode = [&](InodeId inode_id, bool is_parent) -> Result<InodeId> {
    if (inode_id == InodeId{} || GetShard(inode_id) != ShardId{request.shard()}) return InodeId{};
    // Preparing checks every field that a plan uses of the named entry's parent and its ancestors.
    std::optional<pb::StoredInode> inode;
    if (is_parent) {
      ASSIGN_OR_RETURN(inode, inodes.PeekDirectory(transaction, inode_id));
    }
    if (!inode) {
      ASSIGN_OR_RETURN(inode, inodes.Find(transaction, inode_id, LockMode::kShared));
    }
    if (!inode) return InodeId{};
    *response.add_inodes() = *inode;
    return InodeId{inode->attributes().parent()};
  };
  const InodeId inode_id{request.inode()};
  InodeId ancestor = inode_id;
  do {
    ASSIGN_OR_RETURN(ancestor, add_inode(ancestor, /*is_parent=*/!request.name().empty()));
  } while (ancestor != InodeId{} && ancestor != kRootInodeId &&
           response.inodes_size() <= kMaxAncestorCount);
  if (!request.name().empty()) {
    if (!response.inodes().empty())
      RETURN_IF_ERROR(inodes.CheckHoldsName(transaction, response.inodes(0), request.name()));
    RETURN_IF_ERROR(inodes.locks().CheckAvailable(transaction, {inode_id, request.name()}));
    ASSIGN_OR_RETURN(*response.mutable_entry(), FindEntry(transaction, inode_id, request.name()));
    RETURN_IF_ERROR(add_inode(InodeId{response.entry().inode()}, /*is_parent=*/false));
  }
  return response;
}

}  // namespace epochfs
