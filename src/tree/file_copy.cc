#include "tree/file_copy.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <xxhash.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstring>
#include <functional>
#include <memory>
#include <random>

#include "base/units.h"
#include "tree/attributes.h"

namespace epochfs::tree {
namespace {

constexpr off_t kBufferSize = 4 * kMiB;
constexpr off_t kMaxCloneSize = 1024 * kMiB;  // Per call, so that the progress advances.
constexpr mode_t kPrivateMode = S_IRUSR | S_IWUSR;
constexpr std::string_view kTemporaryPrefix = ".epochfs-copy-";
constexpr size_t kTemporaryNameSize = kTemporaryPrefix.size() + 16 + 1 + 16;

std::unexpected<Error> MakeChangedError() {
  return MakeError(ErrorCode::kBusy, "was changed during the copy; repeat the command");
}

char* GetThreadBuffer() {
  static thread_local const auto buffer = std::make_unique_for_overwrite<char[]>(kBufferSize);
  return buffer.get();
}

// Returns the number of bytes copied, which is 0 only at the source's end.
Result<ssize_t> CopyChunk(const HostFile& source, const HostFile& destination, off_t offset,
                          off_t length) {
  if (source.status.st_dev == destination.status.st_dev) {  // EpochFS then shares the extents.
    off_t destination_offset = offset;
    const ssize_t count =
        copy_file_range(source.descriptor.get(), &offset, destination.descriptor.get(),
                        &destination_offset, std::min(length, kMaxCloneSize), 0);
    RETURN_IF_ERROR(CheckSystemCall(count, "cannot copy the data"));
    return count;
  }
  char* const buffer = GetThreadBuffer();
  const ssize_t read_count =
      pread(source.descriptor.get(), buffer, std::min(length, kBufferSize), offset);
  RETURN_IF_ERROR(CheckSystemCall(read_count, "cannot read"));
  const ssize_t count = pwrite(destination.descriptor.get(), buffer, read_count, offset);
  RETURN_IF_ERROR(CheckSystemCall(count, "cannot write the copy"));
  return count;
}

Status CopyData(const HostFile& source, const HostFile& destination, Progress& progress) {
  const off_t size = source.status.st_size;
  off_t offset = 0;
  while (offset < size) {
    const off_t start = lseek(source.descriptor.get(), offset, SEEK_DATA);
    if (start >= size || (start < 0 && errno == ENXIO)) break;
    RETURN_IF_ERROR(CheckSystemCall(start, "cannot find the data"));
    const off_t end = std::min(lseek(source.descriptor.get(), start, SEEK_HOLE), size);
    RETURN_IF_ERROR(CheckSystemCall(end, "cannot find the holes"));
    for (offset = start; offset < end;) {
      ASSIGN_OR_RETURN(const ssize_t count, CopyChunk(source, destination, offset, end - offset));
      if (count == 0) return MakeChangedError();
      offset += count;
      progress.byte_count += count;
    }
  }
  if (offset < size) {
    RETURN_IF_ERROR(
        CheckSystemCall(ftruncate(destination.descriptor.get(), size), "cannot set the size"));
  }
  struct stat current = {};
  RETURN_IF_ERROR(CheckSystemCall(fstat(source.descriptor.get(), &current), "cannot read"));
  if (current.st_size != size || !HaveEqualTimes(current.st_mtim, source.status.st_mtim)) {
    return MakeChangedError();
  }
  return {};
}

Result<std::string> ReadLinkTarget(const HostFile& link) {
  std::string target(PATH_MAX, '\0');
  const ssize_t size = readlinkat(link.descriptor.get(), "", target.data(), target.size());
  RETURN_IF_ERROR(CheckSystemCall(size, "cannot read the symbolic link"));
  target.resize(size);
  return target;
}

// The kernel has the attributes from the copy's last change. Outdated ones only match no later run.
bool ReadCachedStatus(const HostFile& copy, struct stat& status) {
  return fstatat(copy.descriptor.get(), "", &status, AT_EMPTY_PATH | AT_STATX_DONT_SYNC) == 0;
}

// Fails with kAlreadyExists and without an effect if `location` exists.
Status CreateCopy(const HostFile& source, const Location& location, DirectoryAccess access,
                  FileCopyContext& context) {
  constexpr std::string_view kAction = "cannot create the copy";
  const mode_t type = source.status.st_mode & S_IFMT;
  if (type == S_IFREG) {
    const std::string path = source.GetStablePath();
    const HostFile readable_source{
        .descriptor = FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC)),
        .status = source.status};
    RETURN_IF_ERROR(CheckSystemCall(readable_source.descriptor.get(), "cannot open"));
    // The final mode saves a commit, but must not apply to others before the owner and ACL do.
    const mode_t mode =
        kPrivateMode | (access.is_private ? source.status.st_mode & ACCESSPERMS : 0);
    ASSIGN_OR_RETURN(HostFile copy,
                     OpenHostFile(location, O_WRONLY | O_CREAT | O_EXCL, kAction, mode));
    const bool is_recordable = CopyLog::PrepareRecord(source);
    Status status = CopyData(readable_source, copy, context.progress);
    if (status) status = CopyAttributesToNewFile(source, copy, access.may_have_default_acl);
    if (!status) {
      fchmod(copy.descriptor.get(), kPrivateMode);
      return status;
    }
    const bool has_status = is_recordable && ReadCachedStatus(copy, copy.status);
    RETURN_IF_ERROR(CheckSystemCall(close(copy.descriptor.Release()), "cannot write the copy"));
    if (has_status) context.log.AddRecord(source.status, copy.status);
    return {};
  }
  if (type == S_IFLNK) {
    ASSIGN_OR_RETURN(const std::string target, ReadLinkTarget(source));
    RETURN_IF_ERROR(CheckSystemCall(
        symlinkat(target.c_str(), location.directory, location.name.c_str()), kAction));
  } else {
    RETURN_IF_ERROR(CheckSystemCall(mknodat(location.directory, location.name.c_str(),
                                            type | kPrivateMode, source.status.st_rdev),
                                    kAction));
  }
  ASSIGN_OR_RETURN(const HostFile copy, OpenHostFile(location, O_PATH, kAction));
  if ((copy.status.st_mode & S_IFMT) != type) return MakeChangedError();
  return CopyAttributes(source, copy);
}

// Returns the first offset of data at or after `offset`. Any error counts as data.
off_t FindData(const FileDescriptor& file, off_t offset, off_t size) {
  const off_t start = lseek(file.get(), offset, SEEK_DATA);
  if (start >= 0) return start;
  return errno == ENXIO ? size : offset;
}

// The sizes must be equal. Returns false after any error, which the replacement then reports.
bool HaveEqualContents(const HostFile& source, const HostFile& copy) {
  const off_t size = source.status.st_size;
  if (size == 0) return true;
  const FileDescriptor first(open(source.GetStablePath().c_str(), O_RDONLY | O_CLOEXEC));
  const FileDescriptor second(open(copy.GetStablePath().c_str(), O_RDONLY | O_CLOEXEC));
  fcntl(second.get(), F_SETFL, O_NOATIME);  // Only the owner may, and others still compare.
  constexpr off_t kChunkSize = kBufferSize / 2;
  char* const first_chunk = GetThreadBuffer();
  char* const second_chunk = first_chunk + kChunkSize;
  for (off_t offset = 0; offset < size;) {
    const ssize_t length = std::min(size - offset, kChunkSize);
    if (pread(first.get(), first_chunk, length, offset) != length ||
        pread(second.get(), second_chunk, length, offset) != length ||
        std::memcmp(first_chunk, second_chunk, length) != 0) {
      return false;
    }
    offset += length;
    if (offset < size)
      offset = std::min(FindData(first, offset, size), FindData(second, offset, size));
  }
  return true;
}

bool HasContentOfSource(const HostFile& source, const HostFile& copy, const CopyLog& log) {
  const struct stat& expected = source.status;
  const struct stat& current = copy.status;
  if ((current.st_mode & S_IFMT) != (expected.st_mode & S_IFMT)) return false;
  if (S_ISLNK(expected.st_mode)) {
    const Result<std::string> target = ReadLinkTarget(source);
    return target && target == ReadLinkTarget(copy);
  }
  if (!S_ISREG(expected.st_mode)) return current.st_rdev == expected.st_rdev;
  return current.st_size == expected.st_size && HaveEqualTimes(current.st_mtim, expected.st_mtim) &&
         (log.HasRecord(expected, current) || HaveEqualContents(source, copy));
}

// The other names of `copy` can belong to other source files, or be outside the destination.
bool KeepLinkedCopy(const HostFile& source, const HostFile& copy, FileCopyContext& context) {
  if (copy.status.st_nlink > source.status.st_nlink || !HasAttributesOfSource(source, copy) ||
      !HasContentOfSource(source, copy, context.log)) {
    return false;
  }
  const std::scoped_lock lock(context.mutex);
  return context.kept_inodes.emplace(copy.status.st_dev, copy.status.st_ino).second;
}

Result<HostFile> OpenExistingCopy(const Location& destination) {
  ASSIGN_OR_RETURN(HostFile copy, OpenHostFile(destination, O_PATH, "cannot open the copy"));
  if (!S_ISDIR(copy.status.st_mode)) return copy;
  return MakeError(ErrorCode::kIsDirectory, "is not a directory, but the destination is one");
}

std::string GetTemporaryPrefix(const std::string& name) {
  return fmt::format("{}{:016x}-", kTemporaryPrefix, XXH3_64bits(name.data(), name.size()));
}

// The temporary name is unique, so that the rename cannot publish another run's partial file.
Status ReplaceEntry(const Location& destination,
                    const std::function<Status(const Location&)>& create) {
  static const uint64_t run_id = [] {
    std::random_device device;
    return std::uniform_int_distribution<uint64_t>()(device);
  }();
  const Location temporary{
      .directory = destination.directory,
      .name = fmt::format("{}{:016x}", GetTemporaryPrefix(destination.name), run_id)};
  Status status = create(temporary);
  if (status) {
    status = CheckSystemCall(renameat(temporary.directory, temporary.name.c_str(),
                                      destination.directory, destination.name.c_str()),
                             "cannot replace the earlier copy");
  }
  if (!status) unlinkat(temporary.directory, temporary.name.c_str(), 0);
  return status;
}

}  // namespace

void RemoveTemporaryFiles(const HostFile& directory, const std::optional<std::string>& name) {
  const Result<std::vector<DirectoryEntry>> entries = ListDirectory(directory);
  if (!entries) return;  // A copy needs no permission to list its destination.
  const std::string prefix = name ? GetTemporaryPrefix(*name) : std::string(kTemporaryPrefix);
  for (const DirectoryEntry& entry : *entries) {
    if (entry.name.size() == kTemporaryNameSize && entry.name.starts_with(prefix)) {
      unlinkat(directory.descriptor.get(), entry.name.c_str(), 0);
    }
  }
}

Status CopyNonDirectory(const HostFile& source, const Location& destination, DirectoryAccess access,
                        FileCopyContext& context) {
  const auto create = [&](const Location& location) {
    return CreateCopy(source, location, access, context);
  };
  if (Status status = create(destination); !HasErrorCode(status, ErrorCode::kAlreadyExists)) {
    return status;
  }
  ASSIGN_OR_RETURN(const HostFile copy, OpenExistingCopy(destination));
  const bool is_recordable = S_ISREG(source.status.st_mode) && CopyLog::PrepareRecord(source);
  const bool is_linked = copy.status.st_nlink > 1;
  if (is_linked ? !KeepLinkedCopy(source, copy, context)
                : !HasContentOfSource(source, copy, context.log)) {
    return ReplaceEntry(destination, create);
  }
  ++context.progress.unchanged_count;
  if (is_recordable) context.log.AddRecord(source.status, copy.status);
  return is_linked ? Status() : CopyAttributes(source, copy);
}

Status CopyHardLink(const Location& target, const Location& destination, Progress& progress) {
  const auto create = [&](const Location& location) -> Status {
    const int result =
        linkat(target.directory, target.name.c_str(), location.directory, location.name.c_str(), 0);
    if (result < 0 && errno == EXDEV) {
      return MakeError(ErrorCode::kCrossDevice,
                       "its other hard link {:?} is under another quota or mount; copy each of "
                       "those directories with its own command, which makes separate files",
                       target.name);
    }
    return CheckSystemCall(result, "cannot create the hard link");
  };
  if (Status status = create(destination); !HasErrorCode(status, ErrorCode::kAlreadyExists)) {
    return status;
  }
  ASSIGN_OR_RETURN(const HostFile copy, OpenExistingCopy(destination));
  ASSIGN_OR_RETURN(const HostFile linked, OpenExistingCopy(target));
  if (copy.status.st_ino != linked.status.st_ino) return ReplaceEntry(destination, create);
  ++progress.unchanged_count;
  return {};
}

}  // namespace epochfs::tree
