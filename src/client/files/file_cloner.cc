#include "client/files/file_cloner.h"

#include <unistd.h>

#include "client/namespace/pending_mutation.h"
#include "client/requests.h"
#include "protocol/clone_methods.h"

namespace epochfs {
namespace {

constexpr uint64_t kFirstWindowSize = 16 * kMiB;
constexpr uint64_t kWindowGrowthFactor = 8;

Task<Result<uint64_t>> SendClone(ClientInstance& instance, CachedInode& inode,
                                 pb::CloneRangeRequest request) {
  const Semaphore::Permit permit = co_await inode.write_mutex.Acquire();
  instance.file_writer().InvalidateHoleCount(inode.id);
  co_await instance.file_writer().CommitWrites(inode.id);
  PendingMutation mutation(inode.cache, instance.sessions().GetSession(inode.id));
  mutation.DeclareChangedInode(&inode);
  const auto reply = co_await mutation.Send(kCloneRange, request);
  // Writes then fill the rest of the quota, and report the error.
  if (HasErrorCode(reply, ErrorCode::kQuotaExceeded) || HasErrorCode(reply, ErrorCode::kNoSpace))
    co_return 0;
  CO_RETURN_IF_ERROR(reply);
  co_return reply->message.cloned_length();
}

}  // namespace

// A growing window keeps the cost proportional to the result for a fragmented file.
Task<Result<MappedRange>> MapCloneSource(FileReader::RangeMapper map_range, uint64_t offset,
                                         uint64_t length) {
  for (uint64_t window_size = kFirstWindowSize;; window_size *= kWindowGrowthFactor) {
    window_size = std::min(window_size, length);
    CO_ASSIGN_OR_RETURN(auto range, co_await map_range(offset, window_size));
    if (range.extents.size() > kMaxCloneExtentCount) {
      range.end_offset = range.extents[kMaxCloneExtentCount].offset();
      range.extents.resize(kMaxCloneExtentCount);
      co_return range;
    }
    if (window_size == length || range.end_offset >= range.file_size) co_return range;
  }
}

Task<Result<MappedRange>> MapLiveCloneSource(ClientInstance& instance,
                                             std::shared_ptr<OpenFile> file, uint64_t offset,
                                             uint64_t length) {
  CO_RETURN_IF_ERROR(file->CheckAccessMode(R_OK));
  // The segments of a file that this client has just written are registered until its stream ends.
  CO_RETURN_IF_ERROR(co_await instance.file_writer().FlushClose(file->inode().id));
  co_return co_await MapCloneSource(
      std::bind_front(&FileReader::MapRange, &instance.file_reader(), std::cref(*file)), offset,
      length);
}

Task<Result<uint64_t>> CloneMappedRange(ClientInstance& instance, std::shared_ptr<OpenFile> target,
                                        Credentials writer, uint64_t target_offset,
                                        MappedRange range, uint64_t source_offset) {
  CO_RETURN_IF_ERROR(target->CheckAccessMode(W_OK));
  CachedInode& inode = target->inode();
  auto request = MakeInodeRequest<pb::CloneRangeRequest>(writer, inode.id);
  request.set_write_token(target->write_token());
  request.set_offset(target_offset);
  request.set_length(range.end_offset - source_offset);
  for (pb::Extent& extent : range.extents) {
    extent.set_offset(extent.offset() - source_offset + target_offset);
    *request.add_extents() = std::move(extent);
  }
  FileWriter& file_writer = instance.file_writer();
  const uint64_t shared_change_count = inode.shared_change_count;
  co_await file_writer.FinishPreviousClose(inode.id);
  CO_ASSIGN_OR_RETURN(const uint64_t length,
                      co_await SendClone(instance, inode, std::move(request)));
  if (length == 0) co_return length;
  file_writer.RecordChange(inode);
  if (inode.shared_change_count != shared_change_count)
    CO_RETURN_IF_ERROR(co_await file_writer.RefreshMounts(inode.id, /*has_content_change=*/true));
  co_return length;
}

}  // namespace epochfs
