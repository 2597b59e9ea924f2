#include "metadata/quotas/quota_service.h"

#include <sys/stat.h>

#include "metadata/capabilities/revocation_set.h"
#include "metadata/tables/inode_count.h"
#include "metadata/tables/link_table.h"
#include "protocol/quota_methods.h"
#include "runtime/for_each.h"
#include "shard/keys.h"

namespace epochfs {
namespace {

constexpr size_t kOrphanReadConcurrency = 256;
constexpr size_t kAssignmentReadConcurrency = 8;
constexpr size_t kMaxAssignmentsSize = kMiB;  // One file can have thousands of links.
// An eviction normally ends the wait earlier.
constexpr Duration kOpenerTimeout = 30s;

bool HasSeveralLinks(const pb::StoredInode& inode) {
  return !S_ISDIR(inode.attributes().mode()) && inode.attributes().link_count() > 1;
}

bool ShouldAssign(const pb::StoredInode& inode, const pb::AssignQuotaRequest& request) {
  if (inode.quota_id() == request.new_quota_id()) return false;
  if (inode.quota_id() == request.old_quota_id() || inode.quota_id() == 0) return true;
  // A file with a hard link in another quota's tree stays with that quota.
  return HasSeveralLinks(inode) ? request.should_move_foreign_files() : !IsQuotaRoot(inode);
}

Status DescribeAssignment(Transaction& transaction, const pb::StoredInode& inode,
                          pb::ReadAssignmentsResponse::Assignment& assignment) {
  assignment.set_inode(inode.attributes().inode());
  assignment.set_quota_id(inode.quota_id());
  if (!S_ISDIR(inode.attributes().mode())) {
    ASSIGN_OR_RETURN(const auto links, ListFileLinks(transaction, inode));
    assignment.mutable_links()->Add(links.begin(), links.end());
  } else if (!IsQuotaRoot(inode) && inode.attributes().parent() != 0) {
    assignment.add_links()->set_parent(inode.attributes().parent());
  }
  return {};
}

void MoveCharges(Transaction& transaction, AllowanceTable& allowances, pb::StoredInode& inode,
                 uint64_t quota_id) {
  if (!inode.has_partition() && !IsQuotaRoot(inode)) {
    transaction.OnCommit([&allowances, old_id = inode.quota_id(), bytes = inode.charged_bytes()] {
      allowances.DeductMovedUsage(old_id, static_cast<int64_t>(bytes), /*file_count=*/1);
    });
  }
  ReleaseCharges(transaction, inode);
  ChangeInodeCount(transaction, inode, -1);
  inode.clear_charged_bytes();
  inode.clear_is_charged_as_orphan();
  inode.set_quota_id(quota_id);
  ChangeInodeCount(transaction, inode, 1);
  if (IsChargedAsFile(inode)) ChargeFiles(transaction, quota_id, 1);
  ChargeContent(transaction, inode);
  InodeTable::StoreSameVersion(transaction, inode);
}

Status ListRemovedQuotas(Transaction& transaction, InodeTable& inodes, ShardId shard_id,
                         const pb::CollectUsageRequest& request,
                         pb::CollectUsageResponse& response) {
  Status status;
  for (const uint64_t quota_id : request.quota_ids()) {
    if (IsUserQuota(quota_id) || GetShard(InodeId{quota_id}) != shard_id) continue;
    const auto directory = inodes.Find(transaction, InodeId{quota_id}, LockMode::kNone);
    if (!directory)
      status = std::unexpected(directory.error());  // The other reads start meanwhile.
    if (directory && !*directory) response.add_removed_quota_ids(quota_id);
  }
  return status;
}

}  // namespace

void QuotaService::RegisterMethods(const ShardRoutes<QuotaService>& routes) {
  routes.Add(kCollectUsage, &QuotaService::CollectUsage);
  routes.Add(kSetAllowances, &QuotaService::SetAllowances);
  routes.Add(kAssignQuota, &QuotaService::AssignQuota);
  routes.Add(kListOrphans, &QuotaService::ListOrphans);
  routes.Add(kReadAssignments, &QuotaService::ReadAssignments);
}

Task<Result<pb::CollectUsageResponse>> QuotaService::CollectUsage(
    CallContext& /*call*/, const pb::CollectUsageRequest& request) {
  if (request.should_close_streams()) CO_RETURN_IF_ERROR(co_await CloseStreams(request));
  // A round can refuse a request, so it must see each removal that has returned.
  if (request.should_apply_decisions() || request.has_round())
    co_await inodes_.locks().ApplyDecisions({});
  if (request.should_commit_writes()) {
    if (request.has_round()) CO_RETURN_IF_ERROR(co_await ReadUsage(request));
    co_await admitted_writes_.CommitWrites(
        std::span(request.quota_ids().data(), request.quota_ids().size()));
  }
  CO_ASSIGN_OR_RETURN(const pb::CollectUsageResponse response, co_await ReadUsage(request));
  if (request.should_wait_for_openers() &&
      std::ranges::any_of(response.usages(), &pb::QuotaUsage::orphan_count))
    co_await WaitForOpeners();
  co_return response;
}

Task<> QuotaService::WaitForOpeners() {
  // Nobody is evicted in an outage of the map service.
  if (!orphans_.HasDeferredDeletion() || !shard_.map_follower.IsSourceResponsive()) co_return;
  if (!opener_deadline_ && capabilities_.has_unknown_open_files()) {
    opener_deadline_ = shard_.runtime.GetDeadline(kOpenerTimeout);
    tasks_.Spawn(ClearOpenerDeadline());
  }
  if (opener_deadline_ && shard_.runtime.GetTime() < *opener_deadline_)
    co_await shard_.runtime.WaitUntil(opener_deadline_cleared_, *opener_deadline_);
}

Task<> QuotaService::ClearOpenerDeadline() {
  co_await capabilities_.WaitUntilOpenFilesAreKnown();
  opener_deadline_.reset();
  opener_deadline_cleared_.NotifyAll();
}

Task<Result<pb::CollectUsageResponse>> QuotaService::ReadUsage(
    const pb::CollectUsageRequest& request) {
  pb::CollectUsageResponse response;
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    response.Clear();
    for (const uint64_t quota_id : request.quota_ids()) {
      ASSIGN_OR_RETURN(*response.add_usages(), LoadQuotaUsage(transaction, quota_id));
    }
    // Only a nested quota's directory counts as a file.
    if (request.quota_ids_size() > 1)
      RETURN_IF_ERROR(ListRemovedQuotas(transaction, inodes_, shard_.shard_id, request, response));
    ASSIGN_OR_RETURN(const uint64_t rename_count, LoadUnassignedRenameCount(transaction));
    response.set_unassigned_rename_count(rename_count);
    ASSIGN_OR_RETURN(const auto inode_count, LoadInodeCount(transaction));
    if (inode_count) response.set_inode_count(*inode_count);
    if (!request.has_round()) return {};
    transaction.OnCommit([&] {
      for (const uint64_t quota_id : request.quota_ids())
        allowances_.SuspendAllowance(quota_id, request.round());
    });
    return allowances_.CheckRound(request.round());
  }));
  co_return response;
}

Task<Status> QuotaService::CloseStreams(const pb::CollectUsageRequest& request) {
  CO_ASSIGN_OR_RETURN(const auto streams,
                      co_await LoadPartition<pb::StoredStream>(shard_.store, {Table::kStream}));
  RevocationSet revocations(capabilities_);
  const bool has_user_quota = std::ranges::any_of(request.quota_ids(), IsUserQuota);
  co_return co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    Status status;
    for (const auto& [key, stream] : streams) {
      uint64_t quota_id = stream.quota_id();
      if (has_user_quota) {  // A stream from before the quota does not name it.
        const auto inode = inodes_.Find(transaction, InodeId{stream.inode()}, LockMode::kNone);
        if (!inode) status = std::unexpected(inode.error());  // The other reads start meanwhile.
        quota_id = inode && *inode ? MakeUserQuotaId((*inode)->attributes().uid()) : 0;
      }
      if (std::ranges::count(request.quota_ids(), quota_id) > 0)
        revocations.RevokeWriters(InodeId{stream.inode()});
    }
    RETURN_IF_ERROR(status);
    return revocations.CheckReleased(transaction);
  });
}

Task<Result<pb::EmptyQuotaResponse>> QuotaService::SetAllowances(
    CallContext& /*call*/, const pb::SetAllowancesRequest& request) {
  allowances_.SetAllowances(request);
  co_return pb::EmptyQuotaResponse();
}

Task<Result<pb::AssignQuotaResponse>> QuotaService::AssignQuota(
    CallContext& /*call*/, const pb::AssignQuotaRequest& request) {
  pb::AssignQuotaResponse response;
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
      request.inodes(), request.inodes_size(),
      [&](uint64_t inode) { return AssignInode(InodeId{inode}, request, response); }));
  co_return response;
}

Task<Result<pb::ListOrphansResponse>> QuotaService::ListOrphans(
    CallContext& /*call*/, const pb::ListOrphansRequest& request) {
  std::vector<InodeId> inode_ids;
  CO_RETURN_IF_ERROR(co_await ScanPartition(shard_.store, {Table::kOrphan},
                                            [&](std::string_view key, std::string_view) {
                                              inode_ids.push_back(InodeId{DecodeKey(key)});
                                              return Status{};
                                            }));
  pb::ListOrphansResponse response;
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
      inode_ids, kOrphanReadConcurrency, [&](InodeId inode_id) -> Task<Status> {
        co_return co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
          ASSIGN_OR_RETURN(const auto inode, inodes_.Find(transaction, inode_id));
          if (inode && inode->quota_id() == request.quota_id())
            (*response.mutable_last_parents())[ToInteger(inode_id)] = inode->last_parent();
          return {};
        });
      }));
  co_return response;
}

Task<Result<pb::ReadAssignmentsResponse>> QuotaService::ReadAssignments(
    CallContext& /*call*/, const pb::ReadAssignmentsRequest& request) {
  std::map<uint64_t, pb::ReadAssignmentsResponse::Assignment> assignments;
  size_t read_size = 0;
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
      request.inodes(), kAssignmentReadConcurrency, [&](uint64_t inode_id) -> Task<Status> {
        if (read_size > kMaxAssignmentsSize) co_return {};
        auto& assignment = assignments[inode_id];
        CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
          assignment.Clear();
          ASSIGN_OR_RETURN(const auto inode, inodes_.Find(transaction, InodeId{inode_id}));
          if (!inode || (request.required_quota_id() != 0 &&
                         inode->quota_id() != request.required_quota_id()))
            return {};
          return DescribeAssignment(transaction, *inode, assignment);
        }));
        read_size += assignment.ByteSizeLong();
        co_return {};
      }));
  pb::ReadAssignmentsResponse response;
  for (size_t response_size = 0; auto& [inode_id, assignment] : assignments) {
    response.set_last_inode(inode_id);
    response_size += assignment.ByteSizeLong();
    if (!assignment.links().empty()) *response.add_assignments() = std::move(assignment);
    if (response_size > kMaxAssignmentsSize) break;
  }
  co_return response;
}

Task<Status> QuotaService::AssignInode(InodeId inode_id, const pb::AssignQuotaRequest& request,
                                       pb::AssignQuotaResponse& response) {
  const Semaphore::Permit permit = co_await assignment_permits_.Acquire();
  RevocationSet revocations(capabilities_);
  std::optional<pb::StoredInode> inode;
  std::vector<pb::Link> links;
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(inode, inodes_.Find(transaction, inode_id));
    if (inode && request.required_quota_id() != 0 &&
        inode->quota_id() != request.required_quota_id())
      inode.reset();
    if (inode && HasSeveralLinks(*inode)) {
      ASSIGN_OR_RETURN(links, ListFileLinks(transaction, *inode));
    }
    if (!inode || !ShouldAssign(*inode, request)) return {};
    revocations.RevokeWriters(inode_id);  // Their streams have no reservation under the new quota.
    RETURN_IF_ERROR(revocations.CheckReleased(transaction));
    MoveCharges(transaction, allowances_, *inode, request.new_quota_id());
    return transaction.ReserveSpace();
  }));
  if (inode && HasSeveralLinks(*inode)) {
    response.add_linked_files(ToInteger(inode_id));
    for (const pb::Link& link : links)
      (*response.mutable_link_names())[link.parent()] = link.name();
    if (inode->quota_id() != request.new_quota_id())
      response.add_foreign_files(ToInteger(inode_id));
  }
  if (!inode || !S_ISDIR(inode->attributes().mode())) co_return {};
  if (inode->quota_id() == request.new_quota_id()) response.add_directories(ToInteger(inode_id));
  co_return {};
}

}  // namespace epochfs
