#include "metadata/sessions/writer_confirmations.h"

#include "metadata/peers/cross_shard_methods.h"
#include "protocol/metadata_methods.h"
#include "runtime/for_each.h"

namespace epochfs {
namespace {

using metadata_methods::kWriterConfirmationValidity;

constexpr ShardId kFirstShardId{0};
// A confirmation ages by up to one interval at shard 0, and by another at the responding shard.
constexpr Duration kRenewalInterval = kWriterConfirmationValidity / 6;
constexpr Duration kIdleTimeout = 2 * kWriterConfirmationValidity;

}  // namespace

template <typename Message>
void WriterConfirmations::AddConfirmationOfAllWriters(Message& message) {
  last_use_time_ = shard_.runtime.GetTime();
  if (renewal_.empty() && shard_.map().shard_count() > 1) renewal_.Spawn(RenewWhileUsed());
  const Duration age = last_use_time_ - confirmed_time_;
  if (last_takeover_epoch_ == 0 || age >= kWriterConfirmationValidity) return;
  message.set_all_writers_age_ns(age.count());
  message.set_last_takeover_epoch(last_takeover_epoch_);
}

void WriterConfirmations::ConfirmToClient(const GrantHolder& holder, pb::ResponseHeader& header) {
  if (!holder.confirms_writer) return;
  header.set_is_writer_confirmed(true);
  header.set_has_unrecorded_grants(grant_log_.HasUnrecordedGrants(holder));
  AddConfirmationOfAllWriters(header);
}

Task<Result<pb::ConfirmWritersResponse>> WriterConfirmations::ConfirmWriters(
    CallContext& /*call*/, const pb::ConfirmWritersRequest& request) {
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([](Transaction&) { return Status{}; }));
  pb::ConfirmWritersResponse response;
  response.set_takeover_epoch(ToInteger(shard_.takeover_epoch));
  response.set_unrecorded_age_ns(grant_log_.GetUnrecordedAge().count());
  if (shard_.shard_id == kFirstShardId && ShardId{request.sender_shard()} != kFirstShardId)
    AddConfirmationOfAllWriters(response);
  co_return response;
}

Task<> WriterConfirmations::RenewWhileUsed() {
  while (shard_.runtime.GetTime() < last_use_time_ + kIdleTimeout) {
    co_await shard_.runtime.Sleep(kRenewalInterval);
    std::ignore = co_await (shard_.shard_id == kFirstShardId ? AskEveryShard() : AskFirstShard());
  }
}

Task<Status> WriterConfirmations::AskEveryShard() {
  const TimePoint start_time = shard_.runtime.GetTime();
  uint64_t last_takeover_epoch = 0;
  Duration unrecorded_age{};
  std::vector<Task<Status>> calls;
  for (const pb::ShardAssignment& assignment : shard_.map().shards()) {
    last_takeover_epoch = std::max(last_takeover_epoch, assignment.takeover_epoch());
    calls.push_back(
        ConfirmWriter(ShardId{assignment.shard_id()}, assignment.takeover_epoch(), unrecorded_age));
  }
  CO_RETURN_IF_ERROR(co_await WaitForAllToSucceed(std::move(calls)));
  confirmed_time_ = start_time - unrecorded_age;
  last_takeover_epoch_ = last_takeover_epoch;
  co_return {};
}

Task<Status> WriterConfirmations::ConfirmWriter(ShardId shard_id, uint64_t takeover_epoch,
                                                Duration& unrecorded_age) {
  CO_ASSIGN_OR_RETURN(const auto response, co_await CallPeerShard(shard_, shard_id, kConfirmWriters,
                                                                  {}, kWriterConfirmationValidity));
  unrecorded_age = std::max(unrecorded_age, Duration(response.unrecorded_age_ns()));
  if (response.takeover_epoch() == takeover_epoch) co_return {};
  co_return MakeError(ErrorCode::kWrongServer, "shard={} has takeover_epoch={}, not {}", shard_id,
                      response.takeover_epoch(), takeover_epoch);
}

Task<Status> WriterConfirmations::AskFirstShard() {
  const TimePoint start_time = shard_.runtime.GetTime();
  pb::ConfirmWritersRequest request;
  request.set_sender_shard(ToInteger(shard_.shard_id));
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await CallPeerShard(shard_, kFirstShardId, kConfirmWriters, request,
                                             kWriterConfirmationValidity));
  confirmed_time_ = start_time - Duration(response.all_writers_age_ns());
  last_takeover_epoch_ = response.last_takeover_epoch();
  co_return {};
}

}  // namespace epochfs
