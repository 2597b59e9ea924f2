#pragma once

#include "feed/feed_methods.h"
#include "proto/feed_record.pb.h"
#include "rpc/server_options.h"
#include "runtime/runtime.h"
#include "shard/metadata_server_options.h"

namespace epochfs {

// Commits synthetic records until the shard's feed has through_record of them. Idempotent.
inline constexpr Method<pb::AcknowledgeFeedRequest, pb::FeedConsumerResponse> kProduceRecords{
    {599, "ProduceRecords", kAnyRole}};

// Commits one record on `shard` that depends on `record` of the next shard, in a cycle.
inline constexpr Method<pb::FeedRecord::Dependency, pb::FeedConsumerResponse>
    kProduceDependentRecord{{598, "ProduceDependentRecord", kAnyRole}};

// Runs a metadata server whose shards serve only the change feed and kProduceRecords. The records
// imitate a file's create, write, rename and unlink. The version of a record's first other_inodes
// element is a counter that commits with it, so it must equal the record's number.
Task<Status> RunSyntheticFeedServer(Runtime& runtime, ServerOptions server_options,
                                    MetadataServerOptions options);

}  // namespace epochfs
