#include "storage/store/segment_writer.h"

#include <algorithm>

namespace epochfs {

SegmentWriter::SegmentWriter(Runtime& runtime, ContainerSet& containers, CommitMarks& marks,
                             CommitCopies& copies, RangeCache& cache, SegmentIndex& index,
                             ChangeCallback on_change)
    : index_(index), on_change_(std::move(on_change)) {
  for (size_t log = 0; log < kLogCount; ++log) {
    logs_[log] = std::make_unique<ContainerLog>(
        runtime, containers, marks, copies, cache, next_lsn_, static_cast<LogKind>(log),
        [this](const Commit& commit) { ApplyCommit(commit); });
  }
}

CommitPtr SegmentWriter::AppendRecord(Segment& segment, const Record& record, LogKind log) {
  Segment::PendingAppends& pending = segment.pending();
  if (pending.last_commit) log = pending.last_commit->log;
  pending.payload_bytes += record.payload.size();
  ++pending.record_count;
  pending_bytes_ += record.entry_size();
  ++pending_record_count_;
  return pending.last_commit = LogRecord(segment, record, log, /*is_append=*/true);
}

CommitPtr SegmentWriter::RewriteRecord(Segment& segment, const Record& record) {
  return LogRecord(segment, record, LogKind::kBackground, /*is_append=*/false);
}

CommitPtr SegmentWriter::LogRecord(Segment& segment, const Record& record, LogKind log,
                                   bool is_append) {
  const EntryFields fields{.type = EntryType::kRecord,
                           .lsn = next_lsn_++,
                           .object_id = ToInteger(segment.key().segment_id),
                           .segment_offset = record.segment_offset,
                           .group_version = record.group_version,
                           .group_id = segment.key().group_id,
                           .payload_size = static_cast<uint32_t>(record.payload.size())};
  ContainerLog::Position position = logs_[ToInteger(log)]->Append(
      {fields, record.metadata, record.checksums}, record.payload.view());
  const RecordLocation location{record.segment_offset, position.container_id, position.offset,
                                record.header_size(), fields.payload_size};
  pending_records_[ToInteger(log)].push_back({&segment, segment.deletion_count(), is_append,
                                              location, record.group_version, fields.lsn,
                                              position.commit.get()});
  return std::move(position.commit);
}

void SegmentWriter::ApplyCommit(const Commit& commit) {
  std::deque<PendingRecord>& records = pending_records_[ToInteger(commit.log)];
  for (; !records.empty() && records.front().commit == &commit; records.pop_front()) {
    ApplyRecord(records.front(), commit.status.has_value());
  }
  on_change_(commit.status);
}

void SegmentWriter::ApplyRecord(const PendingRecord& record, bool is_synced) {
  if (record.is_append) {
    pending_bytes_ -= record.location.entry_size();
    --pending_record_count_;
  }
  Segment& segment = *record.segment;
  if (segment.deletion_count() != record.deletion_count) return;
  if (record.is_append) {
    segment.pending().payload_bytes -= record.location.payload_size;
    if (--segment.pending().record_count == 0) segment.pending().last_commit = nullptr;
  }
  if (is_synced) index_.PutRecord(segment, record.location, record.group_version, record.lsn);
}

void SegmentWriter::DeleteSegment(Segment& segment) {
  if (segment.admitted_length() == 0) return;
  const Lsn lsn = next_lsn_++;
  unlogged_deletions_.push_back({.type = EntryType::kDeletion,
                                 .lsn = lsn,
                                 .object_id = ToInteger(segment.key().segment_id),
                                 .group_id = segment.key().group_id});
  index_.Delete(segment, lsn);
  on_change_({});
}

Task<Status> SegmentWriter::FlushDeletions(std::span<const ContainerId> container_ids) {
  ContainerLog& log = *logs_[ToInteger(LogKind::kDeletion)];
  const auto deletion_count = std::ssize(unlogged_deletions_);
  CommitPtr commit;
  for (const EntryFields& deletion : unlogged_deletions_) {
    commit = log.Append({.fields = deletion}, {}).commit;
  }
  for (const ContainerId id : container_ids) {
    const EntryFields release{
        .type = EntryType::kRelease, .lsn = next_lsn_++, .object_id = ToInteger(id)};
    commit = log.Append({.fields = release}, {}).commit;
  }
  CO_RETURN_IF_ERROR(co_await WaitForCommit(commit));
  unlogged_deletions_.erase(unlogged_deletions_.begin(),
                            unlogged_deletions_.begin() + deletion_count);
  unlogged_deletions_.shrink_to_fit();
  co_return {};
}

Task<Status> SegmentWriter::SealContainer(const ContainerHeader& container) {
  return WaitForCommit(logs_[ToInteger(container.log)]->Seal(container.id));
}

Lsn SegmentWriter::GetAppliedLsn() const {
  Lsn first_pending_lsn = next_lsn_;
  for (const std::deque<PendingRecord>& records : pending_records_) {
    if (!records.empty()) first_pending_lsn = std::min(first_pending_lsn, records.front().lsn);
  }
  return first_pending_lsn - 1;
}

}  // namespace epochfs
