#include "fuse/pages/watched_file.h"

namespace epochfs::fuse {
namespace {

// The open can wait for a lock whose holder waits for a writeback.
constexpr Duration kOpenTimeout = 3s;

}  // namespace

void WatchedFile::StartOpen(pid_t thread_id) {
  if (open_deadline_ && (open_status_ || !open_task_.empty())) return;
  open_deadline_ = context_.runtime.GetDeadline(kOpenTimeout);
  open_task_.Spawn([this, thread_id]() -> Task<> {
    const auto file = co_await context_.dropper.OpenFile(context_.node, thread_id);
    file_ = file.value_or(nullptr);
    if (!file && open_status_) {
      LOG(kError, "refusing writable mappings of inode={}, which the mount cannot open: {}",
          context_.inode, file.error().message);
    }
    open_status_ = file ? Status() : std::unexpected(file.error());
  });
}

Task<Status> WatchedFile::CheckOpen() {
  co_await WaitUntilOpen();
  co_return open_status_;
}

void WatchedFile::Close() {
  open_task_.Cancel();
  open_deadline_.reset();
  open_status_ = {};
  file_.reset();
}

Task<> WatchedFile::StartWriteback(PageSet pages) {
  co_await WaitUntilOpen();
  if (!file_) co_return;
  co_await context_.dropper.StartWriteback(file_, std::move(pages));
  co_await context_.dropper.ReceiveQueuedRequests(context_.node);
  const uint64_t part_count = part_count_;
  while (!running_parts_.empty() && *running_parts_.begin() <= part_count)
    co_await part_ended_.Wait();
}

Task<> WatchedFile::FinishWriteback() const {
  if (file_) co_await context_.dropper.FinishWriteback(file_);
}

Task<> WatchedFile::WatchPages(uint64_t offset, Bytes data, bool is_writeback) {
  TaskScope parts;
  for (size_t index = 0; index < data.size(); index += PageReferences::kMaxSize)
    parts.Spawn(
        WatchPart(offset + index, data.Slice(index, PageReferences::kMaxSize), is_writeback));
  co_await parts.Join();
}

Task<> WatchedFile::WatchPart(uint64_t offset, Bytes data, bool is_writeback) {
  const PageWatch::RecordKey key =
      is_writeback ? context_.watch.AddWrittenPages(context_.inode, offset, data.view())
                   : context_.watch.AddLoadedPages(context_.inode, offset, data.view());
  const uint64_t part_number = ++part_count_;
  running_parts_.insert(part_number);
  co_await WaitUntilOpen();
  Semaphore::Permit writeback_permit;
  if (is_writeback) {
    writeback_permit = co_await context_.dropper.writeback_permits().Acquire();
    co_await context_.wait_for_watch_capacity();
  }
  PageReferences references;
  if (file_ && (is_writeback || context_.should_reference_loads))
    references = co_await context_.dropper.ReferencePages(file_, offset, data.size());
  const size_t size = references.size();
  context_.watch.AttachReferences(
      key, size, [references = std::move(references)] { return references.ReadContent(); });
  running_parts_.erase(part_number);
  part_ended_.NotifyAll();
}

PageWatch::ChangedPages WatchedFile::FindLateStores(PageRange range) {
  PageWatch::ChangedPages pages = context_.watch.FindLateStores(context_.inode, range);
  pages.dropped += merging_pages_ & range;
  return pages;
}

Task<Status> WatchedFile::MergeLateStores(PageRange range) {
  Status status = co_await context_.gate.BeginMerge(range);
  if (status) {
    merging_pages_ += range;
    status = co_await WriteLateStores(range, context_.watch.TakeLateStores(context_.inode, range));
    merging_pages_ -= range;
    context_.gate.EndWriteback(range);
  }
  if (!status) context_.watch.RemovePages(context_.inode, range);
  co_return status;
}

Task<> WatchedFile::WaitUntilOpen() {
  if (!open_deadline_ || open_task_.empty()) co_return;
  Runtime& runtime = context_.runtime;
  co_await RunUntil(open_task_.Join(), runtime.Sleep(*open_deadline_ - runtime.GetTime()));
}

// Writes no page without a late store, because a writeback of such a page may start meanwhile.
Task<Status> WatchedFile::WriteLateStores(PageRange range, std::vector<LateStore> stores) const {
  if (stores.empty()) co_return {};
  Client& client = context_.client;
  CO_ASSIGN_OR_RETURN(const BytesList data,
                      co_await client.Read(context_.get_writable_handle(), range.lower(),
                                           boost::icl::length(range)));
  std::string content(Concatenate(data).view());
  PageSet changed_pages;
  for (const LateStore& store : stores) {
    if (store.ApplyTo(content, range.lower())) changed_pages += GetPageRange(store.offset, 1);
  }
  const Bytes merged_data = Bytes::FromString(std::move(content));
  for (const PageRange& pages : changed_pages) {
    CO_RETURN_IF_ERROR(co_await client.WriteBackPages(
        context_.get_writable_handle(), pages.lower(),
        merged_data.Slice(pages.lower() - range.lower(), boost::icl::length(pages))));
  }
  co_return {};
}

}  // namespace epochfs::fuse
