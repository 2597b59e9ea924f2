#include "fuse/caller/process_mappings.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <bit>

#include "fuse/caller/descriptor_limit.h"

namespace epochfs::fuse {
namespace {

// Returns the numeric entries of a directory in /proc.
std::vector<pid_t> ListIds(const std::string& directory) {
  std::vector<pid_t> ids;
  for (const std::filesystem::path& path : ListProcEntries(directory)) {
    if (pid_t id = 0; absl::SimpleAtoi(path.filename().string(), &id)) ids.push_back(id);
  }
  return ids;
}

}  // namespace

std::pair<uint64_t, uint64_t> SharedMapping::FindFileRange(const iovec& buffer) const {
  const auto address = std::bit_cast<uintptr_t>(buffer.iov_base);
  const uint64_t start = std::max(address, start_address);
  const uint64_t end = std::min(address + buffer.iov_len, end_address);
  return {offset + start - start_address, end - std::min(start, end)};
}

Result<std::vector<SharedMapping>> ReadSharedMappings(pid_t thread_id) {
  ASSIGN_OR_RETURN(const std::string text, ReadProcFile(fmt::format("/proc/{}/maps", thread_id)));
  std::vector<SharedMapping> mappings;
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    // START-END PERMISSIONS OFFSET MAJOR:MINOR INODE PATH. The permissions end with 's' or 'p'.
    const size_t permissions_offset = line.find(' ') + 1;
    if (line.size() <= permissions_offset + 3 || line[permissions_offset + 3] != 's') continue;
    const std::vector<absl::string_view> fields = absl::StrSplit(line, absl::ByAnyChar(" :"));
    const std::pair<absl::string_view, absl::string_view> addresses =
        absl::StrSplit(fields.front(), '-');
    SharedMapping mapping{.is_writable = line[permissions_offset + 1] == 'w',
                          .is_io_uring = absl::EndsWith(line, " anon_inode:[io_uring]")};
    uint32_t major_number = 0;
    uint32_t minor_number = 0;
    if (fields.size() < 6 || !absl::SimpleHexAtoi(addresses.first, &mapping.start_address) ||
        !absl::SimpleHexAtoi(addresses.second, &mapping.end_address) ||
        !absl::SimpleHexAtoi(fields[2], &mapping.offset) ||
        !absl::SimpleHexAtoi(fields[3], &major_number) ||
        !absl::SimpleHexAtoi(fields[4], &minor_number) ||
        !absl::SimpleAtoi(fields[5], &mapping.inode_number)) {
      continue;
    }
    mapping.device = makedev(major_number, minor_number);
    mappings.push_back(mapping);
  }
  return mappings;
}

std::vector<SharedMapping> ReadWritableMappings(pid_t thread_id, dev_t device) {
  auto mappings = ReadSharedMappings(thread_id).value_or(std::vector<SharedMapping>());
  std::erase_if(mappings, [device](const SharedMapping& mapping) {
    return !mapping.is_writable || mapping.device != device;
  });
  return mappings;
}

std::optional<uint64_t> ReadMappedNodeId(pid_t process_id, const SharedMapping& mapping) {
  const std::string path = fmt::format("/proc/{}/map_files/{:x}-{:x}", process_id,
                                       mapping.start_address, mapping.end_address);
  NodeHandle handle;
  int mount_id = 0;
  if (syscall(SYS_name_to_handle_at, AT_FDCWD, path.c_str(), &handle, &mount_id,
              AT_SYMLINK_FOLLOW) != 0) {
    return std::nullopt;
  }
  return uint64_t{handle.words[0]} << 32 | handle.words[1];
}

std::vector<pid_t> ListProcessIds() { return ListIds("/proc"); }

std::vector<pid_t> ListThreadIds(pid_t process_id) {
  return ListIds(fmt::format("/proc/{}/task", process_id));
}

Result<FileIdentity> ReadFileIdentity(const std::string& path) {
  struct statx file{};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, /*mask=*/0, &file) != 0)
    return MakeSystemError(errno, "statx " + path);
  return FileIdentity{.device = makedev(file.stx_dev_major, file.stx_dev_minor),
                      .inode_number = file.stx_ino,
                      .mode = static_cast<mode_t>(file.stx_mode & S_IFMT)};
}

std::vector<std::filesystem::path> ListProcEntries(const std::string& directory) {
  std::vector<std::filesystem::path> paths;
  RunWithFreeDescriptors([&] {
    paths.clear();
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory, error);
         !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
      paths.push_back(entry->path());
    }
  });
  return paths;
}

}  // namespace epochfs::fuse
