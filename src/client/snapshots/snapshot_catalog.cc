#include "client/snapshots/snapshot_catalog.h"

#include <absl/container/flat_hash_set.h>
#include <absl/time/time.h>

#include <algorithm>

#include "client/requests.h"

namespace epochfs {
namespace {

void ReplaceNamesWithTimes(pb::FindSnapshotsResponse& listing) {
  absl::flat_hash_set<std::string> names;
  for (pb::Snapshot& snapshot : *listing.mutable_snapshots()) {
    const std::string name = absl::FormatTime(
        "@GMT-%Y.%m.%d-%H.%M.%S", absl::FromUnixNanos(snapshot.time_ns()), absl::UTCTimeZone());
    snapshot.set_name(names.insert(name).second ? name : fmt::format("id-{}", snapshot.id()));
  }
}

}  // namespace

Task<Result<SnapshotCatalog::Listing>> SnapshotCatalog::FetchListing(ClientInstance& instance) {
  // The callers that wait here share the next request.
  const uint64_t previous_request_count = request_count_;
  const Semaphore::Permit permit = co_await fetch_mutex_.Acquire();
  if (listing_request_number_ > previous_request_count) co_return listing_;
  const uint64_t request_number = ++request_count_;
  auto request = MakeUserRequest<pb::EmptyRequest>(kUnattributedUid);
  auto reply = co_await instance.sessions().GetSession(kRootInodeId).Query(kFindSnapshots, request);
  // A server of 0.2.0 lacks the method, and its cluster has no snapshots.
  if (HasErrorCode(reply, ErrorCode::kUnsupported)) reply = Reply<pb::FindSnapshotsResponse>();
  CO_RETURN_IF_ERROR(reply);
  if (uses_times_as_names_) ReplaceNamesWithTimes(reply->message);
  expiry_ = reply->stamp.start_time + Duration(reply->message.lease_ns());
  listing_request_number_ = request_number;
  co_return listing_ = std::make_shared<pb::FindSnapshotsResponse>(std::move(reply->message));
}

Task<Result<SnapshotCatalog::Listing>> SnapshotCatalog::GetListing(ClientInstance& instance) {
  if (instance.context().runtime.GetTime() < expiry_) co_return listing_;
  co_return co_await FetchListing(instance);
}

Task<Result<uint32_t>> SnapshotCatalog::GetSlot(ClientInstance& instance, uint64_t snapshot_id) {
  CO_ASSIGN_OR_RETURN(const Listing listing, co_await GetListing(instance));
  const auto& snapshots = listing->snapshots();
  const auto snapshot =
      std::partition_point(snapshots.begin(), snapshots.end(),
                           [&](const pb::Snapshot& other) { return other.id() < snapshot_id; });
  if (snapshot != snapshots.end() && snapshot->id() == snapshot_id) co_return snapshot->slot();
  co_return MakeError(ErrorCode::kStale, "snapshot_id={} was deleted", snapshot_id);
}

}  // namespace epochfs
