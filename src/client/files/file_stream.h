#pragma once

#include <memory>
#include <optional>

#include "client/cache/inode_cache.h"
#include "client/client_types.h"
#include "stream/stream_writer.h"

namespace epochfs {

// One write grant: a stream of writes to one file, and its commits at the shard.
// A page stream is an exclusive one that is also a page grant; see Client::AcquirePageGrant.
class FileStream final : private SegmentAllocator {
  struct UseReleaser {
    void operator()(FileStream* stream) const;
  };

 public:
  // Keeps Close and CommitWrites waiting. The stream must outlive it.
  using Use = std::unique_ptr<FileStream, UseReleaser>;

  // `release_pages` is null unless this is a page stream.
  FileStream(InstanceContext& context, ShardSession& session, InodeCache& cache,
             InodeReference inode, const pb::StreamGrant& grant,
             const PageReleaseHandler* release_pages);

  StreamId id() const { return id_; }
  // The user whom the feed names for this stream's writes.
  uint32_t uid() const { return uid_; }
  void set_uid(uint32_t uid) { uid_ = uid; }
  bool is_page_stream() const { return release_pages_ != nullptr; }
  bool is_page_grant_started() const { return is_page_grant_started_; }
  // Also false once the loaded pages could fill more holes than the stream has reserved.
  bool AcceptsPages() const;
  void RecordPageRead(uint64_t length) { page_read_bytes_ += length; }
  // Call before a truncation or a hole punch. Under a quota, later pages then need a new stream.
  void InvalidateHoleCount() { accepts_pages_ &= !has_quota(); }
  // A page stream takes writes between these two states, while its pages are released.
  bool is_close_requested() const { return close_requested_.is_set(); }
  bool is_closing() const { return is_closing_; }
  bool IsCloseDelayedByLargeWrite() const {
    return is_close_requested() && writer_.IsLargeWriteProgressing();
  }

  // Requires !is_closing().
  Use AcquireUse();
  // Returns the file's size after the writes in flight, or nullopt if the stream is shared.
  std::optional<uint64_t> GetAppendOffset() const;
  // Returns the quota that a write needs. A page stream omits the data that it is known to
  // overwrite, because its commits do not release that part of a reservation.
  uint64_t GetRequiredQuota(std::optional<uint64_t> offset, uint64_t length) const;
  // Takes `length` bytes from the reservation under the file's quota, which it renews if necessary.
  // Fails with kQuotaExceeded. The caller holds the file's write_mutex and one Use.
  Task<Status> UseReservation(uint64_t length);
  // Under the same conditions, extends the reservation beyond the loaded pages.
  Task<Status> ReserveMorePages();
  // Under the same conditions, makes the first reservation of a page stream.
  Task<Status> StartPageGrant();
  // Call after UseReservation for a write other than a writeback. Keeps the holes of the loaded
  // pages reserved in addition to that write.
  Task<Status> ReserveBesidePages(std::optional<uint64_t> offset, uint64_t length);
  // Under the same conditions, commits the writes of any other user, and makes the feed name `uid`
  // for the later ones.
  Task<> SwitchUser(uint32_t uid);
  // Releases `write_permit` once the write has its position in the stream, or at the end if `data`
  // is lazy or a page stream could refuse it. After an error the caller must close the stream. That
  // cancels the write, and must precede the error's report unless CanWriteBackPages(). With
  // `is_end_required`, a shared stream's commit fails unless `offset` is the file's size.
  Task<Result<uint64_t>> Write(std::optional<uint64_t> offset, WriteData data, bool is_end_required,
                               pb::SpaceClass space_class, Semaphore::Permit write_permit);
  bool CanWriteBackPages() const { return is_page_stream() && !failed_.is_set(); }
  // Returns the position up to which CommitWrites will commit, unless it would wait or do nothing.
  std::optional<pb::StreamPosition> GetNextCommitPosition() const;
  // Does not wait for the writes in flight. Only Close sets `should_close`, and only SwitchUser
  // `next_uid`.
  Task<> CommitAcknowledgedWrites(bool should_close, std::optional<uint32_t> next_uid = {});
  // Waits for the writes in flight and commits all writes.
  Task<> CommitWrites();
  // The same, and releases the grant. Call it once.
  Task<> Close();
  // Call it at the file's last close. The closing commit reports that, unless it is already sent.
  void MarkFileClosed() { is_file_closed_ = true; }
  // Leaves that report to the next last close. Requires !is_closing().
  void MarkFileReopened() { is_file_closed_ = false; }
  bool is_file_closed() const { return is_file_closed_; }
  bool has_reported_file_close() const { return has_reported_file_close_; }
  Task<> WaitForCloseRequest() { return close_requested_.Wait(); }
  Task<> WaitUntilClosed() { return closed_.Wait(); }

 private:
  Task<Result<std::vector<pb::SegmentGrant>>> AllocateSegments(
      uint32_t count, std::vector<NodeId> avoided_nodes) override;
  bool HasSpaceOnOtherNodes(std::span<const NodeId> full_nodes) const override;
  Task<Status> RenewReservation(uint64_t min_bytes, uint64_t min_fillable_bytes = 0);
  bool has_quota() const { return fillable_bytes_ != UINT64_MAX; }
  uint64_t GetHoleBytes() const {
    return inode_->attributes.size() - inode_->attributes.allocated_bytes();
  }
  Task<> ReleasePages();
  Task<> CancelRefusedWrite();
  void ScheduleCommit();
  Task<Result<uint64_t>> CommitSharedWrite(const StreamWrite& write, bool is_append,
                                           bool is_end_required);
  pb::CommitStreamRequest MakeCommitRequest(uint64_t through_sequence, bool should_finish_segments);

  InstanceContext& context_;
  ShardSession& session_;
  InodeCache& cache_;
  const InodeReference inode_;
  const StreamId id_;
  const bool is_shared_;
  const Epoch barrier_epoch_;
  const PageReleaseHandler* const release_pages_;
  TimePoint open_time_ = context_.runtime.GetTime();
  StreamWriter writer_;
  uint64_t completed_sequence_ = 0;  // The last write whose task has seen its acknowledgement.
  uint64_t pending_end_offset_ = 0;  // Covers the writes in flight, for the offset of an append.
  uint64_t reserved_bytes_ = UINT64_MAX;  // Unlimited for a file without a quota.
  uint64_t used_bytes_ = 0;               // The sum of the lengths that UseReservation has taken.
  uint64_t page_read_bytes_ = 0;          // Includes the writes that may have filled holes.
  uint64_t hole_bytes_ = GetHoleBytes();  // Those at the start, and those that writes have added.
  uint64_t fillable_bytes_ = UINT64_MAX;  // The part of hole_bytes_ that is filled or reserved.
  uint32_t uid_ = 0;
  uint32_t use_count_ = 0;
  bool accepts_pages_ = is_page_stream();
  bool is_page_grant_started_ = false;
  bool has_refused_write_ = false;  // Its segments are still registered.
  bool is_closing_ = false;
  bool is_file_closed_ = false;
  bool has_reported_file_close_ = false;
  // Fails all later writes. The grant lasts until the pages are released, so that no other client
  // uses the file before the mount has reported the lost ranges.
  Status writeback_refusal_;
  Timer report_timer_;  // Ends that wait.
  Condition use_ended_;
  Event failed_;  // writer_ accepts no more writes.
  Event close_requested_;
  Event closed_;
  Semaphore commit_mutex_{1};
  Timer commit_timer_;
  TaskScope background_commit_;
};

}  // namespace epochfs
