#include "storage/repair/record_fetch.h"

#include "base/metrics.h"
#include "stream/storage_methods.h"

namespace epochfs {
namespace {

constexpr Duration kFetchTimeout = 15s;

const Counter kCopiedBytes("epochfs_storage_copied_bytes_total",
                           "Payload bytes copied from other nodes by catch-up and repair.");

Result<std::vector<Record>> ParseRecords(const pb::QuerySegmentResponse& response, Bytes payload,
                                         uint64_t group_version) {
  std::vector<Record> records;
  for (const pb::RecordInfo& info : response.records()) {
    ASSIGN_OR_RETURN(records.emplace_back(),
                     ValidateRecord({.segment_offset = info.segment_offset(),
                                     .group_version = group_version,
                                     .metadata = info.header().SerializeAsString(),
                                     .payload = payload.Slice(0, info.length())},
                                    info.checksum()));
    payload = payload.Slice(records.back().payload.size());
  }
  return records;
}

}  // namespace

Result<Address> GetNodeAddress(const ClusterMap& map, NodeId node_id) {
  const pb::NodeInfo* node = map.FindNode(node_id);
  if (node != nullptr && node->is_up()) return node->address();
  return MakeError(ErrorCode::kUnavailable, "node_id={} is down", node_id);
}

Task<Result<std::vector<Record>>> FetchRecords(const RpcClient& rpc, const ClusterMap& map,
                                               NodeId source, RecordQuery query) {
  CO_ASSIGN_OR_RETURN(const Address address, GetNodeAddress(map, source));
  pb::QuerySegmentRequest request;
  request.set_segment_id(ToInteger(query.segment_id));
  request.set_group_id(ToInteger(query.storage_id));
  request.set_node_id(ToInteger(source));
  request.set_group_version(query.group.version);
  request.set_start_offset(query.offset);
  request.set_max_record_count(query.max_count);
  request.set_should_include_payload(true);
  request.set_should_include_detached(query.should_include_detached);
  Bytes payload;
  CO_ASSIGN_OR_RETURN(
      const pb::QuerySegmentResponse response,
      co_await rpc.Call(
          kQuerySegment, address, request,
          {.timeout = kFetchTimeout, .lane = Lane::kData, .response_payload = &payload}));
  kCopiedBytes.Increment(static_cast<double>(payload.size()));
  co_return ParseRecords(response, std::move(payload), query.registered_version);
}

}  // namespace epochfs
