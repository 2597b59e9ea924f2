#include "fuse/caller/mount_table.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <mntent.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <mutex>
#include <set>
#include <sstream>

#include "base/file_descriptor.h"
#include "fuse/caller/descriptor_limit.h"

namespace epochfs::fuse {
namespace {

using MountPoints = std::set<std::string, std::less<>>;

MountPoints ReadMountPoints(pid_t thread_id) {
  MountPoints mount_points;
  RunWithFreeDescriptors([&] {
    const std::unique_ptr<FILE, int (*)(FILE*)> file(
        setmntent(fmt::format("/proc/{}/mounts", thread_id).c_str(), "r"), endmntent);
    std::array<char, size_t{8} * PATH_MAX> line;  // An escaped byte has four characters.
    for (mntent entry{}; file && getmntent_r(file.get(), &entry, line.data(), line.size());)
      mount_points.emplace(entry.mnt_dir);
  });
  return mount_points;
}

std::string FindLongestPrefix(const MountPoints& mount_points, std::string_view path) {
  while (path.starts_with('/') && !mount_points.contains(path))
    path = path.substr(0, path.rfind('/'));
  return std::string(path);
}

// Returns an empty string on failure. std::filesystem::read_symlink would add an lstat.
std::string ReadNamespaceName(pid_t thread_id) {
  std::array<char, 32> name;  // "mnt:[INODE]"
  const ssize_t size =
      readlink(fmt::format("/proc/{}/ns/mnt", thread_id).c_str(), name.data(), name.size());
  return size < 0 ? "" : std::string(name.data(), size);
}

// An open table keeps its namespace alive, so only that of this process is cached.
struct OwnMountTable {
  const std::string namespace_name = ReadNamespaceName(getpid());
  const FileDescriptor file{open("/proc/self/mounts", O_RDONLY | O_CLOEXEC)};  // Reports changes.
  std::mutex mutex;
  MountPoints mount_points = ReadMountPoints(getpid());
};

}  // namespace

std::string FindMountPoint(pid_t thread_id, std::string_view path) {
  static auto& table = *new OwnMountTable;  // Workers can use it during the exit.
  if (!table.file.is_valid() || ReadNamespaceName(thread_id) != table.namespace_name)
    return FindLongestPrefix(ReadMountPoints(thread_id), path);
  const std::scoped_lock lock(table.mutex);
  pollfd change{.fd = table.file.get(), .events = POLLPRI};
  if (poll(&change, 1, /*timeout=*/0) != 0) table.mount_points = ReadMountPoints(getpid());
  return FindLongestPrefix(table.mount_points, path);
}

std::string ReadMountType(const std::string& path) {
  struct statx root{};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_MNT_ID, &root) != 0 ||
      (root.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0) {
    return "";
  }
  // Each line is "ID ... - TYPE SOURCE OPTIONS", and a space within a field is escaped.
  std::istringstream lines(ReadProcFile("/proc/self/mountinfo").value_or(""));
  std::string type;
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(fmt::format("{} ", root.stx_mnt_id)))
      std::istringstream(line.substr(line.find(" - ") + 3)) >> type;
  }
  return type;
}

}  // namespace epochfs::fuse
