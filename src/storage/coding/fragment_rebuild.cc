#include "storage/coding/fragment_rebuild.h"

#include <bitset>

#include "base/metrics.h"
#include "runtime/compute_on_worker.h"
#include "runtime/task_scope.h"
#include "storage/coding/fragment_record.h"
#include "stream/coding/reed_solomon.h"

namespace epochfs {
namespace {

const Counter kRebuiltBytes("epochfs_storage_decoded_bytes_total",
                            "Fragment bytes that repair computed from other fragments.");

class RecordRebuilder {
 public:
  RecordRebuilder(const RpcClient& rpc, const NodeEpoch& node_epoch, RecordQuery query)
      : rpc_(rpc), node_epoch_(node_epoch), query_(std::move(query)) {}

  Task<Result<Record>> Rebuild() {
    const size_t index = GetFragmentIndex(query_.storage_id);
    if (std::optional<Record> record = co_await FetchRecord(index)) co_return *std::move(record);

    const size_t first_index = rpc_.runtime().GetRandom(group().member_count());
    for (size_t offset = 0; offset < group().member_count(); ++offset) {
      const size_t other_index = (first_index + offset) % group().member_count();
      if (other_index != index) unused_indexes_.push_back(other_index);
    }
    TaskScope fetches;
    for (size_t count = 0; count < group().code.data_count; ++count) fetches.Spawn(FetchSource());
    co_await fetches.Join();
    if (sources_.size() == group().code.data_count) co_return co_await DecodeRecord(index);

    const bool may_succeed = silent_indexes_[index] ||
                             sources_.size() + silent_indexes_.count() >= group().code.data_count;
    co_return MakeError(may_succeed ? ErrorCode::kUnavailable : ErrorCode::kNotFound,
                        "stripe_id={} has {} intact fragments at offset={}; {} are needed",
                        query_.segment_id, sources_.size(), query_.offset, group().code.data_count);
  }

 private:
  const ReplicaGroup& group() const { return query_.group; }

  Status CheckRecord(const Record& record, GroupId storage_id) const {
    pb::RecordHeader header;
    header.ParseFromString(record.metadata);
    return CheckFragmentRecord(group().code, storage_id, header.fragment(), record.checksum());
  }

  // Tries the member at `index`, and then the former one.
  Task<std::optional<Record>> FetchRecord(size_t index) {
    RecordQuery query = query_;
    query.storage_id = group().GetStorageId(index);
    const std::array node_ids = {group().node_ids[index], group().former_node_ids[index]};
    for (const NodeId node_id : node_ids) {
      const pb::NodeInfo* node = node_epoch_.map().FindNode(node_id);
      if (node == nullptr || node->is_lost() ||
          (node_id == node_epoch_.node_id() && query.storage_id == query_.storage_id)) {
        continue;
      }
      auto records = co_await FetchRecords(rpc_, node_epoch_.map(), node_id, query);
      if (!records && records.error().code != ErrorCode::kCorrupt) silent_indexes_.set(index);
      if (records && !records->empty() && records->front().segment_offset == query.offset &&
          CheckRecord(records->front(), query.storage_id)) {
        silent_indexes_.reset(index);
        co_return std::move(records->front());
      }
    }
    co_return std::nullopt;
  }

  // Adds one source, unless no index is left.
  Task<> FetchSource() {
    while (!unused_indexes_.empty()) {
      const size_t index = unused_indexes_.back();
      unused_indexes_.pop_back();
      std::optional<Record> record = co_await FetchRecord(index);
      if (!record) continue;
      if (sources_.empty()) metadata_ = record->metadata;
      // It is not known which of the two is this stripe's, so the skipped one may be.
      if (record->metadata != metadata_ ||
          (!sources_.empty() && record->payload.size() != sources_.front().data.size())) {
        silent_indexes_.set(index);
        continue;
      }
      sources_.push_back({index, std::move(record->payload)});
      co_return;
    }
  }

  Task<Result<Record>> DecodeRecord(size_t index) {
    pb::RecordHeader header;
    header.ParseFromString(metadata_);
    const uint32_t checksum = header.fragment().checksums(static_cast<int>(index));
    Record record{.segment_offset = query_.offset,
                  .group_version = query_.registered_version,
                  .metadata = metadata_};
    kRebuiltBytes.Increment(static_cast<double>(sources_.front().data.size()));
    rpc_.runtime().ReachTracePoint("storage.fragment_decoded");
    auto decode = [code = group().code, sources = std::move(sources_), index, checksum,
                   record = std::move(record)]() mutable {
      record.payload = ComputeFragments(code, sources, {&index, 1}).front();
      return ValidateRecord(std::move(record), checksum);
    };
    co_return co_await ComputeOnWorker(rpc_.runtime(), std::move(decode));
  }

  const RpcClient& rpc_;
  const NodeEpoch& node_epoch_;
  RecordQuery query_;
  std::vector<size_t> unused_indexes_;
  std::vector<FragmentRange> sources_;
  std::string metadata_;                         // Of every source.
  std::bitset<kMaxMemberCount> silent_indexes_;  // A holder that did not answer may have them.
};

}  // namespace

Task<Result<Record>> RebuildFragmentRecord(const RpcClient& rpc, const NodeEpoch& node_epoch,
                                           RecordQuery query) {
  RecordRebuilder rebuilder(rpc, node_epoch, std::move(query));
  co_return co_await rebuilder.Rebuild();
}

}  // namespace epochfs
