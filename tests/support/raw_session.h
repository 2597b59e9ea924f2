#pragma once

#include "map/shard_call.h"
#include "protocol/metadata_methods.h"
#include "support/storage_cluster_fixture.h"

namespace epochfs {

// A client instance with a session on shard 0 that sends exactly the requests that a test names,
// as the superuser unless they have credentials. It never confirms a result or releases a grant by
// itself. It lives in the driver process. Methods that return no task advance virtual time.
class RawSession {
 public:
  explicit RawSession(StorageClusterFixture& cluster);

  Status Open(const std::vector<InodeId>& open_inodes = {});
  // Renews the lease and collects revocations in the background, until a poll fails.
  void StartPolling();

  template <typename Request, typename Response>
  Task<Result<Response>> Send(const Method<Request, Response>& method, Request request) {
    if constexpr (requires { request.header(); }) FillHeader(*request.mutable_header());
    co_return co_await CallShard(rpc_, cluster_.follower(), ShardId{0}, method, request,
                                 {.timeout = 1min, .hold_duration = 3s});
  }
  template <typename Request, typename Response>
  Result<Response> Call(const Method<Request, Response>& method, Request request) {
    return cluster_.simulator().Run(Send(method, std::move(request)));
  }
  // Gives `request` a new request id, so that a later Call with it is a duplicate.
  template <typename Request, typename Response>
  Result<Response> Mutate(const Method<Request, Response>& method, Request& request) {
    request.mutable_header()->set_request_id(AllocateRequestId());
    return Call(method, request);
  }
  uint64_t AllocateRequestId() { return ++last_request_id_; }

  const RpcClient& rpc() const { return rpc_; }
  InstanceId instance_id() const { return rpc_.instance_id(); }
  uint64_t session_id() const { return session_id_; }
  const std::vector<pb::Revocation>& revocations() const { return revocations_; }

 private:
  // Keeps the fields that the test has set.
  void FillHeader(pb::RequestHeader& header) const;

  StorageClusterFixture& cluster_;
  ConnectionPool pool_;
  RpcClient rpc_;
  uint64_t session_id_ = 0;
  uint64_t last_request_id_ = 0;
  std::vector<pb::Revocation> revocations_;
  TaskScope poll_loop_;
};

}  // namespace epochfs
