#pragma once

#include <map>
#include <memory>

#include "metadata/sessions/request_executor.h"
#include "metadata/tables/inode_table.h"
#include "proto/split_directory.pb.h"
#include "shard/shard_context.h"

namespace epochfs {

// Reads the exact link count of a split directory beside continuous removals of subdirectories,
// which it must delay. The delay lasts two calls between shards, however slow the client is. All
// waiting clients share one result, and removals run for at least two thirds of the time.
class AttributeGatherer {
 public:
  AttributeGatherer(const ShardContext& context, InodeTable& inodes, RequestExecutor& executor)
      : context_(context), inodes_(inodes), executor_(executor) {}

  Task<Result<pb::GatherAttributesResponse>> GatherAttributes(
      CallContext& call, const pb::GatherAttributesRequest& request);
  Task<Result<pb::ReadPartitionResponse>> ReadPartition(CallContext& call,
                                                        const pb::ReadPartitionRequest& request);

 private:
  struct Round {
    Event finished;
    Result<pb::Attributes> attributes;
  };

  Task<> RunRounds(InodeId directory);
  // `splits` lists the known partitions, and gets those that a pass finds.
  Task<Result<pb::Attributes>> ReadAtomicPass(InodeId directory,
                                              std::vector<pb::DirectorySplit>& splits);
  Task<Result<pb::Attributes>> ReadPass(std::vector<pb::DirectorySplit>& splits,
                                        Duration removal_delay);

  const ShardContext& context_;
  InodeTable& inodes_;
  RequestExecutor& executor_;
  // Has a key while RunRounds runs. The value is the round that has not started yet, or nullptr.
  std::map<InodeId, std::shared_ptr<Round>> next_rounds_;
  TaskScope tasks_;
};

}  // namespace epochfs
