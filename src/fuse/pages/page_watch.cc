#include "fuse/pages/page_watch.h"

#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>
#include <unistd.h>

#include <algorithm>

namespace epochfs::fuse {
namespace {

using boost::icl::intersects;

constexpr size_t kFingerprintCount = 1 << 20;
constexpr size_t kFingerprintedSize = 64;

}  // namespace

bool LateStore::ApplyTo(std::string& content, uint64_t content_offset) const {
  const uint64_t start_index = offset - content_offset;
  bool has_changed = false;
  for (size_t index = 0; index < new_content.size() && start_index + index < content.size();
       ++index) {
    char& byte = content[start_index + index];
    if (byte != old_content[index] || byte == new_content[index]) continue;
    byte = new_content[index];
    has_changed = true;
  }
  return has_changed;
}

PageWatch::RecordKey PageWatch::AddLoadedPages(InodeId inode, uint64_t offset,
                                               std::string_view content) {
  std::vector<Page> pages;
  for (size_t index = 0; index < content.size(); index += getpagesize()) {
    UpdateFingerprint(inode, offset + index, content.substr(index, getpagesize()));
    pages.push_back({.range = GetPageRange(offset + index, 1)});
  }
  return AddRecord(inode, std::move(pages), loaded_queue_);
}

PageWatch::RecordKey PageWatch::AddWrittenPages(InodeId inode, uint64_t offset,
                                                std::string_view content) {
  std::vector<Page> pages;
  for (size_t index = 0; index < content.size(); index += getpagesize()) {
    const std::string_view page_content = content.substr(index, getpagesize());
    pages.push_back({.range = GetPageRange(offset + index, 1),
                     .content = std::string(page_content),
                     .is_unfilled = !UpdateFingerprint(inode, offset + index, page_content)});
  }
  ++version_;
  // The earlier references to these pages serve until the new ones are attached.
  const PageRange range = GetPageRange(offset, content.size());
  for (const RecordIterator record : FindRecords(inode, range)) {
    for (Page& page : record->pages) {
      if (page.reload_count > 0 || !intersects(page.range, range)) continue;
      const Page& written_page = pages[(page.range.lower() - offset) / getpagesize()];
      page.content = written_page.content;
      page.is_unfilled = written_page.is_unfilled;
      record->version = version_;
    }
  }
  Queue& queue = std::ranges::any_of(pages, &Page::is_unfilled) ? unfilled_queue_ : filled_queue_;
  return AddRecord(inode, std::move(pages), queue);
}

void PageWatch::AttachReferences(const RecordKey& key, size_t size, ContentReader read_content) {
  const auto [inode, offset, number] = key;
  const PageRange range = GetPageRange(offset, size);
  for (const RecordIterator record : FindRecords(inode, range)) {
    if (record->number < number)
      RemovePagesIf(record, range, [](const Page& page) { return page.reload_count == 0; });
  }
  const auto entry = index_.find(key);
  if (entry == index_.end()) return;
  entry->second->read_content = std::move(read_content);
  // After a load, the reference may be to the new page.
  RemovePagesIf(entry->second, entry->second->range, [&](const Page& page) {
    return page.reload_count > 0 || !intersects(page.range, range);
  });
}

void PageWatch::RecordTruncation(InodeId inode, uint64_t size) {
  RemovePagesIf(inode, GetPageRange(size), [size](Page& page) {
    if (page.range.lower() >= size) return true;
    page.content = page.content.substr(0, size - page.range.lower());
    return false;
  });
}

bool PageWatch::RecordDrop(InodeId inode, PageRange range) {
  const bool was_current = FindLateStores(inode, range).reloaded.empty();
  VisitPages(inode, range, [](Page& page) { page.state = State::kDropped; });
  return was_current;
}

void PageWatch::RecordLoad(InodeId inode, PageRange range) {
  for (const RecordIterator record : FindRecords(inode, range)) {
    RemovePagesIf(record, range, [&](Page& page) {
      page.state = State::kReloaded;
      if (!page.content.empty()) reloaded_version_ = std::max(reloaded_version_, record->version);
      if (++page.reload_count <= limits_.max_reload_count || page.content.empty())
        return page.content.empty();
      const bool is_removable =
          record->number <= scanned_record_number_ && !IsInReadBuffer(inode, page.range);
      needs_scan_ |= !is_removable;
      return is_removable;
    });
  }
}

bool PageWatch::ExpectsLateStore(InodeId inode, PageRange range) {
  bool is_expected = false;
  VisitPages(inode, range, [&](const Page& page) {
    is_expected |= page.is_unfilled && page.state == State::kDropped;
  });
  return is_expected;
}

PageWatch::ChangedPages PageWatch::FindLateStores(InodeId inode, PageRange range) {
  ChangedPages pages;
  for (const RecordIterator record : FindRecords(inode, range)) {
    VisitChanges(*record, range, [&](const Page& page, std::string_view /*new_content*/) {
      (page.state == State::kReloaded ? pages.reloaded : pages.dropped) += page.range;
    });
  }
  return pages;
}

std::vector<LateStore> PageWatch::TakeLateStores(InodeId inode, PageRange range) {
  std::vector<LateStore> stores;
  for (const RecordIterator record : FindRecords(inode, range)) {
    VisitChanges(*record, range, [&](Page& page, std::string_view new_content) {
      if (page.state != State::kDropped) return;
      page.is_unfilled = false;
      stores.push_back({.offset = page.range.lower(),
                        .old_content = std::exchange(page.content, new_content),
                        .new_content = std::string(new_content)});
    });
  }
  return stores;
}

void PageWatch::IgnoreLateStores(InodeId inode, uint64_t offset, uint64_t size) {
  const PageRange range = GetPageRange(offset, size);
  for (const RecordIterator record : FindRecords(inode, range)) {
    VisitChanges(*record, range, [&](Page& page, std::string_view new_content) {
      const uint64_t page_offset = page.range.lower();
      const uint64_t start = std::max(offset, page_offset) - page_offset;
      const uint64_t end = std::min<uint64_t>(offset + size - page_offset, new_content.size());
      if (start >= end) return;
      new_content.copy(&page.content[start], end - start, start);
      if (end == page.content.size()) page.is_unfilled = false;
    });
  }
}

void PageWatch::RecordScan(uint64_t last_record_number, std::optional<PagesByInode> buffers) {
  scanned_record_number_ = last_record_number;
  read_buffers_ = std::move(buffers);
  needs_scan_ = false;
  for (auto next = pinned_queue_.records.begin(); next != pinned_queue_.records.end();) {
    const auto record = next++;
    if (!IsInReadBuffer(record->inode, record->range)) MoveRecord(record, filled_queue_);
  }
}

std::optional<std::pair<InodeId, PageRange>> PageWatch::RemoveExcessPinnedPages() {
  if (pinned_queue_.records.size() <= limits_.max_pinned_record_count) return std::nullopt;
  const auto record = pinned_queue_.records.begin();
  const std::pair pages(record->inode, record->range);
  RemoveRecord(record);
  return pages;
}

bool PageWatch::IsInReadBuffer(InodeId inode, PageRange range) const {
  if (!read_buffers_) return true;
  const auto entry = read_buffers_->find(inode);
  return entry != read_buffers_->end() && intersects(entry->second, range);
}

std::optional<std::pair<InodeId, PageRange>> PageWatch::RemoveExcessPages() {
  for (Queue& queue :
       {std::ref(loaded_queue_), std::ref(filled_queue_), std::ref(unfilled_queue_)}) {
    while (queue.size > queue.max_size || queue.records.size() > limits_.max_record_count) {
      Record& record = queue.records.front();
      if (record.number > scanned_record_number_) {
        needs_scan_ = true;
        break;
      }
      if (IsInReadBuffer(record.inode, record.range)) {
        MoveRecord(queue.records.begin(), pinned_queue_);
        continue;
      }
      bool has_late_store = false;
      VisitChanges(record, record.range, [&](Page&, std::string_view) { has_late_store = true; });
      if (has_late_store) return std::pair(record.inode, record.range);
      if (&queue != &unfilled_queue_ && std::ranges::any_of(record.pages, &Page::is_unfilled)) {
        MoveRecord(queue.records.begin(), unfilled_queue_);
      } else {
        RemoveRecord(queue.records.begin());
      }
    }
  }
  return std::nullopt;
}

void PageWatch::RemovePages(InodeId inode, PageRange range) {
  RemovePagesIf(inode, range, [](const Page&) { return true; });
}

bool PageWatch::UpdateFingerprint(InodeId inode, uint64_t offset, std::string_view content) {
  fingerprints_.resize(kFingerprintCount);
  content.remove_prefix(content.size() - std::min(content.size(), kFingerprintedSize));
  const auto fingerprint = static_cast<uint32_t>(absl::HashOf(content));
  const size_t index = (absl::HashOf(inode) + offset / getpagesize()) % kFingerprintCount;
  return std::exchange(fingerprints_[index], fingerprint) != fingerprint;
}

PageWatch::RecordKey PageWatch::AddRecord(InodeId inode, std::vector<Page> pages, Queue& queue) {
  const PageRange range = boost::icl::hull(pages.front().range, pages.back().range);
  const RecordKey key(inode, range.lower(), ++record_count_);
  queue.size += boost::icl::length(range);
  index_[key] = queue.records.insert(queue.records.end(), {.inode = inode,
                                                           .range = range,
                                                           .number = record_count_,
                                                           .version = version_,
                                                           .queue = &queue,
                                                           .pages = std::move(pages)});
  return key;
}

std::vector<PageWatch::RecordIterator> PageWatch::FindRecords(InodeId inode,
                                                              PageRange range) const {
  std::vector<RecordIterator> records;
  const uint64_t min_offset = range.lower() - std::min(range.lower(), limits_.max_record_size);
  const auto end = index_.lower_bound({inode, range.upper(), 0});
  for (auto entry = index_.lower_bound({inode, min_offset, 0}); entry != end; ++entry) {
    if (intersects(entry->second->range, range)) records.push_back(entry->second);
  }
  return records;
}

void PageWatch::VisitPages(InodeId inode, PageRange range, absl::FunctionRef<void(Page&)> visit) {
  for (const RecordIterator record : FindRecords(inode, range)) {
    for (Page& page : record->pages) {
      if (intersects(page.range, range)) visit(page);
    }
  }
}

void PageWatch::VisitChanges(Record& record, PageRange range, ChangeVisitor visit) {
  if (!record.read_content) return;
  std::optional<bool> is_fully_cached;
  std::string content;
  for (Page& page : record.pages) {
    if (page.content.empty() || !intersects(page.range, range)) continue;
    if (page.state == State::kCached) {
      if (!is_fully_cached) is_fully_cached = is_cached_(record.inode, record.range);
      if (*is_fully_cached || is_cached_(record.inode, page.range)) continue;
      page.state = State::kDropped;
    }
    if (content.empty()) content = record.read_content();
    // It is shorter if the file has grown since the page was referenced.
    const std::string_view new_content = std::string_view(content).substr(
        page.range.lower() - record.range.lower(), page.content.size());
    if (!page.content.starts_with(new_content)) visit(page, new_content);
  }
}

void PageWatch::RemovePagesIf(InodeId inode, PageRange range,
                              absl::FunctionRef<bool(Page&)> predicate) {
  for (const RecordIterator record : FindRecords(inode, range))
    RemovePagesIf(record, range, predicate);
}

void PageWatch::RemovePagesIf(RecordIterator record, PageRange range,
                              absl::FunctionRef<bool(Page&)> predicate) {
  std::erase_if(record->pages,
                [&](Page& page) { return intersects(page.range, range) && predicate(page); });
  if (record->pages.empty()) RemoveRecord(record);
}

void PageWatch::MoveRecord(RecordIterator record, Queue& queue) {
  record->queue->size -= boost::icl::length(record->range);
  queue.size += boost::icl::length(record->range);
  queue.records.splice(queue.records.end(), std::exchange(record->queue, &queue)->records, record);
}

void PageWatch::RemoveRecord(RecordIterator record) {
  index_.erase({record->inode, record->range.lower(), record->number});
  record->queue->size -= boost::icl::length(record->range);
  record->queue->records.erase(record);
}

}  // namespace epochfs::fuse
