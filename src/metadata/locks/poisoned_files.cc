#include "metadata/locks/poisoned_files.h"

#include "runtime/for_each.h"

namespace epochfs {
namespace {

constexpr Duration kCheckTimeout = 2s;  // The check is then repeated.
constexpr Duration kUnknownUserPollInterval = 100ms;
constexpr size_t kPoisonConcurrency = 256;

std::unexpected<Error> MakePoisonError(const pb::StoredInode& inode, std::string_view user) {
  return MakeError(ErrorCode::kIo,
                   "inode={} may have lost the stores of an evicted lock holder, and is unusable "
                   "until {} has closed it",
                   inode.attributes().inode(), user);
}

}  // namespace

Status CheckNotPoisoned(const pb::StoredInode& inode) {
  if (inode.is_poisoned()) return MakePoisonError(inode, "every process");
  return {};
}

Task<Status> PoisonedFiles::PoisonFiles(Session& session) {
  if (shard_.feature_level() < FeatureLevel::kLevel2) co_return {};
  std::vector<InodeId> inode_ids;
  for (const HeldGrant* grant : session.grants.ListWriteGrants()) {
    if (grant->is_page_stream && session.locked_inodes.contains(grant->key->inode_id))
      inode_ids.push_back(grant->key->inode_id);
  }
  co_return co_await ForEachConcurrently(
      inode_ids, kPoisonConcurrency, [&](InodeId inode_id) -> Task<Status> {
        co_return co_await shard_.store.Execute([&](Transaction& transaction) {
          return PoisonIfLocked(transaction, session.instance_id(), inode_id);
        });
      });
}

Status PoisonedFiles::AdmitOpen(Transaction& transaction, CloseChecks& checks,
                                pb::StoredInode& inode) {
  if (!inode.is_poisoned()) return {};
  const InodeId inode_id{inode.attributes().inode()};
  // A reclaimed lock has no open file, but shows the next opener that another user is alive.
  ASSIGN_OR_RETURN(const pb::StoredLocks locks, LockTable::GetLocks(transaction, inode_id));
  absl::btree_set<InstanceId> user_ids;
  for (const HeldLock& held : locks.locks()) user_ids.insert(InstanceId{held.instance_id()});
  if (const auto* holders = capabilities_.FindHolders({pb::CAPABILITY_OPEN, inode_id})) {
    for (const auto& [instance_id, grant] : *holders) user_ids.insert(instance_id);
  }
  if (!user_ids.empty()) {
    const InstanceId user_id = *user_ids.begin();
    if (checks.HasAnswered(user_id))
      return MakePoisonError(inode, fmt::format("every process on client {}", user_id));
    return transaction.RetryAfter(
        checks.QueryHolder(user_id, inode_id, shard_.runtime.GetDeadline(kCheckTimeout)));
  }
  if (capabilities_.IsInUse(inode_id)) {  // A client has yet to reconnect or to be evicted.
    return transaction.RetryAfter([](Runtime& runtime) -> Task<> {
      co_await runtime.Sleep(kUnknownUserPollInterval);
    }(shard_.runtime));
  }
  inode.set_is_poisoned(false);
  InodeTable::StoreSameVersion(transaction, inode);
  return locks_.DeleteExpiredLocks(transaction, inode_id);
}

Status PoisonedFiles::PoisonIfLocked(Transaction& transaction, InstanceId instance_id,
                                     InodeId inode_id) {
  ASSIGN_OR_RETURN(const pb::StoredLocks locks, LockTable::GetLocks(transaction, inode_id));
  if (std::ranges::none_of(locks.locks(), [&](const HeldLock& held) {
        return InstanceId{held.instance_id()} == instance_id &&
               held.lock().type() == pb::FileLock::EXCLUSIVE;
      })) {
    return {};
  }
  ASSIGN_OR_RETURN(pb::StoredInode inode, inodes_.Load(transaction, inode_id, LockMode::kNone));
  inode.set_is_poisoned(true);
  InodeTable::StoreSameVersion(transaction, inode);
  transaction.OnCommit([this, instance_id, inode_id] {
    shard_.runtime.ReachTracePoint("eviction.file_poisoned");
    LOG(kWarning,
        "instance_id={} was evicted with a lock and writable pages of inode={}; the file gives EIO "
        "until every process has closed it",
        instance_id, inode_id);
  });
  return {};
}

}  // namespace epochfs
