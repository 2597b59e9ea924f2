#include "metadata/files/orphan_table.h"

#include <sys/stat.h>

#include "base/metrics.h"
#include "metadata/files/content_editor.h"
#include "runtime/for_each.h"
#include "shard/keys.h"

namespace epochfs {
namespace {

// The keys are inode ids, and the values are empty.
constexpr Partition kOrphanPartition{Table::kOrphan};
constexpr size_t kDeletionConcurrency = 256;
constexpr Duration kRefusalRetryDelay = 5s;

const Counter kOrphanCount("epochfs_metadata_orphaned_files_total",
                           "Files that were in use when their last link was removed.");

}  // namespace

OrphanTable::OrphanTable(const ShardContext& shard, InodeTable& inodes,
                         CapabilityTable& capabilities, DeletionQueue& deletions)
    : shard_(shard), inodes_(inodes), capabilities_(capabilities), deletions_(deletions) {
  capabilities.SetUseObserver([this](InodeId inode_id) { ScheduleCheck(inode_id); });
}

Task<Status> OrphanTable::LoadOrphans() {
  return ScanPartition(shard_.store, kOrphanPartition,
                       [this](std::string_view key, std::string_view) {
                         AddOrphan(InodeId{DecodeKey(key)});
                         return Status{};
                       });
}

Status OrphanTable::HandleLastUnlink(Transaction& transaction, pb::StoredInode& inode) {
  const InodeId inode_id{inode.attributes().inode()};
  if (!capabilities_.IsInUse(inode_id)) {
    inode.mutable_attributes()->set_version(inode.attributes().version() + 1);
    return DeleteInode(transaction, inode);
  }
  InodeTable::Store(transaction, inode);
  transaction.OnCommit([this, inode_id] {
    shard_.runtime.ReachTracePoint("file.orphaned");
    kOrphanCount.Increment();
    // The requester's exempt grant would keep the file for as long as it is cached, open or not.
    RevokeReaders(inode_id);
  });
  StoreOrphan(transaction, inode_id);
  return {};
}

void OrphanTable::StoreOrphan(Transaction& transaction, InodeId inode_id) {
  transaction.Put(kOrphanPartition, EncodeKey(inode_id), "");
  transaction.OnCommit([this, inode_id] { AddOrphan(inode_id); });
}

void OrphanTable::EraseOrphan(Transaction& transaction, InodeId inode_id) {
  transaction.Delete(kOrphanPartition, EncodeKey(inode_id));
  transaction.OnCommit([this, inode_id] {
    orphan_ids_.erase(inode_id);
    deferred_ids_.erase(inode_id);
  });
}

bool OrphanTable::HasDeferredDeletion() {
  return std::ranges::any_of(
      deferred_ids_, [this](InodeId inode_id) { return !capabilities_.HasKnownUse(inode_id); });
}

void OrphanTable::AddOrphan(InodeId inode_id) {
  orphan_ids_.insert(inode_id);
  ScheduleCheck(inode_id);
}

void OrphanTable::RevokeReaders(InodeId inode_id) {
  if (auto* readers = capabilities_.FindHolders({pb::CAPABILITY_READ, inode_id})) {
    for (auto& [instance_id, grant] : *readers) CapabilityTable::RevokeGrant(grant);
  }
}

void OrphanTable::ScheduleCheck(InodeId inode_id) {
  if (!orphan_ids_.contains(inode_id)) return;
  unchecked_ids_.insert(inode_id);
  check_scheduled_.NotifyAll();
}

Task<> OrphanTable::ScheduleDeferredChecks() {
  while (true) {
    while (deferred_ids_.empty()) co_await check_deferred_.Wait();
    co_await capabilities_.WaitUntilOpenFilesAreKnown();
    for (const InodeId inode_id : std::exchange(deferred_ids_, {})) ScheduleCheck(inode_id);
  }
}

Task<> OrphanTable::Run() {
  const auto check_later = [this](InodeId inode_id) -> Task<> {
    co_await shard_.runtime.Sleep(kRefusalRetryDelay);
    ScheduleCheck(inode_id);
  };
  TaskScope deferred_checks;
  deferred_checks.Spawn(ScheduleDeferredChecks());
  while (true) {
    while (unchecked_ids_.empty()) co_await check_scheduled_.Wait();
    const absl::btree_set<InodeId> inode_ids = std::exchange(unchecked_ids_, {});
    std::ignore = co_await ForEachConcurrently(
        inode_ids, kDeletionConcurrency, [&](InodeId inode_id) -> Task<Status> {
          const Status status = co_await DeleteIfUnused(inode_id);
          if (HasErrorCode(status, ErrorCode::kNoSpace)) {
            deferred_checks.Spawn(check_later(inode_id));
          } else if (!status) {
            LOG(kError, "cannot delete inode={}: {}", inode_id, status.error().message);
          }
          co_return Status{};
        });
  }
}

Task<Status> OrphanTable::DeleteIfUnused(InodeId inode_id) {
  co_return co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    if (capabilities_.MayHaveUnknownOpener(inode_id)) {
      deferred_ids_.insert(inode_id);
      check_deferred_.NotifyAll();
    }
    if (!orphan_ids_.contains(inode_id)) return {};
    // A client never releases a grant whose response it has lost. One that has the file open
    // answers the revocation with CAPABILITY_OPEN, so this does not repeat.
    if (capabilities_.FindHolders({pb::CAPABILITY_OPEN, inode_id}) == nullptr &&
        capabilities_.FindHolders(MakeStreamKey(inode_id)) == nullptr) {
      RevokeReaders(inode_id);
    }
    if (capabilities_.IsInUse(inode_id)) return {};
    ASSIGN_OR_RETURN(pb::StoredInode inode, inodes_.Load(transaction, inode_id));
    EraseOrphan(transaction, inode_id);
    transaction.DeclareDataRemoval();  // Its undo rows need admission.
    return DeleteInode(transaction, inode);
  });
}

Status OrphanTable::DeleteInode(Transaction& transaction, pb::StoredInode& inode) {
  if (S_ISREG(inode.attributes().mode())) {
    // The response and the feed record report the last size.
    const pb::Attributes attributes = inode.attributes();
    ContentEditor editor(transaction, deletions_, inode);
    RETURN_IF_ERROR(editor.SetSize(0));
    editor.FlushChanges();
    *inode.mutable_attributes() = attributes;
  }
  return InodeTable::Delete(transaction, inode);
}

}  // namespace epochfs
