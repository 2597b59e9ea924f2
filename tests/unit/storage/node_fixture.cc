#include "unit/storage/node_fixture.h"

#include "base/checksum.h"
#include "runtime/for_each.h"

namespace epochfs {

NodeFixture::NodeFixture(uint64_t seed, const StorageClusterOptions& options)
    : simulator_(seed),
      cluster_(simulator_, options.node_count, options.node, options.map_server) {}

Identity NodeFixture::RegisterWriter() {
  MapServiceClient client(cluster_.pool(), cluster_.addresses());
  // A client cannot register by itself while there is no metadata server to relay its maps.
  const Identity identity = simulator_.Run(client.RegisterInstance()).value().identity;
  return MapServiceFixture::GetKeyring().IssueIdentity(Role::kClient, identity.instance_id);
}

pb::SegmentGrant NodeFixture::GrantSegment(GroupId group_id) {
  return IssueSegmentGrant(MapServiceFixture::GetKeyring(),
                           MakeSegmentId(ShardId{0}, ++segment_count_), *map().FindGroup(group_id),
                           writer_.instance_id());
}

pb::AppendRequest NodeFixture::MakeAppendRequest(const pb::SegmentGrant& grant, uint64_t offset,
                                                 size_t length) {
  pb::AppendRequest request;
  *request.mutable_grant() = grant;
  request.set_epoch(grant.epoch());
  request.set_segment_offset(offset);
  request.mutable_header()->set_sequence(offset + 1);
  request.set_checksum(ComputeCrc32c(MakePayload(SegmentId{grant.segment_id()}, offset, length)));
  return request;
}

Task<Status> NodeFixture::SendAppend(NodeId node_id, pb::AppendRequest request, size_t length) {
  const Bytes payload = Bytes::FromString(
      MakePayload(SegmentId{request.grant().segment_id()}, request.segment_offset(), length));
  request.set_node_id(ToInteger(node_id));
  CO_RETURN_IF_ERROR(
      co_await writer_.Call(kAppend, GetAddress(node_id), request, {.payload = {payload}}));
  co_return {};
}

Task<Status> NodeFixture::Append(NodeId node_id, const pb::SegmentGrant& grant, uint64_t offset,
                                 size_t length) {
  return SendAppend(node_id, MakeAppendRequest(grant, offset, length), length);
}

Task<Status> NodeFixture::AppendToAllMembers(pb::SegmentGrant grant, uint64_t offset,
                                             size_t length) {
  const GroupMembers members = map().FindGroup(GroupId{grant.group_id()})->node_ids;
  co_return co_await ForEachConcurrently(members, kReplicaCount, [&](NodeId node_id) {
    return Append(node_id, grant, offset, length);
  });
}

Task<Status> NodeFixture::ReadAndCompare(NodeId node_id, pb::SegmentGrant grant, size_t length) {
  pb::ReadSegmentRequest request;
  request.set_segment_id(grant.segment_id());
  request.set_group_id(grant.group_id());
  request.set_length(length);
  Bytes payload;
  CO_RETURN_IF_ERROR(co_await server_.Call(kReadSegment, GetAddress(node_id), request,
                                           {.response_payload = &payload}));
  EXPECT_TRUE(payload.view() == MakePayload(SegmentId{grant.segment_id()}, 0, length));
  co_return {};
}

Task<Result<uint64_t>> NodeFixture::FenceSegment(NodeId node_id, pb::SegmentGrant grant) {
  pb::QuerySegmentRequest request;
  request.set_segment_id(grant.segment_id());
  request.set_group_id(grant.group_id());
  request.set_node_id(ToInteger(node_id));
  request.set_should_fence(true);
  request.set_epoch(ToInteger(map().epoch()));
  request.set_group_version(map().FindGroup(GroupId{grant.group_id()})->version);
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await server_.Call(kQuerySegment, GetAddress(node_id), request));
  co_return response.length();
}

Task<Status> NodeFixture::DeleteSegment(NodeId node_id, pb::SegmentGrant grant) {
  pb::DeleteSegmentsRequest request;
  pb::SegmentReference& reference = *request.add_segments();
  reference.set_segment_id(grant.segment_id());
  reference.set_group_id(grant.group_id());
  CO_RETURN_IF_ERROR(co_await server_.Call(kDeleteSegments, GetAddress(node_id), request));
  co_return {};
}

Task<> NodeFixture::BlocklistWriter() {
  CO_ASSERT_OK_AND_ASSIGN(const Epoch epoch,
                          co_await cluster_.client().Blocklist({writer_.instance_id()}));
  co_await cluster_.follower().WaitForEpoch(epoch);
}

Task<> NodeFixture::ChangeNode(NodeId node_id, pb::ChangeNodeRequest::Action action) {
  pb::ChangeNodeRequest request;
  request.set_name(GetProcess(node_id).name());
  request.set_action(action);
  CO_ASSERT_OK_AND_ASSIGN(const auto response,
                          co_await cluster_.client().Call(kChangeNode, request));
  co_await cluster_.follower().WaitForEpoch(Epoch{response.epoch()});
}

Task<> NodeFixture::RestartNode(NodeId node_id, std::optional<SimulatedDisk::Snapshot> snapshot) {
  const uint64_t old_instance_id = map().FindNode(node_id)->instance_id();
  SimulatedProcess& process = GetProcess(node_id);
  process.Crash();
  if (snapshot) process.disk().RestoreSnapshot(*snapshot);
  process.Restart();
  EXPECT_TRUE(co_await simulator_.WaitUntil(
      [&] { return map().FindNode(node_id)->instance_id() != old_instance_id; }));
}

void NodeFixture::CrashAndCorruptIndex(NodeId node_id) const {
  GetProcess(node_id).Crash();
  SimulatedDisk& disk = GetProcess(node_id).disk();
  for (const std::string& path : disk.ListFiles("/data/index")) disk.FindFile(path)->CorruptByte(0);
}

void NodeFixture::WithholdMaps(NodeId node_id) {
  for (const SimulatedProcess* map_server : cluster_.processes()) {
    simulator_.network().Block(*map_server, GetProcess(node_id));
  }
}

}  // namespace epochfs
