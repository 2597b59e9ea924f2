#include "metadata/paths/link_backfill.h"

#include <sys/stat.h>

#include "base/log.h"
#include "metadata/tables/directory_table.h"
#include "metadata/tables/link_table.h"
#include "metadata/transactions/coordinator.h"
#include "runtime/for_each.h"
#include "shard/keys.h"

namespace epochfs {
namespace {

constexpr Partition kProgress{Table::kLinkState, 1};  // Its one value is the next directory.
constexpr uint64_t kComplete = UINT64_MAX;
constexpr size_t kDirectoryBatchSize = 64;
constexpr size_t kPageSize = 64;
constexpr Duration kRetryDelay = 30s;

// Plans no change if the entry is gone, or if its inode has no other name and records this one.
Status PlanLinkRestoration(OperationPlan& plan, InodeId directory_id, const std::string& name) {
  ASSIGN_OR_RETURN(const pb::StoredInode directory, plan.ReadInode(directory_id));
  ASSIGN_OR_RETURN(const pb::EntryTarget target, plan.ReadEntry(directory, name));
  if (target.inode() == 0 || directory.has_partition()) return {};
  ASSIGN_OR_RETURN(const pb::StoredInode inode, plan.ReadInode(InodeId{target.inode()}));
  if (inode.has_link() && (inode.attributes().link_count() == 1 || S_ISDIR(target.file_type()))) {
    return {};
  }
  pb::InodeStep& step = plan.ChangeInode(InodeId{target.inode()}, /*link_delta=*/0);
  step.set_is_change(false);
  step.mutable_added_link()->set_parent(ToInteger(directory_id));
  step.mutable_added_link()->set_name(name);
  plan.record().set_type(pb::FeedRecord::LINK);
  return {};
}

}  // namespace

Task<> LinkBackfill::RunUntilComplete() {
  while (true) {
    const Status status = co_await VisitDirectories();
    if (status) break;
    LOG(kWarning, "shard={} pauses recording the names of its inodes: {}", context_.shard_id,
        status.error().message);
    co_await context_.runtime.Sleep(kRetryDelay);
  }
  inodes_.link_state().is_backfilled = true;
}

Task<Status> LinkBackfill::VisitDirectories() {
  uint64_t next_directory = 0;
  CO_RETURN_IF_ERROR(co_await context_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(const auto value, transaction.Get(kProgress, ""));
    if (value) next_directory = DecodeKey(*value);
    return {};
  }));
  if (next_directory == kComplete) co_return {};
  while (next_directory != kComplete) {
    CO_ASSIGN_OR_RETURN(const std::vector<uint64_t> directories,
                        co_await context_.store.ListOwners(Table::kDirectoryEntry, next_directory,
                                                           kDirectoryBatchSize));
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
        directories, kDirectoryBatchSize,
        [&](uint64_t directory) { return VisitDirectory(InodeId{directory}); }));
    next_directory = directories.empty() ? kComplete : directories.back() + 1;
    CO_RETURN_IF_ERROR(co_await context_.store.Execute([&](Transaction& transaction) -> Status {
      transaction.Put(kProgress, "", EncodeKey(next_directory));
      return {};
    }));
  }
  LOG(kInfo, "shard={} has recorded the name of every entry", context_.shard_id);
  co_return {};
}

Task<Status> LinkBackfill::VisitDirectory(InodeId directory) {
  uint64_t cookie = 0;
  for (bool is_end = false; !is_end;) {
    std::vector<std::string> names;
    CO_RETURN_IF_ERROR(co_await context_.store.Execute([&](Transaction& transaction) -> Status {
      names.clear();
      ASSIGN_OR_RETURN(
          is_end, ScanEntries(transaction, directory, cookie, kPageSize,
                              [&](const EntryView& entry) { names.emplace_back(entry.name); }));
      return {};
    }));
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
        names, kPageSize, [&](const std::string& name) { return VisitEntry(directory, name); }));
    if (!is_end) cookie = ComputeCookie(names.back());
  }
  co_return {};
}

Task<Status> LinkBackfill::VisitEntry(InodeId directory, const std::string& name) {
  const Semaphore::Permit permit = co_await entry_permits_.Acquire();
  Coordinator coordinator(context_, inodes_, steps_, decisions_);
  RevocationSet revocations(capabilities_);
  pb::ShardSteps local_steps;
  const auto planner = [&](OperationPlan& plan) {
    Status status = PlanLinkRestoration(plan, directory, name);
    local_steps = plan.local_steps();
    return status;
  };
  const Status status = co_await context_.store.Execute([&](Transaction& transaction) -> Status {
    RETURN_IF_ERROR(transaction.ReserveSpace());
    RETURN_IF_ERROR(coordinator.ApplyPlan(transaction, revocations, planner));
    return RestoreLinks(transaction, inodes_, local_steps);
  });
  co_return HasErrorCode(status, ErrorCode::kNotFound) ? Status() : status;
}

}  // namespace epochfs
