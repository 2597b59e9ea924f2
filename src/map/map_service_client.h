#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "map/map_methods.h"
#include "rpc/rpc_client.h"

namespace epochfs {

struct Registration {
  Identity identity;
  Epoch epoch{};
  std::vector<Address> relay_addresses;  // For MapFollowerOptions::source_addresses.
  NodeId node_id{};                      // For a storage node.
};

// Calls the map leader on behalf of one instance. It must outlive its calls.
class MapServiceClient {
 public:
  static constexpr Duration kDefaultTimeout = 30s;
  static constexpr Duration kDefaultAttemptTimeout = 2s;

  // Requires at least one address.
  MapServiceClient(ConnectionPool& pool, std::vector<Address> map_addresses,
                   Identity identity = {});

  const std::vector<Address>& addresses() const { return map_addresses_; }

  Runtime& runtime() const { return pool_.runtime(); }
  const Identity& identity() const { return identity_; }

  // Calls a method of map_methods.h. Finds the leader and retries transient failures; after
  // `timeout` it fails with kUnavailable, and the request may have been executed.
  // `attempt_timeout` doubles each time that it expires, so retries do not flood a slow leader.
  // An attempt ends early if another map server is elected.
  template <typename Request, typename Response>
  Task<Result<Response>> Call(const Method<Request, Response>& method, Request request,
                              Duration timeout = kDefaultTimeout,
                              Duration attempt_timeout = kDefaultAttemptTimeout) {
    Response response;
    CO_RETURN_IF_ERROR(co_await CallLeader(method, request, response, timeout, attempt_timeout));
    co_return response;
  }

  // Each obtains a new instance id, which becomes identity(). A revoked key is kUnauthenticated.
  Task<Result<Registration>> RegisterInstance(Duration timeout = kDefaultTimeout);
  Task<Result<Registration>> StartStorageNode(pb::StartStorageNodeRequest request);
  Task<Result<Registration>> StartMetadataServer(pb::StartMetadataServerRequest request);
  // Ends a client or consumer cleanly. After a failure the map service ends it later by itself.
  Task<Status> EndInstance();

  // Returns a committed epoch that blocklists `instance_ids`. Concurrent calls share an epoch.
  Task<Result<Epoch>> Blocklist(std::vector<InstanceId> instance_ids);

  // Reports in the background, at most once a second per address, that a call to the storage node
  // or metadata server at `address` failed with `error_code`. Ignores all codes but
  // kConnectionRefused and kTimeout. For servers only.
  void ReportFailure(const Address& address, ErrorCode error_code);

 private:
  Task<Status> CallLeader(const MethodInfo& method, const google::protobuf::MessageLite& request,
                          google::protobuf::MessageLite& response, Duration timeout,
                          Duration attempt_timeout);
  // Returns once a map server other than the one at `excluded_index` is the leader, and selects it.
  Task<> SelectOtherLeader(size_t excluded_index);
  template <typename Request>
  Task<Result<Registration>> StartServer(const Method<Request, pb::StartServerResponse>& method,
                                         Request request);

  ConnectionPool& pool_;
  std::vector<Address> map_addresses_;
  Identity identity_;
  size_t leader_index_ = 0;
  absl::btree_map<Address, TimePoint> next_report_times_;
  TaskScope reports_;
};

}  // namespace epochfs
