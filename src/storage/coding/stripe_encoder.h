#pragma once

#include "map/map_service_client.h"
#include "rpc/rpc_server.h"
#include "storage/repair/content_comparer.h"
#include "storage/repair/repair_throttle.h"
#include "stream/coding/stripe_methods.h"

namespace epochfs {

// Serves kEncodeSegment.
class StripeEncoder {
 public:
  // `map_client` has the node's identity. Concurrent requests buffer at most `buffer_bytes`.
  StripeEncoder(ConnectionPool& connections, const MapServiceClient& map_client,
                NodeEpoch& node_epoch, LocalStore& store, ContentComparer& comparer,
                const RepairThrottle& throttle, uint64_t buffer_bytes)
      : connections_(connections),
        map_client_(map_client),
        node_epoch_(node_epoch),
        store_(store),
        comparer_(comparer),
        throttle_(throttle),
        buffer_(buffer_bytes) {}

  Task<Result<pb::EncodeSegmentResponse>> EncodeSegment(CallContext& context,
                                                        const pb::EncodeSegmentRequest& request);

 private:
  // Returns the group that the grants of `request` name.
  Result<ReplicaGroup> GetCodedGroup(const pb::EncodeSegmentRequest& request) const;
  bool IsBusy() const;
  // While clients write to the node, it encodes one segment at a time, which holds the returned
  // permit. Fails if the queue is too long.
  Task<Result<Semaphore::Permit>> WaitForTurn();
  // Call it before each read or write of `size` bytes. Fails once coding is disabled.
  Task<Status> PauseWhileBusy(uint64_t size);
  Task<Result<BytesList>> ReadSource(const Segment& source, uint64_t offset, uint64_t length);
  // Encodes and stores the record at `offset` of every fragment.
  Task<Status> EncodeRecords(const pb::EncodeSegmentRequest& request, const ReplicaGroup& group,
                             const Segment& source, uint64_t offset);
  Task<Status> SendRecord(pb::AppendRequest request, Bytes payload);

  ConnectionPool& connections_;
  const MapServiceClient& map_client_;
  NodeEpoch& node_epoch_;
  LocalStore& store_;
  ContentComparer& comparer_;
  const RepairThrottle& throttle_;
  TimePoint paced_time_ = TimePoint::min();  // The sum of the pauses at the mean rate ends here.
  Semaphore busy_mutex_{1};
  Semaphore buffer_;
};

}  // namespace epochfs
