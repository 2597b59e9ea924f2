#include "fuse/cache/attributes.h"

#include <absl/time/time.h>

#include "fuse/cache/reply_table.h"
#include "fuse/session/kernel_session.h"
#include "protocol/permissions.h"

namespace epochfs::fuse {
namespace {

// Many tools size their buffers by st_blksize, and each write costs a durable round trip.
constexpr blksize_t kPreferredIoSize = 1 * kMiB;
// The C library sizes the buffer of readdir by st_blksize. With a small one, `ls -l` starts its
// lookups early, which makes the rest of its listing prefetch attributes.
constexpr blksize_t kPreferredDirectoryIoSize = 4 * kKiB;

timespec ToTimespec(int64_t time_ns) { return absl::ToTimespec(absl::FromUnixNanos(time_ns)); }

// Saturates outside the years 1678 to 2262.
int64_t ToNanoseconds(timespec time) { return absl::ToUnixNanos(absl::TimeFromTimespec(time)); }

bool HasSameOwner(const pb::Attributes& first, const pb::Attributes& second) {
  return first.uid() == second.uid() && first.gid() == second.gid();
}

}  // namespace

struct stat ToStat(const pb::Attributes& attributes) {
  struct stat result{};
  result.st_ino = attributes.inode();
  result.st_mode = attributes.mode();
  result.st_nlink = attributes.link_count();
  result.st_uid = attributes.uid();
  result.st_gid = attributes.gid();
  result.st_rdev = attributes.device();
  result.st_size = attributes.size();
  result.st_blksize = S_ISDIR(attributes.mode()) ? kPreferredDirectoryIoSize : kPreferredIoSize;
  result.st_blocks = (attributes.allocated_bytes() + S_BLKSIZE - 1) / S_BLKSIZE;
  // tar reads nothing of a file without blocks, but a mapping may hold stores to its holes.
  if (S_ISREG(result.st_mode) && result.st_size > 0 && result.st_blocks == 0) result.st_blocks = 1;
  result.st_atim = ToTimespec(attributes.atime_ns());
  result.st_mtim = ToTimespec(attributes.mtime_ns());
  result.st_ctim = ToTimespec(attributes.ctime_ns());
  return result;
}

pb::AttributeChanges ToAttributeChanges(const struct stat& values, int field_mask) {
  const auto has_field = [field_mask](int field) { return (field_mask & field) != 0; };
  pb::AttributeChanges changes;
  if (has_field(FUSE_SET_ATTR_MODE)) changes.set_mode(values.st_mode & ALLPERMS);
  if (has_field(FUSE_SET_ATTR_UID)) changes.set_uid(values.st_uid);
  if (has_field(FUSE_SET_ATTR_GID)) changes.set_gid(values.st_gid);
  if (has_field(FUSE_SET_ATTR_SIZE)) changes.set_size(values.st_size);
  if (has_field(FUSE_SET_ATTR_ATIME_NOW)) {
    changes.set_is_atime_now(true);
  } else if (has_field(FUSE_SET_ATTR_ATIME)) {
    changes.set_atime_ns(ToNanoseconds(values.st_atim));
  }
  if (has_field(FUSE_SET_ATTR_MTIME_NOW)) {
    changes.set_is_mtime_now(true);
  } else if (has_field(FUSE_SET_ATTR_MTIME)) {
    changes.set_mtime_ns(ToNanoseconds(values.st_mtim));
  }
  return changes;
}

void ReportedAttributes::Record(const pb::Attributes& attributes) {
  const InodeId inode{attributes.inode()};
  InodeState state{attributes, attributes.name_change_count(), ++sequence_,
                   attributes.link_count()};
  if (const InodeState* previous = inodes_.FindPointer(inode)) {
    if (state.name_change_count <= previous->name_change_count) {
      state.name_change_count = previous->name_change_count;
      state.first_name_sequence = previous->first_name_sequence;
    }
    state.min_link_count = std::min(state.min_link_count, previous->min_link_count);
    state.is_owner_confirmed = !MayHaveOtherOwner(attributes);
  }
  if (table_ != nullptr) {
    table_->RecordReport(attributes, sequence_);
    if (inodes_.is_generation_full()) table_->InvalidateAllRows();
  }
  inodes_.Store(inode, std::move(state));
  if (S_ISFIFO(attributes.mode())) {
    fifo_shards_.insert(GetShard(inode));
    fifos_.Store(inode, true);
  }
  if (GetSetIdBits(attributes.mode()) != 0) {
    set_id_inodes_.insert(inode);
  } else {
    set_id_inodes_.erase(inode);
  }
}

std::optional<pb::Attributes> ReportedAttributes::Find(InodeId inode) const {
  const InodeState* state = inodes_.FindPointer(inode);
  return state != nullptr ? std::optional(state->attributes) : std::nullopt;
}

std::optional<bool> ReportedAttributes::HasSameNamesSince(const pb::Attributes& attributes,
                                                          uint64_t sequence) const {
  const InodeState* state = inodes_.FindPointer(InodeId{attributes.inode()});
  if (state == nullptr) return std::nullopt;
  return state->name_change_count == attributes.name_change_count() &&
         state->first_name_sequence <= sequence;
}

bool ReportedAttributes::MayHaveOtherOwner(const pb::Attributes& attributes) const {
  const InodeState* state = inodes_.FindPointer(InodeId{attributes.inode()});
  return state == nullptr || !state->is_owner_confirmed ||
         !HasSameOwner(state->attributes, attributes);
}

void ReportedAttributes::ConfirmOwner(const pb::Attributes& attributes) {
  if (InodeState* state = inodes_.FindPointer(InodeId{attributes.inode()}))
    state->is_owner_confirmed |= HasSameOwner(state->attributes, attributes);
}

uint32_t ReportedAttributes::GetMinLinkCount(InodeId inode) const {
  const InodeState* state = inodes_.FindPointer(inode);
  return state != nullptr ? state->min_link_count : 0;
}

void ReportedAttributes::SetMinLinkCount(InodeId inode, uint32_t link_count) {
  if (InodeState* state = inodes_.FindPointer(inode)) state->min_link_count = link_count;
}

}  // namespace epochfs::fuse
