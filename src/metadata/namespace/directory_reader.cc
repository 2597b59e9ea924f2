#include "metadata/namespace/directory_reader.h"

#include <sys/stat.h>
#include <unistd.h>

#include "metadata/files/inode_describer.h"
#include "metadata/tables/attribute_rules.h"
#include "metadata/tables/directory_table.h"
#include "metadata/transactions/name_operations.h"
#include "protocol/directory_partition.h"
#include "protocol/limits.h"
#include "protocol/permissions.h"

namespace epochfs {
namespace {

constexpr size_t kMaxCompleteDirectorySize = 8192;
constexpr size_t kMaxSmallDirectorySize = 32;

// Each state needs a grant, and a client may read many directories at once.
size_t GetPageSizeWithStates(const CapabilityTable& capabilities) {
  return std::clamp<size_t>(capabilities.holder_grant_limit() / 16, 512, 2048);
}

}  // namespace

Status DirectoryReader::Lookup(Transaction& transaction, RequestContext& context, InodeId parent,
                               std::string_view name, pb::EntryResponse& response) {
  ASSIGN_OR_RETURN(const auto searchable, inodes_.PeekDirectory(transaction, parent));
  if (!searchable || !CheckAccess(context.credentials(), searchable->attributes(), X_OK)) {
    ASSIGN_OR_RETURN(const auto directory, inodes_.Find(transaction, parent, LockMode::kShared));
    if (!directory) return MakeRemovedInodeError(parent);
    return CheckSearch(context.credentials(), directory->attributes(), name);
  }
  RETURN_IF_ERROR(ValidateName(name));
  RETURN_IF_ERROR(inodes_.CheckHoldsName(transaction, *searchable, name));
  RETURN_IF_ERROR(inodes_.locks().CheckAvailable(transaction, {parent, name}));
  ASSIGN_OR_RETURN(const pb::EntryTarget target, FindEntry(transaction, parent, name));
  if (searchable->entry_count() <= GetPageSizeWithStates(capabilities_) &&
      !BelongsToSplitDirectory(searchable->attributes()) &&
      !capabilities_.contention().IsContended(parent))
    response.set_listable_entry_count(searchable->entry_count());
  pb::DirectoryEntry& entry = *response.mutable_entry();
  entry.set_inode(target.inode());
  entry.set_file_type(target.file_type());
  const InodeId inode_id{target.inode()};
  if (inode_id != InodeId{} && GetShard(inode_id) == GetShard(parent)) {
    ASSIGN_OR_RETURN(const pb::StoredInode inode, inodes_.Load(transaction, inode_id));
    RETURN_IF_ERROR(
        DescribeInode(transaction, capabilities_, context, inode, *entry.mutable_state()));
  }
  capabilities_.GrantLookup(transaction, context.session.grants, parent, name, entry);
  return {};
}

Status DirectoryReader::ReadPage(Transaction& transaction, RequestContext& context,
                                 const pb::ReadDirectoryRequest& request,
                                 pb::ReadDirectoryResponse& response) {
  const InodeId directory_id{request.inode()};
  ASSIGN_OR_RETURN(const pb::StoredInode directory, inodes_.Load(transaction, directory_id));
  RETURN_IF_ERROR(CheckDirectoryAccess(context.credentials(), directory.attributes(), R_OK));
  RETURN_IF_ERROR(inodes_.CheckReceived(transaction, directory, request.min_received_cookie()));
  const bool is_split = BelongsToSplitDirectory(directory.attributes());
  const uint64_t entry_count = directory.entry_count();
  const bool has_states =
      (request.should_include_states() || entry_count <= kMaxSmallDirectorySize) &&
      CheckAccess(context.credentials(), directory.attributes(), X_OK);
  const size_t page_size =
      has_states ? GetPageSizeWithStates(capabilities_) : kMaxCompleteDirectorySize;

  GrantHolder& holder = context.session.grants;
  pb::InodeState& state = *response.mutable_directory();
  RETURN_IF_ERROR(DescribeInode(transaction, capabilities_, context, directory, state));
  const bool is_complete = request.cookie() == 0 && entry_count > 0 && entry_count <= page_size &&
                           !is_split && capabilities_.GrantComplete(transaction, holder, state);
  if (!has_states && !is_complete) {
    return listings_.ReadBlocks(transaction, directory_id, entry_count, request.cookie(), response,
                                request.max_entry_count());
  }

  const auto add_entry = [&](const EntryView& entry) {
    *response.add_entries() = MakeDirectoryEntry(entry);
  };
  ASSIGN_OR_RETURN(const bool is_end,
                   ScanEntries(transaction, directory_id, request.cookie(), page_size, add_entry));
  response.set_is_end(is_end);
  if (!has_states) return {};

  Status status;
  for (pb::DirectoryEntry& entry : *response.mutable_entries()) {
    // Continues after kRetry, so that the store reads all missing inodes in one batch.
    Status entry_status = AddStateIfAvailable(transaction, context, directory_id, entry);
    if (status) status = std::move(entry_status);
    if (!is_complete || S_ISDIR(entry.file_type())) {
      capabilities_.GrantLookup(transaction, holder, directory_id, entry.name(), entry);
    }
  }
  return status;
}

Status DirectoryReader::AddStateIfAvailable(Transaction& transaction, RequestContext& context,
                                            InodeId parent, pb::DirectoryEntry& entry) {
  const InodeId inode_id{entry.inode()};
  if (GetShard(inode_id) != GetShard(parent) || inodes_.IsLocked(inode_id) ||
      HasOtherExclusiveWriter(capabilities_, context.instance_id(), inode_id)) {
    return {};
  }
  ASSIGN_OR_RETURN(const pb::StoredInode inode, inodes_.Load(transaction, inode_id));
  return DescribeInode(transaction, capabilities_, context, inode, *entry.mutable_state());
}

}  // namespace epochfs
