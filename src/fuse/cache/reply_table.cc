#include "fuse/cache/reply_table.h"

#include <linux/xattr.h>
#include <unistd.h>

#include <cstring>

#include "fuse/cache/attributes.h"
#include "protocol/acl.h"
#include "protocol/permissions.h"

namespace epochfs::fuse {
namespace {

using Outcome = ReplyTable::Outcome;
using Trace = ReplyTable::Hits::Trace;

// One grant on a directory covers any number of missing names.
constexpr size_t kMaxEntryCount = 65536;
constexpr uint32_t kMaxDirectoryHitCount = 256;

absl::string_view ToKey(std::string_view name) { return {name.data(), name.size()}; }

fuse_attr EncodeAttributes(const pb::Attributes& attributes) {
  const struct stat values = ToStat(attributes);
  fuse_attr result{};
  result.ino = values.st_ino;
  result.size = values.st_size;
  result.blocks = values.st_blocks;
  result.atime = values.st_atim.tv_sec;
  result.mtime = values.st_mtim.tv_sec;
  result.ctime = values.st_ctim.tv_sec;
  result.atimensec = values.st_atim.tv_nsec;
  result.mtimensec = values.st_mtim.tv_nsec;
  result.ctimensec = values.st_ctim.tv_nsec;
  result.mode = values.st_mode;
  result.nlink = values.st_nlink;
  result.uid = values.st_uid;
  result.gid = values.st_gid;
  result.rdev = values.st_rdev;
  result.blksize = values.st_blksize;
  return result;
}

void SetBody(TableReply& reply, const void* data, size_t size) {
  std::memcpy(reply.body.data(), data, size);
  reply.header.len += size;
}

template <typename Body>
void SetBody(TableReply& reply, const Body& body) {
  static_assert(sizeof(body) <= sizeof(reply.body));
  SetBody(reply, &body, sizeof(body));
}

// Returns false if `value` does not fit. A `buffer_size` of 0 asks for its size.
bool TrySetXattrBody(TableReply& reply, std::string_view value, size_t buffer_size) {
  if (buffer_size == 0) {
    SetBody(reply, fuse_getxattr_out{.size = static_cast<uint32_t>(value.size())});
    return true;
  }
  if (value.size() > std::min(buffer_size, reply.body.size())) return false;
  SetBody(reply, value.data(), value.size());
  return true;
}

}  // namespace

Outcome ReplyTable::FindReply(const Query& query, TableReply& reply) {
  const fuse_in_header& header = query.header;
  const auto thread_id = static_cast<pid_t>(header.pid);
  reply.header = {.len = sizeof(reply.header), .unique = header.unique};
  const std::scoped_lock lock(mutex_);
  const auto entry = callers_.find(thread_id);
  if (entry == callers_.end()) return Outcome::kMiss;
  Caller& caller = entry->second;
  if (!caller.is_enabled || caller.credentials.uid() != header.uid ||
      caller.credentials.gid() != header.gid) {
    return Outcome::kMiss;
  }
  if (header.opcode == FUSE_READ) caller.hits.trace = Trace::kEmpty;
  const Outcome outcome = header.opcode == FUSE_READ      ? Outcome::kHit
                          : header.opcode == FUSE_GETATTR ? AnswerGetattr(query, caller, reply)
                          : header.opcode == FUSE_LOOKUP  ? AnswerLookup(query, caller, reply)
                                                          : AnswerXattr(query, caller, reply);
  if (outcome != Outcome::kHit) return outcome;
  ++caller.hits.count;
  if (caller.hits.trace == Trace::kEmpty) caller.follows_lookup = false;
  if (!std::exchange(caller.is_listed, true)) threads_with_hits_.push_back(thread_id);
  reply.unsent_guard = CountUnsentReply(thread_id);
  return Outcome::kHit;
}

Outcome ReplyTable::AnswerGetattr(const Query& query, Caller& caller, TableReply& reply) const {
  const InodeRow* const row = FindInode(query.header.nodeid, query.time);
  if (row == nullptr || query.time >= row->expiry || row->hit_count == kMaxDirectoryHitCount)
    return Outcome::kMiss;
  if (!row->is_exact && !query.is_permission_check) return Outcome::kNeedsSystemCall;
  SetBody(reply, fuse_attr_out{.attr = row->encoded_attributes});
  caller.hits.trace = Trace::kEmpty;
  if (S_ISDIR(row->encoded_attributes.mode)) {
    ++row->hit_count;
    RecordStep(query, caller.hits);
  }
  return Outcome::kHit;
}

Outcome ReplyTable::AnswerLookup(const Query& query, Caller& caller, TableReply& reply) {
  const KernelNode parent = query.header.nodeid;
  const std::optional<EntryRow> entry = FindEntry(parent, query.name, query.time);
  if (!entry || caller.follows_lookup) return Outcome::kMiss;
  if (query.header.uid != 0) {
    const InodeRow* const directory = FindInode(parent, query.time);
    if (directory == nullptr || !CheckAccess(caller.credentials, directory->attributes, X_OK))
      return Outcome::kMiss;
  }
  const InodeRow* row = nullptr;
  // See CreateBarrier, and DirectoryTimeouts::FindRenameSources.
  if (!query.creates_no_name && (entry->node_id == 0 || query.time < rename_check_end_time_.load()))
    return Outcome::kNeedsSystemCall;
  if (entry->node_id == 0) {
    reply.header.error = -ENOENT;
  } else {
    row = FindInode(entry->node_id, query.time);
    if (row == nullptr || (S_ISDIR(row->encoded_attributes.mode) && !answers_directory_lookups_))
      return Outcome::kMiss;
    SetBody(reply, fuse_entry_out{.nodeid = row->node_id, .attr = row->encoded_attributes});
  }
  const bool is_directory = row != nullptr && S_ISDIR(row->encoded_attributes.mode);
  if (is_directory) ++lookup_counts_[row->node_id];
  caller.follows_lookup = row != nullptr;

  Hits& hits = caller.hits;
  hits.trace = Trace::kLastLookup;
  hits.has_lookup = true;
  hits.has_non_directory_lookup |= !is_directory;
  LookupHistory::Lookup& lookup = hits.last_lookup;
  lookup.parent_node_id = parent.id;
  lookup.name = query.name;
  lookup.node_id = is_directory ? 0 : entry->node_id;
  lookup.inode = KernelNode(entry->node_id).inode();
  lookup.name_change_count = row != nullptr ? row->attributes.name_change_count() : 0;
  lookup.start_sequence = report_sequence_.load(std::memory_order_relaxed);
  RecordStep(query, hits);
  return Outcome::kHit;
}

Outcome ReplyTable::AnswerXattr(const Query& query, Caller& caller, TableReply& reply) const {
  const InodeRow* const row = FindInode(query.header.nodeid, query.time);
  if (row == nullptr || query.time >= row->expiry) return Outcome::kMiss;
  const pb::Attributes& attributes = row->attributes;
  if (IsAclName(query.name)) {
    if (!row->allows_acl_replies) return Outcome::kMiss;
    if ((query.name == kAccessAclName ? attributes.access_acl() : attributes.default_acl())
            .empty()) {
      reply.header.error = -ENODATA;
    } else if (const Result<std::string> value = GetAcl(attributes, query.name);
               !value || !TrySetXattrBody(reply, *value, query.buffer_size)) {
      return Outcome::kMiss;
    }
    if (S_ISDIR(attributes.mode())) RecordStep(query, caller.hits);
    return Outcome::kHit;
  }
  if (attributes.xattr_count() > 0 || !CheckAccess(caller.credentials, attributes, R_OK))
    return Outcome::kMiss;
  if (query.header.opcode == FUSE_LISTXATTR) {
    if (!attributes.access_acl().empty() || !attributes.default_acl().empty())
      return Outcome::kMiss;
    TrySetXattrBody(reply, "", query.buffer_size);
  } else {
    // `ls -l` asks for the security label of each file.
    if (!query.name.starts_with(XATTR_SECURITY_PREFIX) || query.name == XATTR_NAME_CAPS)
      return Outcome::kMiss;
    reply.header.error = -ENODATA;
  }
  caller.hits.trace = Trace::kEmpty;
  return Outcome::kHit;
}

void ReplyTable::RecordStep(const Query& query, Hits& hits) {
  hits.step_node_id = query.header.nodeid;
  hits.is_step_lookup = query.header.opcode == FUSE_LOOKUP;
  hits.step_count = hits.count + 1;
  hits.step_time = query.time;
}

const ReplyTable::InodeRow* ReplyTable::FindInode(KernelNode node, TimePoint time) const {
  const auto row = inodes_.find(node.inode());
  const bool is_valid = row != inodes_.end() && row->second.node_id == node.id &&
                        time < lease_expiries_[ToInteger(GetShard(node.inode()))];
  return is_valid ? &row->second : nullptr;
}

std::optional<ReplyTable::EntryRow> ReplyTable::FindEntry(KernelNode parent, std::string_view name,
                                                          TimePoint time) const {
  std::optional<EntryRow> entry;
  if (const auto rows = entries_.find(parent.inode()); rows != entries_.end()) {
    if (const auto row = rows->second.find(ToKey(name)); row != rows->second.end())
      entry = row->second;
  }
  if (!entry) {
    if (const std::optional<ShardId> shard_id = listings_.FindMissingName(parent, name))
      entry = {.parent_node_id = parent.id, .shard_id = *shard_id};
  }
  const bool is_valid = entry && entry->parent_node_id == parent.id &&
                        time < lease_expiries_[ToInteger(entry->shard_id)];
  return is_valid ? entry : std::nullopt;
}

void ReplyTable::StoreAttributes(KernelNode node, ExportedAttributes exported, TimePoint expiry,
                                 bool allows_acl_replies) {
  InodeRow row{.node_id = node.id,
               .encoded_attributes = EncodeAttributes(exported.attributes),
               .is_exact = exported.is_exact,
               .expiry = expiry,
               .allows_acl_replies = allows_acl_replies};
  row.attributes = std::move(exported.attributes);
  const std::scoped_lock lock(mutex_);
  lease_expiries_[ToInteger(exported.lease.shard_id)] = exported.lease.expiry;
  InodeRow& stored_row = inodes_[node.inode()];
  // A lookup's handler must not discard the hits that lead to a grant on the times.
  if (!row.is_exact) row.hit_count = std::min(stored_row.hit_count, kMaxDirectoryHitCount - 1);
  stored_row = std::move(row);
}

void ReplyTable::AllowAclReplies(KernelNode node) {
  const auto row = inodes_.find(node.inode());
  if (row == inodes_.end() || row->second.node_id != node.id) return;
  const std::scoped_lock lock(mutex_);
  row->second.allows_acl_replies = true;
}

void ReplyTable::StoreEntry(KernelNode parent, std::string_view name, KernelNode node,
                            ExportLease lease) {
  if (entry_count_ >= kMaxEntryCount) InvalidateAllRows();
  const EntryRow row{.parent_node_id = parent.id, .node_id = node.id, .shard_id = lease.shard_id};
  const std::scoped_lock lock(mutex_);
  lease_expiries_[ToInteger(lease.shard_id)] = lease.expiry;
  if (entries_[parent.inode()].insert_or_assign(ToKey(name), row).second) ++entry_count_;
}

void ReplyTable::StoreListing(KernelNode directory, const ExportedListing& listing) {
  const std::scoped_lock lock(mutex_);
  lease_expiries_[ToInteger(listing.lease.shard_id)] = listing.lease.expiry;
  listings_.StoreListing(directory, listing);
}

void ReplyTable::InvalidateAttributes(InodeId inode) {
  read_table_.Suspend(inode);
  const auto row = inodes_.find(inode);
  if (row == inodes_.end()) return;
  const std::scoped_lock lock(mutex_);
  inodes_.erase(row);
}

void ReplyTable::InvalidateEntry(InodeId directory, std::string_view name) {
  if (HasListing(directory)) {
    const std::scoped_lock lock(mutex_);
    listings_.AddName(directory, name);
  }
  const auto rows = entries_.find(directory);
  if (rows == entries_.end() || !rows->second.contains(ToKey(name))) return;
  const std::scoped_lock lock(mutex_);
  entry_count_ -= rows->second.erase(ToKey(name));
  if (rows->second.empty()) entries_.erase(rows);
}

void ReplyTable::InvalidateAllEntries(InodeId directory) {
  if (HasListing(directory)) {
    const std::scoped_lock lock(mutex_);
    listings_.RemoveListing(directory);
  }
  const auto rows = entries_.find(directory);
  if (rows == entries_.end()) return;
  const std::scoped_lock lock(mutex_);
  entry_count_ -= rows->second.size();
  entries_.erase(rows);
}

void ReplyTable::InvalidateFile(InodeId inode) {
  read_table_.Suspend(inode);
  const auto row = inodes_.find(inode);
  if (row != inodes_.end() && !S_ISDIR(row->second.attributes.mode())) InvalidateAttributes(inode);
}

void ReplyTable::InvalidateAllRows() {
  read_table_.SuspendAll();
  decltype(inodes_) inodes;  // These three are destroyed after the unlock.
  decltype(entries_) entries;
  ListingTable listings;
  const std::scoped_lock lock(mutex_);
  inodes.swap(inodes_);
  entries.swap(entries_);
  std::swap(listings, listings_);
  entry_count_ = 0;
}

void ReplyTable::LimitDirectory(InodeId directory, TimePoint expiry) {
  const auto row = inodes_.find(directory);
  if (row == inodes_.end() || row->second.expiry <= expiry) return;
  const std::scoped_lock lock(mutex_);
  row->second.expiry = expiry;
}

void ReplyTable::RecordReport(const pb::Attributes& attributes, uint64_t sequence) {
  report_sequence_.store(sequence, std::memory_order_relaxed);
  const auto row = inodes_.find(InodeId{attributes.inode()});
  if (row != inodes_.end() && row->second.attributes.version() != attributes.version())
    InvalidateAttributes(row->first);
}

uint64_t ReplyTable::TakeLookupCount(KernelNode directory) {
  const std::scoped_lock lock(mutex_);
  inodes_.erase(directory.inode());
  const auto count = lookup_counts_.extract(directory.id);
  return count ? count.mapped() : 0;
}

uint32_t ReplyTable::TakeInexactHitCount(InodeId directory) {
  const auto row = inodes_.find(directory);
  if (row == inodes_.end()) return 0;
  const std::scoped_lock lock(mutex_);
  return std::exchange(row->second.hit_count, 0);
}

void ReplyTable::EnableCaller(pid_t thread_id, const Credentials& credentials,
                              const CallerState& state) {
  const std::scoped_lock lock(mutex_);
  Caller& caller = callers_[thread_id];
  // An asynchronous request, such as a readahead, can end during a later call of its thread.
  if (caller.hits.count > 0) return;
  caller.is_enabled = true;
  caller.credentials = credentials;
  caller.follows_lookup = state.follows_lookup;
}

void ReplyTable::DisableCaller(pid_t thread_id) {
  const auto caller = callers_.find(thread_id);
  if (caller == callers_.end() || !caller->second.is_enabled) return;
  const std::scoped_lock lock(mutex_);
  caller->second.is_enabled = false;
}

void ReplyTable::TakeHits(pid_t thread_id, HitsVisitor visit) {
  const auto caller = callers_.find(thread_id);
  if (caller == callers_.end()) return;
  Hits hits;
  {
    const std::scoped_lock lock(mutex_);
    if (caller->second.hits.count == 0) return;
    std::swap(hits, caller->second.hits);
  }
  visit(thread_id, hits);
}

void ReplyTable::TakeAllHits(HitsVisitor visit) {
  std::vector<std::pair<pid_t, Hits>> all_hits;
  {
    const std::scoped_lock lock(mutex_);
    for (const pid_t thread_id : threads_with_hits_) {
      Caller& caller = callers_.at(thread_id);
      caller.is_listed = false;
      if (caller.hits.count > 0) all_hits.emplace_back(thread_id, std::exchange(caller.hits, {}));
    }
    threads_with_hits_.clear();
  }
  for (const auto& [thread_id, hits] : all_hits) visit(thread_id, hits);
}

void ReplyTable::RemoveIdleCallers() {
  const std::scoped_lock lock(mutex_);
  absl::erase_if(callers_, [](const auto& entry) { return !entry.second.is_listed; });
}

}  // namespace epochfs::fuse
