#include "feed/feed_client.h"

#include <algorithm>

#include "feed/consumer_keys.h"

namespace epochfs {
namespace {

constexpr Duration kLeaseRenewalInterval = kConsumerLeaseDuration / 4;
// An unavailable shard must not delay a close for long. Its lease then expires.
constexpr Duration kLeaseReleaseTimeout = 1s;

pb::FeedConsumerRequest MakeConsumerRequest(std::string name) {
  pb::FeedConsumerRequest request;
  request.set_consumer_name(std::move(name));
  return request;
}

}  // namespace

FeedClient::FeedClient(ConnectionPool& pool, std::unique_ptr<MapServiceClient> map_service,
                       Registration registration)
    : map_service_(std::move(map_service)),
      rpc_(pool, std::move(registration.identity)),
      map_follower_(rpc_, {.source = MapSource::kRelays,
                           .source_addresses = std::move(registration.relay_addresses),
                           .map_service_addresses = map_service_->addresses()}),
      storage_(rpc_, map_follower_) {}

Task<Result<std::unique_ptr<FeedClient>>> FeedClient::Connect(ConnectionPool& pool,
                                                              std::vector<Address> map_addresses) {
  auto map_service = std::make_unique<MapServiceClient>(pool, std::move(map_addresses));
  CO_ASSIGN_OR_RETURN(Registration registration, co_await map_service->RegisterInstance());
  const Epoch epoch = registration.epoch;
  std::unique_ptr<FeedClient> client(
      new FeedClient(pool, std::move(map_service), std::move(registration)));
  co_await client->map_follower_.WaitForEpoch(epoch);
  co_return client;
}

template <typename Request, typename Response>
Task<Result<Response>> FeedClient::Call(const Method<Request, Response>& method, Request request,
                                        ShardCallOptions options) {
  co_return co_await CallShard(rpc_, map_follower_, ShardId{request.shard_id()}, method, request,
                               options);
}

template <typename Request, typename Response>
Task<Result<std::vector<Response>>> FeedClient::CallEveryShard(
    const Method<Request, Response>& method, Request request) {
  std::vector<Response> responses;
  while (responses.size() < shard_count()) {  // A response may reveal added shards.
    std::vector<Task<Result<Response>>> calls;
    for (uint32_t shard_index = responses.size(); shard_index < shard_count(); ++shard_index) {
      request.set_shard_id(shard_index);
      calls.push_back(Call(method, request));
    }
    for (Result<Response>& response : co_await WaitForAll(std::move(calls))) {
      CO_ASSIGN_OR_RETURN(responses.emplace_back(), std::move(response));
    }
  }
  co_return responses;
}

Task<Status> FeedClient::Close() {
  lease_renewals_.Cancel();
  std::vector<Task<Result<pb::FeedConsumerResponse>>> releases;
  for (const auto& [name, shard_id] : std::exchange(renewed_leases_, {})) {
    pb::FeedConsumerRequest request = MakeConsumerRequest(name);
    request.set_shard_id(ToInteger(shard_id));
    releases.push_back(Call(kReleaseConsumerLease, std::move(request)));
  }
  co_await rpc_.runtime().RunWithTimeout(WaitForAll(std::move(releases)), kLeaseReleaseTimeout);
  co_return co_await map_service_->EndInstance();
}

Task<Status> FeedClient::RegisterConsumer(std::string name, bool is_temporary) {
  pb::FeedConsumerRequest request = MakeConsumerRequest(std::move(name));
  request.set_is_temporary(is_temporary);
  CO_RETURN_IF_ERROR(co_await CallEveryShard(kRegisterConsumer, std::move(request)));
  co_return Status{};
}

Task<Status> FeedClient::AssignConsumer(std::string name, std::string key_name) {
  CO_RETURN_IF_ERROR(CheckKeyNames(key_name));
  pb::FeedConsumerRequest request = MakeConsumerRequest(std::move(name));
  request.set_key_name(std::move(key_name));
  CO_RETURN_IF_ERROR(co_await CallEveryShard(kRegisterConsumer, std::move(request)));
  co_return Status{};
}

Task<Status> FeedClient::DeregisterConsumer(std::string name) {
  CO_ASSIGN_OR_RETURN(const std::vector<pb::FeedStatus> shards, co_await GetStatus());
  const auto has_consumer = [&](const pb::FeedStatus& shard) {
    return std::ranges::count(shard.cursors(), name, &pb::FeedCursor::consumer_name) > 0;
  };
  if (std::ranges::none_of(shards, has_consumer)) co_return MakeUnknownConsumerError(name);
  CO_RETURN_IF_ERROR(
      co_await CallEveryShard(kDeregisterConsumer, MakeConsumerRequest(std::move(name))));
  co_return Status{};
}

uint64_t FeedClient::GetLeaseId(const std::string& name, ShardId shard_id) const {
  const auto entry = lease_ids_.find({name, shard_id});
  return entry == lease_ids_.end() ? 0 : entry->second;
}

pb::AcknowledgeFeedRequest FeedClient::MakeAcknowledgeRequest(const std::string& name,
                                                              ShardId shard_id) const {
  pb::AcknowledgeFeedRequest request;
  request.set_shard_id(ToInteger(shard_id));
  request.set_consumer_name(name);
  request.set_lease_id(GetLeaseId(name, shard_id));
  return request;
}

Task<Status> FeedClient::Acknowledge(std::string name, ShardId shard_id, uint64_t through_record,
                                     AcknowledgeOptions options) {
  pb::AcknowledgeFeedRequest request = MakeAcknowledgeRequest(name, shard_id);
  request.set_through_record(through_record);
  request.set_is_transient(options.is_transient);
  request.set_index_id(options.index_id);
  CO_ASSIGN_OR_RETURN(const auto response, co_await Call(kAcknowledgeFeed, std::move(request)));
  if (!options.is_transient && options.index_id == 0 &&
      lease_ids_.insert_or_assign({name, shard_id}, response.lease_id()).second) {
    lease_renewals_.Spawn(RunLeaseRenewal(std::move(name), shard_id));
  }
  co_return Status{};
}

Task<> FeedClient::HoldLease(std::string name, ShardId shard_id) {
  pb::AcknowledgeFeedRequest request = MakeAcknowledgeRequest(name, shard_id);
  request.set_is_lease_only(true);
  while (true) {
    const auto response = co_await Call(kAcknowledgeFeed, request);
    if (response) break;
    if (!HasErrorCode(response, ErrorCode::kNotFound)) co_return;
    co_await rpc_.runtime().Sleep(kLeaseRenewalInterval);
  }
  co_await RunLeaseRenewal(std::move(name), shard_id);
}

Task<> FeedClient::RunLeaseRenewal(std::string name, ShardId shard_id) {
  renewed_leases_.emplace(name, shard_id);
  pb::FeedConsumerRequest request = MakeConsumerRequest(std::move(name));
  request.set_shard_id(ToInteger(shard_id));
  while (true) {
    co_await rpc_.runtime().Sleep(kLeaseRenewalInterval);
    // The next acknowledgement reports a lost lease.
    std::ignore = co_await Call(kRenewConsumerLease, request);
  }
}

Task<Result<std::vector<pb::FeedStatus>>> FeedClient::GetStatus() {
  pb::GetFeedStatusRequest request;
  request.set_should_apply_decisions(true);
  return CallEveryShard(kGetFeedStatus, std::move(request));
}

Task<Result<pb::FeedStatus>> FeedClient::GetShardStatus(ShardId shard_id) {
  pb::GetFeedStatusRequest request;
  request.set_shard_id(ToInteger(shard_id));
  return Call(kGetFeedStatus, std::move(request));
}

Task<Result<pb::GetDirectoryLinksResponse>> FeedClient::GetDirectoryLinks(
    pb::GetDirectoryLinksRequest request) {
  return Call(kGetDirectoryLinks, std::move(request));
}

Task<Result<pb::ReadFeedResponse>> FeedClient::ReadFeed(pb::ReadFeedRequest request,
                                                        Bytes* payload) {
  request.set_lease_id(GetLeaseId(request.consumer_name(), ShardId{request.shard_id()}));
  request.set_feature_level(ToInteger(kHighestFeatureLevel));
  const Duration max_wait = request.max_wait_ms() * 1ms;
  return Call(kReadFeed, std::move(request),
              {.hold_duration = max_wait, .response_payload = payload});
}

}  // namespace epochfs
