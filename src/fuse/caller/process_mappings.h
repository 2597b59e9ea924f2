// The shared mappings and the open files of other processes, read from /proc. Thread-safe.
#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <array>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace epochfs::fuse {

struct SharedMapping {
  // Returns the file offset and the size, possibly 0, of the part of `buffer` in this mapping.
  std::pair<uint64_t, uint64_t> FindFileRange(const iovec& buffer) const;

  uint64_t start_address = 0;
  uint64_t end_address = 0;
  uint64_t offset = 0;
  dev_t device = 0;
  uint64_t inode_number = 0;
  bool is_writable = false;
  bool is_io_uring = false;
};

// A struct file_handle of a FUSE inode.
struct NodeHandle {
  uint32_t size = sizeof(words);
  int type = 0x81;                  // FILEID_INO64_GEN
  std::array<uint32_t, 3> words{};  // The high and low halves of a node id, and a generation.
};

// Blocks while the process holds its address space lock. Fails for a thread that this process
// cannot inspect.
Result<std::vector<SharedMapping>> ReadSharedMappings(pid_t thread_id);

// The same for the writable ones on `device`, but returns none instead of failing.
std::vector<SharedMapping> ReadWritableMappings(pid_t thread_id, dev_t device);
// Returns the FUSE node id of a mapping's file, without a request. Needs CAP_SYS_ADMIN.
std::optional<uint64_t> ReadMappedNodeId(pid_t process_id, const SharedMapping& mapping);
std::vector<pid_t> ListProcessIds();
std::vector<pid_t> ListThreadIds(pid_t process_id);

struct FileIdentity {
  dev_t device = 0;
  uint64_t inode_number = 0;
  mode_t mode = 0;  // Only the file type.
};

// Follows a link in /proc, and sends no request to the file system of its target.
Result<FileIdentity> ReadFileIdentity(const std::string& path);

// Ends the list at an error, as when the directory's process exits.
std::vector<std::filesystem::path> ListProcEntries(const std::string& directory);

}  // namespace epochfs::fuse
