// POSIX ACLs, which applications read and set as extended attributes in the format of Linux.
//
// pb::Attributes has each entry as one integer: id << 9 | tag << 3 | permissions. access_acl lacks
// the entries of the owner, the mask and others, which are the bits of the mode, so chmod need not
// change it. It is empty if the mode says everything.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "proto/metadata.pb.h"

namespace epochfs {

inline constexpr std::string_view kAccessAclName = "system.posix_acl_access";
inline constexpr std::string_view kDefaultAclName = "system.posix_acl_default";

struct AclEntry {
  uint32_t tag = 0;  // From linux/posix_acl.h, such as ACL_USER.
  uint32_t permissions = 0;
  uint32_t id = 0;  // 0 unless the tag is ACL_USER or ACL_GROUP.
};

AclEntry UnpackAclEntry(uint64_t packed_entry);

inline bool IsAclName(std::string_view name) {
  return name == kAccessAclName || name == kDefaultAclName;
}
// Adds the names of the ACLs that `attributes` has.
void ListAclNames(const pb::Attributes& attributes, pb::GetXattrResponse& response);
// Returns the value of the extended attribute `name`, or fails with kNoAttribute.
Result<std::string> GetAcl(const pb::Attributes& attributes, std::string_view name);
// Sets the ACL `name` and the mode that it implies. A `value` without entries removes the ACL.
// Checks no permission.
Status SetAcl(std::string_view name, std::string_view value, pb::Attributes& attributes);

// Gives a new inode the default ACL of `directory`, limited by its mode, or else applies `umask`.
void InheritAcl(const pb::Attributes& directory, uint32_t umask, pb::Attributes& attributes);

}  // namespace epochfs
