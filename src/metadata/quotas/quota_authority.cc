#include "metadata/quotas/quota_authority.h"

#include "base/log.h"
#include "metadata/peers/cross_shard_methods.h"
#include "metadata/tables/usage_table.h"
#include "protocol/limits.h"
#include "protocol/quota_methods.h"
#include "runtime/for_each.h"

namespace epochfs {
namespace {

constexpr size_t kFetchConcurrency = 64;
constexpr Duration kRetryDelay = 5s;

void EraseQuota(QuotaMap& quotas, uint64_t quota_id) {
  const uint64_t parent_id = quotas.extract(quota_id).mapped().parent_id();
  for (auto& [nested_id, nested] : quotas) {
    if (nested.parent_id() == quota_id) nested.set_parent_id(parent_id);
  }
}

}  // namespace

void QuotaAuthority::RegisterMethods(const ShardRoutes<QuotaAuthority>& routes) {
  routes.Add(kSetQuota, &QuotaAuthority::SetQuota);
  routes.Add(kListQuotas, &QuotaAuthority::ListQuotas);
  routes.Add(kRequestAllowance, &QuotaAuthority::RequestAllowance);
  routes.Add(kRecountFiles, &QuotaAuthority::RecountFiles);
}

Task<Status> QuotaAuthority::Start() {
  if (shard_.shard_id != kQuotaAuthorityShard) co_return {};
  CO_RETURN_IF_ERROR(co_await LoadQuotas());
  assignment_.Spawn(AssignPendingTrees());
  co_return {};
}

Task<Result<pb::EmptyQuotaResponse>> QuotaAuthority::SetQuota(CallContext& /*call*/,
                                                              const pb::SetQuotaRequest& request) {
  const uint64_t quota_id = request.quota_id();
  CO_ASSIGN_OR_RETURN(const auto directory, co_await FetchDirectory(shard_, quota_id));
  if (shard_.shard_id != kQuotaAuthorityShard || !directory) {
    co_return MakeError(ErrorCode::kInvalidArgument, "shard={} cannot set a quota on inode={}",
                        shard_.shard_id, quota_id);
  }
  if (quotas_.size() >= kMaxQuotaCount) CO_RETURN_IF_ERROR(co_await DeleteStaleQuotas(quotas_));
  refusal_reasons_.erase(quota_id);
  co_return co_await ChangeLimits(request, directory->quota_id());
}

Task<Result<pb::ListQuotasResponse>> QuotaAuthority::ListQuotas(
    CallContext& /*call*/, const pb::ListQuotasRequest& /*request*/) {
  CO_RETURN_IF_ERROR(co_await DeleteStaleQuotas(quotas_));
  std::ignore = co_await mutex_.Acquire();  // A quota is listed only with its allowances in force.
  CO_ASSIGN_OR_RETURN(const QuotaDistribution distribution, co_await CollectUsage(quotas_));
  std::map<uint64_t, std::string> paths;
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
      distribution.quotas(), kFetchConcurrency, [&](const auto& entry) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(const auto path, co_await FetchPath(entry.first));
        if (path) paths[entry.first] = path->empty() ? "/" : *path;
        co_return {};
      }));
  pb::ListQuotasResponse response;
  for (const auto& [quota_id, path] : paths) {
    pb::ListQuotasResponse::Entry& entry = *response.add_entries();
    *entry.mutable_quota() = distribution.quotas().at(quota_id);
    entry.set_path(path);
    *entry.mutable_usage() = distribution.GetTotalUsage(quota_id);
  }
  response.mutable_refusal_reasons()->insert(refusal_reasons_.begin(), refusal_reasons_.end());
  co_return response;
}

Task<Result<pb::RequestAllowanceResponse>> QuotaAuthority::RequestAllowance(
    CallContext& call, const pb::RequestAllowanceRequest& request) {
  CO_ASSIGN_OR_RETURN(const RoundPointer round, co_await WaitForDecidingRound(request));
  if (round->distribution.CanAdmit(request)) co_return pb::RequestAllowanceResponse();
  const QuotaMap& family = round->distribution.quotas();
  bool has_removed_quota = false;
  if (request.file_count() > 0 && family.size() > 1) {
    // Each nested quota counts as one file, even if its directory has been removed.
    CO_RETURN_IF_ERROR(co_await DeleteStaleQuotas(family));
    if (std::ranges::any_of(family,
                            [&](const auto& entry) { return !quotas_.contains(entry.first); }))
      co_return co_await RequestAllowance(call, request);
    // One with unlinked files is erased only after they have moved to the enclosing quota.
    has_removed_quota = std::ranges::any_of(family, [&](const auto& entry) {
      return quotas_.at(entry.first).state() == pb::Quota::REMOVING;
    });
  }
  CO_ASSIGN_OR_RETURN(auto response, co_await RefuseRequest(request, round));
  if (has_removed_quota) response.set_has_orphans(true);
  co_return response;
}

// Only a creation across shards changes the two counts at different times. Without allowances no
// further one commits, and the shards then finish the earlier ones. They later ask for new
// allowances.
Task<Result<pb::RecountFilesResponse>> QuotaAuthority::RecountFiles(
    CallContext& /*call*/, const pb::RecountFilesRequest& /*request*/) {
  pb::RecountFilesResponse response;
  if (quotas_.empty()) co_return response;
  CO_RETURN_IF_ERROR(CheckFeatureLevel(shard_.map().feature_level(), FeatureLevel::kLevel2,
                                       "counting the files of quotas again"));
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  pb::CollectUsageRequest suspension;
  *suspension.mutable_round() = StartRound();
  CO_RETURN_IF_ERROR(co_await CollectUsage(quotas_, suspension));
  pb::CollectUsageRequest collection;
  collection.set_should_apply_decisions(true);
  CO_ASSIGN_OR_RETURN(const QuotaDistribution usage, co_await CollectUsage(quotas_, collection));
  const auto corrections = usage.ListFileCountCorrections();
  if (!corrections) {
    co_return MakeError(ErrorCode::kBusy,
                        "the shards are still counting their inodes after `cluster upgrade`");
  }
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    for (const auto& [quota_id, file_count] : *corrections)
      ChargeFiles(transaction, quota_id, file_count);
    return {};
  }));
  for (const auto& [quota_id, file_count] : *corrections) {
    CO_ASSIGN_OR_RETURN(const auto path, co_await FetchPath(quota_id));
    if (!path) continue;
    pb::RecountFilesResponse::Correction& correction = *response.add_corrections();
    correction.set_path(path->empty() ? "/" : *path);
    correction.set_file_count(file_count);
  }
  co_return response;
}

// One tree at a time, because trees may be nested.
Task<> QuotaAuthority::AssignPendingTrees() {
  while (true) {
    const auto pending = std::ranges::find_if(
        quotas_, [](const auto& entry) { return entry.second.state() != pb::Quota::ACTIVE; });
    Status status;
    if (pending != quotas_.end()) {
      status = co_await AssignTree(pending->second);
    } else if (audit_ || std::ranges::any_of(quotas_, [](const auto& entry) {
                 return !entry.second.is_audited();
               })) {
      status = co_await ContinueAudit();
    } else {
      co_await quotas_changed_.Wait();
    }
    if (!status) {
      LOG(kWarning, "cannot count the tree of a quota yet: {}", status.error().message);
      co_await shard_.runtime.Sleep(kRetryDelay);
    }
  }
}

Task<Status> QuotaAuthority::ContinueAudit() {
  if (!audit_) {
    audit_.emplace(shard_, /*required_quota_id=*/0);
    audited_ids_.clear();
    for (const auto& [quota_id, quota] : quotas_) {
      if (!quota.is_audited()) audited_ids_.push_back(quota_id);
    }
  }
  if (!audit_->is_complete()) co_return co_await audit_->AuditNextPage();
  std::map<uint64_t, std::string> paths;
  for (const auto& [quota_id, link] : audit_->outside_links()) {
    if (!quotas_.contains(quota_id)) continue;
    CO_ASSIGN_OR_RETURN(paths[quota_id], co_await FetchLinkPath(link.parent(), link.name()));
    LOG(kWarning, "the quota of inode={} has a file with outside_link={:?}", quota_id,
        paths[quota_id]);
  }
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  QuotaMap quotas = quotas_;
  for (auto& [quota_id, quota] : quotas) {
    quota.set_outside_link(paths[quota_id]);
    if (std::ranges::binary_search(audited_ids_, quota_id)) quota.set_is_audited(true);
  }
  CO_RETURN_IF_ERROR(co_await StoreQuotas(std::move(quotas)));
  audit_.reset();
  co_return {};
}

Task<Status> QuotaAuthority::AssignTree(pb::Quota quota) {
  const bool is_removal = quota.state() == pb::Quota::REMOVING;
  const uint64_t new_quota_id = is_removal ? quota.parent_id() : quota.id();
  TreeAssigner assigner(shard_, is_removal ? quota.id() : quota.parent_id(), new_quota_id);
  CO_ASSIGN_OR_RETURN(const auto root, co_await FetchDirectory(shard_, quota.id()));
  // After a rollback, file_count may be wrong, and inodes outside the tree may have the quota.
  const bool should_reset_count = is_removal && shard_.map().rollback_count() > 0;
  bool is_partly_assigned = should_reset_count || (root && root->quota_id() == new_quota_id);
  bool should_audit = false;
  std::optional<uint64_t> rename_count;
  for (;; is_partly_assigned = true) {
    CO_ASSIGN_OR_RETURN(const QuotaDistribution usage, co_await CollectUsage({}));
    if (rename_count == usage.CountUnassignedRenames()) break;
    rename_count = usage.CountUnassignedRenames();
    CO_RETURN_IF_ERROR(co_await assigner.RunPass(InodeId{quota.id()}, is_partly_assigned));
    should_audit = is_partly_assigned && !is_removal;
  }
  if (should_audit) {
    // An assigned inode may have left the tree in an unassigned directory, or have lost its link in
    // the tree before this attempt.
    AssignmentAudit audit(shard_, quota.id());
    while (!audit.is_complete()) CO_RETURN_IF_ERROR(co_await audit.AuditNextPage());
    if (audit.has_moved_inodes()) co_return {};  // The next attempt finds any that has returned.
  }
  const auto is_in_tree = [&](uint64_t directory_id) -> Task<Result<bool>> {
    if (is_removal || directory_id == 0) co_return is_removal;
    CO_ASSIGN_OR_RETURN(const auto directory, co_await FetchDirectory(shard_, directory_id));
    co_return directory.has_value() && directory->quota_id() == quota.id();
  };
  CO_RETURN_IF_ERROR(co_await assigner.AssignOrphans(is_in_tree));
  // An unnamed file may have got its name between the last pass and the list of the orphans.
  CO_ASSIGN_OR_RETURN(const QuotaDistribution final_usage, co_await CollectUsage({}));
  if (rename_count != final_usage.CountUnassignedRenames()) co_return {};
  Status link_status;
  if (is_removal) {
    // A file that has lost its link in the tree, but has one outside, is found only by a scan.
    CO_ASSIGN_OR_RETURN(const int64_t file_count, co_await CollectFileCount(quota.id()));
    if (file_count != 0)
      CO_RETURN_IF_ERROR(co_await assigner.RunPass(InodeId{quota.id()}, is_partly_assigned));
    if (should_reset_count) CO_RETURN_IF_ERROR(co_await ResetFileCount(quota.id()));
  } else {
    link_status = co_await CheckLinksAreInTree(quota.id(), assigner);
    if (link_status) link_status = co_await assigner.AssignForeignFiles();
    if (!HasErrorCode(link_status, ErrorCode::kCrossDevice)) CO_RETURN_IF_ERROR(link_status);
  }

  // Until it was assigned, the directory could move, or its parent could get a quota.
  CO_ASSIGN_OR_RETURN(const auto parent_id, co_await FetchParentQuotaId(quota.id()));
  if (!is_removal) {
    CO_ASSIGN_OR_RETURN(const auto nested_ids, co_await FindNestedQuotas(quota.id()));
    CO_RETURN_IF_ERROR(co_await LinkQuota(quota.id(), parent_id, nested_ids));
  }

  const Semaphore::Permit permit = co_await mutex_.Acquire();
  QuotaMap quotas = quotas_;
  const auto current = quotas.find(quota.id());
  if (current == quotas.end() || current->second.state() != quota.state()) co_return {};
  if (parent_id) current->second.set_parent_id(*parent_id);
  current->second.set_state(pb::Quota::ACTIVE);
  if (!link_status) {
    LOG(kWarning, "removing the quota of inode={}: {}", quota.id(), link_status.error().message);
    refusal_reasons_[quota.id()] = link_status.error().message;
    current->second.set_state(pb::Quota::REMOVING);
    current->second.set_byte_limit(kNoQuotaLimit);
    current->second.set_file_limit(kNoQuotaLimit);
  } else if (is_removal && current->second.parent_id() != new_quota_id) {
    current->second.set_state(pb::Quota::REMOVING);
  } else if (is_removal) {
    EraseQuota(quotas, quota.id());
  }
  co_return co_await StoreQuotasAndResetAllowances(std::move(quotas), quota.id());
}

Task<Result<int64_t>> QuotaAuthority::CollectFileCount(uint64_t quota_id) {
  QuotaMap quotas;
  quotas[quota_id].set_id(quota_id);
  CO_ASSIGN_OR_RETURN(const QuotaDistribution usage, co_await CollectUsage(std::move(quotas)));
  co_return usage.GetTotalUsage(quota_id).file_count();
}

// Only the sum of the shards' rows has a meaning, so one local transaction corrects it.
Task<Status> QuotaAuthority::ResetFileCount(uint64_t quota_id) {
  CO_ASSIGN_OR_RETURN(const int64_t file_count, co_await CollectFileCount(quota_id));
  if (file_count == 0) co_return {};
  LOG(kWarning, "the removed quota of inode={} had an error of file_count={}", quota_id,
      file_count);
  co_return co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    ChargeFiles(transaction, quota_id, -file_count);
    return {};
  });
}

Task<Status> QuotaAuthority::LinkQuota(uint64_t quota_id, std::optional<uint64_t> parent_id,
                                       std::vector<uint64_t> nested_ids) {
  Semaphore::Permit permit = co_await mutex_.Acquire();
  if (!quotas_.contains(quota_id)) co_return {};
  QuotaMap quotas = quotas_;
  if (parent_id) quotas[quota_id].set_parent_id(*parent_id);
  for (const uint64_t nested_id : nested_ids) {
    if (quotas.contains(nested_id)) quotas[nested_id].set_parent_id(quota_id);
  }
  // The allowances and the streams' reservations are from before the tree was counted.
  CO_RETURN_IF_ERROR(co_await StoreQuotasAndResetAllowances(std::move(quotas), quota_id));
  permit.reset();
  co_return co_await CloseStreams(quota_id);
}

Task<Result<std::optional<uint64_t>>> QuotaAuthority::FetchParentQuotaId(uint64_t directory_id) {
  if (InodeId{directory_id} == kRootInodeId) co_return 0;
  // The directory can leave its parent, which can then be removed.
  for (uint64_t parent_id = 0;;) {
    CO_ASSIGN_OR_RETURN(const auto directory, co_await FetchDirectory(shard_, directory_id));
    if (!directory || directory->attributes().parent() == parent_id) co_return std::nullopt;
    parent_id = directory->attributes().parent();
    CO_ASSIGN_OR_RETURN(const auto parent, co_await FetchDirectory(shard_, parent_id));
    if (parent) co_return parent->quota_id();
  }
}

Task<Result<std::vector<uint64_t>>> QuotaAuthority::FindNestedQuotas(uint64_t quota_id) {
  const QuotaMap quotas = quotas_;
  std::vector<uint64_t> nested_ids;
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
      quotas, kFetchConcurrency, [&](const auto& entry) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(const auto parent_id, co_await FetchParentQuotaId(entry.first));
        if (parent_id == quota_id) nested_ids.push_back(entry.first);
        co_return {};
      }));
  co_return nested_ids;
}

Task<Status> QuotaAuthority::CheckLinksAreInTree(uint64_t quota_id, const TreeAssigner& assigner) {
  co_return co_await ForEachConcurrently(
      assigner.link_names(), kFetchConcurrency, [&](const auto& link) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(const auto directory, co_await FetchDirectory(shard_, link.first));
        if (!directory || directory->quota_id() == quota_id) co_return {};
        CO_ASSIGN_OR_RETURN(const auto path, co_await FetchLinkPath(link.first, link.second));
        co_return MakeError(
            ErrorCode::kCrossDevice,
            "{:?} would not be under this quota, but another hard link of that file "
            "would; delete one of them, or replace it with a copy",
            path);
      });
}

Task<Result<std::string>> QuotaAuthority::FetchLinkPath(uint64_t directory_id, std::string name) {
  CO_ASSIGN_OR_RETURN(const auto path, co_await FetchPath(directory_id));
  co_return path.value_or("") + "/" + name;
}

Task<Status> QuotaAuthority::DeleteStaleQuotas(QuotaMap quotas) {
  co_return co_await ForEachConcurrently(
      quotas, kFetchConcurrency, [this](const auto& entry) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(const auto directory, co_await FetchDirectory(shard_, entry.first));
        if (directory) co_return {};
        const Semaphore::Permit permit = co_await mutex_.Acquire();
        if (!quotas_.contains(entry.first)) co_return {};
        CO_ASSIGN_OR_RETURN(const QuotaDistribution usage,
                            co_await CollectUsage(SelectQuotaFamily(quotas_, entry.first)));
        QuotaMap remaining = quotas_;
        if (usage.GetTotalUsage(entry.first).orphan_count() > 0 ||
            remaining.at(entry.first).state() != pb::Quota::ACTIVE) {
          remaining.at(entry.first).set_state(pb::Quota::REMOVING);
        } else {
          EraseQuota(remaining, entry.first);
        }
        co_return co_await StoreQuotas(std::move(remaining));
      });
}

Task<Result<std::optional<std::string>>> QuotaAuthority::FetchPath(uint64_t directory_id) {
  std::string path;
  // The length bounds a walk that concurrent renames lead in a circle.
  for (uint64_t inode = directory_id;
       InodeId{inode} != kRootInodeId && path.size() <= kMaxPathLength;) {
    CO_ASSIGN_OR_RETURN(const auto directory, co_await FetchDirectory(shard_, inode));
    if (!directory && path.empty()) co_return std::nullopt;
    if (!directory) break;
    // Shortly after an upgrade, an inode may not record its name yet.
    path.insert(0, "/" + (directory->has_link() ? directory->link().name()
                                                : fmt::format("<inode {}>", inode)));
    inode = directory->attributes().parent();
  }
  co_return path;
}

}  // namespace epochfs
