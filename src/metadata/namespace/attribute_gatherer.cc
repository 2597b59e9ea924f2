#include "metadata/namespace/attribute_gatherer.h"

#include <deque>
#include <ranges>

#include "metadata/peers/cross_shard_methods.h"
#include "protocol/directory_partition.h"
#include "protocol/partition_passes.h"
#include "protocol/split_directory_methods.h"

namespace epochfs {
namespace {

// The last pass ends the delay earlier, so only a slow or failed shard lets it expire.
constexpr Duration kInitialRemovalDelay = 100ms;
constexpr int kPauseToRoundRatio = 2;
constexpr Duration kMaxPause = 500ms;

}  // namespace

Task<Result<pb::GatherAttributesResponse>> AttributeGatherer::GatherAttributes(
    CallContext& call, const pb::GatherAttributesRequest& request) {
  CO_RETURN_IF_ERROR(executor_.AdmitRequest(call, request.header()));
  const InodeId directory{request.inode()};
  if (GetShard(directory) != context_.shard_id) {
    co_return MakeError(ErrorCode::kInvalidArgument, "inode={} is not on shard={}", directory,
                        context_.shard_id);
  }
  // A running round may have read a partition before this request was sent.
  const auto [position, is_idle] = next_rounds_.try_emplace(directory);
  if (!position->second) position->second = std::make_shared<Round>();
  const std::shared_ptr<Round> round = position->second;
  if (is_idle) tasks_.Spawn(RunRounds(directory));
  co_await round->finished.Wait();
  CO_RETURN_IF_ERROR(round->attributes);
  pb::GatherAttributesResponse response;
  *response.mutable_attributes() = *round->attributes;
  executor_.FillResponseHeader(Epoch{request.header().epoch()}, *response.mutable_header());
  co_return response;
}

Task<Result<pb::ReadPartitionResponse>> AttributeGatherer::ReadPartition(
    CallContext& /*call*/, const pb::ReadPartitionRequest& request) {
  const InodeId partition{request.inode()};
  pb::ReadPartitionResponse response;
  CO_RETURN_IF_ERROR(co_await context_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(const pb::StoredInode inode, inodes_.Load(transaction, partition));
    if (!BelongsToSplitDirectory(inode.attributes()))
      return MakeError(ErrorCode::kInvalidArgument, "inode={} is no split directory", partition);
    *response.mutable_attributes() = inode.attributes();
    *response.mutable_splits() = inode.splits();
    transaction.OnCommit([this, partition, delay = request.removal_delay_ms() * 1ms] {
      if (delay > 0ms) {
        inodes_.removal_delays().ExtendDelay(partition, delay);
      } else {
        inodes_.removal_delays().EndDelay(partition);
      }
    });
    return {};
  }));
  co_return response;
}

Task<> AttributeGatherer::RunRounds(InodeId directory) {
  std::vector<pb::DirectorySplit> splits;
  while (const std::shared_ptr<Round> round = std::exchange(next_rounds_.at(directory), nullptr)) {
    const TimePoint start_time = context_.runtime.GetTime();
    round->attributes = co_await ReadAtomicPass(directory, splits);
    context_.runtime.ReachTracePoint("directory.attributes_gathered");
    round->finished.Set();
    co_await context_.runtime.Sleep(
        std::min(kPauseToRoundRatio * (context_.runtime.GetTime() - start_time), kMaxPause));
  }
  next_rounds_.erase(directory);
}

Task<Result<pb::Attributes>> AttributeGatherer::ReadAtomicPass(
    InodeId directory, std::vector<pb::DirectorySplit>& splits) {
  if (splits.empty()) {
    // This pass only finds the partitions, so that the others call all of them at once.
    splits.push_back(MakeRootSplit(directory));
    CO_RETURN_IF_ERROR(co_await ReadPass(splits, 0ms));
  }
  for (Duration delay = kInitialRemovalDelay;;
       delay = std::min(2 * delay, RemovalDelays::kMaxDelay)) {
    std::vector<pb::Attributes> passes;
    for (const Duration pass_delay : {delay, delay, Duration::zero()}) {
      CO_ASSIGN_OR_RETURN(passes.emplace_back(), co_await ReadPass(splits, pass_delay));
    }
    if (const pb::Attributes* pass = FindAtomicPass(passes)) co_return *pass;
  }
}

Task<Result<pb::Attributes>> AttributeGatherer::ReadPass(std::vector<pb::DirectorySplit>& splits,
                                                         Duration removal_delay) {
  std::deque<pb::Attributes> partitions;
  const auto read_partition =
      [&](const pb::DirectorySplit& split) -> Task<Result<DirectorySplits>> {
    splits.push_back(split);
    pb::Attributes& attributes = partitions.emplace_back();
    pb::ReadPartitionRequest request;
    request.set_inode(split.partition());
    request.set_removal_delay_ms(removal_delay / 1ms);
    CO_ASSIGN_OR_RETURN(const auto response,
                        co_await CallPeerShard(context_, GetShard(InodeId{split.partition()}),
                                               kReadPartition, request));
    attributes = response.attributes();
    co_return response.splits();
  };
  CO_RETURN_IF_ERROR(co_await VisitPartitions(std::exchange(splits, {}), read_partition));
  pb::Attributes pass = partitions.front();
  for (const pb::Attributes& partition : partitions | std::views::drop(1))
    AddPartitionAttributes(partition, pass);
  co_return pass;
}

}  // namespace epochfs
