#pragma once

#include <functional>
#include <vector>

#include "storage/index/segment_index.h"
#include "storage/log/container_reader.h"
#include "storage/store/damage_reports.h"
#include "storage/store/record.h"

namespace epochfs {

enum class VerificationScope : uint8_t { kRecords, kHeaders };

// Reads synced records and verifies their checksums. It takes no lock: a read that fails after a
// concurrent relocation is repeated. Any other failure is reported as damage.
class SegmentReader {
 public:
  SegmentReader(ContainerReader& reader, DamageReports& damage)
      : reader_(reader), damage_(damage) {}

  // Returns exactly [offset, offset + length), or kNotFound if the segment is shorter.
  Task<Result<BytesList>> ReadPayload(const Segment& segment, uint64_t offset, uint64_t length,
                                      CachePolicy cache_policy = CachePolicy::kUseCache);
  // Returns the records that start at or after `offset`: at most `max_count`, and at most
  // kMaxReadSize bytes with their headers.
  Task<Result<std::vector<Record>>> ReadRecords(const Segment& segment, uint64_t offset,
                                                size_t max_count);
  // Reads the whole segment from the disk, and returns the offsets of its unreadable records.
  // `visit` gets the others, in order.
  Task<std::vector<uint64_t>> FindDamagedRecords(const Segment& segment,
                                                 std::function<void(const Record&)> visit = {});
  // The same, for one element of the response to kVerifySegments. The length is 0 if the segment
  // is deleted meanwhile. kHeaders gives the same checksums, but finds no damaged payload.
  Task<pb::VerifySegmentsResponse::Replica> VerifySegment(
      const Segment& segment, uint64_t min_length,
      VerificationScope scope = VerificationScope::kRecords);

 private:
  template <typename Function>
  std::invoke_result_t<Function> RetryAfterRelocation(const Segment& segment, Function read);
  Task<Result<BytesList>> TryReadPayload(const Segment& segment, uint64_t offset, uint64_t length,
                                         CachePolicy cache_policy);
  // Calls `visit` with each record, whose payload is empty. Stops at the first damaged header.
  Task<Status> VisitHeaders(const Segment& segment, std::function<void(const Record&)> visit);
  Task<Result<std::vector<Record>>> TryReadHeaders(const Segment& segment, size_t first_index);
  Task<Result<std::vector<Record>>> TryReadRecords(const Segment& segment, uint64_t offset,
                                                   size_t max_count, CachePolicy cache_policy);

  ContainerReader& reader_;
  DamageReports& damage_;
};

}  // namespace epochfs
