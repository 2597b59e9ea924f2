#pragma once

#include "storage/service/append_handler.h"

namespace epochfs {

// Serves the methods of stream/storage_methods.h.
class StorageService {
 public:
  // Concurrent reads buffer at most `read_buffer_bytes`.
  StorageService(Runtime& runtime, NodeEpoch& node_epoch, LocalStore& store,
                 AppendHandler& append_handler, uint64_t read_buffer_bytes)
      : runtime_(runtime),
        node_epoch_(node_epoch),
        store_(store),
        append_handler_(append_handler),
        read_buffer_(read_buffer_bytes) {}

  // `server` must be destroyed before the service.
  void RegisterMethods(RpcServer& server);

 private:
  Task<Result<pb::ReadSegmentResponse>> ReadSegment(CallContext& context,
                                                    const pb::ReadSegmentRequest& request);
  Task<Result<pb::QuerySegmentResponse>> QuerySegment(CallContext& context,
                                                      const pb::QuerySegmentRequest& request);
  Task<Result<pb::DeleteSegmentsResponse>> DeleteSegments(CallContext& context,
                                                          const pb::DeleteSegmentsRequest& request);
  Task<Result<pb::ListSegmentsResponse>> ListSegments(CallContext& context,
                                                      const pb::ListSegmentsRequest& request);
  Task<Result<pb::VerifySegmentsResponse>> VerifySegments(CallContext& context,
                                                          const pb::VerifySegmentsRequest& request);

  Status CheckGroupVersion(GroupId group_id, uint64_t version) const;
  Status CheckTrust(GroupId group_id) const;

  Runtime& runtime_;
  NodeEpoch& node_epoch_;
  LocalStore& store_;
  AppendHandler& append_handler_;
  Semaphore read_buffer_;
};

}  // namespace epochfs
