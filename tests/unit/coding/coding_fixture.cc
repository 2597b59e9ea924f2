#include "unit/coding/coding_fixture.h"

#include "inspection/path_info.h"
#include "map/map_methods.h"
#include "map/shard_call.h"
#include "stream/coding/reed_solomon.h"
#include "stream/coding/stripe_methods.h"
#include "stream/storage_methods.h"

namespace epochfs {

CodingFixture::CodingFixture(size_t node_count, const StorageNodeOptions& storage, uint64_t seed)
    : NamespaceFixture({.shard_count = 1, .storage_node_count = node_count, .storage = storage}, {},
                       seed,
                       /*client_count=*/1) {}

Status CodingFixture::SetCoding(bool is_enabled, uint64_t delay_seconds, uint64_t min_size_bytes) {
  pb::SetPoolCodingRequest request;
  request.set_is_enabled(is_enabled);
  request.set_delay_seconds(delay_seconds);
  request.set_min_size_bytes(min_size_bytes);
  RETURN_IF_ERROR(simulator().Run(cluster().client().Call(kSetPoolCoding, request)));
  return {};
}

std::string CodingFixture::DrawContent(size_t size) {
  std::string content(size, '\0');
  for (char& byte : content) byte = static_cast<char>(simulator().random().DrawInteger(256));
  return content;
}

std::string CodingFixture::AddFile(size_t size) {
  const std::string path = fmt::format("/f{}", added_file_count_++);
  files_[path] = DrawContent(size);
  EXPECT_OK(simulator().Run(WriteFile(DrawClient(), path, files_[path])));
  simulator().RunFor(100ms);  // The close deregisters the segments.
  return path;
}

void CodingFixture::RemoveFile(const std::string& path) {
  EXPECT_OK(simulator().Run(epochfs::UnlinkPath(DrawClient(), path)));
  files_.erase(path);
}

void CodingFixture::CodeAllFiles() {
  ASSERT_OK(SetCoding(true));
  ASSERT_TRUE(RunUntil(
      [&] {
        const pb::ClusterStatus status = GetStatus();
        return status.coded_bytes() > 0 && status.coded_bytes() == status.pool_used_bytes(0);
      },
      15min));
  ExpectNoGarbage();
}

void CodingFixture::ExpectFilesIntact() {
  Client& client = cluster().AddClient();
  for (const auto& [path, expected_content] : files_) {
    ASSERT_OK_AND_ASSIGN(const std::string content, simulator().Run(ReadFile(client, path)));
    EXPECT_TRUE(content == expected_content) << "path=" << path;
  }
  simulator().Run(client.Stop());
  cluster().CrashClient(client);
}

void CodingFixture::ExpectNoGarbage() {
  uint64_t expected_bytes = 0;
  uint64_t raw_bytes = 0;
  EXPECT_TRUE(RunUntil([&] {
    expected_bytes = 0;
    for (const auto& [path, content] : files_) {
      for (const auto& located :
           simulator().Run(GetPathInfo(DrawClient(), rpc(), path)).value().extents) {
        const uint64_t length = located.extent.length();
        expected_bytes +=
            located.node_names.size() *
            (located.code == StripeCode() ? length : GetFragmentSize(located.code, length));
      }
    }
    raw_bytes = GetStatus().pool_raw_bytes(0);
    return raw_bytes == expected_bytes;
  })) << "raw_bytes="
      << raw_bytes << " expected_bytes=" << expected_bytes;
}

pb::ClusterStatus CodingFixture::GetStatus() {
  return simulator().Run(cluster().client().Call(kGetClusterStatus, {}, 1min)).value();
}

bool CodingFixture::RunUntil(const std::function<bool()>& predicate, Duration timeout) {
  for (const Duration deadline = simulator().elapsed() + timeout; !predicate();
       simulator().RunFor(1s)) {
    if (simulator().elapsed() >= deadline) return false;
  }
  return true;
}

pb::Extent CodingFixture::GetFirstExtent(const std::string& path) {
  return simulator().Run(GetPathInfo(DrawClient(), rpc(), path)).value().extents.at(0).extent;
}

pb::StripeLocation CodingFixture::FindStripe(const std::string& path) {
  pb::LocateSegmentRequest request;
  request.set_segment_id(GetFirstExtent(path).segment_id());
  return simulator()
      .Run(CallShard(rpc(), cluster().follower(), ShardId{0}, kLocateSegment, request))
      .value()
      .stripe();
}

ReplicaGroup CodingFixture::GetCodedGroup(const std::string& path) {
  const GroupId group_id{FindStripe(path).group_id()};
  CHECK(map().FindGroup(group_id) != nullptr, "path={} has no coded group", path);
  return *map().FindGroup(group_id);
}

uint64_t CodingFixture::GetStoredLength(NodeId node_id, GroupId storage_id, uint64_t segment_id) {
  pb::VerifySegmentsRequest request;
  request.add_segments()->set_segment_id(segment_id);
  request.mutable_segments(0)->set_group_id(ToInteger(storage_id));
  const auto replica = CallNode(kVerifySegments, node_id, request).value().replicas(0);
  return replica.is_corrupt() ? 0 : replica.length();
}

Status CodingFixture::ChangeNode(NodeId node_id, pb::ChangeNodeRequest::Action action) {
  pb::ChangeNodeRequest request;
  request.set_name(map().FindNode(node_id)->name());
  request.set_action(action);
  RETURN_IF_ERROR(simulator().Run(cluster().client().Call(kChangeNode, request)));
  simulator().RunFor(100ms);  // The fixture receives the map.
  return {};
}

void CodingFixture::StopNode(NodeId node_id) {
  GetProcess(node_id).Crash();
  ASSERT_TRUE(RunUntil([&] { return !map().FindNode(node_id)->is_up(); }));
}

void CodingFixture::LoseNode(NodeId node_id) {
  StopNode(node_id);
  ASSERT_OK(ChangeNode(node_id, pb::ChangeNodeRequest::DECLARE_LOST));
}

void CodingFixture::RestartWithEmptyDisk(NodeId node_id) {
  SimulatedProcess& process = GetProcess(node_id);
  process.Crash();
  process.disk().Erase();
  process.Restart();
}

void CodingFixture::AtTracePoint(std::string name, std::function<void(SimulatedProcess&)> action) {
  simulator().AddTracePointObserver(
      [name = std::move(name), action = std::move(action)](SimulatedProcess& process,
                                                           std::string_view reached) mutable {
        if (reached == name && action) std::exchange(action, nullptr)(process);
      });
}

void CodingFixture::RunUntilTracePoint(std::string_view name) {
  const uint64_t count = simulator().GetTracePointCount(name);
  ASSERT_TRUE(simulator().RunUntil([&] { return simulator().GetTracePointCount(name) > count; }))
      << name;
}

pb::BackupRecords CodingFixture::BackUpMap() {
  return simulator().Run(cluster().client().Call(kGetBackupRecords, {})).value();
}

void CodingFixture::LoseMap() {
  for (SimulatedProcess* server : cluster().metadata_servers()) server->Crash();
  for (SimulatedProcess* node : cluster().nodes()) {
    node->Crash();
    SimulatedDisk::Snapshot entries = node->disk().TakeSnapshot();
    std::erase_if(entries, [](const auto& entry) { return entry.first.contains("map-backup"); });
    node->disk().RestoreSnapshot(entries);
  }
  cluster().etcd().contents() = {};
  for (SimulatedProcess* server : cluster().processes()) server->Restart();
  simulator().RunFor(15s);
}

void CodingFixture::RestoreMapWithForce(const pb::BackupRecords& backup) {
  pb::RestoreRequest request;
  *request.mutable_backup() = backup;
  request.set_should_force(true);
  ASSERT_OK(simulator().Run(cluster().client().Call(kRestoreState, request, 1min)));
  for (SimulatedProcess* node : cluster().nodes()) node->Restart();
  for (SimulatedProcess* server : cluster().metadata_servers()) server->Restart();
  ASSERT_TRUE(cluster().RunUntilHealthy());
  ASSERT_TRUE(simulator().Run(cluster().WaitUntilShardsServe()));
}

}  // namespace epochfs
