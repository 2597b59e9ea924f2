#include "metadata/namespace/directory_splitter.h"

#include <absl/cleanup/cleanup.h>

#include "base/metrics.h"
#include "metadata/peers/cross_shard_methods.h"
#include "metadata/tables/directory_table.h"
#include "metadata/transactions/coordinator.h"
#include "metadata/versions/preserving_transaction.h"
#include "protocol/directory_partition.h"
#include "runtime/for_each.h"

namespace epochfs {
namespace {

constexpr Partition kBatchPartition{Table::kEntryBatch};
constexpr size_t kMaxBatchBytes = 512 * kKiB;
constexpr uint64_t kScanPageSize = 512;
constexpr size_t kNamesPerRevocationSet = 128;
constexpr size_t kConcurrentRevocationSetCount = 64;
constexpr Duration kRetryDelay = 5s;

const Counter kSplitCount("epochfs_directory_splits_total", "Splits of directories finished.");
const Counter kMovedEntryCount("epochfs_directory_split_entries_total",
                               "Directory entries that splits moved to other shards.");

// Returns the entries that `split` moves next, out of about `scan_count`.
Result<pb::EntryBatch> ReadNextBatch(Transaction& transaction, InodeId source,
                                     const pb::DirectorySplit& split, uint64_t scan_count) {
  pb::EntryBatch batch;
  batch.set_partition(split.partition());
  batch.set_min_key(split.min_key());
  batch.set_last_cookie(split.moved_cookie());
  size_t name_bytes = 0;
  const auto add_entry = [&](const EntryView& view) {
    batch.set_last_cookie(view.cookie);
    if (ComputeRoutingKey(view.name) < split.min_key()) return;
    pb::EntryBatch::Entry& entry = *batch.add_entries();
    entry.set_name(view.name.data(), view.name.size());
    entry.mutable_target()->set_inode(ToInteger(view.inode_id));
    entry.mutable_target()->set_file_type(view.file_type);
    name_bytes += view.name.size();
  };
  while (scan_count > 0 && name_bytes < kMaxBatchBytes && batch.last_cookie() < kMaxCookie) {
    const uint64_t page_size = std::min(scan_count, kScanPageSize);
    ASSIGN_OR_RETURN(const bool is_end,
                     ScanEntries(transaction, source, batch.last_cookie(), page_size, add_entry));
    if (is_end) batch.set_last_cookie(kMaxCookie);
    scan_count -= page_size;
  }
  return batch;
}

pb::FeedRecord MakeSplitRecord(pb::FeedRecord::Type type, const pb::StoredInode& partition,
                               HybridClock& clock) {
  pb::FeedRecord record;
  record.set_type(type);
  record.set_time_ns(clock.GenerateTimestamp());
  record.set_inode(ToInteger(GetDirectoryId(partition.attributes())));
  return record;
}

}  // namespace

pb::StoredInode MakePartition(const pb::StoredInode& source, uint64_t min_key) {
  pb::StoredInode partition;
  partition.set_depth(source.depth());
  partition.set_quota_id(source.quota_id());
  pb::Attributes& attributes = *partition.mutable_attributes();
  CopyReplicatedAttributes(source.attributes(), attributes);
  attributes.set_link_count(2);
  attributes.set_is_partition(true);
  attributes.set_parent(ToInteger(GetDirectoryId(source.attributes())));
  pb::PartitionState& state = *partition.mutable_partition();
  state.set_min_key(min_key);
  state.set_max_key(source.has_partition() ? source.partition().max_key() : UINT64_MAX);
  if (!source.splits().empty()) state.set_max_key(source.splits().rbegin()->min_key() - 1);
  state.set_split_depth(source.partition().split_depth() + source.splits_size() + 1);
  return partition;
}

DirectorySplitter::DirectorySplitter(const ShardContext& context, InodeTable& inodes,
                                     CapabilityTable& capabilities, ListingCache& listings,
                                     StepExecutor& steps, DecisionLog& decisions)
    : context_(context),
      inodes_(inodes),
      capabilities_(capabilities),
      listings_(listings),
      steps_(steps),
      decisions_(decisions) {
  capabilities_.SetLookupExclusion(std::bind_front(&DirectorySplitter::IsMoving, this));
}

Task<Status> DirectorySplitter::Start() {
  CO_ASSIGN_OR_RETURN(const auto rows,
                      co_await LoadPartition<pb::EntryBatch>(context_.store, kBatchPartition));
  for (const auto& [key, batch] : rows) {
    context_.runtime.ReachTracePoint("split.resumed");
    if (batch.last_cookie() != 0) undelivered_sources_.insert(InodeId{DecodeKey(key)});
    tasks_.Spawn(RunSplit(InodeId{DecodeKey(key)}, batch.min_key(), std::nullopt));
  }
  co_return {};
}

void DirectorySplitter::StartSplit(InodeId source, uint64_t min_key, ShardId target_shard) {
  tasks_.Spawn(RunSplit(source, min_key, target_shard));
}

Task<> DirectorySplitter::RunSplit(InodeId source, uint64_t min_key,
                                   std::optional<ShardId> target_shard) {
  moving_min_keys_[source] = min_key;
  const absl::Cleanup allow_grants = [&] { moving_min_keys_.erase(source); };
  const auto attempt_split = [&]() -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await RevokeLookupGrants(source));
    context_.runtime.ReachTracePoint("split.revoked");
    if (target_shard) CO_RETURN_IF_ERROR(co_await CreatePartition(source, min_key, *target_shard));
    target_shard.reset();
    co_return co_await MoveEntries(source);
  };
  while (true) {
    const Status status = co_await attempt_split();
    if (status || HasErrorCode(status, ErrorCode::kNotFound)) co_return;
    context_.runtime.ReachTracePoint("split.paused");
    LOG(kWarning, "shard={} pauses the split of inode={}: {}", context_.shard_id, source,
        status.error().message);
    co_await context_.runtime.Sleep(kRetryDelay);
  }
}

Task<Status> DirectorySplitter::RevokeLookupGrants(InodeId source) {
  co_await capabilities_.reconnect_window().WaitUntilClosed();
  std::vector<std::vector<std::string>> groups;
  for (std::string& name : capabilities_.ListGrantedNames(source)) {
    if (!IsMoving(source, name)) continue;
    if (groups.empty() || groups.back().size() == kNamesPerRevocationSet) groups.emplace_back();
    groups.back().push_back(std::move(name));
  }
  const auto revoke_group = [&](const std::vector<std::string>& names) -> Task<Status> {
    RevocationSet revocations(capabilities_);
    co_return co_await context_.store.Execute([&](Transaction& transaction) {
      for (const std::string& name : names) revocations.RevokeEntry(source, name);
      return revocations.CheckReleased(transaction);
    });
  };
  co_return co_await ForEachConcurrently(groups, kConcurrentRevocationSetCount, revoke_group);
}

Task<Status> DirectorySplitter::CreatePartition(InodeId source, uint64_t min_key,
                                                ShardId target_shard) {
  Coordinator coordinator(context_, inodes_, steps_, decisions_);
  RevocationSet revocations(capabilities_);
  pb::StoredInode inode;
  const auto planner = [&](OperationPlan& plan) -> Status {
    ASSIGN_OR_RETURN(inode, plan.ReadInode(source));
    revocations.RevokeDirectoryAttributes(source);
    plan.CreatePartition(target_shard, MakePartition(inode, min_key));
    plan.record().set_type(pb::FeedRecord::SPLIT_SOURCE);
    return {};
  };
  CO_RETURN_IF_ERROR(co_await context_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(auto record, coordinator.ApplyPlan(transaction, revocations, planner));
    pb::Attributes& attributes = *inode.mutable_attributes();
    if (!BelongsToSplitDirectory(attributes)) attributes.set_mtime_change_ns(attributes.ctime_ns());
    pb::DirectorySplit& split = *inode.add_splits();
    split.set_partition(record.inode());
    split.set_min_key(min_key);
    attributes.set_split_count(inode.splits_size());
    InodeTable::Store(transaction, inode);
    transaction.AddPeekBarrier();
    ASSIGN_OR_RETURN(const auto batch, ReadNextBatch(transaction, source, split, /*scan_count=*/0));
    PutMessage(transaction, kBatchPartition, EncodeKey(source), batch);
    transaction.OnCommit([this] { context_.runtime.ReachTracePoint("split.beginning"); });
    record.set_inode(ToInteger(source));
    AddChangedInode(attributes, record);
    return transaction.AddFeedRecord(std::move(record));
  }));
  context_.runtime.ReachTracePoint("split.begun");
  LOG(kInfo, "shard={} splits directory={} with entry_count={} to shard={}", context_.shard_id,
      GetDirectoryId(inode.attributes()), inode.entry_count(), target_shard);
  co_return {};
}

Task<Status> DirectorySplitter::MoveEntries(InodeId source) {
  for (bool is_delivered = false;; is_delivered = true) {
    std::optional<pb::EntryBatch> batch;
    pb::ReceiveEntriesRequest request;
    CO_RETURN_IF_ERROR(co_await context_.store.Execute([&](Transaction& transaction) -> Status {
      if (is_delivered) RETURN_IF_ERROR(StoreNextBatch(transaction, source));
      request.set_source_cut_id(GetLastCutId(transaction));
      ASSIGN_OR_RETURN(batch,
                       GetMessage<pb::EntryBatch>(transaction, kBatchPartition, EncodeKey(source)));
      return {};
    }));
    if (!batch) break;
    if (batch->last_cookie() == 0) continue;
    context_.runtime.ReachTracePoint("split.moved");
    kMovedEntryCount.Increment(batch->entries_size());
    const ShardId target_shard = GetShard(InodeId{batch->partition()});
    *request.mutable_batch() = *std::move(batch);
    request.set_source_shard(ToInteger(context_.shard_id));
    request.set_source_record(context_.feed_buffer.last_record());
    CO_RETURN_IF_ERROR(
        co_await CallPeerShard(context_, target_shard, kReceiveEntries, std::move(request)));
    undelivered_sources_.erase(source);
    batch_delivered_.NotifyAll();
    context_.runtime.ReachTracePoint("split.delivered");
  }
  context_.runtime.ReachTracePoint("split.finished");
  kSplitCount.Increment();
  co_return {};
}

Status DirectorySplitter::StoreNextBatch(Transaction& transaction, InodeId source_id) {
  // Every prepared transaction that uses an entry has a shared lock on this inode.
  ASSIGN_OR_RETURN(auto source, inodes_.Find(transaction, source_id));
  if (!source || source->splits().rbegin()->moved_cookie() == kMaxCookie) {
    transaction.Delete(kBatchPartition, EncodeKey(source_id));
    return {};
  }
  RETURN_IF_ERROR(transaction.AddFeedRecord(
      MakeSplitRecord(pb::FeedRecord::SPLIT_SOURCE, *source, context_.clock)));
  pb::DirectorySplit& split = *source->mutable_splits()->rbegin();
  ASSIGN_OR_RETURN(const auto batch, ReadNextBatch(transaction, source_id, split,
                                                   context_.split_options.batch_entry_count));
  for (const pb::EntryBatch::Entry& entry : batch.entries()) {
    StoreEntry(transaction, source_id, entry.name(), {});
    listings_.RecordChange(transaction, source_id, entry.name(), entry.target(), {});
  }
  split.set_moved_cookie(batch.last_cookie());
  split.set_moved_entry_count(split.moved_entry_count() + batch.entries_size());
  source->set_entry_count(source->entry_count() - batch.entries_size());
  InodeTable::StoreSameVersion(transaction, *source);
  transaction.AddPeekBarrier();
  PutMessage(transaction, kBatchPartition, EncodeKey(source_id), batch);
  transaction.OnCommit([this, source_id] {
    context_.runtime.ReachTracePoint("split.moving");
    undelivered_sources_.insert(source_id);
  });
  return {};
}

Task<> DirectorySplitter::WaitUntilBatchesAreDelivered() {
  while (!undelivered_sources_.empty()) co_await batch_delivered_.Wait();
}

Task<Result<pb::ReceiveEntriesResponse>> DirectorySplitter::ReceiveEntries(
    CallContext& /*call*/, pb::ReceiveEntriesRequest& request) {
  CO_RETURN_IF_ERROR(co_await context_.store.Execute(
      [&](Transaction& transaction) { return ApplyBatch(transaction, request); }));
  co_return pb::ReceiveEntriesResponse();
}

// Needs no lock and no revocation, because no request has been admitted for these names.
Status DirectorySplitter::ApplyBatch(Transaction& transaction,
                                     const pb::ReceiveEntriesRequest& request) {
  const pb::EntryBatch& batch = request.batch();
  const InodeId receiver_id{batch.partition()};
  if (request.source_cut_id() < GetPendingSnapshotId(transaction)) IgnoreFreeze(transaction);
  ASSIGN_OR_RETURN(auto receiver, inodes_.Find(transaction, receiver_id, LockMode::kNone));
  // The batch may have overtaken the decision that creates the partition. Without that
  // transaction's lock, the directory was removed, so the batch is empty.
  if (!receiver) return inodes_.locks().CheckAvailable(transaction, {.inode_id = receiver_id});
  if (receiver->partition().received_cookie() >= batch.last_cookie()) return {};
  for (const pb::EntryBatch::Entry& entry : batch.entries()) {
    StoreEntry(transaction, receiver_id, entry.name(), entry.target());
    listings_.RecordChange(transaction, receiver_id, entry.name(), {}, entry.target());
  }
  pb::PartitionState& state = *receiver->mutable_partition();
  state.set_received_cookie(batch.last_cookie());
  state.set_received_entry_count(state.received_entry_count() + batch.entries_size());
  receiver->set_entry_count(receiver->entry_count() + batch.entries_size());
  InodeTable::StoreSameVersion(transaction, *receiver);
  transaction.AddPeekBarrier();
  transaction.OnCommit([this] {
    context_.runtime.ReachTracePoint("split.receiving");
    inodes_.NotifyEntriesReceived();
  });
  pb::FeedRecord record = MakeSplitRecord(pb::FeedRecord::SPLIT_TARGET, *receiver, context_.clock);
  pb::FeedRecord::Dependency& dependency = *record.add_dependencies();
  dependency.set_shard(request.source_shard());
  dependency.set_record(request.source_record());
  return transaction.AddFeedRecord(std::move(record));
}

bool DirectorySplitter::IsMoving(InodeId directory, std::string_view name) const {
  const auto found = moving_min_keys_.find(directory);
  return found != moving_min_keys_.end() && ComputeRoutingKey(name) >= found->second;
}

}  // namespace epochfs
