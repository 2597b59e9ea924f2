#pragma once

#include "map/cluster_id_file.h"
#include "storage/disk_identity.h"
#include "storage/relay/read_relay.h"
#include "storage/repair/group_tracker.h"
#include "storage/service/append_handler.h"

namespace epochfs {

// Serves the methods of stream/storage_methods.h.
class StorageService {
 public:
  // Concurrent reads and their unsent responses buffer at most `read_buffer_bytes`.
  StorageService(Runtime& runtime, NodeEpoch& node_epoch, LocalStore& store,
                 AppendHandler& append_handler, GroupTracker& group_tracker,
                 const ClusterIdFile& cluster_id_file, const DiskIdentity& disk_identity,
                 ReadRelay& read_relay, const ReadRelayOptions& relay_options,
                 uint64_t read_buffer_bytes)
      : runtime_(runtime),
        node_epoch_(node_epoch),
        store_(store),
        append_handler_(append_handler),
        group_tracker_(group_tracker),
        cluster_id_file_(cluster_id_file),
        disk_identity_(disk_identity),
        read_relay_(read_relay),
        read_redirector_(relay_options),
        read_buffer_(read_buffer_bytes),
        relay_buffer_(read_buffer_bytes / 2) {}

  // `server` must be destroyed before the service.
  void RegisterMethods(RpcServer& server);
  // Call it once the disk is known to have the map's history. Until then, it serves only readers
  // with the history that its ClusterIdFile names, and whose map has the disk's last start.
  void MarkDiskAdopted() { is_disk_adopted_ = true; }

 private:
  // Serves `method` only as the node and at the group version that its request names.
  template <typename Request, typename Response>
  void RegisterVersionedMethod(RpcServer& server, const Method<Request, Response>& method,
                               Task<Result<Response>> (StorageService::*handler)(CallContext&,
                                                                                 const Request&));

  Task<Result<pb::ReadSegmentResponse>> ReadSegment(CallContext& context,
                                                    const pb::ReadSegmentRequest& request);
  Task<Result<pb::ReadSegmentResponse>> RelayRead(CallContext& context,
                                                  const pb::ReadSegmentRequest& request);
  Task<Result<pb::QuerySegmentResponse>> QuerySegment(CallContext& context,
                                                      const pb::QuerySegmentRequest& request);
  Task<Result<pb::DeleteSegmentsResponse>> DeleteSegments(CallContext& context,
                                                          const pb::DeleteSegmentsRequest& request);
  Task<Result<pb::ListSegmentsResponse>> ListSegments(CallContext& context,
                                                      const pb::ListSegmentsRequest& request);
  Task<Result<pb::VerifySegmentsResponse>> VerifySegments(CallContext& context,
                                                          const pb::VerifySegmentsRequest& request);

  Task<Status> WaitForAdoption(Epoch epoch);
  Status CheckDiskIsAdopted() const;
  Status CheckTrust(GroupId group_id) const;

  Runtime& runtime_;
  NodeEpoch& node_epoch_;
  LocalStore& store_;
  AppendHandler& append_handler_;
  GroupTracker& group_tracker_;
  const ClusterIdFile& cluster_id_file_;
  const DiskIdentity& disk_identity_;
  ReadRelay& read_relay_;
  ReadRedirector read_redirector_;
  bool is_disk_adopted_ = false;
  Semaphore read_buffer_;
  Semaphore relay_buffer_;  // Separate, because reads of a hung disk hold all of read_buffer_.
  BusyPollPolicy read_poll_policy_{runtime_, BusyPollPolicy::ProcessRole::kStorageNode};
};

}  // namespace epochfs
