#include "fuse/pages/watched_file.h"

namespace epochfs::fuse {

Task<> WatchedFile::StartWriteback(PageSet pages) {
  co_await context_.hidden_inode->StartWriteback(std::move(pages));
  co_await context_.hidden_inode->ReceiveQueuedRequests();
  const uint64_t part_count = part_count_;
  while (!running_parts_.empty() && *running_parts_.begin() <= part_count)
    co_await part_ended_.Wait();
}

Task<> WatchedFile::WatchPages(uint64_t offset, Bytes data, bool is_writeback) {
  TaskScope parts;
  for (size_t index = 0; index < data.size(); index += HiddenInode::kMaxReferenceSize)
    parts.Spawn(
        WatchPart(offset + index, data.Slice(index, HiddenInode::kMaxReferenceSize), is_writeback));
  co_await parts.Join();
}

Task<> WatchedFile::WatchPart(uint64_t offset, Bytes data, bool is_writeback) {
  const PageWatch::RecordKey key =
      is_writeback ? context_.watch.AddWrittenPages(context_.inode, offset, data.view())
                   : context_.watch.AddLoadedPages(context_.inode, offset, data.view());
  const uint64_t part_number = ++part_count_;
  running_parts_.insert(part_number);
  // A load takes no permit: on Linux 6.12, its pages could be dropped while it waits.
  Semaphore::Permit writeback_permit;
  if (is_writeback) writeback_permit = co_await context_.acquire_writeback_permit();
  HiddenInode::References references;
  if (is_writeback || context_.should_reference_loads)
    references = co_await context_.hidden_inode->ReferencePages(offset, data.size());
  context_.watch.AttachReferences(key, references.size, std::move(references.read_content));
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
