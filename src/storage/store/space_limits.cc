#include "storage/store/space_limits.h"

#include <algorithm>

#include "storage/log/container_set.h"

namespace epochfs {
namespace {

// For entries that need no admission: deletions, markers and seals, with their padding.
constexpr uint64_t kControlEntryReserve = 128 * kKiB;

}  // namespace

SpaceLimits::SpaceLimits(uint64_t quota_bytes)
    : capacity_(quota_bytes - std::min(quota_bytes / 32, 64 * kMiB)),
      container_size_(RoundUpToBlock(std::clamp(quota_bytes / 128, 256 * kKiB, 512 * kMiB))),
      garbage_allowance_(quota_bytes / 12),
      class_reserve_(std::min(quota_bytes / 24, std::max(32 * kMiB, quota_bytes / 200))),
      disk_reserve_(std::min(quota_bytes / 16, 1 * kGiB)) {}

uint64_t SpaceLimits::GetLiveLimit(pb::SpaceClass space_class) const {
  return GetOccupiedLimit(space_class) -
         (space_class == pb::SPACE_CLASS_JOURNAL ? garbage_allowance_ / 2 : garbage_allowance_);
}

uint64_t SpaceLimits::GetOccupiedLimit(pb::SpaceClass space_class) const {
  const uint64_t compaction_reserve = container_size_ + kMaxRecordSize + kControlEntryReserve;
  const auto get_limit = [&](pb::SpaceClass reserve_class) {
    return capacity_ - compaction_reserve - ((pb::SpaceClass_MAX - reserve_class) * class_reserve_);
  };
  // Mapped pages have no reserve of their own, but half of that for namespace growth.
  if (space_class == pb::SPACE_CLASS_FILE_DATA) return get_limit(pb::SPACE_CLASS_MAPPED_PAGES);
  return get_limit(space_class) +
         (space_class == pb::SPACE_CLASS_MAPPED_PAGES ? page_reserve() : 0);
}

}  // namespace epochfs
