// The POSIX rules for the attributes of new inodes, and for changing attributes.
#pragma once

#include "base/result.h"
#include "proto/metadata.pb.h"
#include "proto/stored_inode.pb.h"

namespace epochfs {

// Fails with kNotPermitted unless HasOwnerRights.
Status CheckOwnerRights(const pb::Credentials& caller, const pb::Attributes& attributes);
// Fails with kNotDirectory, or like CheckAccess.
Status CheckDirectoryAccess(const pb::Credentials& caller, const pb::Attributes& directory,
                            uint32_t access_mask);

// Returns the empty root directory. Like /tmp, it is sticky and writable by everyone.
pb::StoredInode MakeRootInode();
// Returns the inode that `request` creates in `parent`, without its id.
Result<pb::StoredInode> MakeNewInode(const pb::CreateRequest& request,
                                     const pb::StoredInode& parent);
void SetCreationTime(pb::Attributes& attributes, int64_t time_ns);

// Checks that `caller` may make `changes`. `is_open_for_writing` replaces the write permission.
Status CheckAttributeChanges(const pb::Credentials& caller, const pb::Attributes& attributes,
                             const pb::AttributeChanges& changes, bool is_open_for_writing);
// Sets or removes the ACL that `request` names. After an error, discard `attributes`.
Status ChangeAcl(const pb::SetXattrRequest& request, pb::Attributes& attributes);

}  // namespace epochfs
