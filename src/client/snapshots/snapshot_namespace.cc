#include "client/snapshots/snapshot_namespace.h"

#include <unistd.h>

#include "client/namespace/directory_lister.h"
#include "client/requests.h"
#include "protocol/limits.h"
#include "protocol/permissions.h"

namespace epochfs {
namespace {

constexpr int kSlotShift = 64 - std::bit_width(kMaxSnapshotCount);
static_assert(MakeInodeId(ShardId{kMaxShardCount - 1}, kMaxInodeCounter) <
              InodeId{uint64_t{1} << kSlotShift});

}  // namespace

template <typename Request, typename Response>
Task<Result<Response>> SnapshotNamespace::Query(const Method<Request, Response>& method,
                                                InodeId inode_id, Request request) {
  request.mutable_header()->set_snapshot_id(snapshot_id_);
  CO_ASSIGN_OR_RETURN(auto reply,
                      co_await instance_.sessions().GetSession(inode_id).Query(method, request));
  co_return std::move(reply.message);
}

InodeId SnapshotNamespace::GetVisibleId(InodeId inode_id) const {
  return InodeId{ToInteger(inode_id) | uint64_t{slot_} << kSlotShift};
}

SnapshotNamespace::State SnapshotNamespace::StoreState(pb::InodeState state) {
  State stored = std::make_shared<pb::InodeState>(std::move(state));
  cache_.states.Store({snapshot_id_, InodeId{stored->attributes().inode()}}, stored);
  return stored;
}

void SnapshotNamespace::StoreEntry(InodeId directory, std::string_view name,
                                   pb::DirectoryEntry& entry) {
  cache_.entries.Store({snapshot_id_, directory, std::string(name)}, InodeId{entry.inode()});
  if (entry.has_state()) StoreState(std::move(*entry.mutable_state()));
}

Task<Result<SnapshotNamespace::State>> SnapshotNamespace::GetState(InodeId inode_id) {
  if (std::optional<State> state = cache_.states.Find({snapshot_id_, inode_id}))
    co_return *std::move(state);
  auto request = MakeUserRequest<pb::GetInodeRequest>(uid_);
  request.set_inode(ToInteger(inode_id));
  CO_ASSIGN_OR_RETURN(auto response, co_await Query(kSnapshotGetInode, inode_id, request));
  co_return StoreState(std::move(*response.mutable_state()));
}

Task<Result<pb::InodeState>> SnapshotNamespace::FetchExtents(InodeId inode_id, uint64_t offset) {
  auto request = MakeUserRequest<pb::GetInodeRequest>(uid_);
  request.set_inode(ToInteger(inode_id));
  request.set_extents_offset(offset);
  CO_ASSIGN_OR_RETURN(auto response, co_await Query(kSnapshotGetInode, inode_id, request));
  co_return std::move(*response.mutable_state());
}

Task<Result<FoundNode>> SnapshotNamespace::FindNode(InodeId inode_id, InodeId list_owner) {
  CO_ASSIGN_OR_RETURN(const State state, co_await GetState(inode_id));
  FoundNode found{.node = {.inode = inode_id, .snapshot_id = snapshot_id_},
                  .attributes = state->attributes()};
  if (S_ISDIR(found.attributes.mode())) found.node.list_owner = list_owner;
  const auto add_partition = [&](const pb::DirectorySplit& split) -> Task<Result<DirectorySplits>> {
    CO_ASSIGN_OR_RETURN(const State partition, co_await GetState(InodeId{split.partition()}));
    AddPartitionAttributes(partition->attributes(), found.attributes);
    co_return partition->splits();
  };
  CO_RETURN_IF_ERROR(
      co_await VisitPartitions({state->splits().begin(), state->splits().end()}, add_partition));
  found.attributes.set_inode(ToInteger(GetVisibleId(inode_id)));
  co_return found;
}

Task<Result<bool>> SnapshotNamespace::OpenDirectory(const Credentials& caller, Node directory,
                                                    uint32_t access_mask) {
  CO_ASSIGN_OR_RETURN(const State state, co_await GetState(directory.inode));
  if (!S_ISDIR(state->attributes().mode()))
    co_return MakeError(ErrorCode::kNotDirectory, "inode={} is not a directory", directory.inode);
  CO_RETURN_IF_ERROR(CheckAccess(caller, state->attributes(), access_mask));
  // A path reaches any other directory only through ancestors that show their entries.
  if (directory.inode != directory.list_owner)
    co_return !state->attributes().is_excluded_from_snapshots();
  CO_ASSIGN_OR_RETURN(const std::vector<State> path, co_await ListPath(directory.inode));
  co_return std::ranges::none_of(
      path, [](const State& entry) { return entry->attributes().is_excluded_from_snapshots(); });
}

Task<Result<std::vector<SnapshotNamespace::State>>> SnapshotNamespace::ListPath(InodeId directory,
                                                                                InodeId root) {
  std::vector<State> path;
  absl::flat_hash_set<InodeId> visited_ids;  // The root of the file system is its own parent.
  while (visited_ids.insert(directory).second) {
    CO_ASSIGN_OR_RETURN(State state, co_await GetState(directory));
    if (directory != root) directory = InodeId{state->attributes().parent()};
    path.push_back(std::move(state));
  }
  co_return path;
}

Task<Status> SnapshotNamespace::CheckAncestors(const Credentials& caller, InodeId directory,
                                               InodeId root) {
  CO_ASSIGN_OR_RETURN(const std::vector<State> path, co_await ListPath(directory, root));
  for (const State& ancestor : std::span(path).subspan(1))
    CO_RETURN_IF_ERROR(CheckAccess(caller, ancestor->attributes(), X_OK));
  co_return {};
}

Task<Result<InodeId>> SnapshotNamespace::FindEntry(const Credentials& caller, InodeId directory,
                                                   std::string_view name) {
  if (const auto inode_id = cache_.entries.Find({snapshot_id_, directory, std::string(name)}))
    co_return *inode_id;
  InodeId partition;
  for (InodeId receiver = directory; receiver != InodeId{};) {
    partition = receiver;
    CO_ASSIGN_OR_RETURN(const State state, co_await GetState(partition));
    receiver = FindReceivingPartition(state->splits(), name);
  }
  CO_ASSIGN_OR_RETURN(auto response,
                      co_await Query(kSnapshotLookup, partition,
                                     MakeEntryRequest<pb::LookupRequest>(caller, partition, name)));
  StoreEntry(directory, name, *response.mutable_entry());
  co_return InodeId{response.entry().inode()};
}

Task<Result<FoundNode>> SnapshotNamespace::Lookup(const Credentials& caller, Node parent,
                                                  std::string_view name) {
  CO_ASSIGN_OR_RETURN(const bool has_entries, co_await OpenDirectory(caller, parent, X_OK));
  CO_RETURN_IF_ERROR(ValidateName(name));
  if (has_entries) {
    CO_ASSIGN_OR_RETURN(const InodeId inode_id, co_await FindEntry(caller, parent.inode, name));
    if (inode_id != InodeId{}) co_return co_await FindNode(inode_id, parent.list_owner);
  }
  co_return MakeError(ErrorCode::kNotFound, "name={:?} does not exist", name);
}

Task<Result<pb::ReadDirectoryResponse>> SnapshotNamespace::ReadPartition(
    pb::ReadDirectoryRequest request) {
  // A merged page ends with the shortest partition's, so short ones make the others scan again.
  constexpr int kMinEntryCount = 256;
  pb::ReadDirectoryResponse page;
  auto& entries = *page.mutable_entries();
  while (true) {
    CO_ASSIGN_OR_RETURN(auto response,
                        co_await Query(kSnapshotReadDirectory, InodeId{request.inode()}, request));
    *page.mutable_directory() = std::move(*response.mutable_directory());
    page.set_is_end(response.is_end());
    for (pb::DirectoryEntry& entry : *response.mutable_entries()) entries.Add(std::move(entry));
    if (entries.empty() || !entries.rbegin()->name().empty()) co_return page;
    request.set_cookie(entries.rbegin()->cookie());
    entries.RemoveLast();
    if (entries.size() >= kMinEntryCount) co_return page;
  }
}

Task<Result<DirectoryPage>> SnapshotNamespace::ReadDirectory(const Credentials& caller,
                                                             Node directory, uint64_t cookie,
                                                             bool should_prefetch) {
  CO_ASSIGN_OR_RETURN(const bool has_entries, co_await OpenDirectory(caller, directory, R_OK));
  CO_ASSIGN_OR_RETURN(const State state, co_await GetState(directory.inode));
  DirectoryPage page{.is_end = true};
  if (has_entries) {
    auto request = MakeInodeRequest<pb::ReadDirectoryRequest>(caller, directory.inode);
    request.set_cookie(cookie);
    // The pages of many partitions would displace each other from the cache.
    request.set_should_include_states(should_prefetch && state->splits().empty());
    const auto read_partition =
        [&](pb::ReadDirectoryRequest partition_request) -> Task<Result<pb::ReadDirectoryResponse>> {
      CO_ASSIGN_OR_RETURN(auto response, co_await ReadPartition(std::move(partition_request)));
      for (pb::DirectoryEntry& entry : *response.mutable_entries()) {
        if (entry.has_state()) StoreEntry(directory.inode, entry.name(), entry);
      }
      co_return response;
    };
    const auto permit = co_await instance_.sessions().page_queries().AcquirePermit(directory.inode);
    CO_ASSIGN_OR_RETURN(page, co_await ReadPartitionPages(request, {}, read_partition));
  }
  page.parent = GetVisibleId(InodeId{state->attributes().parent()});
  for (DirectoryPage::Entry& entry : page.entries) entry.inode = GetVisibleId(entry.inode);
  co_return page;
}

Task<Result<pb::GetXattrResponse>> SnapshotNamespace::GetXattr(const Credentials& caller,
                                                               InodeId inode_id,
                                                               std::string_view name) {
  CO_ASSIGN_OR_RETURN(const State state, co_await GetState(inode_id));
  if (auto response = FindXattrInAttributes(caller, state->attributes(), name))
    co_return *std::move(response);
  auto request = MakeInodeRequest<pb::GetXattrRequest>(caller, inode_id);
  request.set_name(std::string(name));
  co_return co_await Query(kSnapshotGetXattr, inode_id, std::move(request));
}

}  // namespace epochfs
