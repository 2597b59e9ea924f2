#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

#include <optional>

#include "client/client_types.h"

namespace epochfs::fuse {

// A process that is identified by a pidfd's inode number, which no later process with its id has.
struct ProcessIdentity {
  // Returns nullopt if the process has been reaped.
  static std::optional<ProcessIdentity> Read(pid_t process_id);
  // Has no effect once the process has been reaped.
  void SendSignal(int signal_number) const;

  pid_t process_id = 0;
  uint64_t inode_number = 0;
};

// The processes that have loaded pages through each writable open file. It omits those outside
// this process's PID namespace.
class MappingProcesses {
 public:
  void RecordPageRead(FileHandle file, pid_t thread_id);
  void RecordClose(FileHandle file);
  bool empty() const { return processes_.empty(); }
  absl::flat_hash_set<pid_t> GetProcessIds() const;
  bool HasThread(pid_t thread_id) const;
  void SendSignal(FileHandle file, int signal_number) const;

 private:
  struct Process {
    uint64_t inode_number = 0;  // Of its pidfds, which a later process with its id does not have.
    absl::flat_hash_set<FileHandle> files;
  };

  absl::flat_hash_map<pid_t, Process> processes_;
};

}  // namespace epochfs::fuse
