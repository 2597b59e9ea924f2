#include "storage/coding/stripe_encoder.h"

#include <numeric>

#include "base/checksum.h"
#include "base/metrics.h"
#include "runtime/compute_on_worker.h"
#include "runtime/for_each.h"
#include "storage/repair/record_fetch.h"
#include "stream/coding/reed_solomon.h"
#include "stream/storage_methods.h"

namespace epochfs {
namespace {

constexpr Duration kMapTimeout = 4s;
constexpr Duration kAppendTimeout = 15s;
// Each source byte is read once and written at least 1.25 times. While clients write to it, a node
// encodes 1.2 MiB a second, or 32 MiB if some node is nearly full. See
// journal/coding-beside-writers.md.
constexpr Duration kBusyDuration = 5s;  // A pause of one node says little about the other members.
constexpr Duration kBusyTimePerByte = 350ns;  // For each byte that is read or written.
// Shards choose the encoders at random, so a node often has no segment for a while. It then regains
// up to this much time, with pauses of at least kMinBusyTimePerByte.
constexpr Duration kMaxRegainedDuration = 2s;
constexpr Duration kMinBusyTimePerByte = 200ns;
constexpr Duration kUrgentBusyTimePerByte = 10ns;
constexpr uint64_t kBusyReadSize = 256 * kKiB;  // A small commit may wait for one such read.
constexpr Duration kMaxQueueDuration =
    30s;  // Leaves time for the encoding before the shard's timeout.

const Counter kEncodedBytes("epochfs_storage_encoded_bytes_total",
                            "Source bytes that the node encoded into stored fragments.");

// One record of each fragment.
struct EncodedRecords {
  std::vector<FragmentRange> fragments;
  std::vector<uint32_t> checksums;
};

// `data_ranges` has a range of at most `size` bytes for each data fragment.
Result<EncodedRecords> EncodeRanges(StripeCode code, std::vector<BytesList> data_ranges,
                                    size_t size) {
  EncodedRecords records;
  std::vector<FragmentRange>& fragments = records.fragments;
  for (BytesList& range : data_ranges) {
    if (const size_t padding_size = size - GetTotalSize(range); padding_size > 0)
      range.push_back(Bytes::FromString(std::string(padding_size, '\0')));
    fragments.push_back({fragments.size(), Concatenate(range)});
  }
  std::vector<size_t> parity_indexes(code.parity_count);
  std::iota(parity_indexes.begin(), parity_indexes.end(), code.data_count);
  for (Bytes& parity : ComputeFragments(code, fragments, parity_indexes))
    fragments.push_back({fragments.size(), std::move(parity)});
  for (const FragmentRange& fragment : fragments)
    records.checksums.push_back(ComputeCrc32c(fragment.data.view()));
  // Decodes the first data fragments from all of the parity, after the checksums have covered it.
  if (!AreFragmentsConsistent(code, std::vector(fragments.rbegin(), fragments.rend())))
    return MakeError(ErrorCode::kCorrupt, "the parity of {} bytes does not decode to its source",
                     size);
  return records;
}

}  // namespace

Task<Result<pb::EncodeSegmentResponse>> StripeEncoder::EncodeSegment(
    CallContext& context, const pb::EncodeSegmentRequest& request) {
  Runtime& runtime = connections_.runtime();
  Epoch epoch{request.group_version()};
  for (const pb::SegmentGrant& grant : request.grants())
    epoch = std::max(epoch, Epoch{grant.epoch()});
  CO_RETURN_IF_ERROR(co_await node_epoch_.WaitForMap(epoch, runtime.GetDeadline(kMapTimeout)));
  const SegmentKey key{GroupId{request.group_id()}, SegmentId{request.segment_id()}};
  CO_RETURN_IF_ERROR(
      node_epoch_.CheckRecipient(NodeId{request.node_id()}, key.group_id, request.group_version()));
  const GroupMembers holders = node_epoch_.map().FindGroup(key.group_id)->node_ids;
  CO_ASSIGN_OR_RETURN(const ReplicaGroup group, GetCodedGroup(request));
  CO_ASSIGN_OR_RETURN(const SegmentPtr source, co_await store_.LoadSegment(key));
  if (request.length() == 0 || request.length() > source->length()) {
    co_return MakeError(ErrorCode::kNotFound,
                        "length={} is not within the {} bytes of segment_id={}", request.length(),
                        source->length(), key.segment_id);
  }
  CO_ASSIGN_OR_RETURN(const Semaphore::Permit permit, co_await WaitForTurn());
  CO_RETURN_IF_ERROR(co_await comparer_.ConfirmContent(*source, holders));
  runtime.ReachTracePoint("coding.source_confirmed");
  for (uint64_t offset = 0; offset < GetFragmentSize(group.code, request.length());
       offset += kMaxRecordSize) {
    if (context.is_cancelled)
      co_return MakeError(ErrorCode::kTimeout, "the encoding was cancelled");
    CO_RETURN_IF_ERROR(co_await EncodeRecords(request, group, *source, offset));
  }
  runtime.ReachTracePoint("coding.fragments_stored");
  kEncodedBytes.Increment(static_cast<double>(request.length()));
  co_return pb::EncodeSegmentResponse();
}

bool StripeEncoder::IsBusy() const { return throttle_.HasClientWriteWithin(kBusyDuration); }

Task<Result<Semaphore::Permit>> StripeEncoder::WaitForTurn() {
  const TimePoint deadline = connections_.runtime().GetDeadline(kMaxQueueDuration);
  Semaphore::Permit permit = co_await busy_mutex_.Acquire();
  if (connections_.runtime().GetTime() >= deadline)
    co_return MakeError(ErrorCode::kUnavailable, "node_id={} has too many segments to encode",
                        node_epoch_.node_id());
  if (!IsBusy()) permit.reset();
  co_return permit;
}

Task<Status> StripeEncoder::PauseWhileBusy(uint64_t size) {
  if (!IsBusy()) co_return {};
  const pb::CodingPolicy& policy = node_epoch_.map().pool(PoolId::kData).coding();
  if (!policy.is_enabled()) {
    co_return MakeError(ErrorCode::kUnavailable, "coding is disabled at epoch={}",
                        node_epoch_.map().epoch());
  }
  Runtime& runtime = connections_.runtime();
  const auto byte_count = static_cast<int64_t>(size);
  Duration pause = byte_count * kUrgentBusyTimePerByte;
  if (!policy.is_urgent()) {
    const TimePoint now = runtime.GetTime();
    paced_time_ = std::max(paced_time_, now - kMaxRegainedDuration) + byte_count * kBusyTimePerByte;
    pause = std::max<Duration>(paced_time_ - now, byte_count * kMinBusyTimePerByte);
  }
  co_await runtime.Sleep(pause);
  co_return {};
}

// Cold data bypasses the cache, where it would replace what clients read.
Task<Result<BytesList>> StripeEncoder::ReadSource(const Segment& source, uint64_t offset,
                                                  uint64_t length) {
  BytesList payload;
  for (const uint64_t end_offset = offset + length; offset < end_offset;) {
    const uint64_t size = std::min(end_offset - offset, IsBusy() ? kBusyReadSize : length);
    CO_RETURN_IF_ERROR(co_await PauseWhileBusy(size));
    CO_ASSIGN_OR_RETURN(BytesList slices, co_await store_.reader().ReadPayload(
                                              source, offset, size, CachePolicy::kBypassCache));
    std::ranges::move(slices, std::back_inserter(payload));
    offset += size;
  }
  co_return payload;
}

Result<ReplicaGroup> StripeEncoder::GetCodedGroup(const pb::EncodeSegmentRequest& request) const {
  const GroupId group_id{request.grants().empty() ? 0 : request.grants(0).group_id()};
  const ReplicaGroup* group = node_epoch_.map().FindGroup(group_id);
  if (group != nullptr && group->is_coded() &&
      group->version == request.grants(0).group_version() &&
      std::cmp_equal(request.grants_size(), group->member_count())) {
    return *group;
  }
  return MakeError(ErrorCode::kVersionMismatch,
                   "the {} grants do not match group_id={} at epoch={}", request.grants_size(),
                   group_id, node_epoch_.map().epoch());
}

Task<Status> StripeEncoder::EncodeRecords(const pb::EncodeSegmentRequest& request,
                                          const ReplicaGroup& group, const Segment& source,
                                          uint64_t offset) {
  const StripeCode code = group.code;
  const uint64_t fragment_size = GetFragmentSize(code, request.length());
  const uint64_t size = std::min<uint64_t>(fragment_size - offset, kMaxRecordSize);
  // Each byte may be held as read, and as part of a contiguous copy.
  const Semaphore::Permit permit = co_await buffer_.Acquire(2 * size * code.fragment_count());
  std::vector<BytesList> data_ranges(code.data_count);
  for (size_t index = 0; index < code.data_count; ++index) {
    const uint64_t begin_offset = std::min(request.length(), (index * fragment_size) + offset);
    CO_ASSIGN_OR_RETURN(
        data_ranges[index],
        co_await ReadSource(source, begin_offset, std::min(size, request.length() - begin_offset)));
  }
  auto encode = [code, size, ranges = std::move(data_ranges)]() mutable {
    return EncodeRanges(code, std::move(ranges), size);
  };
  CO_ASSIGN_OR_RETURN(const EncodedRecords records,
                      co_await ComputeOnWorker(connections_.runtime(), std::move(encode)));

  pb::AppendRequest append;
  append.set_epoch(ToInteger(node_epoch_.map().epoch()));
  append.set_segment_offset(offset);
  // The reserves above this class are too small for fragments, and belong to other writers.
  append.set_space_class(pb::SPACE_CLASS_FILE_DATA);
  append.mutable_header()->set_writer_epoch(append.epoch());
  pb::FragmentHeader& header = *append.mutable_header()->mutable_fragment();
  header.set_data_count(code.data_count);
  header.set_parity_count(code.parity_count);
  header.set_source_segment_id(request.segment_id());
  header.set_source_length(request.length());
  header.mutable_checksums()->Assign(records.checksums.begin(), records.checksums.end());
  // Members may share a host or a link, so a busy cluster gets no burst of all fragments.
  const size_t concurrency = IsBusy() ? 1 : code.fragment_count();
  co_return co_await ForEachConcurrently(
      records.fragments, concurrency, [&](const FragmentRange& fragment) {
        *append.mutable_grant() = request.grants(static_cast<int>(fragment.index));
        append.set_node_id(ToInteger(group.node_ids[fragment.index]));
        append.set_checksum(records.checksums[fragment.index]);
        return SendRecord(append, fragment.data);
      });
}

Task<Status> StripeEncoder::SendRecord(pb::AppendRequest request, Bytes payload) {
  CO_RETURN_IF_ERROR(co_await PauseWhileBusy(payload.size()));
  CO_ASSIGN_OR_RETURN(const Address address,
                      GetNodeAddress(node_epoch_.map(), NodeId{request.node_id()}));
  const RpcClient rpc(connections_, map_client_.identity());
  CallOptions options{
      .timeout = kAppendTimeout, .lane = Lane::kData, .payload_crc = request.checksum()};
  options.payload.push_back(std::move(payload));
  CO_RETURN_IF_ERROR(co_await rpc.Call(kAppend, address, request, std::move(options)));
  rpc.runtime().ReachTracePoint("coding.fragment_acknowledged");
  co_return {};
}

}  // namespace epochfs
