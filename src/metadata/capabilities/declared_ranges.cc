#include "metadata/capabilities/declared_ranges.h"

#include "base/metrics.h"
#include "shard/keys.h"

namespace epochfs {
namespace {

// The values are the first and the last inode id. The key is a mount's instance id, kSharedRangeId
// for the recent files, or that and the id of one shared file. Without their row, all files are
// recent.
constexpr Partition kRangePartition{Table::kGrantLog, 1};
constexpr InstanceId kSharedRangeId{0};
constexpr InodeId kMaxInodeId{UINT64_MAX};

// A file is recent, and an unused range remains, for one to two of these.
constexpr Duration kAgingInterval = 1s;
// A range that must grow gets this multiple of its width as a margin at both ends, so that a scan
// of any number of files waits for only a few commits.
constexpr uint64_t kMarginFactor = 4;
constexpr size_t kMinSharedFileHolderCount = 8;

const Counter kWideningCount(
    "epochfs_metadata_declared_ranges_total",
    "Grants on older files that waited for the journal to widen their mount's declared range.");

Result<InodeRange> DecodeRange(std::string_view value) {
  if (value.size() != 2 * kKeyFieldSize)
    return MakeError(ErrorCode::kCorrupt, "a declared range has size={}", value.size());
  return InodeRange{InodeId{DecodeKey(value, 0)}, InodeId{DecodeKey(value, 1)}};
}

InodeRange WidenRange(InodeRange range, InodeId inode_id) {
  const uint64_t first = ToInteger(std::min(range.first_id, inode_id));
  const uint64_t last = ToInteger(std::max(range.last_id, inode_id));
  const uint64_t margin = kMarginFactor * std::min(last - first, kMaxInodeCounter);
  return {InodeId{first - std::min(first, margin)},
          InodeId{last + std::min(UINT64_MAX - last, margin)}};
}

}  // namespace

Task<Status> DeclaredRanges::Load(ReconnectWindow& window) {
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([this](Transaction& transaction) {
    next_inode_id_ = MakeInodeId(shard_.shard_id, transaction.GetFirstUnissuedId());
    return Status{};
  }));
  CO_RETURN_IF_ERROR(co_await ScanPartition(
      shard_.store, kRangePartition, [&](std::string_view key, std::string_view value) -> Status {
        const InstanceId mount_id{DecodeKey(key)};
        ASSIGN_OR_RETURN(const InodeRange range, DecodeRange(value));
        if (key == EncodeKey(kSharedRangeId)) {
          first_recent_id_ = proposed_first_recent_id_ = range.first_id;
        } else {
          range_uses_[std::string(key)] = RangeUse::kPreviousInterval;
          mount_id == kSharedRangeId ? window.AddSharedFile(range.first_id)
                                     : window.AddDeclaredRange(mount_id, range);
        }
        return {};
      }));
  window.set_first_recent_id(first_recent_id_);
  co_return {};
}

void DeclaredRanges::ReleaseInheritedRanges() {
  has_inherited_ranges_ = false;
  StartAging();
}

void DeclaredRanges::RecordMountSession() {
  if (std::exchange(has_mount_, true)) return;
  proposed_first_recent_id_ = next_inode_id_;
  StartAging();
}

void DeclaredRanges::CoverGrant(Transaction& transaction, InstanceId mount_id, InodeId inode_id,
                                size_t holder_count) {
  if (inode_id >= first_recent_id_) return;
  const bool is_shared =
      holder_count >= kMinSharedFileHolderCount && transaction.ReserveOptionalSpace();
  const std::string key = is_shared ? EncodeKey(kSharedRangeId, inode_id) : EncodeKey(mount_id);
  // The read makes the response wait for the row. After a cache miss, the body runs again.
  const auto value = transaction.Get(kRangePartition, key);
  if (!value) return;
  range_uses_[key] = RangeUse::kCurrentInterval;
  StartAging();
  InodeRange range{inode_id, inode_id};
  if (*value) {
    const Result<InodeRange> stored = DecodeRange(**value);
    if (stored && stored->Contains(inode_id)) return;
    range = stored ? WidenRange(*stored, inode_id) : InodeRange{InodeId{}, kMaxInodeId};
  }
  // A mount's range needs no admission: it widens a few times, and shrinks only if there is space.
  transaction.Put(kRangePartition, key, EncodeKey(range.first_id, range.last_id));
  transaction.OnCommit([this] {
    kWideningCount.Increment();
    shard_.runtime.ReachTracePoint("capability.range_widened");
  });
}

void DeclaredRanges::RecordNewFile(InodeId inode_id) {
  next_inode_id_ = InodeId{ToInteger(inode_id) + 1};
  if (has_mount_) StartAging();
}

void DeclaredRanges::WriteChanges(Transaction& transaction) {
  if (!has_changes_) return;
  if (proposed_first_recent_id_ != first_recent_id_) {
    transaction.Put(kRangePartition, EncodeKey(kSharedRangeId),
                    EncodeKey(proposed_first_recent_id_, kMaxInodeId));
  }
  for (const auto& [key, use] : range_uses_) {
    if (use == RangeUse::kEarlier) transaction.Delete(kRangePartition, key);
  }
  transaction.OnCommit([this] {
    first_recent_id_ = proposed_first_recent_id_;
    absl::erase_if(range_uses_,
                   [](const auto& entry) { return entry.second == RangeUse::kEarlier; });
    has_changes_ = false;
  });
}

void DeclaredRanges::StartAging() {
  if (aging_.empty() && !has_inherited_ranges_) aging_.Spawn(AgeRanges());
}

Task<> DeclaredRanges::AgeRanges() {
  while (true) {
    has_changes_ = proposed_first_recent_id_ != first_recent_id_ ||
                   std::ranges::any_of(range_uses_, [](const auto& entry) {
                     return entry.second == RangeUse::kEarlier;
                   });
    if (has_changes_) request_write_();
    const InodeId first_recent_id = has_mount_ ? next_inode_id_ : proposed_first_recent_id_;
    if (range_uses_.empty() && first_recent_id == proposed_first_recent_id_) co_return;
    co_await shard_.runtime.Sleep(kAgingInterval);
    proposed_first_recent_id_ = std::max(proposed_first_recent_id_, first_recent_id);
    for (auto& [key, use] : range_uses_)
      use = use == RangeUse::kCurrentInterval ? RangeUse::kPreviousInterval : RangeUse::kEarlier;
  }
}

}  // namespace epochfs
