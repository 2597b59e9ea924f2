#pragma once

#include "metadata/capabilities/grant_log.h"
#include "proto/cross_shard.pb.h"
#include "proto/metadata.pb.h"
#include "rpc/rpc_server.h"
#include "shard/shard_context.h"

namespace epochfs {

// Tells clients that their unrecorded grants are still valid, and when they have been recorded.
//
// A response of any shard does that for all shards, so that a client needs no call to a shard whose
// grants it only uses. For that, shard 0 asks every shard, and the others ask shard 0, while
// clients send requests. If any shard is silent, clients ask each shard themselves.
class WriterConfirmations {
 public:
  WriterConfirmations(const ShardContext& shard, const GrantLog& grant_log)
      : shard_(shard), grant_log_(grant_log) {}

  // Requires that a transaction has succeeded since the arrival of the request.
  void ConfirmToClient(const GrantHolder& holder, pb::ResponseHeader& header);
  Task<Result<pb::ConfirmWritersResponse>> ConfirmWriters(CallContext& call,
                                                          const pb::ConfirmWritersRequest& request);

 private:
  // Sets all_writers_age_ns and last_takeover_epoch, and keeps renewing them for some seconds.
  template <typename Message>
  void AddConfirmationOfAllWriters(Message& message);
  Task<> RenewWhileUsed();
  Task<Status> AskEveryShard();
  Task<Status> AskFirstShard();
  // Raises `unrecorded_age` to that of the shard.
  Task<Status> ConfirmWriter(ShardId shard_id, uint64_t takeover_epoch, Duration& unrecorded_age);

  const ShardContext& shard_;
  const GrantLog& grant_log_;
  TimePoint last_use_time_;
  // See pb::ResponseHeader::all_writers_age_ns.
  TimePoint confirmed_time_;
  uint64_t last_takeover_epoch_ = 0;
  TaskScope renewal_;
};

}  // namespace epochfs
