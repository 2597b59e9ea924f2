#include "metadata/quotas/assignment_audit.h"

#include "metadata/peers/cross_shard_methods.h"
#include "metadata/quotas/tree_assigner.h"
#include "protocol/inspection_methods.h"
#include "protocol/quota_methods.h"
#include "runtime/for_each.h"

namespace epochfs {
namespace {

constexpr size_t kConcurrency = 64;

}  // namespace

Task<Result<std::optional<pb::StoredInode>>> FetchDirectory(const ShardContext& shard,
                                                            uint64_t directory) {
  pb::FetchStateRequest request;
  request.set_inode(directory);
  CO_ASSIGN_OR_RETURN(
      const auto response,
      co_await CallPeerShard(shard, GetShard(InodeId{directory}), kFetchState, request));
  if (response.inodes().empty() || response.inodes(0).attributes().parent() == 0 ||
      response.inodes(0).has_partition())
    co_return std::nullopt;
  co_return response.inodes(0);
}

Task<Status> AssignmentAudit::AuditNextPage() {
  const auto shard_id = static_cast<ShardId>(shard_index_);
  pb::ListInodesRequest listing;
  listing.set_begin_inode(begin_inode_);
  CO_ASSIGN_OR_RETURN(const auto page,
                      co_await CallPeerShard(shard_, shard_id, kListInodes, listing));
  pb::ReadAssignmentsRequest request;
  *request.mutable_inodes() = page.inodes();
  request.set_required_quota_id(required_quota_id_);
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await CallPeerShard(shard_, shard_id, kReadAssignments, request));
  DirectoryQuotas directory_quotas;
  for (const auto& assignment : response.assignments()) {
    for (const pb::Link& link : assignment.links()) directory_quotas[link.parent()] = std::nullopt;
  }
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
      directory_quotas, kConcurrency, [this](auto& entry) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(const auto directory, co_await FetchDirectory(shard_, entry.first));
        if (directory) entry.second = directory->quota_id();
        co_return {};
      }));
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
      response.assignments(), kConcurrency,
      [&](const auto& assignment) { return AuditInode(assignment, directory_quotas); }));

  end_inode_ = std::min(end_inode_, page.end_inode());
  begin_inode_ = page.inodes().empty() ? end_inode_ : response.last_inode() + 1;
  if (begin_inode_ >= end_inode_) {
    ++shard_index_;
    begin_inode_ = 0;
    end_inode_ = UINT64_MAX;
  }
  co_return {};
}

Task<Status> AssignmentAudit::AuditInode(const pb::ReadAssignmentsResponse::Assignment& assignment,
                                         const DirectoryQuotas& directory_quotas) {
  std::map<uint64_t, pb::Link, std::greater<>> links_by_quota;  // No quota comes last.
  for (const pb::Link& link : assignment.links()) {
    if (const auto quota_id = directory_quotas.at(link.parent())) links_by_quota[*quota_id] = link;
  }
  for (const auto& [quota_id, link] : links_by_quota) {
    for (const auto& [other_id, other_link] : links_by_quota) {
      if (other_id != quota_id) outside_links_.try_emplace(quota_id, other_link);
    }
  }
  if (links_by_quota.empty() || links_by_quota.contains(assignment.quota_id())) co_return {};
  has_moved_inodes_ = true;
  TreeAssigner assigner(shard_, assignment.quota_id(), links_by_quota.begin()->first);
  co_return co_await assigner.RunPass(InodeId{assignment.inode()}, /*is_partly_assigned=*/false);
}

}  // namespace epochfs
