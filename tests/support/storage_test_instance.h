#pragma once

#include <optional>

#include "stream/storage_client.h"
#include "stream/stream_types.h"
#include "support/storage_cluster_fixture.h"

namespace epochfs {

// A registered instance with Role::kServer in a process of its own. It is also the authority of its
// streams, and grants itself segments of the data pool.
class StorageTestInstance : public SegmentAllocator {
 public:
  // Advances virtual time until the instance has the current map.
  StorageTestInstance(StorageClusterFixture& cluster, std::string name);
  ~StorageTestInstance() override { process_.Crash(); }

  Task<Result<std::vector<pb::SegmentGrant>>> AllocateSegments(
      uint32_t count, std::vector<NodeId> avoided_nodes) override;
  // Returns no grant if no group is writable.
  std::vector<pb::SegmentGrant> RegisterSegments(uint32_t count,
                                                 std::span<const NodeId> avoided_nodes = {});
  // Makes AllocateSegments fail with `error_code`, or work again.
  void SetAllocationError(std::optional<ErrorCode> error_code) { allocation_error_ = error_code; }

  // Starts `task` in the instance's process. The result is set when it ends.
  template <typename T>
  std::shared_ptr<std::optional<T>> Start(Task<T> task) {
    auto result = std::make_shared<std::optional<T>>();
    process_.Spawn(
        [result, task = std::move(task)]() mutable -> Task<> { result->emplace(co_await task); });
    return result;
  }
  // Each advances virtual time until the task ends.
  template <typename T>
  T Run(Task<T> task) {
    return Finish(Start(std::move(task)));
  }
  template <typename T>
  T Finish(const std::shared_ptr<std::optional<T>>& result) {
    CHECK(cluster_.simulator().RunUntil([&] { return result->has_value(); }),
          "the task did not end");
    return std::move(*result).value();
  }

  InstanceId instance_id() const { return rpc_.instance_id(); }
  SimulatedProcess& process() { return process_; }
  MapFollower& follower() { return follower_; }
  StorageClient& storage() { return storage_; }
  const std::vector<pb::SegmentGrant>& registered_segments() const { return registered_segments_; }

 private:
  StorageClusterFixture& cluster_;
  SimulatedProcess& process_;
  ConnectionPool pool_;
  RpcClient rpc_;
  MapFollower follower_;
  StorageClient storage_;
  std::optional<ErrorCode> allocation_error_;
  std::vector<pb::SegmentGrant> registered_segments_;
};

}  // namespace epochfs
