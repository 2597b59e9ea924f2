#include "fuse/cache/attributes.h"

#include <absl/time/time.h>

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

std::pair<uint32_t, uint32_t> GetOwnerIds(const pb::Attributes& attributes) {
  return {attributes.uid(), attributes.gid()};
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
  attributes_.Store(inode, attributes);
  const Names reported{attributes.name_change_count(), ++sequence_, attributes.link_count()};
  const Names previous = names_.Find(inode).value_or(reported);
  Names names = reported.change_count > previous.change_count ? reported : previous;
  names.min_link_count = std::min(previous.min_link_count, reported.min_link_count);
  names_.Store(inode, names);
  const auto ids = GetOwnerIds(attributes);
  const Owner owner = owners_.Find(inode).value_or(Owner{.ids = ids});
  owners_.Store(inode, {.ids = ids, .is_confirmed = owner.is_confirmed && owner.ids == ids});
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

std::optional<bool> ReportedAttributes::HasSameNamesSince(const pb::Attributes& attributes,
                                                          uint64_t sequence) const {
  return names_.Find(InodeId{attributes.inode()}).transform([&](const Names& names) {
    return names.change_count == attributes.name_change_count() && names.first_sequence <= sequence;
  });
}

bool ReportedAttributes::MayHaveOtherOwner(const pb::Attributes& attributes) const {
  const std::optional<Owner> owner = owners_.Find(InodeId{attributes.inode()});
  return !owner || !owner->is_confirmed || owner->ids != GetOwnerIds(attributes);
}

void ReportedAttributes::ConfirmOwner(const pb::Attributes& attributes) {
  const InodeId inode{attributes.inode()};
  if (const auto owner = owners_.Find(inode); owner && owner->ids == GetOwnerIds(attributes))
    owners_.Store(inode, {.ids = owner->ids});
}

uint32_t ReportedAttributes::GetMinLinkCount(InodeId inode) const {
  return names_.Find(inode).value_or(Names()).min_link_count;
}

void ReportedAttributes::SetMinLinkCount(InodeId inode, uint32_t link_count) {
  if (std::optional<Names> names = names_.Find(inode)) {
    names->min_link_count = link_count;
    names_.Store(inode, *names);
  }
}

}  // namespace epochfs::fuse
