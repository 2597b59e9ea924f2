#pragma once

#include <map>

#include "map/shard_call.h"
#include "protocol/snapshot_methods.h"
#include "support/simulated_cluster.h"

namespace epochfs {

inline constexpr std::array kSnapshotSteps = {
    "snapshot.pending",          "snapshot.synchronized",
    "snapshot.all_synchronized", "snapshot.freezing",
    "snapshot.frozen",           "snapshot.all_frozen",
    "snapshot.cutting",          "snapshot.cut",
    "snapshot.all_cut",          "snapshot.completed",
    "snapshot.unlisted",         "snapshot.cut_deleted",
    "snapshot.batch_purged",     "snapshot.all_cuts_deleted"};

// The snapshot commands of an administrator, in the simulator's driver process.
class SnapshotAdmin {
 public:
  explicit SnapshotAdmin(SimulatedCluster& cluster) : cluster_(cluster) {}

  Task<Result<pb::Snapshot>> CreateSnapshot(std::string name);
  Task<Status> DeleteSnapshot(std::string name);
  Task<Status> DeleteAllSnapshots();
  Task<Result<pb::ListSnapshotsResponse>> ListSnapshots();
  // `text` is a pb::SnapshotSchedule in the text format.
  Task<Status> SetSchedule(std::string text);

  template <typename Request, typename Response>
  Task<Result<Response>> Call(const Method<Request, Response>& method, Request request) {
    co_return co_await CallShard(rpc_, cluster_.follower(), kSnapshotAuthorityShard, method,
                                 request, {.hold_duration = 90s});
  }

 private:
  uint64_t DrawToken() { return 1 + cluster_.simulator().random().DrawInteger(UINT64_MAX); }

  SimulatedCluster& cluster_;
  ConnectionPool pool_{cluster_.simulator().driver(), MapServiceFixture::GetKeyring(Role::kAdmin)};
  RpcClient rpc_{pool_};
};

// An inode as a program sees it, whether it is live or in a snapshot.
struct TreeNode {
  bool operator==(const TreeNode&) const = default;
  friend void PrintTo(const TreeNode& node, std::ostream* output);

  uint64_t inode = 0;
  uint32_t link_count = 0;
  bool is_directory = false;
  std::string attributes;  // The mode, owner, size, times and extended attributes.
  std::string content;     // Or the target of a symbolic link.
};
using Tree = std::map<std::string, TreeNode>;  // By path below the top directory, whose own is "".

// Reads everything below `path`, which may lead into a snapshot.
Task<Result<Tree>> ReadTree(Client& client, std::string path);

}  // namespace epochfs
