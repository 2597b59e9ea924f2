// The methods that shards call on each other. proto/cross_shard.proto has their contracts.
#pragma once

#include "map/shard_call.h"
#include "proto/cross_shard.pb.h"
#include "shard/keys.h"
#include "shard/shard_context.h"

namespace epochfs {

inline constexpr Method<pb::FetchStateRequest, pb::FetchStateResponse> kFetchState{
    {400, "FetchState", Role::kServer}};
inline constexpr Method<pb::PrepareRequest, pb::PrepareResponse> kPrepare{
    {401, "Prepare", Role::kServer}};
inline constexpr Method<pb::FinishRequest, pb::FinishResponse> kFinish{
    {402, "Finish", Role::kServer}};
inline constexpr Method<pb::GetDecisionRequest, pb::GetDecisionResponse> kGetDecision{
    {403, "GetDecision", Role::kServer}};
inline constexpr Method<pb::GetShardLoadRequest, pb::GetShardLoadResponse> kGetShardLoad{
    {404, "GetShardLoad", Role::kServer}};
inline constexpr Method<pb::ReceiveEntriesRequest, pb::ReceiveEntriesResponse> kReceiveEntries{
    {405, "ReceiveEntries", Role::kServer}};
inline constexpr Method<pb::LeaseRenewalBatch, pb::LeaseRenewalBatch> kRenewLeases{
    {305, "RenewLeases", Role::kServer, Priority::kUrgent}};
inline constexpr Method<pb::ConfirmWritersRequest, pb::ConfirmWritersResponse> kConfirmWriters{
    {307, "ConfirmWriters", Role::kServer, Priority::kUrgent}};

// Addresses `request` to `shard_id`, and sends it with CallShard.
template <typename Request, typename Response>
Task<Result<Response>> CallPeerShard(const ShardContext& context, ShardId shard_id,
                                     const Method<Request, Response>& method, Request request,
                                     Duration timeout = Duration::max()) {
  request.set_shard(ToInteger(shard_id));
  co_return co_await CallShard(context.rpc, context.map_follower, shard_id, method, request,
                               {.timeout = timeout});
}

// The same for all shards at once. The results are in the order of the shards.
template <typename Request, typename Response>
Task<std::vector<Result<Response>>> CallAllShards(const ShardContext& context,
                                                  const Method<Request, Response>& method,
                                                  const Request& request,
                                                  Duration timeout = Duration::max()) {
  std::vector<Task<Result<Response>>> calls;
  calls.reserve(context.map().shard_count());
  for (uint32_t index = 0; index < context.map().shard_count(); ++index)
    calls.push_back(CallPeerShard(context, ShardId{index}, method, request, timeout));
  return WaitForAll(std::move(calls));
}

// Returns the key of a transaction's prepared steps, and of its decision.
inline std::string EncodeTransactionKey(const pb::CrossShardId& id) {
  return EncodeKey(id.coordinator_shard(), id.takeover_epoch(), id.sequence());
}

}  // namespace epochfs
