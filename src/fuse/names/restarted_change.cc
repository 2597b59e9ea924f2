#include "fuse/names/restarted_change.h"

namespace epochfs::fuse {

Task<Status> CheckNameOfDeletedInode(CallingThread& request, Client& client, InodeId inode,
                                     const SystemCall& call) {
  const size_t call_hash = call.ComputeHash();
  const bool is_restarted =
      std::exchange(request.thread().stale_change_hash, call_hash) == call_hash;
  // A path that ends in a bind mount or in /proc/self/fd has no such lookup.
  const LookupHistory::Lookup& lookup = request.lookup_history().last();
  if (!is_restarted || lookup.inode != inode) co_return {};
  const auto current = co_await client.Lookup(
      request.caller(), KernelNode(lookup.parent_node_id).inode(), lookup.name, Freshness::kExact);
  // An inode without a link or a rename was created under this name, which was missing until then.
  // Any other one may have replaced `inode` atomically.
  const bool was_missing =
      current ? InodeId{current->inode()} != inode && current->name_change_count() == 0
              : HasErrorCode(current, ErrorCode::kNotFound) ||
                    HasErrorCode(current, ErrorCode::kStale);  // The parent is deleted.
  if (!was_missing) co_return {};
  co_return MakeError(ErrorCode::kNotFound, "name={:?} was removed during the call", lookup.name);
}

}  // namespace epochfs::fuse
