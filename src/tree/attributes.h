#pragma once

#include "base/result.h"
#include "tree/host_file.h"

namespace epochfs::tree {

// Gives `destination` the owner, extended attributes, ACLs, mode and times of `source`, and makes
// no call for those that are equal. The mtime comes last.
//
// A caller other than root keeps the owner or group that it cannot give away, as with `cp -a`. The
// copy then lacks the setuid or setgid bit, and the `security.` attributes that it may not set.
// Attributes that describe the source's file system, such as XFS's stored ACLs, are omitted.
Status CopyAttributes(const HostFile& source, const HostFile& destination);

// The same for a regular file that the caller has created and written, with fewer calls.
// `may_have_acl` is false if its directory cannot have given it one.
Status CopyAttributesToNewFile(const HostFile& source, const HostFile& destination,
                               bool may_have_acl);

// Returns false if CopyAttributes could change `destination`.
bool HasAttributesOfSource(const HostFile& source, const HostFile& destination);

// Returns true unless `directory` is known to have none.
bool MayHaveDefaultAcl(const HostFile& directory);

bool HaveEqualTimes(const timespec& first, const timespec& second);

}  // namespace epochfs::tree
