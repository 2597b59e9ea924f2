#include "map/map_service_client.h"

#include <fmt/format.h>

#include "base/feature_level.h"
#include "base/log.h"
#include "map/leader_redirect.h"
#include "runtime/backoff.h"

namespace epochfs {
namespace {

constexpr Duration kMaxAttemptTimeout = 8s;
// An attempt that takes this long may be at a map server that has failed.
constexpr Duration kLeaderSearchDelay = 100ms;
constexpr Duration kTermWatchDuration = 2s;
constexpr Duration kEndInstanceTimeout = 2s;
constexpr Duration kFailureReportInterval = 1s;

}  // namespace

MapServiceClient::MapServiceClient(ConnectionPool& pool, std::vector<Address> map_addresses,
                                   Identity identity)
    : pool_(pool), map_addresses_(std::move(map_addresses)), identity_(std::move(identity)) {
  CHECK(!map_addresses_.empty());
}

Task<Result<Registration>> MapServiceClient::RegisterInstance(Duration timeout) {
  pb::RegisterInstanceRequest request;
  request.set_feature_level(ToInteger(kHighestFeatureLevel));
  auto result = co_await Call(kRegisterInstance, std::move(request), timeout);
  if (HasErrorCode(result, ErrorCode::kBlocklisted))
    result.error().code = ErrorCode::kUnauthenticated;
  CO_ASSIGN_OR_RETURN(const auto response, std::move(result));
  identity_ = {.instance_id = InstanceId{response.instance_id()}, .ticket = response.ticket()};
  co_return Registration{
      .identity = identity_,
      .epoch = Epoch{response.epoch()},
      .relay_addresses = {response.relay_addresses().begin(), response.relay_addresses().end()}};
}

template <typename Request>
Task<Result<Registration>> MapServiceClient::StartServer(
    const Method<Request, pb::StartServerResponse>& method, Request request) {
  CO_ASSIGN_OR_RETURN(Registration registration, co_await RegisterInstance());
  CO_ASSIGN_OR_RETURN(const auto response, co_await Call(method, std::move(request)));
  registration.epoch = Epoch{response.epoch()};
  registration.node_id = NodeId{response.node_id()};
  co_return registration;
}

Task<Result<Registration>> MapServiceClient::StartStorageNode(pb::StartStorageNodeRequest request) {
  return StartServer(kStartStorageNode, std::move(request));
}

Task<Result<Registration>> MapServiceClient::StartMetadataServer(
    pb::StartMetadataServerRequest request) {
  return StartServer(kStartMetadataServer, std::move(request));
}

Task<Status> MapServiceClient::EndInstance() {
  CO_RETURN_IF_ERROR(co_await Call(kEndInstance, {}, kEndInstanceTimeout));
  co_return {};
}

Task<Result<Epoch>> MapServiceClient::Blocklist(std::vector<InstanceId> instance_ids) {
  pb::BlocklistRequest request;
  for (const InstanceId id : instance_ids) request.add_instance_ids(ToInteger(id));
  CO_ASSIGN_OR_RETURN(const auto response, co_await Call(kBlocklist, std::move(request)));
  co_return Epoch{response.epoch()};
}

void MapServiceClient::ReportFailure(const Address& address, ErrorCode error_code) {
  if (error_code != ErrorCode::kConnectionRefused && error_code != ErrorCode::kTimeout) return;
  const TimePoint now = runtime().GetTime();
  TimePoint& next_report_time = next_report_times_.try_emplace(address, now).first->second;
  if (now < next_report_time) return;
  next_report_time = now + kFailureReportInterval;
  pb::ReportFailureRequest request;
  request.set_address(address);
  request.set_is_connection_refused(error_code == ErrorCode::kConnectionRefused);
  reports_.Spawn([this, request]() -> Task<> {
    std::ignore = co_await Call(kReportFailure, request, kFailureReportInterval);
  });
}

Task<Status> MapServiceClient::CallLeader(const MethodInfo& method,
                                          const google::protobuf::MessageLite& request,
                                          google::protobuf::MessageLite& response, Duration timeout,
                                          Duration attempt_timeout) {
  const TimePoint deadline = runtime().GetTime() + timeout;
  const Identity identity = identity_;
  Backoff backoff(runtime(), 20ms, 400ms);
  std::string failure;
  for (size_t attempt_count = 1;; ++attempt_count) {
    const size_t index = leader_index_;
    const Address address = map_addresses_[index];  // Another call may extend the list.
    const CallOptions options{.timeout = std::min(attempt_timeout, deadline - runtime().GetTime())};
    const Status status =
        (co_await RunUntil(pool_.Call(identity, method, address, request, response, options),
                           SelectOtherLeader(index)))
            .value_or(MakeError(ErrorCode::kWrongServer, "the map server at {} is not the leader",
                                address));
    if (status || !IsTransientError(status.error().code)) co_return status;
    AddLeaderAddress(status.error(), map_addresses_);
    // The leader's own error says more than the others' refusals.
    if (failure.empty() || status.error().code == ErrorCode::kUnavailable)
      failure = status.error().message;
    if (leader_index_ == index) leader_index_ = (index + 1) % map_addresses_.size();
    if (status.error().code == ErrorCode::kTimeout) {
      attempt_timeout = std::min(2 * attempt_timeout, kMaxAttemptTimeout);
    }
    if (attempt_count % map_addresses_.size() == 0) co_await backoff.Wait();
    if (runtime().GetTime() >= deadline) {
      co_return MakeError(
          ErrorCode::kUnavailable, "the map service at {} did not complete {} within {} s: {}",
          fmt::join(map_addresses_, ", "), method.name, ToSeconds(timeout), failure);
    }
  }
}

Task<> MapServiceClient::SelectOtherLeader(size_t excluded_index) {
  co_await runtime().Sleep(kLeaderSearchDelay);
  Event selected;
  const auto watch_server = [&](size_t index) -> Task<> {
    pb::WatchTermRequest request;
    request.set_max_wait_ms(kTermWatchDuration / 1ms);
    for (Backoff backoff(runtime(), kLeaderSearchDelay, 1s);; co_await backoff.Wait()) {
      const Address address = map_addresses_[index];
      const auto response = co_await RpcClient(pool_).Call(kWatchTerm, address, request);
      if (response && response->term_id() != 0) break;
      if (response) backoff.Reset();
    }
    leader_index_ = index;
    selected.Set();
  };
  TaskScope watches;
  for (size_t index = 0; index < map_addresses_.size(); ++index) {
    if (index != excluded_index) watches.Spawn(watch_server(index));
  }
  co_await selected.Wait();
}

}  // namespace epochfs
