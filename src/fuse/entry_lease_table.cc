#include "fuse/entry_lease_table.h"

#include <algorithm>

namespace epochfs::fuse {
namespace {

std::shared_ptr<EntryLease> MakeLease(KernelNode parent, const std::string& name, InodeId directory,
                                      std::pair<uid_t, gid_t> owner) {
  auto lease = std::make_shared<EntryLease>();
  lease->parent = parent;
  lease->name = name;
  lease->directory = directory;
  lease->owner = owner;
  return lease;
}

}  // namespace

bool EntryLease::RemoveConfirmedReceipts() {
  std::erase_if(receipts, [this](const auto& receipt) {
    if (!receipt->confirmation_time) return false;
    expiry_time = std::max(expiry_time, *receipt->confirmation_time + kMaxDuration);
    return true;
  });
  return receipts.empty();
}

void EntryLeaseTable::AddLease(KernelNode parent, const std::string& name,
                               const pb::Attributes& attributes,
                               std::shared_ptr<ReplyReceipt> receipt) {
  LeaseList& leases = valid_leases_[{parent.inode(), name}];
  auto entry =
      std::ranges::find(leases, parent.id, [](const auto& lease) { return lease->parent.id; });
  if (entry == leases.end()) {
    entry = leases.insert(entry, MakeLease(parent, name, InodeId{attributes.inode()},
                                           {attributes.uid(), attributes.gid()}));
  }
  (*entry)->RemoveConfirmedReceipts();
  (*entry)->receipts.push_back(std::move(receipt));
}

EntryLeaseTable::LeaseList EntryLeaseTable::RevokeLeases(InodeId parent, const std::string& name,
                                                         TimePoint now) {
  auto entry = valid_leases_.extract({parent, name});
  if (!entry) return {};
  LeaseList leases = std::move(entry.mapped());
  std::erase_if(leases, [now](const auto& lease) {
    return lease->RemoveConfirmedReceipts() && lease->expiry_time <= now;
  });
  for (const auto& lease : leases) revoked_leases_[parent].push_back(lease);
  return leases;
}

EntryLeaseTable::LeaseList EntryLeaseTable::CopyRevokedLeases(KernelNode parent,
                                                              const std::string& name,
                                                              KernelNode new_parent,
                                                              const std::string& new_name) {
  LeaseList copies;
  for (const auto& lease : ListRevokedLeases(parent.inode())) {
    if (lease->parent.id != parent.id || lease->name != name) continue;
    const auto& copy =
        copies.emplace_back(MakeLease(new_parent, new_name, lease->directory, lease->owner));
    copy->receipts = lease->receipts;
    copy->expiry_time = lease->expiry_time;
    revoked_leases_[new_parent.inode()].push_back(copy);
  }
  return copies;
}

void EntryLeaseTable::EndLease(const std::shared_ptr<EntryLease>& lease) {
  if (lease->ended.is_set()) return;
  lease->ended.Set();
  const auto entry = revoked_leases_.find(lease->parent.inode());
  std::erase(entry->second, lease);
  if (entry->second.empty()) revoked_leases_.erase(entry);
}

EntryLeaseTable::LeaseList EntryLeaseTable::ListRevokedLeases(InodeId parent) const {
  const auto entry = revoked_leases_.find(parent);
  return entry == revoked_leases_.end() ? LeaseList() : entry->second;
}

}  // namespace epochfs::fuse
