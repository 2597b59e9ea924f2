#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <filesystem>

#include "base/size.h"
#include "cli/commands.h"
#include "cli/daemon.h"
#include "client/paths.h"
#include "client/process_options.h"
#include "client/snapshots/snapshot_browser.h"
#include "config/cluster_config.h"
#include "fuse/mount.h"
#include "runtime/metrics_server.h"

namespace epochfs {
namespace {

constexpr Duration kStartRetryInterval = 1s;
// mount(8) and systemd interpret these options, and pass them on too.
constexpr auto kFstabOptions = std::to_array<std::string_view>(
    {"_netdev", "auto", "defaults", "noauto", "nofail", "relatime", "user", "users"});

struct MountArguments {
  std::string mount_point;
  std::string config_path;
  std::string subdirectory = "/";
  bool should_detach = false;
  // Several mounts need not share this, because the kernel reclaims the cache under pressure.
  uint64_t cache_size = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE) / 2 / kMiB * kMiB;
  bool should_retain_locks = false;
  uint32_t retry_seconds = 0;
  bool are_clones_enabled = kAreClonesEnabledByDefault;
  bool names_snapshots_by_time = false;
  std::string metrics_address;
  std::string log_path = "/dev/null";
  std::vector<std::string> options;
};

// Moves the options that stand for a flag to their fields, and leaves those for libfuse.
Status ApplyOptions(MountArguments& arguments) {
  for (const std::string& option : std::exchange(arguments.options, {})) {
    const auto [name, value] =
        std::pair<std::string, std::string>(absl::StrSplit(option, absl::MaxSplits('=', 1)));
    if (name == "config") {
      arguments.config_path = value;
    } else if (name == "subdir") {
      arguments.subdirectory = value;
    } else if (name == "cache-size") {
      ASSIGN_OR_RETURN(arguments.cache_size, ParseSize(value));
    } else if (option == "retain-locks") {
      arguments.should_retain_locks = true;
    } else if (name == "retry-seconds") {
      if (!absl::SimpleAtoi(value, &arguments.retry_seconds)) {
        return MakeError(ErrorCode::kInvalidArgument,
                         "retry-seconds: expected an integer, got {:?}", value);
      }
    } else if (name == "metrics-address") {
      arguments.metrics_address = value;
    } else if (option == "clones" || option == "noclones") {
      arguments.are_clones_enabled = option == "clones";
    } else if (option == "snapshot-times") {
      arguments.names_snapshots_by_time = true;
    } else if (name == "log-file") {
      arguments.log_path = value;
    } else if (option == "remount") {
      return MakeError(ErrorCode::kInvalidArgument,
                       "remount: unmount and mount again to change an option of EpochFS; for a "
                       "flag such as ro or noexec, run `mount -i -o remount,FLAG MOUNT_POINT`");
    } else if (std::ranges::count(kFstabOptions, name) == 0) {
      arguments.options.push_back(option);
    }
  }
  // An unset shell variable must not mount the whole file system.
  if (arguments.subdirectory.empty())
    return MakeError(ErrorCode::kInvalidArgument, "subdirectory: expected a path, got \"\"");
  if (!arguments.config_path.empty()) return {};
  return MakeError(ErrorCode::kInvalidArgument, "--config is required unless {} is set",
                   kConfigEnvironmentVariable);
}

Result<std::string> ResolveMountPoint(const std::string& path) {
  std::error_code error;
  const std::filesystem::path resolved_path = std::filesystem::canonical(path, error);
  if (error || !std::filesystem::is_directory(resolved_path, error)) {
    return MakeSystemError(error ? error.value() : ENOTDIR, "mount point " + path);
  }
  return resolved_path.string();
}

Task<Status> StartClient(Runtime& runtime, Client& client, Duration retry_duration) {
  const TimePoint deadline = runtime.GetDeadline(retry_duration);
  for (;; co_await runtime.Sleep(kStartRetryInterval)) {
    const Status status = co_await client.Start();
    if (status || !IsTransientError(status.error().code) || runtime.GetTime() >= deadline)
      co_return status;
    LOG(kWarning, "waiting for the cluster: {}", status.error().message);
  }
}

Task<Result<InodeId>> ResolveSubdirectory(Client& client, const std::string& path) {
  if (path == "/") co_return kRootInodeId;  // Needs no shard.
  const Credentials caller = GetProcessCredentials();
  const auto attributes = co_await ResolvePath(client, caller, path);
  if (attributes && S_ISDIR(attributes->mode())) co_return InodeId{attributes->inode()};
  co_return MakeSystemError(attributes ? ENOTDIR : ToErrno(attributes.error().code),
                            fmt::format("subdirectory {:?}", path));
}

Task<> StopClient(Runtime& runtime, Client& client) {
  if (!co_await RunUntil(client.Stop(), runtime.Sleep(kClientStopTimeout))) {
    LOG(kWarning, "the sessions did not close within {} s; their leases will expire",
        ToSeconds(kClientStopTimeout));
  }
}

Task<Status> RunClient(SystemRuntime& runtime, const MountArguments& arguments,
                       std::optional<Daemon>& daemon) {
  CO_ASSIGN_OR_RETURN(const ClusterAccess access,
                      LoadClusterAccess(arguments.config_path, Role::kClient));
  MetricsServer metrics_server(runtime);
  if (!arguments.metrics_address.empty()) {
    CO_RETURN_IF_ERROR(metrics_server.Listen(arguments.metrics_address));
  }
  ConnectionPool pool(runtime, access.keyring);
  ClientOptions options = MakeProcessClientOptions(access.map_addresses);
  options.mount_point = arguments.mount_point;
  options.data_cache_bytes = arguments.cache_size;
  options.should_retain_locks = arguments.should_retain_locks;
  Client client(pool, std::move(options));
  if (arguments.names_snapshots_by_time) client.snapshots().UseTimesAsNames();
  CO_RETURN_IF_ERROR(co_await StartClient(runtime, client, arguments.retry_seconds * 1s));
  const Result<InodeId> root_inode = co_await ResolveSubdirectory(client, arguments.subdirectory);
  if (!root_inode) {
    co_await StopClient(runtime, client);
    co_return std::unexpected(root_inode.error());
  }
  client.snapshots().SetRoot(*root_inode);

  // The handler is installed before the mount exists, so that a signal never leaves it behind.
  Event terminated;
  TaskScope scope;
  scope.Spawn([&]() -> Task<> {
    co_await runtime.WaitForTerminationSignal();
    terminated.Set();
  });
  const auto on_mounted = [&] {
    if (daemon) daemon->Detach();
    SetDefaultLogLevel(LogLevel::kInfo);
    LOG(kInfo, "mounted {} as instance_id={}", arguments.mount_point, client.instance_id());
  };
  const Status status = co_await ServeMount(runtime, client,
                                            {.mount_point = arguments.mount_point,
                                             .root_inode = *root_inode,
                                             .fuse_options = arguments.options,
                                             .are_clones_enabled = arguments.are_clones_enabled,
                                             .on_mounted = on_mounted},
                                            terminated.Wait());
  scope.Cancel();
  co_await StopClient(runtime, client);
  co_return status;
}

Status RunMount(const MountArguments& parsed_arguments) {
  MountArguments arguments = parsed_arguments;
  RETURN_IF_ERROR(ApplyOptions(arguments));
  ASSIGN_OR_RETURN(arguments.mount_point, ResolveMountPoint(arguments.mount_point));
  RETURN_IF_ERROR(CheckMountPrivileges(arguments.options));
  std::signal(SIGPIPE, SIG_IGN);  // A closed log pipe must not end the mount.
  std::optional<Daemon> daemon;
  if (arguments.should_detach) {
    ASSIGN_OR_RETURN(daemon, Daemon::Fork(arguments.log_path));
  }
  const std::unique_ptr<SystemRuntime> runtime = SystemRuntime::Create();
  return runtime->Run(RunClient(*runtime, arguments, daemon));
}

}  // namespace

void AddMountCommand(Command root) {
  Command mount = root.AddCommand("mount", "Mount the file system; umount ends the client",
                                  "epochfs mount /mnt/lab -d --config /etc/epochfs/epochfs.toml");
  MountArguments& arguments = mount.SetHandler(RunMount);
  mount.AddOption("MOUNT_POINT", &arguments.mount_point, "An existing directory").SetRequired();
  mount.AddOptionalConfigOption(&arguments.config_path);
  mount.AddOption("--subdirectory", &arguments.subdirectory,
                  "The directory of the file system to mount");
  mount.AddFlag("-d,--detach", &arguments.should_detach, "Run in the background once mounted");
  mount.AddOption("--log-file", &arguments.log_path, "The file to which -d appends the log");
  mount.AddSizeOption("--cache-size", &arguments.cache_size, "Memory for cached file data");
  mount.AddFlag("--retain-locks", &arguments.should_retain_locks,
                "Answer repeated lock changes locally, which speeds up SQLite");
  mount.AddOption("--retry-seconds", &arguments.retry_seconds,
                  "How long to keep trying while the cluster is unavailable");
  mount.AddOption("--metrics-address", &arguments.metrics_address, "HOST:PORT for GET /metrics");
  mount
      .AddOption(
          "-o,--options", &arguments.options,
          "Mount options, such as ro or allow_other, and config=, subdir=, log-file=, cache-size=, "
          "retain-locks, retry-seconds=, metrics-address=, snapshot-times, clones and noclones")
      .SetOneArgumentPerUse();
}

std::vector<std::string> TranslateMountHelperArguments(std::vector<std::string> arguments) {
  if (arguments.size() < 3) return {"epochfs", "mount", "--help"};
  // `mount -a` recognizes a mounted entry by its source.
  const std::string source_option = "fsname=" + arguments[1];
  std::erase_if(arguments, [](const std::string& argument) {
    return argument == "-n" || argument == "-s" || argument == "-v";
  });
  arguments.insert(arguments.begin() + 1, {"mount", "--detach", "-o", source_option, "--config"});
  return arguments;
}

}  // namespace epochfs
