#include "fuse/caller/io_uring_submissions.h"

#include <absl/container/flat_hash_map.h>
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
#include "fuse/caller/system_call.h"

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

struct QueueContent {
  bool has_queue = false;
  std::vector<io_uring_sqe> submissions;
};

// Returns the reads or the writes that may be of `inode` at `offset`, or nullopt without ptrace
// access.
std::optional<QueueContent> ReadQueues(pid_t thread_id, InodeId inode, bool is_write,
                                       std::optional<uint64_t> offset) {
  const Result<std::string> mappings = ReadTextFile(fmt::format("/proc/{}/maps", thread_id));
  const FileDescriptor memory(
      open(fmt::format("/proc/{}/mem", thread_id).c_str(), O_RDONLY | O_CLOEXEC));
  if (!mappings || !memory.is_valid()) return std::nullopt;
  QueueContent content{.has_queue = mappings->contains(" anon_inode:[io_uring]\n"),
                       .submissions = ReadSubmissions(memory, *mappings)};
  absl::flat_hash_map<int, bool> is_inode_by_descriptor;
  std::erase_if(content.submissions, [&](const io_uring_sqe& submission) {
    if (std::ranges::count(is_write ? kWriteOpcodes : kReadOpcodes, submission.opcode) == 0 ||
        (offset && submission.off != *offset && submission.off != kFilePositionOffset)) {
      return true;
    }
    if ((submission.flags & IOSQE_FIXED_FILE) != 0) return false;
    const auto [entry, is_new] = is_inode_by_descriptor.try_emplace(submission.fd);
    if (is_new) entry->second = ReadFilePosition(thread_id, submission.fd, inode).has_value();
    return !entry->second;
  });
  return content;
}

}  // namespace

std::vector<WriteSubmission> ReadWriteSubmissions(pid_t thread_id, InodeId inode) {
  std::vector<WriteSubmission> writes;
  if (const auto content = ReadQueues(thread_id, inode, /*is_write=*/true, std::nullopt)) {
    for (const io_uring_sqe& submission : content->submissions)
      writes.push_back(
          {.offset = submission.off, .flags = static_cast<uint32_t>(submission.rw_flags)});
  }
  return writes;
}

std::optional<SubmissionInfo> InspectSubmissions(pid_t thread_id, InodeId inode,
                                                 const Transfer& transfer) {
  const auto content = ReadQueues(thread_id, inode, transfer.is_write, transfer.offset);
  if (!content) return std::nullopt;
  const std::vector<io_uring_sqe>& candidates = content->submissions;
  SubmissionInfo info{.has_queue = content->has_queue};
  info.is_worker =
      ReadTextFile(fmt::format("/proc/{}/comm", thread_id)).value_or("").starts_with("iou-wrk-");
  const bool has_only_explicit_offsets =
      !candidates.empty() && std::ranges::none_of(candidates, [](const io_uring_sqe& submission) {
        return submission.off == kFilePositionOffset;
      });
  info.may_use_file_position =
      !has_only_explicit_offsets && MayBeFilePosition(thread_id, inode, transfer.offset);
  return info;
}

}  // namespace epochfs::fuse
