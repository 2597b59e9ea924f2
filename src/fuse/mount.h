// The kernel adapter: serves a Client as a FUSE file system, on the client's event loop.
//
// The kernel caches no file data or file entries, and a file's attributes only from a lookup to the
// end of its call, so that access is linearizable across clients. It caches a directory's entry and
// attributes for as long as the client allows.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "client/client.h"
#include "runtime/system_runtime.h"

namespace epochfs {

// With clones, `cp` of a large file takes milliseconds and no space. See journal/clones.md.
inline constexpr bool kAreClonesEnabledByDefault = true;

struct MountOptions {
  std::string mount_point;                // Absolute.
  InodeId root_inode = kRootInodeId;      // The directory that appears at the mount point.
  std::vector<std::string> fuse_options;  // Such as "ro" or "allow_other".
  bool are_clones_enabled = kAreClonesEnabledByDefault;
  std::function<void()> on_mounted;
};

// Fails if `fuse_options` are those of a writable mount, and this process lacks its privileges.
Status CheckMountPrivileges(const std::vector<std::string>& fuse_options);

// Mounts the started `client`, and serves it until it is unmounted or `stop_request` ends. The file
// system is unmounted on return. The task must not be cancelled.
Task<Status> ServeMount(SystemRuntime& runtime, Client& client, MountOptions options,
                        Task<> stop_request);

}  // namespace epochfs
