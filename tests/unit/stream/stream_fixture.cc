#include "unit/stream/stream_fixture.h"

#include "stream/storage_methods.h"

namespace epochfs {

StreamFixture::StreamFixture(uint64_t seed, size_t node_count,
                             const StorageNodeOptions& node_options,
                             StreamWriterOptions writer_options)
    : simulator(seed),
      cluster(simulator, node_count, node_options),
      writer_instance(cluster, "writer"),
      reader_instance(cluster, "reader"),
      writer(writer_instance.storage(), writer_instance, kTestStreamId,
             writer_instance.RegisterSegments(2), writer_options) {}

StreamFixture::WriteResult StreamFixture::StartWrite(size_t size) {
  const Bytes data = Bytes::FromString(simulator.driver().GetSecureRandomBytes(size));
  const uint64_t offset = content.size();
  content += data.view();
  return writer_instance.Start(writer.Write(offset, /*mtime_ns=*/static_cast<int64_t>(offset), data,
                                            pb::SPACE_CLASS_FILE_DATA));
}

Result<StreamWrite> StreamFixture::FinishWrite(const WriteResult& result) {
  EXPECT_TRUE(simulator.RunUntil([&] { return result->has_value(); }, 2min));
  return result->value_or(MakeError(ErrorCode::kTimeout, "the write did not end"));
}

RecoveryRequest StreamFixture::EvictWriter() {
  writer_instance.follower().SetSuspended(true);
  writer_instance.SetAllocationError(ErrorCode::kBlocklisted);
  const Result<Epoch> epoch =
      simulator.Run(cluster.client().Blocklist({writer_instance.instance_id()}));
  EXPECT_OK(epoch);
  return {.stream_id = kTestStreamId,
          .segments = writer_instance.registered_segments(),
          .blocklist_epoch = epoch.value_or(Epoch{})};
}

Result<std::vector<StreamWrite>> StreamFixture::Recover(const RecoveryRequest& request) {
  return reader_instance.Run(RecoverStream(reader_instance.storage(), request, &reader_instance));
}

testing::AssertionResult StreamFixture::IsReadable(const StreamWrite& write) {
  const uint64_t length = write.end_offset() - write.offset();
  const Result<Bytes> data = reader_instance.Run(
      reader_instance.storage().ReadRange(write.extents, write.offset(), length));
  if (!data) return IsOk(data);
  return testing::AssertionResult(data->view() == content.substr(write.offset(), length) &&
                                  std::cmp_equal(write.mtime_ns, write.offset()))
         << "sequence=" << write.sequence;
}

std::array<SimulatedProcess*, kReplicaCount> StreamFixture::GetReplicas(
    size_t segment_index) const {
  return cluster.GetMembers(
      GroupId{writer_instance.registered_segments()[segment_index].group_id()});
}

size_t StreamFixture::CountReplicas(const pb::Extent& extent) {
  pb::ReadSegmentRequest request;
  request.set_segment_id(extent.segment_id());
  request.set_group_id(extent.group_id());
  request.set_segment_offset(extent.segment_offset());
  request.set_length(extent.length());
  const GroupMembers members = cluster.map().FindGroup(GroupId{extent.group_id()})->node_ids;
  return std::ranges::count_if(members, [&](NodeId node_id) {
    const auto read_replica = [&] {
      return reader_instance.Run(
          reader_instance.storage().CallNode(kReadSegment, node_id, request, {}));
    };
    const auto response = read_replica();
    // The first request after a power loss only discovers that the pooled connection is dead.
    return (HasErrorCode(response, ErrorCode::kUnavailable) ? read_replica() : response)
        .has_value();
  });
}

}  // namespace epochfs
