#pragma once

#include <string>

#include "base/ids.h"
#include "proto/feed_record.pb.h"

namespace epochfs {

// Appends `record` to `output` as one line of JSON. docs/feed.md describes the fields.
void AppendRecordJson(ShardId shard_id, const pb::FeedRecord& record, std::string& output);

}  // namespace epochfs
