// Extended attributes in the namespaces "user.", "trusted." and "security.", and ACLs, with the
// permission rules of Linux. Any other name fails with kUnsupported.
#pragma once

#include "proto/metadata.pb.h"
#include "shard/shard_store.h"

namespace epochfs {

Status ReadXattrs(Transaction& transaction, const pb::GetXattrRequest& request,
                  const pb::Attributes& attributes, pb::GetXattrResponse& response);

// Sets or removes the attribute, and updates the xattr_count, or the ACL and mode, of `attributes`.
Status WriteXattr(Transaction& transaction, const pb::SetXattrRequest& request,
                  pb::Attributes& attributes);

// Removes security.capability, and returns whether it existed.
Result<bool> RemoveFileCapabilities(Transaction& transaction, pb::Attributes& attributes);

}  // namespace epochfs
