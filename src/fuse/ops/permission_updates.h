// Keeps the kernel from checking a call against an old mode or owner; see ReportedPermissions.
#pragma once

#include "fuse/ops/request.h"

namespace epochfs::fuse {

// Never returns null.
std::shared_ptr<ReportedPermissions> GetPermissions(MountState& mount, KernelNode node);

// Call these two before the reply to a getattr or to a file's lookup. They return whether they have
// waited, in which case `attributes` may be outdated.
Task<bool> ConfirmPermissions(Request& request, KernelNode node, const pb::Attributes& attributes);
Task<bool> ConfirmOwner(Request& request, KernelNode file, const pb::Attributes& attributes);

}  // namespace epochfs::fuse
