#include "metadata/files/segment_ledger.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "metadata/files/share_tokens.h"
#include "shard/keys.h"

namespace epochfs {
namespace {

// Transaction::AllocateId does not reach these two bits: that takes 35 years at a million ids a
// second.
constexpr int kEmbeddedTagShift = kSegmentCounterBits - 2;
constexpr uint64_t kEmbeddedTagMask = uint64_t{3} << kEmbeddedTagShift;

Partition GetSegmentPartition(SegmentId segment_id) {
  return {Table::kSegment, ToInteger(segment_id)};
}

bool IsInUse(const pb::SegmentUsage& usage) {
  return usage.is_registered() || usage.referenced_bytes() > 0 || !usage.share_tokens().empty();
}

}  // namespace

SegmentId MakeEmbeddedSegmentId(InodeId inode_id, uint32_t index) {
  return MakeSegmentId(GetShard(inode_id),
                       GetCounter(inode_id) | uint64_t{index + 1} << kEmbeddedTagShift);
}

std::optional<InodeId> FindEmbeddingInode(SegmentId segment_id) {
  if ((ToInteger(segment_id) & kEmbeddedTagMask) == 0) return std::nullopt;
  return MakeInodeId(GetAuthority(segment_id), ToInteger(segment_id) & kMaxInodeCounter);
}

uint64_t GetGarbageBytes(const pb::SegmentUsage& usage) {
  if (usage.is_registered() || usage.was_shared() || usage.referenced_bytes() == 0) return 0;
  return usage.committed_length() - std::min(usage.committed_length(), usage.referenced_bytes());
}

void RegisterStripe(Transaction& transaction, const pb::StripeLocation& stripe) {
  pb::SegmentUsage usage;
  usage.set_segment_id(stripe.stripe_id());
  usage.set_group_id(stripe.group_id());
  usage.set_is_registered(true);
  PutMessage(transaction, GetSegmentPartition(SegmentId{stripe.stripe_id()}), "", usage);
}

void DeregisterStripe(Transaction& transaction, const pb::StripeLocation& stripe,
                      pb::StoredDeletion& deletion) {
  transaction.Delete(GetSegmentPartition(SegmentId{stripe.stripe_id()}), "");
  pb::SegmentUsage& fragments = *deletion.add_segments();
  fragments.set_segment_id(stripe.stripe_id());
  fragments.set_group_id(stripe.group_id());
}

Result<std::optional<pb::SegmentUsage>> FindUsageRow(Transaction& transaction,
                                                     SegmentId segment_id) {
  return GetMessage<pb::SegmentUsage>(transaction, GetSegmentPartition(segment_id), "");
}

void SegmentLedger::RegisterSegment(const pb::SegmentGrant& grant) {
  const SegmentId segment_id{grant.segment_id()};
  const bool is_embedded = FindEmbeddingInode(segment_id).has_value();
  if (!is_embedded) transaction_.DeclareNew(GetSegmentPartition(segment_id));
  pb::SegmentUsage& usage = is_embedded ? *content_.add_embedded_segments() : rows_[segment_id];
  usage.set_segment_id(grant.segment_id());
  usage.set_group_id(grant.group_id());
  usage.set_is_registered(true);
}

Status SegmentLedger::DeregisterSegment(SegmentId segment_id, bool is_unused) {
  if (is_unused) unused_segment_ids_.push_back(segment_id);
  return ChangeUsage(segment_id, [](pb::SegmentUsage& usage) { usage.set_is_registered(false); });
}

Status SegmentLedger::RecordSentLength(SegmentId segment_id, uint64_t length) {
  return ChangeUsage(segment_id, [&](pb::SegmentUsage& usage) {
    usage.set_committed_length(std::max(usage.committed_length(), length));
  });
}

Status SegmentLedger::AddReference(const pb::Extent& extent) {
  return ChangeUsage(SegmentId{extent.segment_id()}, [&](pb::SegmentUsage& usage) {
    usage.set_referenced_bytes(usage.referenced_bytes() + extent.length());
    usage.set_committed_length(
        std::max(usage.committed_length(), extent.segment_offset() + extent.length()));
  });
}

Status SegmentLedger::RemoveReference(const pb::Extent& extent) {
  ASSIGN_OR_RETURN(const pb::SegmentUsage* old_usage, GetUsage(SegmentId{extent.segment_id()}));
  // Only a GarbageSurvey can tell how much of a shared segment this file still uses.
  if (old_usage->was_shared())
    content_.set_shadowed_bytes(content_.shadowed_bytes() + extent.length());
  return ChangeUsage(SegmentId{extent.segment_id()}, [&](pb::SegmentUsage& usage) {
    usage.set_referenced_bytes(usage.referenced_bytes() - extent.length());
  });
}

Status SegmentLedger::ChangeUsage(SegmentId segment_id,
                                  absl::FunctionRef<void(pb::SegmentUsage&)> change) {
  ASSIGN_OR_RETURN(pb::SegmentUsage * usage, GetUsage(segment_id));
  const uint64_t other_bytes =
      content_.shadowed_bytes() - std::min(content_.shadowed_bytes(), GetGarbageBytes(*usage));
  change(*usage);
  content_.set_shadowed_bytes(other_bytes + GetGarbageBytes(*usage));
  return {};
}

void SegmentLedger::MoveEmbeddedSegmentsToRows() {
  for (const pb::SegmentUsage& usage : content_.embedded_segments()) {
    rows_[SegmentId{usage.segment_id()}] = usage;
  }
  content_.clear_embedded_segments();
}

Result<pb::SegmentUsage*> SegmentLedger::FindUsage(SegmentId segment_id) {
  for (pb::SegmentUsage& usage : *content_.mutable_embedded_segments()) {
    if (SegmentId{usage.segment_id()} == segment_id) return &usage;
  }
  if (const auto position = rows_.find(segment_id); position != rows_.end()) {
    return &position->second;
  }
  ASSIGN_OR_RETURN(auto usage, FindUsageRow(transaction_, segment_id));
  if (!usage) return nullptr;
  return &(rows_[segment_id] = *std::move(usage));
}

Result<pb::SegmentUsage*> SegmentLedger::GetUsage(SegmentId segment_id) {
  ASSIGN_OR_RETURN(pb::SegmentUsage * usage, FindUsage(segment_id));
  if (usage == nullptr) {
    return MakeError(ErrorCode::kCorrupt, "segment_id={} has no usage record", segment_id);
  }
  return usage;
}

Result<pb::SegmentUsage*> SegmentLedger::FindOrAddUsage(SegmentId segment_id, GroupId group_id) {
  ASSIGN_OR_RETURN(pb::SegmentUsage * usage, FindUsage(segment_id));
  if (usage != nullptr) {
    EndRetention(transaction_, *usage);  // It subtracts committed_length, which may now grow.
    return usage;
  }
  usage = &rows_[segment_id];
  usage->set_segment_id(ToInteger(segment_id));
  usage->set_group_id(ToInteger(group_id));
  return usage;
}

Result<uint64_t> SegmentLedger::SumGarbageBytes(std::span<const pb::Extent> extents) {
  absl::flat_hash_set<uint64_t> segment_ids;
  uint64_t garbage_bytes = 0;
  for (const pb::Extent& extent : extents) {
    if (!segment_ids.insert(extent.segment_id()).second) continue;
    ASSIGN_OR_RETURN(const pb::SegmentUsage* usage, GetUsage(SegmentId{extent.segment_id()}));
    garbage_bytes += GetGarbageBytes(*usage);
  }
  return garbage_bytes;
}

Status SegmentLedger::PassToPreviousSnapshot(const RetainedSegment& segment) {
  is_passing_segments_ = true;
  ASSIGN_OR_RETURN(pb::SegmentUsage * usage, GetUsage(segment.segment_id));
  const uint64_t snapshot_id = usage->retaining_snapshot_id();
  EndRetention(transaction_, *usage);
  TryRetainSegment(transaction_, *usage, segment.inode_id, snapshot_id);
  return {};
}

bool SegmentLedger::UpdateRetention(pb::SegmentUsage& usage) {
  if (IsInUse(usage)) {
    EndRetention(transaction_, usage);  // Its next release lists it under the newest snapshot.
    return true;
  }
  return usage.retaining_snapshot_id() != 0 ||
         (!is_passing_segments_ && TryRetainSegment(transaction_, usage, inode_id_));
}

pb::StoredDeletion SegmentLedger::FlushChanges() {
  pb::StoredDeletion deletion;
  std::ranges::sort(unused_segment_ids_);
  const auto try_release = [&](pb::SegmentUsage& usage) {
    if (UpdateRetention(usage)) return false;
    const SegmentId segment_id{usage.segment_id()};
    if (usage.own_token() != 0) {  // Only its authority deletes it.
      AddPendingRelease(transaction_, segment_id, usage.own_token());
      return true;
    }
    const bool is_unused = std::ranges::binary_search(unused_segment_ids_, segment_id);
    if (!is_unused && TryKeepForShareRecovery(transaction_, usage)) return false;
    if (usage.has_stripe()) DeregisterStripe(transaction_, usage.stripe(), deletion);
    if (!is_unused) {
      pb::SegmentUsage& segment = *deletion.add_segments();
      segment.set_segment_id(usage.segment_id());
      segment.set_group_id(usage.group_id());
    }
    return true;
  };
  auto& embedded = *content_.mutable_embedded_segments();
  for (auto usage = embedded.begin(); usage != embedded.end();) {
    const bool is_released = try_release(*usage);
    // It may outlive the inode.
    const bool is_retained = usage->retaining_snapshot_id() != 0 || !usage->share_tokens().empty();
    if (is_retained) rows_[SegmentId{usage->segment_id()}] = *usage;
    usage = is_released || is_retained ? embedded.erase(usage) : std::next(usage);
  }
  for (auto& [segment_id, usage] : std::exchange(rows_, {})) {
    if (try_release(usage)) {
      transaction_.Delete(GetSegmentPartition(segment_id), "");
    } else {
      PutMessage(transaction_, GetSegmentPartition(segment_id), "", usage);
    }
  }
  return deletion;
}

}  // namespace epochfs
