#include "runtime/system/write_ring.h"

#include <sys/uio.h>

#include "runtime/system/completion.h"

namespace epochfs {
namespace {

constexpr unsigned kEntryCount = 64;

}  // namespace

struct WriteRing::Operation {
  std::shared_ptr<const void> file_owner;
  BytesList data;
  Completion<int> finished;
};

WriteRing::WriteRing(SystemRuntime& runtime) {
  const int result = io_uring_queue_init(kEntryCount, &ring_, 0);
  CHECK(result == 0, "io_uring_queue_init failed with errno={}", -result);
  tasks_.Spawn(ReapCompletions(runtime));
}

WriteRing::~WriteRing() {
  tasks_.Cancel();
  for (io_uring_cqe* completion = nullptr; pending_count_ > 0;) {
    if (io_uring_wait_cqe(&ring_, &completion) == 0) FinishOperation(completion);
  }
  io_uring_queue_exit(&ring_);
}

Task<int> WriteRing::WriteAndSync(int file_descriptor, std::shared_ptr<const void> file_owner,
                                  uint64_t offset, BytesList data) {
  absl::InlinedVector<iovec, 4> vectors;
  for (const Bytes& bytes : data) {
    vectors.push_back({.iov_base = const_cast<char*>(bytes.data()), .iov_len = bytes.size()});
  }
  const Completion<int> finished;
  io_uring_sqe* entry = io_uring_get_sqe(&ring_);
  io_uring_prep_writev2(entry, file_descriptor, vectors.data(), vectors.size(), offset, RWF_DSYNC);
  io_uring_sqe_set_data(entry, new Operation{std::move(file_owner), std::move(data), finished});
  CHECK(io_uring_submit(&ring_) == 1);
  ++pending_count_;
  co_await finished.Wait();
  co_return std::get<0>(finished.arguments());
}

Task<> WriteRing::ReapCompletions(SystemRuntime& runtime) {
  const auto watcher = runtime.WatchDescriptor(ring_.ring_fd);
  while (true) {
    co_await watcher->WaitUntilReadable();
    for (io_uring_cqe* completion = nullptr; io_uring_peek_cqe(&ring_, &completion) == 0;) {
      FinishOperation(completion);
    }
  }
}

void WriteRing::FinishOperation(io_uring_cqe* completion) {
  const std::unique_ptr<Operation> operation(
      static_cast<Operation*>(io_uring_cqe_get_data(completion)));
  operation->finished.GetHandler()(completion->res);
  io_uring_cqe_seen(&ring_, completion);
  --pending_count_;
}

}  // namespace epochfs
