#include "metadata/files/unclosed_files.h"

#include "base/log.h"
#include "metadata/files/stream_table.h"
#include "metadata/tables/link_table.h"
#include "protocol/metadata_methods.h"
#include "runtime/for_each.h"
#include "shard/keys.h"

namespace epochfs {
namespace {

constexpr Partition kFilePartition{Table::kUnclosedFile};  // Instance id and inode: uid.
constexpr Duration kScanInterval = 1s;
constexpr size_t kConcurrentFileCount = 256;

}  // namespace

void UnclosedFiles::RegisterMethods(const ShardRoutes<UnclosedFiles>& routes) {
  routes.Add(metadata_methods::kCloseFile, &UnclosedFiles::CloseFile);
}

void UnclosedFiles::AddFile(Transaction& transaction, const pb::StoredStream& stream) {
  transaction.Put(kFilePartition, EncodeKey(stream.instance_id(), stream.inode()),
                  EncodeKey(stream.uid()));
}

Status UnclosedFiles::RecordChange(Transaction& transaction, CapabilityTable& capabilities,
                                   InstanceId instance_id, InodeId inode_id, StreamId stream_id) {
  transaction.Put(kFilePartition, EncodeKey(instance_id, inode_id),
                  EncodeKey(transaction.caller().uid()));
  if (stream_id != StreamId{})
    return StreamTable::InheritWrites(transaction, instance_id, inode_id, stream_id);
  transaction.OnCommit([&capabilities, inode_id, instance_id] {
    capabilities.AddUnclosedWriter(inode_id, instance_id);
  });
  return {};
}

Result<std::optional<pb::Caller>> UnclosedFiles::TakeFile(Transaction& transaction,
                                                          InstanceId instance_id,
                                                          InodeId inode_id) {
  const std::string key = EncodeKey(instance_id, inode_id);
  ASSIGN_OR_RETURN(const auto value, transaction.Get(kFilePartition, key));
  if (!value) return std::nullopt;
  pb::Caller writer;
  writer.set_uid(DecodeKey(*value));
  writer.set_instance_id(ToInteger(instance_id));
  transaction.Delete(kFilePartition, key);
  return writer;
}

Task<Status> UnclosedFiles::LoadFiles() {
  return ScanPartition(
      shard_.store, kFilePartition, [this](std::string_view key, std::string_view) {
        capabilities_.AddUnclosedWriter(InodeId{DecodeKey(key, 1)}, InstanceId{DecodeKey(key)});
        return Status{};
      });
}

Task<> UnclosedFiles::Run() {
  const auto subscription = shard_.map_follower.Subscribe([this](const MapChange& change) {
    if (!change.blocklisted.ranges().empty()) RequestScan();
  });
  while (true) {
    co_await shard_.runtime.Sleep(kScanInterval);
    if (!std::exchange(is_scan_requested_, false)) continue;
    if (const Status status = co_await ReportEvictedFiles(); !status) {
      LOG(kWarning, "shard={} cannot report the files of evicted writers: {}", shard_.shard_id,
          status.error().message);
      RequestScan();
    }
  }
}

Task<Result<pb::EmptyResponse>> UnclosedFiles::CloseFile(CallContext& call,
                                                         const pb::CloseFileRequest& request) {
  return executor_.ExecuteMutation<pb::EmptyResponse>(
      call, request.header(),
      [this, &request](Transaction& transaction, RequestContext& context, auto& /*response*/) {
        return AddCloseRecord(transaction, context.revocations, context.instance_id(),
                              InodeId{request.inode()}, pb::FeedRecord::CLOSED);
      });
}

Task<Status> UnclosedFiles::ReportEvictedFiles() {
  std::vector<std::pair<InstanceId, InodeId>> files;
  CO_RETURN_IF_ERROR(co_await ScanPartition(
      shard_.store, kFilePartition, [&](std::string_view key, std::string_view /*value*/) {
        const InstanceId instance_id{DecodeKey(key)};
        if (shard_.map().IsBlocklisted(instance_id)) {
          files.emplace_back(instance_id, InodeId{DecodeKey(key, 1)});
        }
        return Status();
      }));
  const auto report_file = [&](std::pair<InstanceId, InodeId> file) -> Task<Status> {
    RevocationSet revocations(capabilities_);
    co_return co_await shard_.store.Execute([&](Transaction& transaction) {
      return AddCloseRecord(transaction, revocations, file.first, file.second,
                            pb::FeedRecord::EVICTED);
    });
  };
  co_return co_await ForEachConcurrently(files, kConcurrentFileCount, report_file);
}

Status UnclosedFiles::AddCloseRecord(Transaction& transaction, RevocationSet& revocations,
                                     InstanceId instance_id, InodeId inode_id,
                                     pb::FeedRecord::CloseReason reason) {
  ASSIGN_OR_RETURN(const auto writer, TakeFile(transaction, instance_id, inode_id));
  if (!writer) return {};
  transaction.OnCommit(
      [this, inode_id, instance_id] { capabilities_.RemoveUnclosedWriter(inode_id, instance_id); });
  ASSIGN_OR_RETURN(auto inode, inodes_.Find(transaction, inode_id));
  if (!inode) return {};
  revocations.RevokeReaders(inode_id);
  RETURN_IF_ERROR(revocations.CheckReleased(transaction));
  InodeTable::Store(transaction, *inode);
  pb::FeedRecord record = MakeFeedRecord(pb::FeedRecord::WRITE, *inode);
  record.set_time_ns(shard_.clock.GenerateTimestamp());
  record.set_close_reason(reason);
  *record.mutable_caller() = *writer;
  return AddInodeRecord(transaction, std::move(record));
}

}  // namespace epochfs
