#include "fuse/io_uring_submissions.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <liburing.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/text_file.h"
#include "base/units.h"
#include "fuse/system_call.h"

namespace epochfs::fuse {
namespace {

constexpr std::array kReadOpcodes{IORING_OP_READ, IORING_OP_READ_FIXED, IORING_OP_READV};
constexpr std::array kWriteOpcodes{IORING_OP_WRITE, IORING_OP_WRITE_FIXED, IORING_OP_WRITEV};

// `mappings` is the text of /proc/TID/maps. A submission stays in its queue until that wraps.
std::vector<io_uring_sqe> ReadSubmissions(const FileDescriptor& memory,
                                          const std::string& mappings) {
  const std::string offset_field = fmt::format("s {:08x} ", IORING_OFF_SQES);
  const std::vector<std::string> lines = absl::StrSplit(mappings, '\n');
  std::vector<io_uring_sqe> submissions;
  for (const std::string& line : lines) {
    if (!line.ends_with(" anon_inode:[io_uring]") || !line.contains(offset_field)) continue;
    const uint64_t address = std::stoull(line, nullptr, 16);
    const uint64_t size = std::stoull(line.substr(line.find('-') + 1), nullptr, 16) - address;
    std::array<io_uring_sqe, 4 * kKiB / sizeof(io_uring_sqe)> page{};
    for (uint64_t offset = 0; offset < size; offset += sizeof(page)) {
      if (pread(memory.get(), page.data(), sizeof(page), address + offset) <= 0) break;
      submissions.insert(submissions.end(), page.begin(), page.end());
    }
  }
  return submissions;
}

// A file without a descriptor is registered with a ring, and its position is unknown.
bool MayBeFilePosition(pid_t thread_id, InodeId inode, uint64_t offset) {
  namespace fs = std::filesystem;
  bool has_descriptor = false;
  std::error_code error;
  for (fs::directory_iterator entry(fmt::format("/proc/{}/fd", thread_id), error);
       entry != fs::directory_iterator(); entry.increment(error)) {
    // The fdinfo of a ring or an epoll instance takes a lock that the caller may hold.
    if (!fs::read_symlink(entry->path(), error).is_absolute()) continue;
    const auto position = ReadFilePosition(thread_id, std::stoi(entry->path().filename()), inode);
    if (position == offset) return true;
    has_descriptor |= position.has_value();
  }
  return !has_descriptor;
}

}  // namespace

std::optional<SubmissionInfo> InspectSubmissions(pid_t thread_id, InodeId inode,
                                                 const Transfer& transfer) {
  const Result<std::string> mappings = ReadTextFile(fmt::format("/proc/{}/maps", thread_id));
  const FileDescriptor memory(
      open(fmt::format("/proc/{}/mem", thread_id).c_str(), O_RDONLY | O_CLOEXEC));
  if (!mappings || !memory.is_valid()) return std::nullopt;
  std::vector<io_uring_sqe> candidates = ReadSubmissions(memory, *mappings);
  SubmissionInfo info{.has_queue = mappings->contains(" anon_inode:[io_uring]\n")};
  info.is_worker =
      ReadTextFile(fmt::format("/proc/{}/comm", thread_id)).value_or("").starts_with("iou-wrk-");
  std::erase_if(candidates, [&](const io_uring_sqe& submission) {
    const auto& opcodes = transfer.is_write ? kWriteOpcodes : kReadOpcodes;
    return std::ranges::count(opcodes, submission.opcode) == 0 ||
           (submission.off != transfer.offset && submission.off != kFilePositionOffset) ||
           ((submission.flags & IOSQE_FIXED_FILE) == 0 &&
            !ReadFilePosition(thread_id, submission.fd, inode));
  });
  const bool has_only_explicit_offsets =
      !candidates.empty() && std::ranges::none_of(candidates, [](const io_uring_sqe& submission) {
        return submission.off == kFilePositionOffset;
      });
  info.may_use_file_position =
      !has_only_explicit_offsets && MayBeFilePosition(thread_id, inode, transfer.offset);
  return info;
}

}  // namespace epochfs::fuse
