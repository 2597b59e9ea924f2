#include "client/snapshots/snapshot_list.h"

#include <ranges>

#include "runtime/for_each.h"

namespace epochfs {
namespace {

constexpr uint64_t kCookieOffset = 2;  // Of an entry from its snapshot id.
constexpr size_t kCheckConcurrency = 64;

const pb::Snapshot* FindByName(const pb::FindSnapshotsResponse& listing, std::string_view name) {
  const auto snapshot = std::ranges::find(listing.snapshots(), name, &pb::Snapshot::name);
  return snapshot != listing.snapshots().end() ? &*snapshot : nullptr;
}

}  // namespace

SnapshotNamespace SnapshotList::OpenSnapshot(const pb::Snapshot& snapshot) const {
  return {instance_, cache_, snapshot.id(), snapshot.slot(), kUnattributedUid};
}

Task<Result<bool>> SnapshotList::HasOwner(const pb::Snapshot& snapshot) const {
  if (ToInteger(GetShard(owner_)) >= snapshot.shard_count() &&
      snapshot.state() == pb::Snapshot::COMPLETE) {
    co_return false;
  }
  const auto state = co_await OpenSnapshot(snapshot).GetState(owner_);
  if (HasErrorCode(state, ErrorCode::kStale)) co_return false;
  // A damaged snapshot is listed, and its lookup reports the error.
  if (!HasErrorCode(state, ErrorCode::kCorrupt)) CO_RETURN_IF_ERROR(state);
  co_return true;
}

Task<Result<bool>> SnapshotList::IsVisible(const pb::Snapshot& snapshot) const {
  CO_ASSIGN_OR_RETURN(const bool has_owner, co_await HasOwner(snapshot));
  if (!has_owner || root_ == kRootInodeId) co_return has_owner;
  const auto path = co_await OpenSnapshot(snapshot).ListPath(owner_, root_);
  if (HasErrorCode(path, ErrorCode::kCorrupt)) co_return true;  // Its lookup reports that error.
  CO_RETURN_IF_ERROR(path);
  co_return InodeId{path->back()->attributes().inode()} == root_;
}

// A live directory that is in any snapshot is in the newest one.
Task<Result<bool>> SnapshotList::HasAnyEntry(SnapshotCatalog::Listing listing) const {
  while (!listing->snapshots().empty()) {
    const pb::Snapshot newest = *listing->snapshots().rbegin();
    CO_ASSIGN_OR_RETURN(const bool has_owner, co_await HasOwner(newest));
    if (has_owner) co_return true;
    // The snapshot may have been deleted, or may not be the newest.
    CO_ASSIGN_OR_RETURN(listing, co_await cache_.catalog.FetchListing(instance_));
    if (!listing->snapshots().empty() && listing->snapshots().rbegin()->id() == newest.id()) break;
  }
  co_return false;
}

Task<Result<FoundNode>> SnapshotList::Find() {
  CO_ASSIGN_OR_RETURN(auto listing, co_await cache_.catalog.GetListing(instance_));
  if (listing->snapshots().empty()) {
    CO_ASSIGN_OR_RETURN(listing, co_await cache_.catalog.FetchListing(instance_));
  }
  CO_ASSIGN_OR_RETURN(const bool has_entry, co_await HasAnyEntry(listing));
  if (!has_entry &&
      (owner_ != kRootInodeId ||
       instance_.context().map_follower.map().feature_level() < FeatureLevel::kLevel2)) {
    co_return MakeError(ErrorCode::kNotFound, "directory={} is in no snapshot", owner_);
  }
  CO_ASSIGN_OR_RETURN(pb::Attributes attributes, co_await GetAttributes());
  co_return FoundNode{.node = {.inode = owner_, .snapshot_id = Node::kListId},
                      .attributes = std::move(attributes)};
}

Task<Result<pb::Attributes>> SnapshotList::GetAttributes() {
  CO_ASSIGN_OR_RETURN(const auto listing, co_await cache_.catalog.GetListing(instance_));
  const int64_t time_ns =
      listing->snapshots().empty() ? 0 : listing->snapshots().rbegin()->time_ns();
  pb::Attributes attributes;
  attributes.set_inode(ToInteger(GetVisibleListId(owner_)));
  attributes.set_mode(S_IFDIR | 0555);
  attributes.set_link_count(1);  // Tells `find` that the number of subdirectories is unknown.
  attributes.set_atime_ns(time_ns);
  attributes.set_mtime_ns(time_ns);
  attributes.set_ctime_ns(time_ns);
  co_return attributes;
}

Task<Result<FoundNode>> SnapshotList::Lookup(const Credentials& caller, std::string_view name) {
  // The cached listing may lack the snapshot, or have an earlier one of that name.
  for (const bool is_cached : {true, false}) {
    SnapshotCatalog& catalog = cache_.catalog;
    CO_ASSIGN_OR_RETURN(const auto listing, co_await (is_cached ? catalog.GetListing(instance_)
                                                                : catalog.FetchListing(instance_)));
    const pb::Snapshot* snapshot = FindByName(*listing, name);
    if (snapshot == nullptr) continue;
    CO_ASSIGN_OR_RETURN(const bool is_visible, co_await IsVisible(*snapshot));
    if (!is_visible) continue;
    SnapshotNamespace view = OpenSnapshot(*snapshot);
    CO_RETURN_IF_ERROR(co_await view.CheckAncestors(caller, owner_, root_));
    co_return co_await view.FindNode(owner_, owner_);
  }
  co_return MakeError(ErrorCode::kNotFound, "no snapshot name={:?} has directory={}", name, owner_);
}

Task<Result<DirectoryPage>> SnapshotList::ReadDirectory(uint64_t cookie) {
  CO_ASSIGN_OR_RETURN(const auto listing, co_await cache_.catalog.FetchListing(instance_));
  DirectoryPage page{.parent = owner_, .is_end = true};
  const auto add_entry = [&](const pb::Snapshot& snapshot) -> Task<Status> {
    if (snapshot.id() + kCookieOffset <= cookie) co_return {};
    CO_ASSIGN_OR_RETURN(const bool is_visible, co_await IsVisible(snapshot));
    if (!is_visible) co_return {};
    page.entries.push_back({.name = snapshot.name(),
                            .inode = OpenSnapshot(snapshot).GetVisibleId(owner_),
                            .file_type = S_IFDIR,
                            .cookie = snapshot.id() + kCookieOffset});
    co_return {};
  };
  CO_RETURN_IF_ERROR(
      co_await ForEachConcurrently(listing->snapshots(), kCheckConcurrency, add_entry));
  std::ranges::sort(page.entries, {}, &DirectoryPage::Entry::cookie);
  co_return page;
}

}  // namespace epochfs
