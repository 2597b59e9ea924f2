// Extended attributes in the namespaces "user.", "trusted." and "security.", with the permission
// rules of Linux. Any other name, such as that of an ACL, fails with kUnsupported.
#pragma once

#include "proto/metadata.pb.h"
#include "shard/shard_store.h"

namespace epochfs {

Status ReadXattrs(Transaction& transaction, const pb::GetXattrRequest& request,
                  const pb::Attributes& attributes, pb::GetXattrResponse& response);

// Sets or removes the attribute, and updates the xattr_count of `attributes`.
Status WriteXattr(Transaction& transaction, const pb::SetXattrRequest& request,
                  pb::Attributes& attributes);

}  // namespace epochfs
