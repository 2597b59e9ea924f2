#pragma once

#include <fcntl.h>

#include <set>

#include "support/client_files.h"
#include "support/raw_session.h"
#include "support/simulated_cluster.h"
#include "support/task_runner.h"

namespace epochfs {

namespace methods = metadata_methods;

// A cluster with one shard, for tests of sessions, capabilities and files. Every file is in the
// root directory. Methods that return no task advance virtual time.
class SingleShardFixture : public testing::Test, public TaskRunner {
 protected:
  SingleShardFixture() : TaskRunner(simulator, tasks_) {}

  RawSession& AddRawSession() { return raw_sessions_.emplace_back(cluster); }
  RawSession& AddPollingSession();

  static pb::CreateRequest MakeCreateRequest(const std::string& name, bool should_open_stream);
  static pb::LookupRequest MakeLookupRequest(const std::string& name);
  // Returns an empty commit, exempt from revocation, for the stream of a Create response.
  static pb::CommitStreamRequest MakeCommitRequest(const pb::EntryResponse& file);
  static pb::Extent MakeExtent(const pb::SegmentGrant& segment, uint64_t offset, uint64_t length,
                               uint64_t segment_offset = 0);
  static Result<pb::EntryResponse> CreateWithStream(RawSession& session, const std::string& name);
  static Status ReleaseGrant(RawSession& session, const pb::Revocation& revocation);

  // Creates a file and leaves it open with uncommitted content.
  Result<FileHandle> WriteWithoutClosing(Client& client, const std::string& name,
                                         std::string_view content);
  // Restarts the active server, and waits until its successor serves.
  void FailOver();
  void SetDataQuota(uint64_t quota_bytes);
  uint64_t GetUsedBytes();
  std::set<uint64_t> FindUnreferencedSegments(const std::set<uint64_t>& segment_ids);
  bool IsBlocklisted(InstanceId instance_id) const {
    return cluster.map().IsBlocklisted(instance_id);
  }

  Simulator simulator{GetTestSeeds(/*default_seed_count=*/1).front()};
  SimulatedCluster cluster{simulator, {.shard_count = 1}};

 private:
  std::list<RawSession> raw_sessions_;
  TaskScope tasks_;
};

}  // namespace epochfs
