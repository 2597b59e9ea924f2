#include "stream/stream_tailer.h"

#include <algorithm>
#include <map>

#include "base/checksum.h"
#include "stream/storage_methods.h"
#include "stream/write_assembler.h"

namespace epochfs {
namespace {

constexpr Duration kQueryTimeout = 2s;
constexpr uint32_t kRecordsPerPage = 4096;

}  // namespace

class StreamTailer::Impl {
 public:
  Impl(StorageClient& storage, uint64_t after_sequence)
      : storage_(storage), assembler_(after_sequence) {}

  Task<std::vector<TailedWrite>> Poll(std::vector<pb::SegmentGrant> segments) {
    std::map<uint64_t, Cursor> cursors;
    for (const auto& segment : segments) {
      cursors.emplace(segment.segment_id(), cursors_[segment.segment_id()]);
    }
    cursors_ = std::move(cursors);

    while (true) {
      std::vector<Task<bool>> reads;
      for (const auto& segment : segments) {
        Cursor& cursor = cursors_.at(segment.segment_id());
        // Skipping the segments that are ahead of the next write bounds the buffered records.
        if (cursor.acknowledged_sequence < assembler_.next_sequence()) {
          reads.push_back(ReadPage(segment, cursor));
        }
      }
      const std::vector<bool> has_records = co_await WaitForAll(std::move(reads));
      std::vector<TailedWrite> writes = TakeAcknowledgedWrites();
      if (!writes.empty() || std::ranges::count(has_records, true) == 0) co_return writes;
    }
  }

 private:
  struct Cursor {
    uint64_t offset = 0;
    uint64_t acknowledged_sequence = 0;  // Every record after `offset` has a higher sequence.
  };

  // Reads from a random replica: any of them may be the shortest, but they never differ otherwise.
  // Returns whether the cursor advanced.
  Task<bool> ReadPage(const pb::SegmentGrant& segment, Cursor& cursor) {
    const auto replicas = storage_.ListReadSources(GroupId{segment.group_id()});
    if (replicas.empty()) co_return false;
    pb::QuerySegmentRequest query;
    query.set_segment_id(segment.segment_id());
    query.set_group_id(segment.group_id());
    query.set_start_offset(cursor.offset);
    // The first record tells whether the segment is needed yet.
    query.set_max_record_count(cursor.offset == 0 ? 1 : kRecordsPerPage);
    query.set_should_include_payload(true);
    Bytes payload;
    const auto page = co_await storage_.CallNode(
        kQuerySegment, replicas.front(), query,
        {.timeout = kQueryTimeout, .lane = Lane::kData, .response_payload = &payload});
    if (!page) {
      storage_.MarkSuspect(replicas.front());
      co_return false;
    }
    for (const pb::RecordInfo& record : page->records()) {
      StoredPart part(segment, record);
      part.payload = payload.Slice(0, record.length());
      payload = payload.Slice(part.payload.size());
      if (record.segment_offset() != cursor.offset ||
          ComputeCrc32c(part.payload.view()) != record.checksum()) {
        break;
      }
      cursor.offset += record.length();
      if (StreamId{part.header.stream_id()} == kTailCopyStreamId) continue;
      cursor.acknowledged_sequence = part.header.acknowledged_sequence();
      assembler_.AddPart(std::move(part));
    }
    co_return cursor.offset > query.start_offset();
  }

  std::vector<TailedWrite> TakeAcknowledgedWrites() {
    std::vector<TailedWrite> writes;
    while (assembler_.next_sequence() <= assembler_.acknowledged_sequence()) {
      const std::vector<StoredPart> parts = assembler_.TakeNextWrite();
      if (parts.empty()) break;
      BytesList payloads;
      for (const StoredPart& part : parts) payloads.push_back(part.payload);
      const pb::RecordHeader& header = parts.front().header;
      writes.push_back({header.sequence(), header.offset(), Concatenate(payloads)});
    }
    return writes;
  }

  StorageClient& storage_;
  WriteAssembler assembler_;
  std::map<uint64_t, Cursor> cursors_;  // By segment id.
};

StreamTailer::StreamTailer(StorageClient& storage, uint64_t after_sequence)
    : impl_(std::make_unique<Impl>(storage, after_sequence)) {}

StreamTailer::~StreamTailer() = default;

Task<std::vector<TailedWrite>> StreamTailer::Poll(std::vector<pb::SegmentGrant> segments) {
  return impl_->Poll(std::move(segments));
}

}  // namespace epochfs
