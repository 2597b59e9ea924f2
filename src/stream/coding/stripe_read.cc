#include "stream/coding/stripe_read.h"

#include <algorithm>
#include <bitset>

#include "base/metrics.h"
#include "map/cluster_map.h"
#include "runtime/compute_on_worker.h"
#include "runtime/task_scope.h"
#include "stream/coding/reed_solomon.h"
#include "stream/node_read.h"
#include "stream/storage_methods.h"

namespace epochfs {
namespace {

constexpr size_t kMaxPrefetchedExtentCount = 4;
constexpr Duration kPrefetchTimeout = 1s;

const Counter kDecodedBytes("epochfs_stream_decoded_bytes_total",
                            "Bytes of coded data that reads computed from other fragments.");

// One pass over the holders of a stripe, for one range of one fragment: the target.
class FragmentRead {
 public:
  FragmentRead(StorageClient& storage, const ReplicaGroup& group, size_t target_index,
               pb::ReadSegmentRequest request)
      : storage_(storage),
        group_(group),
        target_index_(target_index),
        request_(std::move(request)) {
    ListHolders();
  }

  Task<Result<Bytes>> Run() {
    Runtime& runtime = storage_.runtime();
    while (!IsSufficient(received_indexes_)) {
      if (IsLost()) {
        co_return MakeError(has_damage_ ? ErrorCode::kCorrupt : ErrorCode::kNotFound,
                            "stripe_id={} has too few intact fragments at offset={} length={}",
                            request_.segment_id(), request_.segment_offset(), request_.length());
      }
      const auto next = std::ranges::find_if(holders_, [&](const Holder& holder) {
        return holder.state == State::kUnused && !GetExpectedIndexes()[holder.index];
      });
      if (next == holders_.end() && calls_.empty()) {
        co_return MakeError(ErrorCode::kUnavailable, "too few holders of stripe_id={} answered",
                            request_.segment_id());
      }
      if (next != holders_.end() && !IsSufficient(GetExpectedIndexes())) {
        calls_.Spawn(ReadHolder(*next));
      } else if (!co_await runtime.WaitUntil(call_ended_, runtime.GetDeadline(GetReadHedgeDelay(
                                                              storage_, request_.length())))) {
        MarkCallsLate();
      }
    }
    calls_.Cancel();
    if (!received_indexes_[target_index_]) co_return co_await DecodeTarget();
    co_return std::ranges::find(ranges_, target_index_, &FragmentRange::index)->data;
  }

 private:
  using IndexSet = std::bitset<kMaxMemberCount>;
  // kAbsent: the holder lacks an intact copy, so another pass would not help.
  enum class State : uint8_t { kUnused, kPending, kLate, kEnded, kAbsent };

  struct Holder {
    std::tuple<NodeHealth, bool, bool, uint64_t> rank;
    size_t index;
    NodeId node_id;
    State state;
  };

  // Sorts them by health, then the target first, and otherwise at random.
  void ListHolders() {
    const size_t rotation = storage_.runtime().GetRandom(group_.member_count());
    for (size_t index = 0; index < group_.member_count(); ++index) {
      for (const NodeId node_id : {group_.node_ids[index], group_.former_node_ids[index]}) {
        const pb::NodeInfo* node = storage_.map().FindNode(node_id);
        if (node == nullptr) continue;
        const bool is_incomplete = node_id == group_.node_ids[index] &&
                                   group_.member_states[index] == MemberState::kIncomplete;
        holders_.push_back({.rank = {storage_.GetNodeHealth(node_id), index != target_index_,
                                     is_incomplete || storage_.IsSlowForReads(node_id),
                                     (index + rotation) % group_.member_count()},
                            .index = index,
                            .node_id = node_id,
                            .state = node->is_lost() ? State::kAbsent : State::kUnused});
      }
    }
    std::ranges::sort(holders_, {},
                      [](const Holder& holder) { return std::pair(holder.rank, holder.node_id); });
  }

  bool IsSufficient(IndexSet indexes) const {
    return indexes[target_index_] || indexes.count() >= group_.code.data_count;
  }

  IndexSet GetExpectedIndexes() const {
    IndexSet indexes = received_indexes_;
    for (const Holder& holder : holders_) {
      if (holder.state == State::kPending) indexes.set(holder.index);
    }
    return indexes;
  }

  bool IsLost() const {
    IndexSet possible_indexes;
    for (const Holder& holder : holders_) {
      if (holder.state != State::kAbsent) possible_indexes.set(holder.index);
    }
    return !IsSufficient(possible_indexes);
  }

  // Lets other holders replace those of the pending calls, if the hedge budget allows it.
  void MarkCallsLate() {
    if (std::ranges::count(holders_, State::kUnused, &Holder::state) == 0 ||
        !storage_.retry_budget().TryConsume(storage_.runtime().GetTime())) {
      return;
    }
    for (Holder& holder : holders_) {
      if (holder.state != State::kPending) continue;
      holder.state = State::kLate;
      RecordHedgedRead(storage_, holder.node_id);
    }
  }

  Task<> ReadHolder(Holder& holder) {
    holder.state = State::kPending;
    pb::ReadSegmentRequest request = request_;
    request.set_group_id(ToInteger(group_.GetStorageId(holder.index)));
    Result<Bytes> data = co_await ReadFromNode(storage_, holder.node_id, std::move(request));
    const bool is_former_member = holder.node_id != group_.node_ids[holder.index];
    const bool is_absent = HasErrorCode(data, ErrorCode::kCorrupt) ||
                           HasErrorCode(data, ErrorCode::kNotFound) ||
                           (is_former_member && HasErrorCode(data, ErrorCode::kUntrusted));
    holder.state = is_absent ? State::kAbsent : State::kEnded;
    has_damage_ |= HasErrorCode(data, ErrorCode::kCorrupt);
    if (data && !received_indexes_[holder.index]) {
      received_indexes_.set(holder.index);
      ranges_.push_back({holder.index, *std::move(data)});
    }
    call_ended_.NotifyAll();
  }

  Task<Bytes> DecodeTarget() {
    storage_.runtime().ReachTracePoint("stream.fragment_decoded");
    kDecodedBytes.Increment(static_cast<double>(request_.length()));
    ranges_.resize(group_.code.data_count);
    auto decode = [code = group_.code, ranges = std::move(ranges_), index = target_index_] {
      return ComputeFragments(code, ranges, {&index, 1}).front();
    };
    if (request_.length() <= kMaxSmallTransferSize) co_return decode();
    co_return co_await ComputeOnWorker(storage_.runtime(), std::move(decode));
  }

  StorageClient& storage_;
  const ReplicaGroup& group_;
  size_t target_index_;
  pb::ReadSegmentRequest request_;
  std::vector<Holder> holders_;
  IndexSet received_indexes_;
  std::vector<FragmentRange> ranges_;  // One for each of received_indexes_.
  bool has_damage_ = false;
  Condition call_ended_;
  TaskScope calls_;
};

Task<Result<Bytes>> ReadFragment(StorageClient& storage, const ReplicaGroup& group, size_t index,
                                 pb::ReadSegmentRequest request) {
  FragmentRead read(storage, group, index, std::move(request));
  co_return co_await read.Run();
}

}  // namespace

Task<Result<Bytes>> ReadStripe(StorageClient& storage, pb::StripeLocation stripe, uint64_t offset,
                               uint64_t length) {
  const ReplicaGroup group = *storage.FindGroup(GroupId{stripe.group_id()});
  if (!group.is_coded() || offset > stripe.source_length() ||
      length > stripe.source_length() - offset) {
    co_return MakeError(ErrorCode::kNotFound,
                        "offset={} length={} is beyond the {} bytes of stripe_id={}", offset,
                        length, stripe.source_length(), stripe.stripe_id());
  }
  const uint64_t fragment_size = GetFragmentSize(group.code, stripe.source_length());
  std::vector<Task<Result<Bytes>>> reads;
  for (const uint64_t end_offset = offset + length; offset < end_offset;) {
    pb::ReadSegmentRequest request;
    request.set_segment_id(stripe.stripe_id());
    request.set_segment_offset(offset % fragment_size);
    request.set_length(std::min(end_offset - offset, fragment_size - request.segment_offset()));
    reads.push_back(ReadFragment(storage, group, offset / fragment_size, request));
    offset += request.length();
  }
  BytesList parts;
  for (Result<Bytes>& part : co_await WaitForAll(std::move(reads))) {
    CO_ASSIGN_OR_RETURN(parts.emplace_back(), std::move(part));
  }
  co_return Concatenate(parts);
}

uint64_t GetDirectReadLength(StorageClient& storage, const pb::Extent& extent) {
  const pb::StripeLocation* stripe =
      storage.stripe_locator().FindCachedStripe(SegmentId{extent.segment_id()});
  const ReplicaGroup* group =
      stripe != nullptr ? storage.FindGroup(GroupId{stripe->group_id()}) : nullptr;
  if (group == nullptr || !group->is_coded()) return extent.length();
  const uint64_t fragment_size = GetFragmentSize(group->code, stripe->source_length());
  return std::min(extent.length(), fragment_size - (extent.segment_offset() % fragment_size));
}

Task<> PrefetchStripes(StorageClient& storage, std::vector<pb::Extent> extents) {
  extents.resize(std::min(extents.size(), kMaxPrefetchedExtentCount));
  for (const pb::Extent& extent : extents) {
    // The read of the extent handles an error.
    if (!co_await storage.stripe_locator().LocateSegment(SegmentId{extent.segment_id()}, 0,
                                                         kPrefetchTimeout))
      break;
  }
}

}  // namespace epochfs
