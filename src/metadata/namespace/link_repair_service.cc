#include "metadata/namespace/link_repair_service.h"

#include <absl/container/flat_hash_set.h>
#include <sys/stat.h>

#include <algorithm>
#include <set>

#include "metadata/namespace/partition_repair.h"
#include "metadata/tables/link_table.h"
#include "protocol/directory_partition.h"
#include "protocol/inspection_methods.h"
#include "protocol/limits.h"

namespace epochfs {
namespace {

// A plan reads every name, and runs again after each fetch from another shard.
constexpr size_t kMaxNameCount = 1024;

using Name = std::pair<uint64_t, std::string>;  // The directory, and the name in it.

Name GetName(const pb::Link& link) { return {link.parent(), link.name()}; }

void FillLink(const Name& name, pb::Link& link) {
  link.set_parent(name.first);
  link.set_name(name.second);
}

std::string FormatName(const Name& name) {
  return fmt::format("name={:?} in directory={}", name.second, name.first);
}

// Returns the partition of name.first that holds the name, or nullopt if that is lost.
Result<std::optional<pb::StoredInode>> FindPartition(OperationPlan& plan, const Name& name) {
  for (InodeId partition_id{name.first}; partition_id != InodeId{};) {
    ASSIGN_OR_RETURN(auto partition, plan.FindInode(partition_id));
    if (!partition) break;
    partition_id = FindReceivingPartition(partition->splits(), name.second);
    if (partition_id == InodeId{}) return partition;
  }
  return std::nullopt;
}

// Returns whether the parents from `directory` on lead to `inode_id`.
Result<bool> IsInSubtree(OperationPlan& plan, InodeId directory, InodeId inode_id) {
  absl::flat_hash_set<InodeId> visited;
  while (directory != inode_id) {
    if (directory == kRootInodeId || !visited.insert(directory).second) return false;
    ASSIGN_OR_RETURN(const auto inode, plan.FindInode(directory));
    if (!inode) return false;
    directory = InodeId{inode->attributes().parent()};
  }
  return true;
}

// A name is valid if it refers to `inode`, and does not make a directory its own ancestor.
Result<bool> IsValidName(OperationPlan& plan, const Name& name, const pb::Attributes& inode) {
  ASSIGN_OR_RETURN(const auto partition, FindPartition(plan, name));
  if (!partition) return false;
  ASSIGN_OR_RETURN(const pb::EntryTarget target, plan.ReadEntry(*partition, name.second));
  if (target.inode() != inode.inode()) return false;
  if (!S_ISDIR(inode.mode())) return true;
  ASSIGN_OR_RETURN(const bool is_cycle,
                   IsInSubtree(plan, InodeId{name.first}, InodeId{inode.inode()}));
  return !is_cycle;
}

// Adds an entry for `inode` to `directory`, and returns its name.
Result<Name> PlanRecoveryEntry(OperationPlan& plan, const pb::StoredInode& inode,
                               uint64_t directory) {
  const pb::Attributes& attributes = inode.attributes();
  const InodeId inode_id{attributes.inode()};
  Name name{directory, fmt::format("{}-{}", attributes.inode(), inode.link().name())};
  if (!ValidateName(name.second)) name.second = std::to_string(attributes.inode());
  ASSIGN_OR_RETURN(const auto partition, FindPartition(plan, name));
  ASSIGN_OR_RETURN(const bool is_cycle, IsInSubtree(plan, InodeId{directory}, inode_id));
  if (!partition || !S_ISDIR(partition->attributes().mode()) || is_cycle) {
    return MakeError(ErrorCode::kInvalidArgument, "recovery_directory={} cannot hold inode={}",
                     directory, inode_id);
  }
  ASSIGN_OR_RETURN(pb::EntryTarget target, plan.ReadEntry(*partition, name.second));
  if (target.inode() != 0)
    return MakeError(ErrorCode::kAlreadyExists, "{} already exists", FormatName(name));
  target.set_inode(attributes.inode());
  target.set_file_type(attributes.mode() & S_IFMT);
  const InodeId partition_id{partition->attributes().inode()};
  plan.ChangeEntry(partition_id, name.second, target);
  if (GetShard(partition_id) == GetShard(inode_id)) {  // Otherwise a participant reports the entry.
    plan.record().set_type(pb::FeedRecord::ENTRY_ADD);
    plan.record().set_parent(directory);
    plan.record().set_name(name.second);
  }
  return name;
}

// Returns the first of `names` that `excluded_names` lacks.
std::optional<Name> FindOtherName(const std::set<Name>& names,
                                  const std::set<Name>& excluded_names) {
  const auto found =
      std::ranges::find_if(names, [&](const Name& name) { return !excluded_names.contains(name); });
  return found == names.end() ? std::nullopt : std::optional(*found);
}

// Returns the valid ones of `recorded_names` and the request's names, but only one for a directory.
Result<std::set<Name>> ListValidNames(OperationPlan& plan, const pb::RepairLinksRequest& request,
                                      const std::set<Name>& recorded_names,
                                      const pb::Attributes& inode) {
  std::set<Name> names = recorded_names;
  for (const pb::Link& link : request.links()) names.insert(GetName(link));
  if (names.size() > kMaxNameCount) {
    return MakeError(ErrorCode::kTooLarge, "name_count={} exceeds {}", names.size(), kMaxNameCount);
  }
  std::set<Name> valid_names;
  for (const Name& name : names) {
    ASSIGN_OR_RETURN(const bool is_valid, IsValidName(plan, name, inode));
    if (!is_valid) continue;
    if (S_ISDIR(inode.mode()) && recorded_names.contains(name)) return std::set{name};
    if (!S_ISDIR(inode.mode()) || valid_names.empty()) valid_names.insert(name);
  }
  return valid_names;
}

// Corrects the link count or parent, and at most one added and one removed name.
Result<std::string> PlanInodeRepair(OperationPlan& plan, const pb::RepairLinksRequest& request) {
  const InodeId inode_id{request.inode()};
  ASSIGN_OR_RETURN(const auto inode, plan.FindInode(inode_id));
  if (!inode && request.split_directory() != 0) return PlanPartitionRestoration(plan, request);
  if (!inode || inode_id == kRootInodeId) return "";
  if (inode->has_partition()) return PlanPartitionRemoval(plan, *inode);
  const pb::Attributes& attributes = inode->attributes();
  const bool is_directory = S_ISDIR(attributes.mode());
  if (!is_directory && attributes.link_count() == 0) return "";

  ASSIGN_OR_RETURN(const auto links, ListFileLinks(plan.transaction(), *inode));
  std::set<Name> recorded_names;
  for (const pb::Link& link : links) recorded_names.insert(GetName(link));
  ASSIGN_OR_RETURN(auto names, ListValidNames(plan, request, recorded_names, attributes));
  if (names == recorded_names && !names.empty() &&
      (is_directory ? names.begin()->first == attributes.parent()
                    : names.size() == attributes.link_count()))
    return "";

  plan.record().set_type(pb::FeedRecord::INODE_UPDATE);
  plan.record().set_inode(request.inode());
  const bool is_unreachable = names.empty();
  if (is_unreachable) {
    ASSIGN_OR_RETURN(Name name, PlanRecoveryEntry(plan, *inode, request.recovery_directory()));
    names.insert(std::move(name));
  }
  const Name& first_name = *names.begin();
  FillLink(first_name, *plan.record().mutable_link());
  pb::InodeStep& step =
      is_directory ? plan.ChangeInode(inode_id, /*link_delta=*/0, InodeId{first_name.first})
                   : plan.ChangeInode(inode_id, static_cast<int32_t>(names.size()) -
                                                    static_cast<int32_t>(attributes.link_count()));
  if (is_directory) {
    *step.mutable_removed_link() = inode->link();
    *step.mutable_added_link() = plan.record().link();
  } else {
    if (const auto name = FindOtherName(recorded_names, names))
      FillLink(*name, *step.mutable_removed_link());
    if (const auto name = FindOtherName(names, recorded_names))
      FillLink(*name, *step.mutable_added_link());
  }
  if (is_unreachable) return fmt::format("Recovered inode={} as {:?}", inode_id, first_name.second);
  return fmt::format("Corrected inode={} to name_count={}, including {}", inode_id, names.size(),
                     FormatName(first_name));
}

// Returns whether an entry for `inode_id` with `name` can be removed without a change of the inode.
Result<bool> IsRedundantName(OperationPlan& plan, const Name& name, InodeId inode_id) {
  ASSIGN_OR_RETURN(const auto inode, plan.FindInode(inode_id));
  if (!inode) return true;
  if (!S_ISDIR(inode->attributes().mode())) return inode->attributes().link_count() == 0;
  const Name own_name = GetName(inode->link());
  if (own_name == name || own_name.first != inode->attributes().parent()) return false;
  return IsValidName(plan, own_name, inode->attributes());
}

Result<std::string> PlanNameRemoval(OperationPlan& plan, const pb::RepairLinksRequest& request,
                                    pb::RepairLinksResponse& response) {
  const InodeId partition_id{request.links(0).parent()};
  ASSIGN_OR_RETURN(const auto partition, plan.FindInode(partition_id));
  if (!partition) return "";
  const Name name{ToInteger(GetDirectoryId(partition->attributes())), request.links(0).name()};
  response.set_partition(ToInteger(FindReceivingPartition(partition->splits(), name.second)));
  if (response.partition() != 0) return "";
  ASSIGN_OR_RETURN(const pb::EntryTarget target, plan.ReadEntry(*partition, name.second));
  if (target.inode() == 0 || target.inode() != request.inode()) return "";
  ASSIGN_OR_RETURN(const bool is_redundant, IsRedundantName(plan, name, InodeId{target.inode()}));
  if (!is_redundant) return "";
  plan.ChangeEntry(partition_id, name.second, {});
  pb::FeedRecord& record = plan.record();
  record.set_type(S_ISDIR(target.file_type()) ? pb::FeedRecord::RMDIR : pb::FeedRecord::UNLINK);
  record.set_inode(target.inode());
  record.set_parent(name.first);
  record.set_name(name.second);
  return fmt::format("Removed {} for inode={}", FormatName(name), target.inode());
}

Status CheckShard(const ShardContext& context, uint64_t inode) {
  if (GetShard(InodeId{inode}) == context.shard_id) return {};
  return MakeError(ErrorCode::kInvalidArgument, "inode={} is not on shard={}", inode,
                   context.shard_id);
}

}  // namespace

void LinkRepairService::RegisterMethods(const ShardRoutes<LinkRepairService>& routes) {
  routes.Add(kRepairInode, &LinkRepairService::RepairInode);
  routes.Add(kRemoveInvalidName, &LinkRepairService::RemoveInvalidName);
}

Task<Result<pb::RepairLinksResponse>> LinkRepairService::RepairInode(
    CallContext& /*call*/, pb::RepairLinksRequest& request) {
  CO_RETURN_IF_ERROR(CheckShard(context_, request.inode()));
  const auto planner = [&](OperationPlan& plan) { return PlanInodeRepair(plan, request); };
  pb::RepairLinksResponse response;
  // Each change leaves fewer differences between the recorded and the valid names.
  for (int commit_count = 0; commit_count == response.changes_size(); ++commit_count)
    CO_RETURN_IF_ERROR(co_await CommitPlan(planner, response));
  co_return response;
}

Task<Result<pb::RepairLinksResponse>> LinkRepairService::RemoveInvalidName(
    CallContext& /*call*/, pb::RepairLinksRequest& request) {
  if (request.links_size() != 1) {
    co_return MakeError(ErrorCode::kInvalidArgument, "link_count={}; expected 1",
                        request.links_size());
  }
  CO_RETURN_IF_ERROR(CheckShard(context_, request.links(0).parent()));
  pb::RepairLinksResponse response;
  const auto planner = [&](OperationPlan& plan) {
    return PlanNameRemoval(plan, request, response);
  };
  CO_RETURN_IF_ERROR(co_await CommitPlan(planner, response));
  co_return response;
}

Task<Status> LinkRepairService::CommitPlan(
    absl::FunctionRef<Result<std::string>(OperationPlan&)> planner,
    pb::RepairLinksResponse& response) {
  Coordinator coordinator(context_, inodes_, steps_, decisions_);
  RevocationSet revocations(capabilities_);
  std::string change;
  const auto plan_change = [&](OperationPlan& plan) -> Status {
    ASSIGN_OR_RETURN(change, planner(plan));
    return {};
  };
  CO_RETURN_IF_ERROR(co_await context_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(auto record, coordinator.ApplyPlan(transaction, revocations, plan_change));
    if (record.type() == pb::FeedRecord::TYPE_UNSPECIFIED) return {};
    return transaction.AddFeedRecord(std::move(record));
  }));
  if (!change.empty()) response.add_changes(std::move(change));
  co_return {};
}

}  // namespace epochfs
