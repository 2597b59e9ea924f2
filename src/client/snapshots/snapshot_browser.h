// Reads snapshots, which each directory shows as `.snapshots/NAME`. A `node` here is never live.
//
// The operations behave as those of Client, except that open files outlast an eviction. They fail
// with kStale once the deletion of their snapshot has returned, whatever is cached.
#pragma once

#include <memory>
#include <string>

#include "base/bytes.h"
#include "client/snapshots/node.h"
#include "runtime/task.h"

namespace epochfs {

class InstanceSupervisor;

class SnapshotBrowser {
 public:
  explicit SnapshotBrowser(InstanceSupervisor& supervisor);
  ~SnapshotBrowser();

  // Names each snapshot by its time, as Samba expects: "@GMT-2027.01.10-06.00.00". Further ones of
  // the same second are "id-N". Call it before any other method.
  void UseTimesAsNames();
  // Limits each list to the snapshots in which its directory was at or below `root`, the directory
  // that a mount shows. Call it before the methods below.
  void SetRoot(InodeId root);

  // Returns the snapshot list of a live `directory` that has no entry of that name. Fails with
  // kNotFound for a directory that is in no snapshot, so that programs which copy a real
  // `.snapshots` into a new tree see no conflict. The root has a list from feature level 2 on.
  Task<Result<FoundNode>> FindList(InodeId directory);
  // In a list, `caller` needs the search permission that its directory's path required in that
  // snapshot, from the root down. A later chmod or rename then exposes no earlier content.
  Task<Result<FoundNode>> Lookup(const Credentials& caller, Node parent, std::string_view name);
  Task<Result<pb::Attributes>> GetAttributes(Node node);
  // The inode ids of the result are only for st_ino.
  Task<Result<DirectoryPage>> ReadDirectory(const Credentials& caller, Node directory,
                                            uint64_t cookie, bool should_prefetch);
  Task<Result<std::string>> ReadSymlink(Node node);
  // An empty `name` lists the names.
  Task<Result<pb::GetXattrResponse>> GetXattr(const Credentials& caller, Node node,
                                              std::string_view name);

  // Client passes such handles on to the methods below.
  static bool IsSnapshotFile(FileHandle file) { return (ToInteger(file) & kHandleBit) != 0; }
  // Fails with kReadOnly if `flags` would allow or make a change.
  Task<Result<OpenedFile>> Open(const Credentials& caller, Node node, int flags);
  Status Close(FileHandle file);
  Result<Node> GetNode(FileHandle file) const;
  Task<Result<pb::Attributes>> GetOpenFileAttributes(FileHandle file);
  Task<Result<BytesList>> Read(FileHandle file, uint64_t offset, uint64_t length);
  Task<Result<uint64_t>> Seek(FileHandle file, uint64_t offset, int whence);
  // See client/files/file_cloner.h.
  Task<Result<MappedRange>> MapCloneSource(FileHandle file, uint64_t offset, uint64_t length);
  // An exclusive lock fails with kReadOnly, so a shared one never has a conflict.
  Task<Status> SetLock(FileHandle file, pb::FileLock::Type type);

 private:
  static constexpr uint64_t kHandleBit = uint64_t{1} << 62;

  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace epochfs
