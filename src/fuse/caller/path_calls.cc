#include "fuse/caller/path_calls.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstdio>
#include <filesystem>

#include "fuse/caller/mount_table.h"

namespace epochfs::fuse {
namespace {

constexpr size_t kMaxPathSize = 1024;  // A call with a longer path is not scheduled.
// Reading a caller's memory can block on a page fault that needs this mount.
constexpr Duration kPathReadTimeout = 50ms;
// The same where the timeout fails the call, which a busy machine must not cause.
constexpr Duration kRequiredPathReadTimeout = 5s;

// What a call does to the entry that its first path names.
enum class Effect : uint8_t { kLookUp, kOpen, kCreate, kRemove };

struct PathCall {
  uint64_t number;
  Effect effect;
  size_t path_index;             // Of the argument. For kOpen, the flags follow it.
  size_t second_path_index = 0;  // 0 for none.
};

// None of these returns attributes.
constexpr auto kPathCalls = std::to_array<PathCall>({
    {SYS_faccessat, Effect::kLookUp, 1},   {SYS_faccessat2, Effect::kLookUp, 1},
    {SYS_readlinkat, Effect::kLookUp, 1},  {SYS_chdir, Effect::kLookUp, 0},
    {SYS_openat, Effect::kOpen, 1},        {SYS_mkdirat, Effect::kCreate, 1},
    {SYS_mknodat, Effect::kCreate, 1},     {SYS_symlinkat, Effect::kCreate, 2},
    {SYS_linkat, Effect::kCreate, 3, 1},   {SYS_unlinkat, Effect::kRemove, 1},
    {SYS_renameat, Effect::kRemove, 1, 3}, {SYS_renameat2, Effect::kRemove, 1, 3},
#ifdef SYS_open
    {SYS_access, Effect::kLookUp, 0},      {SYS_readlink, Effect::kLookUp, 0},
    {SYS_open, Effect::kOpen, 0},          {SYS_creat, Effect::kCreate, 0},
    {SYS_mkdir, Effect::kCreate, 0},       {SYS_symlink, Effect::kCreate, 1},
    {SYS_link, Effect::kCreate, 1},        {SYS_unlink, Effect::kRemove, 0},
    {SYS_rmdir, Effect::kRemove, 0},       {SYS_rename, Effect::kRemove, 0, 1},
#endif
});

const PathCall* FindPathCall(const SystemCall& call) {
  const auto* path_call = std::ranges::find(kPathCalls, call.number, &PathCall::number);
  return path_call == kPathCalls.end() ? nullptr : path_call;
}

// Returns an empty path on any failure. The page after the path's end can be one that stalls.
std::string ReadPath(CallerInspector& inspector, pid_t thread_id, uint64_t address) {
  std::array<char, kMaxPathSize> buffer;
  const size_t page_size = getpagesize();
  for (size_t size = 0; size < buffer.size();) {
    const size_t length =
        std::min(buffer.size() - size, page_size - ((address + size) % page_size));
    const iovec source{.iov_base = std::bit_cast<void*>(address + size), .iov_len = length};
    if (inspector.ReadMemory(thread_id, {&source, 1}, {&buffer[size], length}) != length) break;
    size += length;
    if (std::string_view(buffer.data(), size).contains('\0')) return buffer.data();
  }
  return "";
}

// Returns nullopt after a timeout.
Task<std::optional<std::vector<std::filesystem::path>>> ReadPaths(CallingThread& request,
                                                                  PathCall path_call,
                                                                  SystemCall call,
                                                                  Duration timeout) {
  const auto read_paths = [path_call, call](CallerInspector& inspector, pid_t thread_id) {
    std::vector<std::filesystem::path> paths{
        ReadPath(inspector, thread_id, call.arguments[path_call.path_index])};
    if (path_call.second_path_index != 0)
      paths.emplace_back(
          ReadPath(inspector, thread_id, call.arguments[path_call.second_path_index]));
    return paths;
  };
  return request.InspectMemoryUntil(read_paths, request.context().path_readers,
                                    request.context().runtime.Sleep(timeout));
}

std::string GetLastName(const std::filesystem::path& path) {
  return (path.has_filename() ? path : path.parent_path()).filename();
}

}  // namespace

bool IsPermissionCheck(const SystemCall& call) { return FindPathCall(call) != nullptr; }

bool IsChangeByDescriptor(const SystemCall& call) {
  return call.number == SYS_fchmod || call.number == SYS_fchown ||
         (call.number == SYS_utimensat && call.arguments[1] == 0);
}

bool IsOwnerChange(const SystemCall& call) {
#ifdef SYS_chown
  if (call.number == SYS_chown || call.number == SYS_lchown) return true;
#endif
  return call.number == SYS_fchown || call.number == SYS_fchownat;
}

bool MayBeRename(const SystemCall& call) {
  if (!call.has_number()) return true;
  const PathCall* path_call = FindPathCall(call);
  return path_call != nullptr && path_call->effect == Effect::kRemove &&
         path_call->second_path_index != 0;
}

bool MayBeExclusiveRename(const SystemCall& call) {
  return !call.has_number() ||
         (call.number == SYS_renameat2 && (call.arguments[4] & RENAME_NOREPLACE) != 0);
}

bool MayCreateFile(const SystemCall& call) {
  const PathCall* path_call = FindPathCall(call);
#ifdef SYS_creat
  if (call.number == SYS_creat) return true;
#endif
  return call.number == SYS_openat2 ||
         (path_call != nullptr && path_call->effect == Effect::kOpen &&
          (call.arguments[path_call->path_index + 1] & O_CREAT) != 0);
}

Task<std::optional<std::vector<std::string>>> ReadPathNames(CallingThread& request,
                                                            SystemCall call) {
  std::vector<std::string> names;
  if (!call.has_number()) co_return names;
  // The path of any other call is its first argument, or follows a descriptor.
  const PathCall other_call{call.number, Effect::kLookUp, 0, 1};
  const PathCall* path_call = FindPathCall(call);
  const auto paths = co_await ReadPaths(request, path_call != nullptr ? *path_call : other_call,
                                        call, kPathReadTimeout);
  if (!paths) co_return std::nullopt;
  for (const std::filesystem::path& path : *paths)
    names.insert(names.end(), path.begin(), path.end());
  co_return names;
}

Task<std::optional<RenameNames>> ReadRenameNames(CallingThread& request, SystemCall call) {
  if (!call.has_number() || !MayBeRename(call)) co_return std::nullopt;
  const auto paths =
      co_await ReadPaths(request, *FindPathCall(call), call, kRequiredPathReadTimeout);
  if (!paths || paths->front().empty() || paths->back().empty()) co_return std::nullopt;
  co_return RenameNames{GetLastName(paths->front()), GetLastName(paths->back())};
}

Task<bool> IsCreatingName(CallingThread& request, std::string_view name) {
  const SystemCall call = co_await ReadSystemCallOrUnknown(request, InodeId{});
  const PathCall* path_call = FindPathCall(call);
  if (path_call == nullptr) co_return false;
  const bool is_rename = MayBeRename(call);
  if (!is_rename && path_call->effect != Effect::kCreate && !MayCreateFile(call)) co_return false;
  const auto paths = co_await ReadPaths(request, *path_call, call, kRequiredPathReadTimeout);
  if (!paths) co_return false;
  // `mv DIRECTORY NAME/` first tries a rename to that path.
  co_return (is_rename ? paths->back().filename().native() : GetLastName(paths->front())) == name;
}

Task<bool> MayResolveParentEntry(CallingThread& request, const SystemCall& call) {
  const PathCall* path_call = FindPathCall(call);
  if (path_call == nullptr || request.thread().has_found_symlink) co_return true;
  const auto may_have_parent_entry = [](const std::filesystem::path& path) {
    return path.empty() || std::find(path.begin(), path.end(), "..") != path.end();
  };
  const auto paths = co_await ReadPaths(request, *path_call, call, kRequiredPathReadTimeout);
  co_return !paths || std::ranges::any_of(*paths, may_have_parent_entry);
}

bool IsStat(const SystemCall& call) {
  return call.number == SYS_fstat || call.number == SYS_newfstatat || call.number == SYS_statx;
}

bool IsStatByPath(const SystemCall& call) {
  return call.number == SYS_newfstatat || call.number == SYS_statx;
}

std::optional<bool> IsInPermissionCheck(CallerInspector& inspector, pid_t thread_id) {
  constexpr auto kFunctions = std::to_array<std::string_view>({"fuse_permission"});
  return inspector.IsInKernelFunction(thread_id, kFunctions);
}

std::string ReadPathInMount(CallerInspector& inspector, pid_t thread_id, const SystemCall& call,
                            const std::string& mount_point) {
  std::string path = ReadPath(inspector, thread_id, call.arguments[1]);
  if (!path.starts_with('/')) {
    const int descriptor = static_cast<int>(call.arguments[0]);
    path = std::filesystem::path(inspector.ReadDescriptorPath(thread_id, descriptor)) / path;
  }
  if (!path.starts_with(mount_point + '/')) return "";
  // The table of mount points has only normal paths.
  if (path.contains("//") || FindMountPoint(thread_id, path) != mount_point) return "";
  return path.substr(mount_point.size() + 1);
}

Task<std::optional<NameChange>> ReadNameChange(CallingThread& request, SystemCall call) {
  const PathCall* path_call = FindPathCall(call);
  if (path_call == nullptr) co_return std::nullopt;
  const bool is_removal = path_call->effect == Effect::kRemove;
  if (!is_removal && path_call->effect != Effect::kCreate && !MayCreateFile(call))
    co_return std::nullopt;
  auto paths = co_await ReadPaths(request, *path_call, call, kPathReadTimeout);
  if (!paths) co_return std::nullopt;
  co_return NameChange{.is_removal = is_removal, .paths = *std::move(paths)};
}

}  // namespace epochfs::fuse
