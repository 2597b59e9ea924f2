#pragma once

#include <memory>

#include "client/client_instance.h"
#include "protocol/snapshot_methods.h"

namespace epochfs {

// The existing snapshots, cached under the authority's lease. The cache never has a snapshot whose
// deletion has returned, but may lack a new one.
class SnapshotCatalog {
 public:
  using Listing = std::shared_ptr<const pb::FindSnapshotsResponse>;

  // The result has each snapshot that was complete at the start of the call.
  Task<Result<Listing>> FetchListing(ClientInstance& instance);
  Task<Result<Listing>> GetListing(ClientInstance& instance);
  // Returns pb::Snapshot::slot. Fails with kStale if the snapshot is deleted.
  Task<Result<uint32_t>> GetSlot(ClientInstance& instance, uint64_t snapshot_id);
  // Call when a server has refused a read, which the deletion of its snapshot may explain.
  void ExpireLease() { expiry_ = TimePoint::min(); }
  // See SnapshotBrowser::UseTimesAsNames.
  void UseTimesAsNames() { uses_times_as_names_ = true; }

 private:
  bool uses_times_as_names_ = false;
  Listing listing_;
  uint64_t request_count_ = 0;
  uint64_t listing_request_number_ = 0;
  TimePoint expiry_ = TimePoint::min();
  Semaphore fetch_mutex_{1};
};

}  // namespace epochfs
