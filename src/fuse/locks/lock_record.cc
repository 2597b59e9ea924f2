#include "fuse/locks/lock_record.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <climits>
#include <cstdlib>
#include <filesystem>

namespace epochfs::fuse {
namespace {

constexpr uint64_t kFormatId = 0x316b636f'6c736665;  // "efslock1"

// Slots follow the header. Each has an inode id, or 0 if it is free.
struct Header {
  uint64_t format_id = kFormatId;
  uint64_t device = 0;
  uint64_t mount_namespace_id = 0;
  std::array<char, PATH_MAX> mount_point{};
};

// The bytes of a record on which processes hold a shared lock, which ends with the process.
enum class Role : uint8_t { kOwner, kSuccessor };

struct flock MakeRoleLock(Role role, int16_t type) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(role), .l_len = 1};
}

Status AcquireRole(const FileDescriptor& file, const std::string& path, Role role) {
  const struct flock lock = MakeRoleLock(role, F_RDLCK);
  if (fcntl(file.get(), F_OFD_SETLK, &lock) != 0) return MakeSystemError(errno, "lock " + path);
  return {};
}

// Returns true after an error.
bool IsRoleHeld(const FileDescriptor& file, Role role) {
  struct flock lock = MakeRoleLock(role, F_WRLCK);
  return fcntl(file.get(), F_OFD_GETLK, &lock) != 0 || lock.l_type != F_UNLCK;
}

template <typename Value>
Status WriteValue(const FileDescriptor& file, const std::string& path, const Value& value,
                  size_t offset) {
  const ssize_t size = pwrite(file.get(), &value, sizeof(value), static_cast<off_t>(offset));
  if (size != sizeof(value)) return MakeSystemError(size < 0 ? errno : ENOSPC, "write " + path);
  return {};
}

}  // namespace

Result<std::shared_ptr<LockRecord>> LockRecord::Create(const std::string& directory,
                                                       const MountIdentity& mount) {
  if (mkdir(directory.c_str(), S_IRWXU) != 0 && errno != EEXIST)
    return MakeSystemError(errno, "mkdir " + directory);
  std::string path = directory + "/mount-XXXXXX";
  FileDescriptor file(mkostemp(path.data(), O_CLOEXEC));
  if (!file.is_valid()) return MakeSystemError(errno, "create " + path);
  auto record = std::make_shared<LockRecord>(path, std::move(file));
  // The lock comes first, so that a record with a header and no owner is that of an ended mount.
  RETURN_IF_ERROR(AcquireRole(record->file_, path, Role::kOwner));
  Header header{.device = mount.device, .mount_namespace_id = mount.mount_namespace_id};
  mount.mount_point.copy(header.mount_point.data(), header.mount_point.size() - 1);
  RETURN_IF_ERROR(WriteValue(record->file_, path, header, /*offset=*/0));
  return record;
}

LockRecord::~LockRecord() {
  if (free_slot_indexes_.size() == slot_count_) unlink(path_.c_str());
}

Result<std::shared_ptr<void>> LockRecord::AddInode(InodeId inode) {
  if (free_slot_indexes_.empty()) free_slot_indexes_.push_back(slot_count_++);
  const size_t slot_index = free_slot_indexes_.back();
  if (const Status status = WriteSlot(slot_index, inode); !status) {
    return MakeError(ErrorCode::kIo, "cannot record a lock on inode={}: {}", inode,
                     status.error().message);
  }
  free_slot_indexes_.pop_back();
  std::shared_ptr<void> guard(this, [weak_record = weak_from_this(), slot_index](void*) {
    if (const auto record = weak_record.lock()) record->ReleaseSlot(slot_index);
  });
  // A successor takes its role before it reads the slots, so one of the two sees the other.
  if (IsRoleHeld(file_, Role::kSuccessor)) {
    return MakeError(ErrorCode::kIo,
                     "cannot lock inode={}: a later mount has replaced this one on its directory",
                     inode);
  }
  return guard;
}

Status LockRecord::WriteSlot(size_t slot_index, InodeId inode) {
  return WriteValue(file_, path_, inode, sizeof(Header) + slot_index * sizeof(inode));
}

void LockRecord::ReleaseSlot(size_t slot_index) {
  std::ignore = WriteSlot(slot_index, InodeId{});  // A stale slot can only prolong a fence.
  free_slot_indexes_.push_back(slot_index);
}

Result<std::vector<PredecessorRecord>> PredecessorRecord::OpenAll(const std::string& directory,
                                                                  const MountIdentity& mount) {
  std::vector<PredecessorRecord> records;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    PredecessorRecord record;
    record.path_ = entry->path();
    record.file_ = FileDescriptor(open(record.path_.c_str(), O_RDONLY | O_CLOEXEC));
    if (!record.file_.is_valid() && errno == ENOENT) continue;
    if (!record.file_.is_valid()) return MakeSystemError(errno, "open " + record.path_);
    Header header;
    const ssize_t size = pread(record.file_.get(), &header, sizeof(header), /*offset=*/0);
    if (size < 0) return MakeSystemError(errno, "read " + record.path_);
    if (size != sizeof(header) || header.format_id != kFormatId) continue;
    header.mount_point.back() = '\0';
    record.device_ = header.device;

    const bool is_running = record.IsMountRunning();
    // The kernel reuses a device number only after the last close of one of its files.
    if (header.device == mount.device ||
        (!is_running && record.ReadInodes() == std::set<InodeId>())) {
      record.Delete();
      continue;
    }
    // A mount in another namespace can use the same path at the same time.
    if (header.mount_point.data() != mount.mount_point ||
        (is_running && header.mount_namespace_id != mount.mount_namespace_id)) {
      continue;
    }
    RETURN_IF_ERROR(AcquireRole(record.file_, record.path_, Role::kSuccessor));
    records.push_back(std::move(record));
  }
  if (error && error != std::errc::no_such_file_or_directory)
    return MakeSystemError(error.value(), "list " + directory);
  return records;
}

bool PredecessorRecord::IsMountRunning() const { return IsRoleHeld(file_, Role::kOwner); }

Result<std::set<InodeId>> PredecessorRecord::ReadInodes() const {
  std::set<InodeId> inodes;
  std::array<InodeId, 512> slots{};
  for (off_t offset = sizeof(Header);; offset += sizeof(slots)) {
    const ssize_t size = pread(file_.get(), slots.data(), sizeof(slots), offset);
    if (size < 0) return MakeSystemError(errno, "read " + path_);
    inodes.insert(slots.begin(), slots.begin() + size / sizeof(InodeId));
    if (size != sizeof(slots)) break;
  }
  inodes.erase(InodeId{});
  return inodes;
}

void PredecessorRecord::Delete() const { unlink(path_.c_str()); }

}  // namespace epochfs::fuse
