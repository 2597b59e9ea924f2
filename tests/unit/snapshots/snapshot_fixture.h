#pragma once

#include <fcntl.h>

#include "metadata/peers/cut_methods.h"
#include "support/client_files.h"
#include "support/namespace_fixture.h"
#include "support/snapshot_admin.h"
#include "support/task_runner.h"

namespace epochfs {

// A cluster with /a to /d on different shards, two clients and an administrator. Methods that
// return no task advance virtual time, and fail the test on an unexpected error.
class SnapshotFixture : public NamespaceFixture, public TaskRunner {
 public:
  // For the rounds that a test runs itself. The authority lists such a snapshot as damaged.
  static constexpr uint64_t kManualSnapshotId = uint64_t{1} << 40;
  static constexpr const char* kManualName = "manual";

  explicit SnapshotFixture(const SimulatedClusterOptions& options = {.metadata_server_count = 3},
                           uint64_t seed = 1)
      : NamespaceFixture(options, {}, seed, /*client_count=*/2), TaskRunner(simulator(), tasks_) {}

  Client& writer() { return *clients()[0]; }
  Client& reader() { return *clients()[1]; }
  SnapshotAdmin& admin() { return admin_; }

  // Runs until the next time that any process reaches `trace_point`.
  void RunUntilTracePoint(std::string_view trace_point);

  // Returns a directory that shard `shard_index` has, out of /a to /d.
  std::string FindDirectoryOnShard(uint32_t shard_index);
  void WriteContent(const std::string& path, std::string content);
  FileHandle OpenForWriting(const std::string& path);
  void WriteAt(FileHandle file, uint64_t offset, std::string content);
  // Gives the file `count` extents of one byte, from `offset` on.
  void WriteFragments(const std::string& path, uint64_t count, uint64_t offset = 0);
  void CreateFiles(const std::string& directory, size_t count);
  // Returns the content, or "error: " and a message.
  std::string ReadContent(const std::string& path);
  // Returns the size at the shard, without revoking a stream.
  uint64_t GetCommittedSize(FileHandle file);

  // Returns the live tree, which it expects the new snapshot to have. No client may be changing it.
  Tree CreateSnapshot(const std::string& name);
  void DeleteSnapshot(const std::string& name);
  // Reads with a new client, which has nothing cached.
  Tree ReadSnapshot(const std::string& name);
  std::map<std::string, pb::Snapshot> ListSnapshots();
  std::vector<std::string> ListProblemCodes();
  uint64_t GetUsedBytes();
  // Waits for the deletions, and runs fsck, which must find no problem.
  FsckReport WaitAndCheck();
  // Deletes all files and snapshots, and expects that nothing of them remains.
  void ExpectAllSpaceReturns();

  // The rounds of kManualSnapshotId on one shard.
  Task<Status> SynchronizeWriters(uint32_t shard_index);
  Task<Status> FreezeShard(uint32_t shard_index);
  Task<Status> CutShard(uint32_t shard_index);
  Task<Status> DeleteCut(uint32_t shard_index, uint64_t snapshot_id = kManualSnapshotId);
  // Runs one of them on each shard at once, and expects success.
  void RunRound(Task<Status> (SnapshotFixture::*round)(uint32_t));

  template <typename Request, typename Response>
  Task<Status> CallAsPeer(uint32_t shard_index, const Method<Request, Response>& method,
                          Request request) {
    request.set_shard(shard_index);
    CO_RETURN_IF_ERROR(co_await CallShard(peer_rpc_, cluster().follower(), ShardId{shard_index},
                                          method, request, {.hold_duration = 1min}));
    co_return {};
  }

 private:
  SnapshotAdmin admin_{cluster()};
  RpcClient peer_rpc_{cluster().pool()};
  TaskScope tasks_;
};

}  // namespace epochfs
