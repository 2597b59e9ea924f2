#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

#include "client/client_types.h"

namespace epochfs::fuse {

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
