#include "metadata/namespace/partition_repair.h"

#include "metadata/namespace/directory_splitter.h"
#include "metadata/tables/directory_table.h"

namespace epochfs {
namespace {

constexpr size_t kEntryBatchSize = 1024;

// Returns the partition of `directory` that refers to `partition_id`, without any later split.
Result<std::optional<pb::StoredInode>> FindSplitSource(OperationPlan& plan, uint64_t directory,
                                                       uint64_t partition_id) {
  for (std::vector<uint64_t> unvisited_ids = {directory}; !unvisited_ids.empty();) {
    ASSIGN_OR_RETURN(auto source, plan.FindInode(InodeId{unvisited_ids.back()}));
    unvisited_ids.pop_back();
    for (int index = 0; source && index < source->splits_size(); ++index) {
      unvisited_ids.push_back(source->splits(index).partition());
      if (unvisited_ids.back() != partition_id) continue;
      source->mutable_splits()->DeleteSubrange(index + 1, source->splits_size() - index - 1);
      return source;
    }
  }
  return std::nullopt;
}

}  // namespace

Result<std::string> PlanPartitionRestoration(OperationPlan& plan,
                                             const pb::RepairLinksRequest& request) {
  ASSIGN_OR_RETURN(auto source, FindSplitSource(plan, request.split_directory(), request.inode()));
  if (!source) return "";
  const pb::DirectorySplit split = *source->splits().rbegin();
  if (split.moved_cookie() != kMaxCookie) {
    return MakeError(ErrorCode::kInvalidArgument, "entries are still moving to partition={}",
                     request.inode());
  }
  source->mutable_splits()->RemoveLast();
  pb::StoredInode& partition = *plan.local_steps().mutable_new_inode();
  partition = MakePartition(*source, split.min_key());
  partition.mutable_attributes()->set_inode(request.inode());
  partition.mutable_attributes()->set_subdirectory_delta(request.subdirectory_delta());
  partition.mutable_partition()->set_received_cookie(kMaxCookie);
  partition.mutable_partition()->set_received_entry_count(split.moved_entry_count());
  plan.record().set_type(pb::FeedRecord::INODE_UPDATE);
  plan.record().set_inode(request.inode());
  return fmt::format("Created the missing partition={} of directory={}", request.inode(),
                     request.split_directory());
}

Result<std::string> PlanPartitionRemoval(OperationPlan& plan, pb::StoredInode partition) {
  const InodeId partition_id{partition.attributes().inode()};
  ASSIGN_OR_RETURN(const auto source,
                   FindSplitSource(plan, partition.attributes().parent(), ToInteger(partition_id)));
  if (source) return "";
  std::vector<std::string> names;
  ASSIGN_OR_RETURN(const bool is_end,
                   ScanEntries(plan.transaction(), partition_id, /*cookie=*/0, kEntryBatchSize,
                               [&](const EntryView& entry) { names.emplace_back(entry.name); }));
  for (const std::string& name : names) StoreEntry(plan.transaction(), partition_id, name, {});
  partition.set_entry_count(partition.entry_count() - names.size());
  InodeTable::StoreSameVersion(plan.transaction(), partition);
  plan.ChangeInode(partition_id, /*link_delta=*/is_end ? -1 : 0);
  plan.record().set_type(pb::FeedRecord::INODE_UPDATE);
  plan.record().set_inode(ToInteger(partition_id));
  return fmt::format("Deleted {} entries of the unreachable partition={}", names.size(),
                     partition_id);
}

}  // namespace epochfs
