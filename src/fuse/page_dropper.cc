#include "fuse/page_dropper.h"

#include <fcntl.h>
#include <unistd.h>

#include <memory>

namespace epochfs::fuse {
namespace {

constexpr Duration kBulkWritebackDelay = 50ms;

// A failure only leaves the pages to the slower writeback of the notification.
void SyncFileSystem(const std::string& mount_point) {
  const int descriptor = open(mount_point.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return;
  syncfs(descriptor);
  close(descriptor);
}

}  // namespace

Task<> PageDropper::DropPages(InodeId inode, PageSet pages) {
  auto invalidate_pages = [this, inode, pages = std::move(pages)] {
    for (const PageRange& range : pages) {
      session_.InvalidatePages(inode, range.lower(), range.upper() - range.lower());
    }
  };
  co_await RunUntil(SendNotification(std::move(invalidate_pages)), RepeatBulkWriteback());
}

// Linux 6.12 locks the parent of this notification before it finds that it is no directory.
Task<> PageDropper::WaitForInodeLock(InodeId inode) {
  return SendNotification([this, inode] { session_.InvalidateEntry(ToInteger(inode), "lock"); });
}

Task<> PageDropper::SendNotification(std::move_only_function<void()> send) {
  if (is_stopped_) co_return;
  const auto sent = std::make_shared<Event>();
  notifications_.Spawn([](Task<> notification, std::shared_ptr<Event> ended) -> Task<> {
    co_await notification;
    ended->Set();
  }(workers_.RunOnWorker(std::move(send)), sent));
  co_await sent->Wait();
}

// A notification waits for one durable write per dirty page, which could outlast the time limit of
// a revocation. syncfs sends large writes concurrently.
Task<> PageDropper::RepeatBulkWriteback() {
  while (true) {
    co_await runtime_.Sleep(kBulkWritebackDelay);
    if (is_stopped_ || !bulk_writeback_.empty()) continue;
    bulk_writeback_.Spawn(workers_.RunOnWorker([this] { SyncFileSystem(mount_point_); }));
  }
}

Task<> PageDropper::ReceiveQueuedRequests(InodeId inode) {
  if (is_stopped_ || !session_.QueueBarrier(inode)) co_return;
  const uint64_t barrier_count = ++queued_barrier_count_;
  while (received_barrier_count_ < barrier_count) co_await barrier_received_.Wait();
}

void PageDropper::RecordBarrier() {
  ++received_barrier_count_;
  barrier_received_.NotifyAll();
}

Task<> PageDropper::Stop() {
  is_stopped_ = true;
  co_await notifications_.Join();
  co_await bulk_writeback_.Join();
}

}  // namespace epochfs::fuse
