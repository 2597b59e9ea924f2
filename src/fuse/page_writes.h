#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "client/client.h"
#include "fuse/cache_invalidator.h"

namespace epochfs::fuse {

// Keeps the writeback of a mapped page from undoing a write call on the same mount.
//
// The kernel drops a write's pages before it sends the request, but a mapping can load one again
// while it has the old content, and a store then has all of it written back. So a write lasts until
// its pages are dropped once more, and the writebacks until then omit its range.
class PageWrites {
 public:
  PageWrites(Client& client, CacheInvalidator& cache_invalidator)
      : client_(client), cache_invalidator_(cache_invalidator) {}

  // Runs `write`, which writes `length` bytes and returns their offset.
  Task<Status> RunDirectWrite(InodeId inode, uint64_t length, Task<Result<uint64_t>> write);
  // Never extends the file, which another client may have truncated.
  Task<Status> WriteBack(FileHandle file, InodeId inode, uint64_t offset, Bytes data);

 private:
  struct Write {
    bool is_direct = false;
    Event applied;
    // The range of a successful direct write, once it is applied.
    uint64_t offset = 0;
    uint64_t length = 0;
  };
  using Writes = std::vector<std::shared_ptr<Write>>;

  // Registers `write`, waits for the earlier ones of the other type, and returns them.
  Task<Writes> BeginWrite(InodeId inode, std::shared_ptr<Write> write);
  void EndWrite(InodeId inode, const std::shared_ptr<Write>& write);

  Client& client_;
  CacheInvalidator& cache_invalidator_;
  absl::flat_hash_map<InodeId, Writes> writes_by_inode_;
};

}  // namespace epochfs::fuse
