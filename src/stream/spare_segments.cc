#include "stream/spare_segments.h"

#include <algorithm>

namespace epochfs {
namespace {

constexpr Duration kFullNodeRetryDelay = 1s;  // Lets their full flags reach the authority.

}  // namespace

SpareSegments::SpareSegments(StorageClient& storage, SegmentAllocator& allocator,
                             std::vector<pb::SegmentGrant> grants, uint32_t target_count,
                             Condition& changed)
    : storage_(storage),
      allocator_(allocator),
      grants_(std::move(grants)),
      target_count_(target_count),
      changed_(changed),
      optional_backoff_(storage.runtime(), 100ms, 10s) {}

SegmentHealth SpareSegments::GetHealth(const pb::SegmentGrant& grant) const {
  if (storage_.GetEpoch() < Epoch{grant.epoch()}) return SegmentHealth::kUnknown;
  const ReplicaGroup* group = storage_.FindGroup(GroupId{grant.group_id()});
  if (!group || group->version != grant.group_version() || group->CountMembersIn(full_nodes_) > 0) {
    return SegmentHealth::kUnusable;
  }
  SegmentHealth health = SegmentHealth::kHealthy;
  for (const NodeId node_id : group->node_ids) {
    const NodeHealth node_health = storage_.GetNodeHealth(node_id);
    if (node_health == NodeHealth::kDown) return SegmentHealth::kDown;
    if (node_health == NodeHealth::kSuspect) health = SegmentHealth::kSuspect;
  }
  return health;
}

bool SpareSegments::HasHealthySpare() const {
  return std::ranges::any_of(
      grants_, [&](const auto& grant) { return GetHealth(grant) == SegmentHealth::kHealthy; });
}

size_t SpareSegments::CountMembers(const pb::SegmentGrant& grant,
                                   std::span<const NodeId> node_ids) const {
  const ReplicaGroup* group = storage_.FindGroup(GroupId{grant.group_id()});
  return group != nullptr ? group->CountMembersIn(node_ids) : 0;
}

Duration SpareSegments::GetDelay(const pb::SegmentGrant& grant) const {
  const ReplicaGroup* group = storage_.FindGroup(GroupId{grant.group_id()});
  return group != nullptr ? storage_.GetTotalDelay(group->node_ids) : 0s;
}

std::tuple<SegmentHealth, size_t, Duration> SpareSegments::GetRank(
    const pb::SegmentGrant& grant) const {
  const std::vector<NodeId> late_nodes =
      storage_.late_append_nodes().GetNodes(storage_.runtime().GetTime());
  return {GetHealth(grant),
          CountMembers(grant, late_nodes) + CountMembers(grant, storage_.GetSlowNodes()),
          GetDelay(grant)};
}

const pb::SegmentGrant* SpareSegments::FindHedgeSpare(
    std::span<const NodeId> excluded_nodes) const {
  const pb::SegmentGrant* best = nullptr;
  for (const pb::SegmentGrant& grant : grants_) {
    if (GetHealth(grant) <= SegmentHealth::kSuspect && CountMembers(grant, excluded_nodes) == 0 &&
        (best == nullptr || GetRank(grant) < GetRank(*best))) {
      best = &grant;
    }
  }
  return best;
}

std::optional<pb::SegmentGrant> SpareSegments::TakeBest() {
  const auto best =
      std::ranges::min_element(grants_, {}, [&](const auto& grant) { return GetRank(grant); });
  if (best == grants_.end() || GetHealth(*best) >= SegmentHealth::kUnknown) return std::nullopt;
  return TakeSpare(*best);
}

pb::SegmentGrant SpareSegments::TakeSpare(const pb::SegmentGrant& spare) {
  const auto position = grants_.begin() + (&spare - grants_.data());
  pb::SegmentGrant grant = std::move(*position);
  grants_.erase(position);
  required_status_ = {};
  return grant;
}

void SpareSegments::Replenish() {
  if (!request_.empty()) return;
  if (checked_epoch_ != storage_.GetEpoch() || has_full_nodes()) DiscardUnusableSpares();
  if (grants_.size() < target_count_) RequestReplacement();
}

void SpareSegments::RequestReplacement() {
  if (request_.empty() && storage_.runtime().GetTime() >= next_optional_time_) {
    request_.Spawn(RunOptionalRequest());
  }
}

Status SpareSegments::RequestRequired() {
  RETURN_IF_ERROR(std::exchange(required_status_, {}));
  if (request_.empty()) request_.Spawn(RunRequiredRequest());
  return {};
}

std::vector<SegmentId> SpareSegments::GetSegmentIds() const {
  std::vector<SegmentId> segment_ids = discarded_segments_;
  for (const auto& grant : grants_) segment_ids.push_back(SegmentId{grant.segment_id()});
  return segment_ids;
}

void SpareSegments::DiscardUnusableSpares() {
  checked_epoch_ = storage_.GetEpoch();
  std::erase_if(grants_, [&](const pb::SegmentGrant& grant) {
    if (GetHealth(grant) != SegmentHealth::kUnusable) return false;
    discarded_segments_.push_back(SegmentId{grant.segment_id()});
    return true;
  });
}

Task<> SpareSegments::WaitForGrantEpochs() {
  Epoch epoch{};
  for (const auto& grant : grants_) epoch = std::max(epoch, Epoch{grant.epoch()});
  return storage_.WaitForEpoch(epoch);
}

Task<Status> SpareSegments::Allocate(bool should_avoid_suspects) {
  // Yields, so that the writer is waiting on changed_ even if the allocator never suspends.
  co_await storage_.runtime().Sleep(0s);
  std::vector<NodeId> avoided_nodes;
  if (should_avoid_suspects) {
    avoided_nodes = storage_.suspect_nodes().GetNodes(storage_.runtime().GetTime());
  }
  avoided_nodes.insert(avoided_nodes.end(), full_nodes_.begin(), full_nodes_.end());
  auto allocation =
      co_await allocator_.AllocateSegments(target_count_ + 1, std::move(avoided_nodes));
  is_pool_full_ = HasErrorCode(allocation, ErrorCode::kNoSpace);
  CO_ASSIGN_OR_RETURN(auto grants, std::move(allocation));
  if (grants.empty()) co_return MakeError(ErrorCode::kUnavailable, "no segment was granted");
  std::ranges::move(grants, std::back_inserter(grants_));
  checked_epoch_.reset();
  co_await WaitForGrantEpochs();
  co_return Status{};
}

Task<> SpareSegments::RunOptionalRequest() {
  if (co_await Allocate(/*should_avoid_suspects=*/true) && HasHealthySpare()) {
    optional_backoff_.Reset();
  } else {
    next_optional_time_ = storage_.runtime().GetTime() + optional_backoff_.TakeNextDelay();
  }
  changed_.NotifyAll();
}

Task<> SpareSegments::RunRequiredRequest() {
  const auto is_every_spare_full = [&] {
    return !grants_.empty() &&
           std::ranges::all_of(grants_, [&](const auto& grant) { return HasFullNode(grant); });
  };
  co_await WaitForGrantEpochs();
  DiscardUnusableSpares();
  Backoff backoff(storage_.runtime(), 20ms, 500ms);
  while (grants_.empty()) {
    Status status = co_await Allocate(/*should_avoid_suspects=*/true);
    // The authority may have chosen a full node only because it could not avoid every suspect too.
    if (status && is_every_spare_full()) status = co_await Allocate(false);
    if (status && is_every_spare_full() && allocator_.HasSpaceOnOtherNodes(full_nodes_)) {
      // Their groups are being repaired or created. By then, the full nodes may have space again.
      DiscardUnusableSpares();
      co_await storage_.runtime().Sleep(kFullNodeRetryDelay);
      full_nodes_.clear();
      continue;
    }
    if (status && is_every_spare_full()) {
      status = MakeError(ErrorCode::kNoSpace, "every writable group has one of {} full nodes",
                         full_nodes_.size());
    }
    if (status || !IsTransientError(status.error().code)) {
      required_status_ = std::move(status);
      break;
    }
    co_await backoff.Wait();
  }
  changed_.NotifyAll();
}

}  // namespace epochfs
