#pragma once

#include "client/client.h"
#include "protocol/lost_ranges.h"
#include "runtime/sync.h"

namespace epochfs::fuse {

// Makes the bytes of one file unreadable whose stores could not be written back. The file's page
// grant waits for that, so concurrent failures share one request.
class LossReporter {
 public:
  LossReporter(Runtime& runtime, Client& client, InodeId inode)
      : runtime_(runtime), client_(client), inode_(inode) {}

  // `data` is the content of the failed writeback. Returns once the shard has answered.
  Task<> ReportLostStores(FileHandle handle, uint64_t offset, Bytes data);

 private:
  static constexpr size_t kReadConcurrency = 64;

  // Returns a prefix of the file's content in that range, which is empty after an error or timeout.
  Task<Bytes> ReadStoredBytes(FileHandle handle, uint64_t offset, uint64_t length);

  Runtime& runtime_;
  Client& client_;
  InodeId inode_;
  std::vector<LostRange> unsent_ranges_;
  uint64_t request_count_ = 0;
  TimePoint read_deadline_ = TimePoint::min();
  Semaphore read_permits_{kReadConcurrency};
  Semaphore request_mutex_{1};
};

}  // namespace epochfs::fuse
