#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <memory>

#include "base/bytes.h"
#include "base/result.h"
#include "base/units.h"
#include "client/client_types.h"
#include "fuse/caller/calling_thread.h"
#include "runtime/sync.h"

namespace epochfs::fuse {

// Makes a call atomic that the kernel splits into several read requests.
//
// The first request reads the range of the whole call, and the others get their parts of that
// snapshot. A call that cannot be inspected is read request by request. See journal/split-reads.md.
class SplitReads {
 public:
  // The first request of a split call with up to 32 buffers has at least this size. Inspecting the
  // smaller ones would take longer than answering them.
  static constexpr size_t kMinSplitRequestSize = 768 * kKiB;

  struct File {
    InodeId inode{};
    FileHandle handle{};
    absl::FunctionRef<uint64_t()> get_last_size;  // Only a hint.
    absl::FunctionRef<Task<Result<pb::Attributes>>()> get_attributes;
    absl::FunctionRef<Task<Result<BytesList>>(uint64_t offset, uint64_t size)> read_range;
  };

  // Returns the data for the direct read `request`.
  Task<Result<BytesList>> ReadPart(CallingThread& request, File file, uint64_t offset, size_t size);
  bool HasSnapshot(FileHandle file) const {
    const auto entry = snapshots_.find(file);
    return entry != snapshots_.end() && !entry->second.empty();
  }
  void RecordClose(FileHandle file) { snapshots_.erase(file); }

 private:
  static constexpr uint64_t kMaxSnapshotSize = 256 * kMiB;

  // The part of a call's data that the kernel has yet to request.
  struct Snapshot {
    BytesList TakePart(size_t size);

    size_t call_hash = 0;
    uint64_t call_offset = 0;
    uint64_t offset = 0;
    uint64_t end_offset = 0;  // Of the requested range. `data` is shorter at the end of the file.
    std::deque<Bytes> data;
    Semaphore::Permit memory;
    Timer expiry_timer;
  };
  using SnapshotPointer = std::unique_ptr<Snapshot>;

  // Both return null unless the request at `offset` starts, or continues, a call's snapshot.
  Task<Result<SnapshotPointer>> ReadSnapshot(CallingThread& request, File file, uint64_t offset,
                                             size_t size);
  Task<SnapshotPointer> ExtractSnapshot(CallingThread& request, File file, uint64_t offset,
                                        size_t size);

  Semaphore memory_{2 * kMaxSnapshotSize};
  absl::flat_hash_map<FileHandle, absl::flat_hash_map<pid_t, SnapshotPointer>> snapshots_;
};

}  // namespace epochfs::fuse
