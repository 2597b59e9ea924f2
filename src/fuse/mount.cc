#include "fuse/mount.h"

#include <unistd.h>

#include <filesystem>

#include "fuse/caller/privileges.h"
#include "fuse/ops/operations.h"
#include "fuse/session/connection_watchdog.h"
#include "fuse/session/kernel_probe.h"
#include "runtime/compute_on_worker.h"

namespace epochfs {

Status CheckMountPrivileges(const std::vector<std::string>& fuse_options) {
  bool is_read_only = false;
  for (const std::string& option : fuse_options) {
    if (option == "ro" || option == "rw") is_read_only = option == "ro";
  }
  return is_read_only ? Status() : fuse::CheckWritePrivileges();
}

Task<Status> ServeMount(SystemRuntime& runtime, Client& client, MountOptions options,
                        Task<> stop_request) {
  fuse_lowlevel_ops operations{};
  fuse::BindNameOperations(operations);
  fuse::BindAttributeOperations(operations);
  fuse::BindDirectoryOperations(operations);
  fuse::BindFileOperations(operations);
  fuse::BindWriteOperations(operations);
  fuse::BindSpaceOperations(operations);
  fuse::BindLockOperations(operations);
  fuse::BindPollOperation(operations);
  fuse::InterceptInternalRequests(operations);

  // Without default_permissions, nothing would check the mode of a FIFO or a socket.
  std::vector<std::string>& fuse_options = options.fuse_options;
  fuse_options.insert(fuse_options.begin(),
                      {"fsname=epochfs", "subtype=epochfs", "default_permissions"});
  if (geteuid() == 0) fuse_options.emplace_back("allow_other");

  CO_ASSIGN_OR_RETURN(const fuse::KernelFeatures features,
                      co_await ComputeOnWorker(runtime, fuse::ProbeKernel));
  CO_RETURN_IF_ERROR(fuse::CheckKernelFeatures(features));

  fuse::ConnectionWatchdog watchdog;
  fuse::MountState mount(runtime, client);
  mount.io_uring_tracker = fuse::IoUringTracker(features.io_uring);
  mount.page_cache.set_kernel_features(features);
  mount.mount_point = options.mount_point;
  mount.has_write_privileges = fuse::CheckWritePrivileges().has_value();
  // The kernel's root keeps its first node, so a lookup that finds it elsewhere gets another one.
  CO_ASSIGN_OR_RETURN(
      const fuse::KernelNode root,
      mount.directory_nodes.AcquireNode(options.root_inode, {}, /*is_private=*/true));
  mount.session.set_root(root);
  mount.directory_mover.set_root(root.inode());
  CO_RETURN_IF_ERROR(mount.session.Mount(options.mount_point, fuse_options, operations));
  CO_RETURN_IF_ERROR(mount.page_dropper.RecordDevice());
  mount.kernel_sizes.refresher().SetMount(options.mount_point, mount.page_dropper.device());
  if (const Status started = watchdog.Start(options.mount_point); !started) {
    LOG(kWarning, "a killed mount may hang, because its watchdog cannot start: {}",
        started.error().message);
  }
  options.on_mounted();
  LOG(kInfo, "io_uring: advances_offset={} advances_direct_offset={} polls_before_call={}",
      features.io_uring.advances_offset, features.io_uring.advances_direct_offset,
      features.io_uring.polls_before_call);
  const auto stop_notifications = [&]() -> Task<> {
    co_await mount.page_dropper.Stop();
    co_await mount.kernel_sizes.Stop();
    co_await mount.entry_invalidator.Stop();
  };
  const auto wait_until_stopped = [&]() -> Task<> {
    co_await Task<>(std::move(stop_request));
    co_await mount.page_cache.Stop();
    co_await stop_notifications();
  };
  const auto status = co_await RunUntil(mount.session.ServeRequests(), wait_until_stopped());
  co_await stop_notifications();
  co_return status.value_or(Status());
}

}  // namespace epochfs
