#include "metadata/tables/inode_table.h"

#include <sys/stat.h>

#include <vector>

#include "metadata/tables/inode_count.h"
#include "metadata/tables/usage_table.h"
#include "metadata/tables/user_usage.h"
#include "metadata/tables/xattr_charges.h"
#include "protocol/directory_cookie.h"
#include "protocol/directory_partition.h"
#include "shard/keys.h"

namespace epochfs {
namespace {

Partition GetInodePartition(uint64_t inode) { return {Table::kInode, inode}; }

void WriteRow(Transaction& transaction, const pb::StoredInode& inode, InodeChange change) {
  ChargeOwner(transaction, inode.attributes(), change);
  MoveXattrCharge(transaction, inode);
  PutMessage(transaction, GetInodePartition(inode.attributes().inode()), "", inode);
}

}  // namespace

Result<pb::StoredInode> InodeTable::Load(Transaction& transaction, InodeId inode_id,
                                         LockMode mode) {
  ASSIGN_OR_RETURN(auto inode, Find(transaction, inode_id, mode));
  if (!inode) return MakeError(ErrorCode::kStale, "inode={} does not exist", inode_id);
  return *std::move(inode);
}

Result<std::optional<pb::StoredInode>> InodeTable::Find(Transaction& transaction, InodeId inode_id,
                                                        LockMode mode) {
  RETURN_IF_ERROR(locks_.CheckAvailable(transaction, {.inode_id = inode_id, .mode = mode}));
  return GetMessage<pb::StoredInode>(transaction, GetInodePartition(ToInteger(inode_id)), "");
}

Result<std::optional<pb::StoredInode>> InodeTable::PeekDirectory(Transaction& transaction,
                                                                 InodeId inode_id) {
  RETURN_IF_ERROR(
      locks_.CheckAvailable(transaction, {.inode_id = inode_id, .mode = LockMode::kShared}));
  ASSIGN_OR_RETURN(const auto value, transaction.Peek(GetInodePartition(ToInteger(inode_id)), ""));
  if (!value) return std::nullopt;
  pb::StoredInode inode;
  RETURN_IF_ERROR(ParseValue(*value, inode));
  if (!S_ISDIR(inode.attributes().mode())) return std::nullopt;
  return inode;
}

Status InodeTable::CheckHoldsName(Transaction& transaction, const pb::StoredInode& directory,
                                  std::string_view name) {
  if (FindReceivingPartition(directory.splits(), name) != InodeId{}) {
    return MakeError(ErrorCode::kMoved, "name={:?} has left partition={}", name,
                     directory.attributes().inode());
  }
  if (!directory.has_partition()) return {};
  if (!IsInKeyRange(directory.partition(), ComputeRoutingKey(name))) {
    return MakeError(ErrorCode::kInvalidArgument, "name={:?} does not belong in partition={}", name,
                     directory.attributes().inode());
  }
  return CheckReceived(transaction, directory, ComputeCookie(name));
}

Status InodeTable::CheckReceived(Transaction& transaction, const pb::StoredInode& directory,
                                 uint64_t cookie) {
  if (!directory.has_partition() ||
      std::min(cookie, kMaxCookie) <= directory.partition().received_cookie()) {
    return {};
  }
  return transaction.RetryAfter(WaitForBatch(received_batch_count_ + 1));
}

void InodeTable::NotifyEntriesReceived() {
  ++received_batch_count_;
  entries_received_.NotifyAll();
}

Task<> InodeTable::WaitForBatch(uint64_t batch_count) {
  while (received_batch_count_ < batch_count) co_await entries_received_.Wait();
}

InodeId InodeTable::AllocateId(Transaction& transaction, ShardId shard_id, uint32_t mode) {
  const InodeId inode_id = MakeInodeId(shard_id, transaction.AllocateId());
  const uint64_t owner = ToInteger(inode_id);
  if (S_ISDIR(mode)) transaction.DeclareNew({Table::kDirectoryEntry, owner});
  return inode_id;
}

void InodeTable::Store(Transaction& transaction, pb::StoredInode& inode) {
  const bool is_new = inode.attributes().version() == 0;
  if (is_new) ChangeInodeCount(transaction, inode, 1);
  inode.mutable_attributes()->set_version(inode.attributes().version() + 1);
  ChargeContent(transaction, inode);
  WriteRow(transaction, inode, is_new ? InodeChange::kCreation : InodeChange::kUpdate);
}

void InodeTable::StoreSameVersion(Transaction& transaction, const pb::StoredInode& inode) {
  WriteRow(transaction, inode, InodeChange::kUpdate);
}

Status InodeTable::Delete(Transaction& transaction, const pb::StoredInode& inode) {
  const pb::Attributes& attributes = inode.attributes();
  if (attributes.xattr_count() > 0) {
    const Partition xattrs{Table::kXattr, attributes.inode()};
    std::vector<std::string> names;
    RETURN_IF_ERROR(transaction.Scan(xattrs, "", [&](std::string_view name, std::string_view) {
      names.emplace_back(name);
      return true;
    }));
    for (const std::string& name : names) transaction.Delete(xattrs, name);
  }
  ReleaseCharges(transaction, inode);
  ReleaseXattrCharge(transaction, inode);
  ChangeInodeCount(transaction, inode, -1);
  ChargeOwner(transaction, attributes, InodeChange::kDeletion);
  transaction.Delete(GetInodePartition(attributes.inode()), "");
  return {};
}

pb::FeedRecord MakeFeedRecord(pb::FeedRecord::Type type, const pb::StoredInode& inode) {
  const pb::Attributes& attributes = inode.attributes();
  pb::FeedRecord record;
  record.set_type(type);
  record.set_time_ns(attributes.ctime_ns());
  record.set_inode(attributes.inode());
  *record.mutable_attributes() = attributes;
  *record.mutable_link() = inode.link();
  return record;
}

void AddChangedInode(const pb::Attributes& attributes, pb::FeedRecord& record) {
  const bool is_subject = attributes.inode() == record.inode();
  if (!attributes.is_partition()) {
    *(is_subject ? record.mutable_attributes() : record.add_other_inodes()) = attributes;
    return;
  }
  *record.add_partitions() = attributes;
  if (is_subject) record.set_inode(attributes.parent());
  if (record.parent() == attributes.inode()) record.set_parent(attributes.parent());
}

}  // namespace epochfs
