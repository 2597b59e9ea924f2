#include "metadata/files/segment_lookup.h"

#include "metadata/files/segment_ledger.h"

namespace epochfs {

Result<std::optional<pb::SegmentUsage>> FindSegmentUsage(Transaction& transaction,
                                                         InodeTable& inodes, SegmentId segment_id) {
  pb::FileContent content;
  if (const std::optional<InodeId> inode_id = FindEmbeddingInode(segment_id)) {
    ASSIGN_OR_RETURN(auto inode, inodes.Find(transaction, *inode_id, LockMode::kNone));
    if (inode) content = std::move(*inode->mutable_content());
  }
  SegmentLedger ledger(transaction, content);
  ASSIGN_OR_RETURN(const pb::SegmentUsage* usage, ledger.FindUsage(segment_id));
  return usage != nullptr ? std::optional(*usage) : std::nullopt;
}

Status MoveSegmentToRow(Transaction& transaction, InodeTable& inodes, DeletionQueue& deletions,
                        SegmentId segment_id) {
  const std::optional<InodeId> inode_id = FindEmbeddingInode(segment_id);
  if (!inode_id) return {};
  ASSIGN_OR_RETURN(auto inode, inodes.Find(transaction, *inode_id, LockMode::kNone));
  if (!inode || inode->content().embedded_segments().empty()) return {};
  SegmentLedger ledger(transaction, *inode->mutable_content(), *inode_id);
  ledger.MoveEmbeddedSegmentsToRows();
  deletions.EnqueueDeletion(transaction, ledger.FlushChanges());
  InodeTable::StoreSameVersion(transaction, *inode);
  return {};
}

}  // namespace epochfs
