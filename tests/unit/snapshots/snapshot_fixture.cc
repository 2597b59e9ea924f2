#include "unit/snapshots/snapshot_fixture.h"

#include <ranges>

#include "map/health_problem.h"
#include "runtime/for_each.h"
#include "shard/store/space_budget.h"

namespace epochfs {
namespace {

pb::SnapshotIdRequest MakeIdRequest(uint64_t snapshot_id) {
  pb::SnapshotIdRequest request;
  request.set_snapshot_id(snapshot_id);
  return request;
}

}  // namespace

void SnapshotFixture::RunUntilTracePoint(std::string_view trace_point) {
  const uint64_t count = simulator().GetTracePointCount(trace_point);
  EXPECT_TRUE(simulator().RunUntil([&] {
    return simulator().GetTracePointCount(trace_point) > count;
  })) << "trace_point="
      << trace_point;
}

std::string SnapshotFixture::FindDirectoryOnShard(uint32_t shard_index) {
  for (const char* path : {"/a", "/b", "/c", "/d"}) {
    if (GetShard(GetInodeId(path)) == ShardId{shard_index}) return path;
  }
  ADD_FAILURE() << "no directory is on shard=" << shard_index;
  return "/a";
}

void SnapshotFixture::WriteContent(const std::string& path, std::string content) {
  EXPECT_OK(RunTask(WriteFile(writer(), path, std::move(content)))) << "path=" << path;
}

FileHandle SnapshotFixture::OpenForWriting(const std::string& path) {
  return RunTask(OpenFileHandle(writer(), path, O_RDWR | O_CREAT)).value();
}

void SnapshotFixture::WriteAt(FileHandle file, uint64_t offset, std::string content) {
  EXPECT_OK(RunTask(writer().Write(file, offset, Bytes::FromString(std::move(content)))));
}

void SnapshotFixture::WriteFragments(const std::string& path, uint64_t count, uint64_t offset) {
  const FileHandle file = OpenForWriting(path);
  auto indexes = std::views::iota(uint64_t{0}, count);
  EXPECT_OK(RunTask(ForEachConcurrently(indexes, 32, [&](uint64_t index) -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await writer().Write(
        file, offset + (2 * index), Bytes::FromString(std::string(1, 'a' + (index % 26)))));
    co_return {};
  })));
  EXPECT_OK(writer().Close(file));
}

void SnapshotFixture::CreateFiles(const std::string& directory, size_t count) {
  auto indexes = std::views::iota(size_t{0}, count);
  EXPECT_OK(RunTask(ForEachConcurrently(indexes, 64, [&](size_t index) {
    return ExecuteOperation(writer(), {}, MakeFile(fmt::format("{}/file-{}", directory, index)));
  })));
}

std::string SnapshotFixture::ReadContent(const std::string& path) {
  const Result<std::string> content = RunTask(ReadFile(reader(), path));
  return content ? *content : "error: " + content.error().message;
}

uint64_t SnapshotFixture::GetCommittedSize(FileHandle file) {
  const InodeId inode_id{RunTask(writer().GetOpenFileAttributes(file)).value().inode()};
  return RunTask(inode_source().DumpInode(inode_id, 0)).value().attributes().size();
}

Tree SnapshotFixture::CreateSnapshot(const std::string& name) {
  EXPECT_OK(RunTask(admin_.CreateSnapshot(name)));
  return RunTask(ReadTree(writer(), "/")).value();
}

void SnapshotFixture::DeleteSnapshot(const std::string& name) {
  EXPECT_OK(RunTask(admin_.DeleteSnapshot(name)));
}

Tree SnapshotFixture::ReadSnapshot(const std::string& name) {
  Client& client = cluster().AddClient();
  const Result<Tree> tree = RunTask(ReadTree(client, "/.snapshots/" + name));
  EXPECT_OK(tree) << "name=" << name;
  simulator().Run(client.Stop());
  cluster().CrashClient(client);
  return tree.value_or(Tree());
}

std::map<std::string, pb::Snapshot> SnapshotFixture::ListSnapshots() {
  const pb::ListSnapshotsResponse list = RunTask(admin_.ListSnapshots()).value();
  std::map<std::string, pb::Snapshot> snapshots;
  for (const pb::Snapshot& snapshot : list.snapshots()) snapshots[snapshot.name()] = snapshot;
  return snapshots;
}

std::vector<std::string> SnapshotFixture::ListProblemCodes() {
  simulator().RunFor(15s);  // An audit, and a heartbeat after it.
  const pb::ClusterStatus status = RunTask(cluster().client().Call(kGetClusterStatus, {})).value();
  std::vector<std::string> codes;
  for (const pb::HealthProblem& problem : status.problems())
    codes.push_back(GetProblemCodeName(problem));
  return codes;
}

uint64_t SnapshotFixture::GetUsedBytes() {
  return RunTask(cluster().client().Call(kGetSpaceUsage, {})).value().used_bytes();
}

FsckReport SnapshotFixture::WaitAndCheck() {
  simulator().RunFor(15s);
  FsckReport report = RunFsck();
  EXPECT_EQ(report.problems, std::vector<std::string>());
  return report;
}

void SnapshotFixture::ExpectAllSpaceReturns() {
  for (const auto& [path, attributes] : TakeSnapshot()) {
    if (S_ISREG(attributes.mode())) ExpectSuccess({UnlinkPath(path)});
  }
  EXPECT_OK(RunTask(admin_.DeleteAllSnapshots()));
  const FsckReport report = WaitAndCheck();
  EXPECT_EQ(report.undo_row_count, 0);
  EXPECT_EQ(report.retained_segment_count, 0);
  EXPECT_EQ(GetUsedBytes(), 0);
  EXPECT_TRUE(ListSnapshots().empty());
  // A shard keeps a journal and a checkpoint that are too small to be worth another checkpoint.
  const uint64_t max_metadata_bytes =
      cluster().map().shard_count() * 3 * SpaceBudget::kMinJournalQuota;
  const auto get_metadata_bytes = [&] {
    const auto status = RunTask(cluster().client().Call(kGetClusterStatus, {}));
    return status.value().pool_used_bytes(ToInteger(PoolId::kMetadata));
  };
  for (int count = 0; count < 12 && get_metadata_bytes() > max_metadata_bytes; ++count)
    simulator().RunFor(10s);
  EXPECT_LE(get_metadata_bytes(), max_metadata_bytes);
}

Task<Status> SnapshotFixture::SynchronizeWriters(uint32_t shard_index) {
  pb::SynchronizeWritersRequest request;
  request.set_snapshot_id(kManualSnapshotId);
  request.set_writer_instance_id(
      cluster().map().FindShard(ShardId{shard_index})->writer_instance_id());
  return CallAsPeer(shard_index, kSynchronizeWriters, request);
}

Task<Status> SnapshotFixture::FreezeShard(uint32_t shard_index) {
  return CallAsPeer(shard_index, kFreezeShard, MakeIdRequest(kManualSnapshotId));
}

Task<Status> SnapshotFixture::CutShard(uint32_t shard_index) {
  pb::CutShardRequest request;
  request.mutable_cut()->set_snapshot_id(kManualSnapshotId);
  request.mutable_cut()->set_name(kManualName);
  return CallAsPeer(shard_index, kCutShard, request);
}

Task<Status> SnapshotFixture::DeleteCut(uint32_t shard_index, uint64_t snapshot_id) {
  return CallAsPeer(shard_index, kDeleteCut, MakeIdRequest(snapshot_id));
}

void SnapshotFixture::RunRound(Task<Status> (SnapshotFixture::*round)(uint32_t)) {
  std::vector<Task<Status>> calls;
  calls.reserve(cluster().map().shard_count());
  for (uint32_t index = 0; index < cluster().map().shard_count(); ++index)
    calls.push_back((this->*round)(index));
  EXPECT_OK(RunTask(WaitForAllToSucceed(std::move(calls))));
}

}  // namespace epochfs
