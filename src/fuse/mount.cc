#include "fuse/mount.h"

#include <absl/cleanup/cleanup.h>
#include <absl/synchronization/mutex.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>

#include "fuse/caller/mount_table.h"
#include "fuse/caller/privileges.h"
#include "fuse/caller/process_mappings.h"
#include "fuse/locks/remount_fence.h"
#include "fuse/ops/interrupted_writers.h"
#include "fuse/ops/operations.h"
#include "fuse/ops/snapshot_operations.h"
#include "fuse/session/connection_watchdog.h"
#include "fuse/session/kernel_probe.h"
#include "runtime/compute_on_worker.h"

namespace epochfs {

namespace {

// Without FUSE_CAP_ASYNC_DIO, the parts of a split write run in sequence, so a short count is
// exact. Without FUSE_CAP_ATOMIC_O_TRUNC, O_TRUNC changes the cached size under the inode lock.
// A default ACL replaces the umask, so the shard applies that.
constexpr unsigned kCapabilities = FUSE_CAP_ASYNC_READ | FUSE_CAP_AUTO_INVAL_DATA |
                                   FUSE_CAP_POSIX_LOCKS | FUSE_CAP_FLOCK_LOCKS |
                                   FUSE_CAP_POSIX_ACL | FUSE_CAP_DONT_MASK;

bool IsReadOnly(const std::vector<std::string>& fuse_options) {
  bool is_read_only = false;
  for (const std::string& option : fuse_options) {
    if (option == "ro" || option == "rw") is_read_only = option == "ro";
  }
  return is_read_only;
}

// Returns the flags that the visible connection needs for mappings. No store reaches the pages of a
// read-only mount, so it can map its visible inodes instead.
uint64_t MountHiddenConnection(fuse::MountState& mount, const fuse::KernelFeatures& features,
                               bool is_read_only) {
  Status status = MakeError(ErrorCode::kUnsupported, "it needs Linux 6.9 with FUSE passthrough");
  if (features.supports_passthrough) {
    fuse_lowlevel_ops operations{};
    fuse::BindHiddenOperations(operations);
    status = mount.hidden_connection.Mount(operations, features);
  }
  const bool maps_visible_inodes = is_read_only && features.supports_visible_mappings;
  if (!status && !maps_visible_inodes)
    LOG(kWarning, "mmap with MAP_SHARED fails with ENODEV: {}", status.error().message);
  return (status ? fuse::kPassthrough : 0) | (maps_visible_inodes ? fuse::kDirectIoAllowMmap : 0);
}

}  // namespace

Status CheckMountPrivileges(const std::vector<std::string>& fuse_options) {
  return IsReadOnly(fuse_options) ? Status() : fuse::CheckWritePrivileges();
}

Task<Status> ServeMount(SystemRuntime& runtime, Client& client, MountOptions options,
                        Task<> stop_request) {
  // Debian's Abseil is a debug build, in which each lock also takes one process-wide spinlock.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  // Another mount takes this process for a user of each mapping that it reads as a call's buffer,
  // and sends it SIGBUS for a lost store. The kernel still enforces the SIGBUS of a fault.
  std::signal(SIGBUS, SIG_IGN);
  fuse_lowlevel_ops operations{};
  fuse::BindNameOperations(operations);
  fuse::BindGetattrOperation(operations);
  fuse::BindSetattrOperation(operations);
  fuse::BindXattrOperations(operations);
  fuse::BindDirectoryOperations(operations);
  fuse::BindFileOperations(operations);
  fuse::BindWriteOperations(operations);
  fuse::BindSpaceOperations(operations);
  fuse::BindLockOperations(operations);
  fuse::BindPollOperation(operations);
  fuse::InterceptRefreshRequests(operations);
  fuse::InterceptSnapshotRequests(operations);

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
  mount.page_cache.set_should_reference_loads(features.drops_pages_during_writeback);
  mount.mount_point = options.mount_point;
  mount.are_clones_enabled = options.are_clones_enabled;
  mount.has_write_privileges = fuse::CheckWritePrivileges().has_value();
  // The kernel's root keeps its first node, so a lookup that finds it elsewhere gets another one.
  const fuse::KernelNode root =
      mount.directory_nodes.AcquireNode(options.root_inode, {}, /*is_private=*/true);
  mount.session.set_root(root);
  mount.directory_mover.set_root(root.inode());
  // A second mount would be fenced by the locks of the one that it hides.
  if (fuse::ReadMountType(options.mount_point) == "fuse.epochfs") {
    co_return MakeError(ErrorCode::kBusy, "mount_point={} is already mounted; unmount it first",
                        options.mount_point);
  }
  const uint64_t flags = MountHiddenConnection(mount, features, IsReadOnly(fuse_options));
  CO_RETURN_IF_ERROR(mount.session.Mount(options.mount_point, fuse_options, operations,
                                         {.capabilities = kCapabilities, .extended_flags = flags}));
  CO_ASSIGN_OR_RETURN(const auto identity, fuse::ReadFileIdentity(options.mount_point));
  mount.device = identity.device;
  mount.callers.device = mount.session.device();
  mount.mapping_scanner.set_device(mount.device);
  mount.inode_updater.SetMount(options.mount_point, mount.device);
  fuse::RemountFence remount_fence(runtime, client);
  if (mount.has_write_privileges) {
    const Status status = co_await remount_fence.Start(options.mount_point, mount.device);
    if (!status && !IsReadOnly(fuse_options)) co_return status;
    if (!status) LOG(kWarning, "{}", status.error().message);
  }
  std::vector mount_points{options.mount_point};
  const absl::Cleanup release_devices = [&] { watchdog.ReleaseDevices(); };
  TaskScope hidden_requests;
  if (mount.hidden_connection.is_mounted()) {
    mount_points.push_back(mount.hidden_connection.GetRootPath());
    hidden_requests.Spawn([&]() -> Task<> {
      const Status status = co_await mount.hidden_connection.ServeRequests();
      LOG(kError, "the connection for mapped pages has ended: {}",
          status ? "it was aborted" : status.error().message);
    });
  }
  const fuse::PageLeaseTable::Devices devices{.visible = mount.session.device(),
                                              .hidden = mount.hidden_connection.device()};
  if (const Status started = watchdog.Start(mount_points, mount.page_leases, devices); !started) {
    LOG(kWarning, "a killed mount may hang, because its watchdog cannot start: {}",
        started.error().message);
  }
  if (mount.has_write_privileges) {
    mount.directory_timeouts.Enable();
    auto scheduler = fuse::ThreadScheduler::Create(mount.session.device());
    if (!scheduler) LOG(kInfo, "path walks are slower, because {}", scheduler.error().message);
    mount.colocation.Enable(std::move(scheduler).value_or(nullptr));
  }
  options.on_mounted();
  if (const auto last_mount = fuse::ReadFileIdentity(mount_points.back());
      last_mount && last_mount->device != mount.device)
    LOG(kInfo, "mapped pages use FUSE connection={}", minor(last_mount->device));
  LOG(kInfo, "io_uring: advances_offset={} advances_direct_offset={} polls_before_call={}",
      features.io_uring.advances_offset, features.io_uring.advances_direct_offset,
      features.io_uring.polls_before_call);
  const auto stop_notifications = [&]() -> Task<> {
    co_await mount.page_cache.Stop();
    co_await mount.hidden_connection.Stop();
    co_await mount.kernel_sizes.Stop();
    co_await mount.inode_updater.Stop();
    co_await mount.entry_invalidations.Stop();
    co_await mount.dispatcher.StopReceiverThreads();
  };
  const auto wait_until_stopped = [&]() -> Task<> {
    co_await Task<>(std::move(stop_request));
    co_await stop_notifications();
  };
  const auto status = co_await RunUntil(mount.session.ServeRequests(), wait_until_stopped());
  co_await stop_notifications();
  co_await fuse::RecordInterruptedWriters(mount);
  co_return status.value_or(Status());
}

}  // namespace epochfs
