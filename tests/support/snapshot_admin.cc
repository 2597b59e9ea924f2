#include "support/snapshot_admin.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <google/protobuf/text_format.h>

#include "client/snapshots/node_queries.h"
#include "runtime/for_each.h"
#include "support/client_files.h"

namespace epochfs {
namespace {

Task<Result<TreeNode>> ReadTreeNode(Client& client, FoundNode found) {
  const pb::Attributes& attributes = found.attributes;
  TreeNode node{
      .inode = ToInteger(found.node.inode),
      .link_count = attributes.link_count(),
      .is_directory = S_ISDIR(attributes.mode()),
      .attributes = fmt::format("mode={:o} uid={} gid={} size={} mtime={} ctime={}",
                                attributes.mode(), attributes.uid(), attributes.gid(),
                                attributes.size(), attributes.mtime_ns(), attributes.ctime_ns())};
  if (attributes.xattr_count() > 0) {
    CO_ASSIGN_OR_RETURN(const auto names, co_await ListNodeXattrs(client, {}, found.node));
    for (const std::string& name : names) {
      CO_ASSIGN_OR_RETURN(const auto value, co_await GetNodeXattr(client, {}, found.node, name));
      node.attributes += fmt::format(" {}={}", name, value);
    }
  }
  if (S_ISLNK(attributes.mode())) {
    CO_ASSIGN_OR_RETURN(node.content, co_await ReadNodeSymlink(client, found.node, /*uid=*/0));
  } else if (S_ISREG(attributes.mode()) && attributes.size() > 0) {
    CO_ASSIGN_OR_RETURN(const OpenedFile file, co_await OpenNode(client, {}, found.node, O_RDONLY));
    const absl::Cleanup close_file = [&] { EXPECT_OK(client.Close(file.handle)); };
    CO_ASSIGN_OR_RETURN(node.content, co_await ReadFile(client, file.handle));
  }
  co_return node;
}

Task<Status> AddSubtree(Client& client, std::string path, FoundNode found, Tree& tree) {
  CO_ASSIGN_OR_RETURN(TreeNode node, co_await ReadTreeNode(client, found));
  bool is_end = !node.is_directory;
  EXPECT_TRUE(tree.emplace(path, std::move(node)).second) << "path=" << path << " is listed twice";
  for (uint64_t cookie = 0; !is_end;) {
    CO_ASSIGN_OR_RETURN(const DirectoryPage page,
                        co_await ReadNodeDirectory(client, {}, found.node, cookie,
                                                   /*should_prefetch=*/true));
    for (const DirectoryPage::Entry& entry : page.entries) {
      CO_ASSIGN_OR_RETURN(FoundNode child, co_await LookUpNode(client, {}, found.node, entry.name));
      CO_RETURN_IF_ERROR(
          co_await AddSubtree(client, path + "/" + entry.name, std::move(child), tree));
      cookie = entry.cookie;
    }
    is_end = page.is_end;
  }
  co_return {};
}

}  // namespace

Task<Result<pb::Snapshot>> SnapshotAdmin::CreateSnapshot(std::string name) {
  pb::CreateSnapshotRequest request;
  request.set_name(std::move(name));
  request.set_request_token(DrawToken());
  CO_ASSIGN_OR_RETURN(const auto response, co_await Call(kCreateSnapshot, request));
  co_return response.snapshot();
}

Task<Status> SnapshotAdmin::DeleteSnapshot(std::string name) {
  pb::DeleteSnapshotRequest request;
  request.set_name(std::move(name));
  request.set_request_token(DrawToken());
  CO_RETURN_IF_ERROR(co_await Call(kDeleteSnapshot, request));
  co_return {};
}

Task<Status> SnapshotAdmin::DeleteAllSnapshots() {
  CO_ASSIGN_OR_RETURN(const auto list, co_await ListSnapshots());
  std::vector<Task<Status>> deletions;
  for (const pb::Snapshot& snapshot : list.snapshots()) {
    if (snapshot.state() == pb::Snapshot::COMPLETE || snapshot.state() == pb::Snapshot::DAMAGED)
      deletions.push_back(DeleteSnapshot(snapshot.name()));
  }
  co_return co_await WaitForAllToSucceed(std::move(deletions));
}

Task<Result<pb::ListSnapshotsResponse>> SnapshotAdmin::ListSnapshots() {
  return Call(kListSnapshots, pb::ListSnapshotsRequest());
}

Task<Status> SnapshotAdmin::SetSchedule(std::string text) {
  pb::SetSnapshotScheduleRequest request;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, request.mutable_schedule()));
  CO_RETURN_IF_ERROR(co_await Call(kSetSnapshotSchedule, request));
  co_return {};
}

void PrintTo(const TreeNode& node, std::ostream* output) {
  *output << fmt::format("inode={} link_count={} {} content={:?} content_size={}", node.inode,
                         node.link_count, node.attributes, node.content.substr(0, 32),
                         node.content.size());
}

Task<Result<Tree>> ReadTree(Client& client, std::string path) {
  CO_ASSIGN_OR_RETURN(FoundNode top, co_await ResolveNode(client, {}, path));
  Tree tree;
  CO_RETURN_IF_ERROR(co_await AddSubtree(client, "", std::move(top), tree));
  co_return tree;
}

}  // namespace epochfs
