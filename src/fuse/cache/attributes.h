#pragma once

#include <absl/container/flat_hash_set.h>
#include <sys/stat.h>

#include <optional>
#include <string>

#include "base/generational_map.h"
#include "base/ids.h"
#include "proto/metadata.pb.h"

namespace epochfs::fuse {

class ReplyTable;

struct stat ToStat(const pb::Attributes& attributes);

// `field_mask` has the FUSE_SET_ATTR_ bits of the valid fields in `values`.
pb::AttributeChanges ToAttributeChanges(const struct stat& values, int field_mask);

// What the kernel was told about inodes. It keeps using an inode that was deleted, for example
// between the lookup and the getattr of one stat call, or as a working directory or an open FIFO.
class ReportedAttributes {
 public:
  // `table`, which may be null, keeps only rows that repeat a record.
  explicit ReportedAttributes(ReplyTable* table = nullptr) : table_(table) {}

  void Record(const pb::Attributes& attributes);
  // Finds only recently recorded inodes.
  std::optional<pb::Attributes> Find(InodeId inode) const;
  bool HasSetIdBits(InodeId inode) const { return set_id_inodes_.contains(inode); }
  bool HasFifo(ShardId shard_id) const { return fifo_shards_.contains(shard_id); }
  std::vector<InodeId> ListRecentFifos() const { return fifos_.ListKeys(); }
  // Increases with each Record.
  uint64_t sequence() const { return sequence_; }
  // Returns whether the inode's names were recorded by `sequence`, and are still the same in
  // `attributes`. Returns nullopt unless the inode was recently recorded.
  std::optional<bool> HasSameNamesSince(const pb::Attributes& attributes, uint64_t sequence) const;
  // A lower bound of the kernel's link count, because the kernel may ignore any reply but a link's.
  uint32_t GetMinLinkCount(InodeId inode) const;
  void SetMinLinkCount(InodeId inode, uint32_t link_count);
  // Returns whether the kernel may have another owner than `attributes`. It may ignore any reply,
  // so a new owner counts only after ConfirmOwner.
  bool MayHaveOtherOwner(const pb::Attributes& attributes) const;
  void ConfirmOwner(const pb::Attributes& attributes);
  // A target never changes.
  void RecordSymlinkTarget(InodeId inode, const std::string& target) {
    symlink_targets_.Store(inode, target);
  }
  std::optional<std::string> FindSymlinkTarget(InodeId inode) const {
    return symlink_targets_.Find(inode);
  }

 private:
  struct InodeState {
    pb::Attributes attributes;         // The last ones.
    uint64_t name_change_count = 0;    // The highest one.
    uint64_t first_name_sequence = 0;  // Of the records with that count.
    uint32_t min_link_count = 0;
    bool is_owner_confirmed = true;
  };

  ReplyTable* table_;
  uint64_t sequence_ = 0;
  GenerationalMap<InodeId, InodeState, 14'000> inodes_;
  GenerationalMap<InodeId, std::string, 3'500> symlink_targets_;
  GenerationalMap<InodeId, bool, 14'000> fifos_;
  absl::flat_hash_set<InodeId> set_id_inodes_;
  absl::flat_hash_set<ShardId> fifo_shards_;
};

}  // namespace epochfs::fuse
