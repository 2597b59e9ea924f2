#include "metadata/tables/link_table.h"

#include <sys/stat.h>

#include "shard/keys.h"

namespace epochfs {
namespace {

// Table::kExtraLink is partitioned by inode. A key is the parent and the name; values are empty.
// Table::kFormerLink is partitioned by directory, and maps an end time to a pb::Link.
// A key of kExpiryQueue is the time of a rename or removal, the directory and that end time.
constexpr Partition kExpiryQueue{Table::kLinkState, 0};
// The end time of a removed directory's name. A participant's record may follow the removal.
constexpr int64_t kUnlimitedEndTime = INT64_MAX;
constexpr size_t kMaxIntervalCount = 16;
constexpr int kMaxRecordExtraLinkCount = 15;
constexpr size_t kMaxDeletedLinkCount = 256;

std::string EncodeLinkKey(const pb::Link& link) { return EncodeKey(link.parent()) + link.name(); }

pb::Link DecodeLinkKey(std::string_view key) {
  pb::Link link;
  link.set_parent(DecodeKey(key));
  link.set_name(std::string(key.substr(kKeyFieldSize)));
  return link;
}

Partition GetExtraLinkPartition(const pb::StoredInode& inode) {
  return {Table::kExtraLink, inode.attributes().inode()};
}

bool HoldsLink(const pb::StoredInode& inode, const pb::Link& link) {
  return inode.link().parent() == link.parent() && inode.link().name() == link.name();
}

void AddLink(Transaction& transaction, const pb::Link& link, pb::StoredInode& inode) {
  if (!inode.has_link()) {
    *inode.mutable_link() = link;
  } else if (!HoldsLink(inode, link)) {
    transaction.Put(GetExtraLinkPartition(inode), EncodeLinkKey(link), "");
  }
}

Status PromoteExtraLink(Transaction& transaction, pb::StoredInode& inode) {
  const Partition partition = GetExtraLinkPartition(inode);
  RETURN_IF_ERROR(transaction.Scan(partition, "", [&](std::string_view key, std::string_view) {
    *inode.mutable_link() = DecodeLinkKey(key);
    return false;
  }));
  if (inode.has_link()) transaction.Delete(partition, EncodeLinkKey(inode.link()));
  return {};
}

void ChangeDirectoryLink(Transaction& transaction, const pb::InodeStep& step, int64_t time_ns,
                         pb::StoredInode& directory) {
  pb::Link former_link = step.removed_link();
  former_link.set_begin_time_ns(directory.link().begin_time_ns());
  const int64_t end_time_ns = step.has_added_link() ? time_ns : kUnlimitedEndTime;
  PutMessage(transaction, {Table::kFormerLink, step.inode()}, EncodeKey(end_time_ns), former_link);
  transaction.Put(kExpiryQueue, EncodeKey(time_ns, step.inode(), end_time_ns), "");
  *directory.mutable_link() = step.added_link();
  directory.mutable_link()->set_begin_time_ns(time_ns);
}

}  // namespace

Status ChangeLinks(Transaction& transaction, const pb::InodeStep& step, int64_t record_time_ns,
                   pb::StoredInode& inode) {
  if (S_ISDIR(inode.attributes().mode())) {
    // The client may use the new path as soon as the operation is decided.
    const int64_t time_ns = step.has_decision_time_ns() ? step.decision_time_ns() : record_time_ns;
    if (step.has_removed_link()) ChangeDirectoryLink(transaction, step, time_ns, inode);
    return {};
  }
  if (HoldsLink(inode, step.removed_link())) {
    inode.clear_link();
  } else if (step.has_removed_link()) {
    transaction.Delete(GetExtraLinkPartition(inode), EncodeLinkKey(step.removed_link()));
  }
  if (step.has_added_link()) AddLink(transaction, step.added_link(), inode);
  if (inode.attributes().link_count() == 0) inode.set_last_parent(step.removed_link().parent());
  if (inode.has_link() || inode.attributes().link_count() == 0) return {};
  return PromoteExtraLink(transaction, inode);
}

Status RestoreLinks(Transaction& transaction, InodeTable& inodes, const pb::ShardSteps& steps) {
  CountDirectoryRenames(steps, inodes);
  for (const pb::InodeStep& step : steps.inodes()) {
    if (!step.has_added_link()) continue;
    ASSIGN_OR_RETURN(auto inode, inodes.Load(transaction, InodeId{step.inode()}, LockMode::kNone));
    AddLink(transaction, step.added_link(), inode);
    InodeTable::StoreSameVersion(transaction, inode);
  }
  return {};
}

void CountDirectoryRenames(const pb::ShardSteps& steps, InodeTable& inodes) {
  inodes.link_state().directory_rename_count +=
      std::ranges::count_if(steps.inodes(), [](const pb::InodeStep& step) {
        return step.has_added_link() && S_ISDIR(step.expected_mode());
      });
}

Result<std::vector<pb::Link>> ListFileLinks(Transaction& transaction, const pb::StoredInode& file) {
  std::vector<pb::Link> links;
  if (file.has_link()) links.push_back(file.link());
  const auto add_link = [&](std::string_view key, std::string_view /*value*/) {
    links.push_back(DecodeLinkKey(key));
    return true;
  };
  RETURN_IF_ERROR(transaction.Scan(GetExtraLinkPartition(file), "", add_link));
  return links;
}

Status AddInodeRecord(Transaction& transaction, pb::FeedRecord record) {
  if (!S_ISDIR(record.attributes().mode()) && record.attributes().link_count() > 1) {
    const auto add_link = [&](std::string_view key, std::string_view /*value*/) {
      *record.add_extra_links() = DecodeLinkKey(key);
      return record.extra_links_size() < kMaxRecordExtraLinkCount;
    };
    RETURN_IF_ERROR(transaction.Scan({Table::kExtraLink, record.inode()}, "", add_link));
  }
  return transaction.AddFeedRecord(std::move(record));
}

Result<std::vector<pb::GetDirectoryLinksResponse::Interval>> ReadDirectoryLinks(
    Transaction& transaction, InodeTable& inodes, InodeId directory, int64_t time_ns) {
  std::vector<pb::GetDirectoryLinksResponse::Interval> intervals;
  ASSIGN_OR_RETURN(const auto inode, inodes.Find(transaction, directory, LockMode::kShared));
  if (!inode || inode->link().begin_time_ns() > time_ns) {
    Status status;
    const auto add_interval = [&](std::string_view key, std::string_view value) {
      intervals.emplace_back().set_end_time_ns(static_cast<int64_t>(DecodeKey(key)));
      status = ParseValue(value, *intervals.back().mutable_link());
      return status && intervals.size() < kMaxIntervalCount;
    };
    RETURN_IF_ERROR(transaction.Scan({Table::kFormerLink, ToInteger(directory)},
                                     EncodeKey(static_cast<uint64_t>(time_ns) + 1), add_interval));
    RETURN_IF_ERROR(status);
  }
  if (inode && intervals.size() < kMaxIntervalCount) {
    *intervals.emplace_back().mutable_link() = inode->link();
  }
  if (intervals.empty()) intervals.emplace_back();
  for (auto& interval : intervals) interval.set_directory(ToInteger(directory));
  // A new shard with a slow clock can stamp a record with a time whose name is already deleted.
  pb::Link& first_link = *intervals.front().mutable_link();
  first_link.set_begin_time_ns(std::min(first_link.begin_time_ns(), time_ns));
  return intervals;
}

Result<bool> HasFormerLinks(Transaction& transaction) {
  bool has_row = false;
  RETURN_IF_ERROR(transaction.Scan(kExpiryQueue, "", [&](std::string_view, std::string_view) {
    has_row = true;
    return false;
  }));
  return has_row;
}

Result<size_t> DeleteFormerLinks(Transaction& transaction, int64_t time_ns) {
  std::vector<std::string> keys;
  RETURN_IF_ERROR(transaction.Scan(kExpiryQueue, "", [&](std::string_view key, std::string_view) {
    if (std::cmp_greater_equal(DecodeKey(key), time_ns)) return false;
    keys.emplace_back(key);
    return keys.size() < kMaxDeletedLinkCount;
  }));
  for (const std::string& key : keys) {
    transaction.Delete({Table::kFormerLink, DecodeKey(key, 1)}, EncodeKey(DecodeKey(key, 2)));
    transaction.Delete(kExpiryQueue, key);
  }
  return keys.size();
}

}  // namespace epochfs
