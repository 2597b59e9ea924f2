#include "storage/repair/orphan_collector.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/metrics.h"
#include "runtime/backoff.h"
#include "storage/store/segment_cursor.h"

namespace epochfs {
namespace {

constexpr size_t kMaxCandidateCount = 200'000;
// Each segment of a pass costs its authority a lookup, and all nodes run passes at once.
constexpr Duration kPassTimePerSegment = 10ms;

const Counter kCollectedCount("epochfs_storage_collected_segments_total",
                              "Unreferenced segments that the node found and deleted by itself.");

}  // namespace

Task<Status> DeleteUnreferencedSegments(Runtime& runtime, LocalStore& store,
                                        std::span<const SegmentKey> keys) {
  for (const SegmentKey& key : keys) {
    runtime.RecordAuditEvent(
        {.type = AuditEventType::kSegmentDeleted, .object_id = ToInteger(key.segment_id)});
  }
  return store.DeleteSegments(keys);
}

void OrphanCollector::AddCandidates(std::span<const SegmentKey> keys) {
  keys = keys.first(std::min(keys.size(), kMaxCandidateCount - candidates_.size()));
  candidates_.insert(keys.begin(), keys.end());
  candidates_added_.NotifyAll();
}

Task<> OrphanCollector::RunCandidateChecks() {
  Backoff backoff(rpc_.runtime(), 200ms, 10s);
  while (true) {
    while (candidates_.empty()) co_await candidates_added_.Wait();
    co_await backoff.Wait();
    std::vector<SegmentKey> keys(candidates_.begin(), candidates_.end());
    candidates_.clear();
    keys = co_await CollectSegments(std::move(keys));
    if (keys.empty()) backoff.Reset();
    AddCandidates(keys);
  }
}

Task<> OrphanCollector::RunPasses(Duration interval) {
  Runtime& runtime = rpc_.runtime();
  Backoff jittered_interval(runtime, interval, interval);
  while (true) {
    co_await jittered_interval.Wait();
    SegmentCursor cursor(runtime, store_);
    while (true) {
      const Result<std::vector<SegmentKey>> keys = co_await cursor.ReadNextBatch();
      if (!keys || keys->empty()) break;
      co_await CollectSegments(*keys);
      co_await runtime.Sleep(std::ssize(*keys) * kPassTimePerSegment);
    }
  }
}

Task<std::vector<SegmentKey>> OrphanCollector::CollectSegments(std::vector<SegmentKey> keys) {
  ReferenceCheck check = co_await CheckReferences(std::move(keys));
  if (check.unreferenced_keys.empty()) co_return std::move(check.unanswered_keys);
  if (co_await DeleteUnreferencedSegments(rpc_.runtime(), store_, check.unreferenced_keys)) {
    rpc_.runtime().ReachTracePoint("storage.orphans_collected");
    kCollectedCount.Increment(static_cast<double>(check.unreferenced_keys.size()));
  } else {
    std::ranges::copy(check.unreferenced_keys, std::back_inserter(check.unanswered_keys));
  }
  co_return std::move(check.unanswered_keys);
}

Task<OrphanCollector::ReferenceCheck> OrphanCollector::CheckReferences(
    std::vector<SegmentKey> keys) {
  absl::btree_map<ShardId, std::vector<SegmentKey>> keys_by_authority;
  for (const SegmentKey& key : keys) keys_by_authority[GetAuthority(key.segment_id)].push_back(key);
  ReferenceCheck check;
  for (const auto& [authority, authority_keys] : keys_by_authority) {
    std::span<const SegmentKey> remaining = authority_keys;
    while (!remaining.empty()) {
      const auto batch = remaining.first(std::min(remaining.size(), kMaxSegmentBatchSize));
      google::protobuf::RepeatedField<uint64_t> segment_ids;
      for (const SegmentKey& key : batch) segment_ids.Add(ToInteger(key.segment_id));
      const auto found_ids = co_await FindUnreferenced(authority, std::move(segment_ids));
      if (!found_ids) break;
      const absl::flat_hash_set<uint64_t> unreferenced_ids(found_ids->begin(), found_ids->end());
      for (const SegmentKey& key : batch) {
        if (unreferenced_ids.contains(ToInteger(key.segment_id)))
          check.unreferenced_keys.push_back(key);
      }
      remaining = remaining.subspan(batch.size());
    }
    std::ranges::copy(remaining, std::back_inserter(check.unanswered_keys));
  }
  co_return check;
}

Task<Result<google::protobuf::RepeatedField<uint64_t>>> OrphanCollector::FindUnreferenced(
    ShardId authority, google::protobuf::RepeatedField<uint64_t> segment_ids) {
  if (authority == kMapServiceAuthority) {
    pb::FindUnregisteredSegmentsRequest request;
    request.set_epoch(ToInteger(map_.epoch()));
    *request.mutable_segment_ids() = std::move(segment_ids);
    CO_ASSIGN_OR_RETURN(const auto response,
                        co_await map_client_.Call(kFindUnregisteredSegments, std::move(request)));
    co_return response.segment_ids();
  }
  const pb::ShardAssignment* shard = map_.FindShard(authority);
  if (shard == nullptr || shard->active().instance_id() == 0) {
    co_return MakeError(ErrorCode::kUnavailable, "shard_id={} has no active server", authority);
  }
  pb::FindUnreferencedSegmentsRequest request;
  request.set_shard_id(ToInteger(authority));
  *request.mutable_segment_ids() = std::move(segment_ids);
  CO_ASSIGN_OR_RETURN(const auto response, co_await rpc_.Call(kFindUnreferencedSegments,
                                                              shard->active().address(), request));
  co_return response.segment_ids();
}

}  // namespace epochfs
