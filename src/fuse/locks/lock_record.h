// A file on the host that lists the inodes which a mount's callers have locked. The kernel keeps no
// such list for FUSE. The file outlasts the mount's process unless it lists none. It is never
// synced, because no lock holder outlasts a crash of the host.
#pragma once

#include <sys/types.h>

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/ids.h"
#include "base/result.h"

namespace epochfs::fuse {

struct MountIdentity {
  std::string mount_point;
  dev_t device = 0;
  uint64_t mount_namespace_id = 0;
};

// The record of this mount.
class LockRecord : public std::enable_shared_from_this<LockRecord> {
 public:
  static Result<std::shared_ptr<LockRecord>> Create(const std::string& directory,
                                                    const MountIdentity& mount);
  LockRecord(std::string path, FileDescriptor file)
      : path_(std::move(path)), file_(std::move(file)) {}
  ~LockRecord();

  // Lists `inode` until the returned guard is destroyed, or for good if this object is destroyed
  // first. Fails with kIo while a later mount has a PredecessorRecord of this record.
  Result<std::shared_ptr<void>> AddInode(InodeId inode);

 private:
  Status WriteSlot(size_t slot_index, InodeId inode);
  void ReleaseSlot(size_t slot_index);

  std::string path_;
  FileDescriptor file_;
  size_t slot_count_ = 0;
  std::vector<size_t> free_slot_indexes_;
};

// The record of an earlier mount on the same directory. Thread-safe.
class PredecessorRecord {
 public:
  // Returns the records in `directory` of the predecessors of `mount`. Deletes other records of
  // ended mounts if they can have no lock holder.
  static Result<std::vector<PredecessorRecord>> OpenAll(const std::string& directory,
                                                        const MountIdentity& mount);

  dev_t device() const { return device_; }
  // After `umount -l`, a mount runs until its last file is closed.
  bool IsMountRunning() const;
  Result<std::set<InodeId>> ReadInodes() const;
  void Delete() const;

 private:
  std::string path_;
  FileDescriptor file_;
  dev_t device_ = 0;
};

}  // namespace epochfs::fuse
