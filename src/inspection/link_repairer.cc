#include "inspection/link_repairer.h"

#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <span>

#include "client/client.h"
#include "inspection/whole_inode_source.h"
#include "map/shard_call.h"
#include "protocol/inspection_methods.h"
#include "runtime/for_each.h"

namespace epochfs {
namespace {

constexpr std::string_view kRecoveryDirectoryName = "lost+found";
constexpr ShardCallOptions kCallOptions{.timeout = 120s, .hold_duration = 50s};
constexpr size_t kConcurrency = 32;

// Only root may reach a recovered inode, because the directories that protected it are lost.
Task<Result<InodeId>> MakeRecoveryDirectory(Client& client) {
  const Credentials root;
  auto directory =
      co_await client.MakeNode(root, kRootInodeId, kRecoveryDirectoryName, S_IFDIR | S_IRWXU);
  if (HasErrorCode(directory, ErrorCode::kAlreadyExists))
    directory = co_await client.Lookup(root, kRootInodeId, kRecoveryDirectoryName);
  CO_RETURN_IF_ERROR(directory);
  if (!S_ISDIR(directory->mode()) || directory->uid() != 0 ||
      (directory->mode() & (S_IRWXG | S_IRWXO)) != 0) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "/{} has mode={:o} uid={}; expected a directory that only root can access",
                        kRecoveryDirectoryName, directory->mode(), directory->uid());
  }
  co_return InodeId{directory->inode()};
}

class LinkRepairer {
 public:
  LinkRepairer(InodeSource& source, const RpcClient& rpc, Client& client,
               std::function<void(const std::string&)> print_line)
      : source_(source), rpc_(rpc), client_(client), print_line_(std::move(print_line)) {}

  Task<Status> RepairInodes(const std::set<InodeId>& inode_ids);

 private:
  // Adds the entries of `directory` to the requests of their inodes.
  Task<Status> CollectNames(InodeId directory);
  // Creates the missing partitions of `directory`.
  Task<Status> RestorePartitions(InodeId directory);
  // Repairs inodes that exist, and removes their invalid names.
  Task<Status> RepairExistingInodes(std::vector<InodeId> existing_ids);
  Task<> RemoveInvalidName(InodeId inode_id, const pb::Link& link);
  // Prints the changes or the error, and returns RepairLinksResponse.partition.
  Task<InodeId> SendRequest(const decltype(kRepairInode)& method, InodeId recipient,
                            pb::RepairLinksRequest request);

  WholeInodeSource source_;
  const RpcClient& rpc_;
  Client& client_;
  std::function<void(const std::string&)> print_line_;
  std::map<InodeId, pb::RepairLinksRequest> requests_;
};

Task<Status> LinkRepairer::RepairInodes(const std::set<InodeId>& inode_ids) {
  if (const uint32_t last_shard = ToInteger(GetShard(*inode_ids.rbegin()));
      last_shard >= source_.GetShardCount()) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "a name refers to shard={}, which a restore has discarded; first run "
                        "`epochfs shard add --count {}`",
                        last_shard, last_shard + 1 - source_.GetShardCount());
  }
  for (const InodeId inode_id : inode_ids) requests_[inode_id].set_inode(ToInteger(inode_id));
  CO_RETURN_IF_ERROR(
      co_await VisitInodes(source_, [&](InodeId inode_id) { return CollectNames(inode_id); }));
  // First the missing inodes, because one of their names may be that of the recovery directory.
  std::vector<InodeId> existing_ids;
  std::vector<InodeId> partition_ids;
  for (const auto& [inode_id, request] : requests_) {
    if (!HasErrorCode(co_await source_.DumpInode(inode_id, 0), ErrorCode::kStale)) {
      existing_ids.push_back(inode_id);
      continue;
    }
    if (request.links().empty()) partition_ids.push_back(inode_id);
    for (const pb::Link& link : request.links()) co_await RemoveInvalidName(inode_id, link);
  }
  CO_RETURN_IF_ERROR(co_await RepairExistingInodes(std::move(existing_ids)));
  for (const InodeId partition : partition_ids)
    co_await SendRequest(kRepairInode, partition, requests_.at(partition));
  co_return {};
}

Task<Status> LinkRepairer::RepairExistingInodes(std::vector<InodeId> existing_ids) {
  if (existing_ids.empty()) co_return {};
  CO_ASSIGN_OR_RETURN(const InodeId recovery_directory, co_await MakeRecoveryDirectory(client_));
  const auto repair_inode = [&](InodeId inode_id) -> Task<Status> {
    pb::RepairLinksRequest& request = requests_.at(inode_id);
    request.set_recovery_directory(ToInteger(recovery_directory));
    co_await SendRequest(kRepairInode, inode_id, request);
    for (const pb::Link& link : request.links()) co_await RemoveInvalidName(inode_id, link);
    co_return {};
  };
  // A directory with a second name can end a cycle, whose other members then keep their names.
  const auto later_ids = std::ranges::partition(
      existing_ids, [&](InodeId inode_id) { return requests_.at(inode_id).links_size() > 1; });
  const std::span first_ids(existing_ids.begin(), later_ids.begin());
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(first_ids, kConcurrency, repair_inode));
  co_return co_await ForEachConcurrently(later_ids, kConcurrency, repair_inode);
}

Task<Status> LinkRepairer::CollectNames(InodeId directory) {
  uint64_t cursor = 0;
  do {
    CO_ASSIGN_OR_RETURN(const pb::InodeDump page, co_await source_.DumpInode(directory, cursor));
    if (!S_ISDIR(page.attributes().mode())) break;
    if (cursor == 0 && !page.missing_partitions().empty())
      CO_RETURN_IF_ERROR(co_await RestorePartitions(directory));
    for (const pb::DirectoryEntry& entry : page.entries()) {
      const auto request = requests_.find(InodeId{entry.inode()});
      if (request == requests_.end()) continue;
      pb::Link& link = *request->second.add_links();
      link.set_parent(ToInteger(directory));
      link.set_name(entry.name());
    }
    cursor = page.next_cursor();
  } while (cursor != 0);
  co_return {};
}

Task<Status> LinkRepairer::RestorePartitions(InodeId directory) {
  CO_ASSIGN_OR_RETURN(const pb::InodeDump first_page, co_await source_.DumpInode(directory, 0));
  // The other partitions still count the subdirectories that had moved to the missing ones.
  const pb::Attributes& attributes = first_page.attributes();
  int64_t subdirectory_delta =
      2 - int64_t{attributes.link_count()} - attributes.subdirectory_delta();
  for (pb::InodeDump page = first_page;;) {
    subdirectory_delta +=
        std::ranges::count(page.entries(), uint32_t{S_IFDIR}, &pb::DirectoryEntry::file_type);
    if (page.next_cursor() == 0) break;
    CO_ASSIGN_OR_RETURN(page, co_await source_.DumpInode(directory, page.next_cursor()));
    if (page.attributes().version() != attributes.version()) {
      print_line_(fmt::format("Cannot repair directory={} while it changes", directory));
      co_return {};
    }
  }
  for (const uint64_t partition : first_page.missing_partitions()) {
    pb::RepairLinksRequest request;
    request.set_inode(partition);
    request.set_split_directory(ToInteger(directory));
    request.set_subdirectory_delta(static_cast<int32_t>(std::exchange(subdirectory_delta, 0)));
    co_await SendRequest(kRepairInode, InodeId{partition}, request);
  }
  co_return {};
}

Task<> LinkRepairer::RemoveInvalidName(InodeId inode_id, const pb::Link& link) {
  pb::RepairLinksRequest request;
  request.set_inode(ToInteger(inode_id));
  *request.add_links() = link;
  for (InodeId partition{link.parent()}; partition != InodeId{};) {
    request.mutable_links(0)->set_parent(ToInteger(partition));
    partition = co_await SendRequest(kRemoveInvalidName, partition, request);
  }
}

Task<InodeId> LinkRepairer::SendRequest(const decltype(kRepairInode)& method, InodeId recipient,
                                        pb::RepairLinksRequest request) {
  const ShardId shard_id = GetShard(recipient);
  request.set_shard(ToInteger(shard_id));
  Result<pb::RepairLinksResponse> response;
  do {  // A split has moved one of the names meanwhile.
    response =
        co_await CallShard(rpc_, client_.map_follower(), shard_id, method, request, kCallOptions);
  } while (HasErrorCode(response, ErrorCode::kMoved));
  if (!response) {
    print_line_(
        fmt::format("Cannot repair inode={}: {}", request.inode(), response.error().message));
    co_return InodeId{};
  }
  for (const std::string& change : response->changes()) print_line_(change);
  co_return InodeId{response->partition()};
}

}  // namespace

Task<Status> RepairLinks(InodeSource& source, const RpcClient& rpc, Client& client,
                         const std::set<InodeId>& inode_ids,
                         std::function<void(const std::string&)> print_line) {
  if (inode_ids.empty()) co_return {};
  LinkRepairer repairer(source, rpc, client, std::move(print_line));
  co_return co_await repairer.RepairInodes(inode_ids);
}

}  // namespace epochfs
