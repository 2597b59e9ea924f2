#include "fuse/cache/end_of_file_calls.h"

#include <sys/uio.h>

#include "fuse/caller/call_buffers.h"

namespace epochfs::fuse {
namespace {

// RWF_NOAPPEND of Linux 6.9.
constexpr int kNoAppendWriteFlag = 0x20;

// For an AIO write through a descriptor with O_APPEND. Its request is in the batch of `call`, which
// io_uring does not guarantee for its queues.
bool IsAioAppend(const SystemCall& call, uint64_t offset, CallerInspector& inspector,
                 pid_t thread_id) {
  std::vector<iocb> writes = ReadAioRequests(inspector, thread_id, call);
  std::erase_if(writes, [](const iocb& request) {
    return !IsWriteCall(ToSystemCall(request, /*is_32_bit=*/false));
  });
  return !writes.empty() && std::ranges::none_of(writes, [offset](const iocb& write) {
    return (write.aio_rw_flags & kNoAppendWriteFlag) != 0 &&
           std::cmp_equal(write.aio_offset, offset);
  });
}

Task<std::unexpected<Error>> RefuseAmbiguousOffset(EndOfFileCall context, uint64_t offset) {
  const auto& [request, client, kernel_sizes, file, node] = context;
  request.LogRefusal(
      node.inode(),
      fmt::format("offset={} is a former end of the file, so it may be an append, and it "
                  "uses AIO or io_uring",
                  offset));
  const Result<uint64_t> min_size = co_await kernel_sizes.RaiseBeyondOffset(node, offset);
  if (!min_size) co_return std::unexpected(min_size.error());
  if (!request.is_answered()) kernel_sizes.RecordMinSize(node, *min_size);
  co_return MakeError(ErrorCode::kInterrupted, "offset={} may stand for the end of inode={}",
                      offset, node.inode());
}

// Keeps the end of an overwrite from becoming a possible size, which would make the offset of the
// next sequential write ambiguous.
Task<> RaiseBeyondWriteEnd(EndOfFileCall context, uint64_t end_offset) {
  const auto& [request, client, kernel_sizes, file, node] = context;
  if (request.is_answered() || !kernel_sizes.MayCacheWriteEnd(node, end_offset)) co_return;
  const uint64_t min_size = co_await kernel_sizes.RaiseToFileSize(node);
  if (!request.is_answered() && min_size > 0) kernel_sizes.RecordMinSize(node, min_size);
}

Task<Result<bool>> MayBeRollback(EndOfFileCall context, uint64_t size) {
  const auto& [request, client, kernel_sizes, file, node] = context;
  if (!kernel_sizes.MayBeCachedSize(node, size)) co_return false;
  CO_ASSIGN_OR_RETURN(SystemCall call, co_await ReadSystemCall(request, node.inode()));
  CO_ASSIGN_OR_RETURN(call, co_await ConfirmSystemCall(request, call));
  if (call.type != SystemCall::Type::kUnknown && call.type != SystemCall::Type::kKernelThread)
    co_return call.type != SystemCall::Type::kSynchronous;
  // Before ftruncate, but not before a rollback, the kernel looks for capabilities to remove.
  co_return request.previous_trace().capability_query != node.inode();
}

}  // namespace

Task<Result<uint64_t>> WriteOrAppend(EndOfFileCall context, uint64_t offset, WriteData data,
                                     bool has_append_flag) {
  const auto& [request, client, kernel_sizes, file, node] = context;
  const bool is_below_cached_size = kernel_sizes.IsBelowCachedSize(node, offset);
  const bool may_be_cached_size = kernel_sizes.MayBeCachedSize(node, offset);
  const auto write = [&](bool is_append, WriteCondition condition = WriteCondition::kNone) {
    return client.Write(file, is_append ? std::nullopt : std::optional(offset), data, condition,
                        &request.caller());
  };
  if (request.is_correction() || (!has_append_flag && is_below_cached_size))
    co_return co_await write(/*is_append=*/false);
  Result<uint64_t> result =
      co_await write(/*is_append=*/false, WriteCondition::kAtEndOfExclusiveStream);
  if (!HasErrorCode(result, ErrorCode::kVersionMismatch)) co_return result;

  CO_ASSIGN_OR_RETURN(SystemCall call, co_await ReadSystemCall(request, node.inode()));
  // Only the cached size can be the offset of an append.
  if (may_be_cached_size || has_append_flag || call.write_flags != 0) {
    CO_ASSIGN_OR_RETURN(call, co_await ConfirmSystemCall(request, call));
  }
  if (call.type == SystemCall::Type::kSynchronous || call.type == SystemCall::Type::kKernelThread) {
    co_return co_await write(/*is_append=*/(call.write_flags & RWF_APPEND) != 0 ||
                             (has_append_flag && (call.write_flags & kNoAppendWriteFlag) == 0));
  }
  if (has_append_flag) {
    if (!may_be_cached_size) {
      co_return MakeError(ErrorCode::kUnsupported, "cannot confirm RWF_NOAPPEND at offset={}",
                          offset);
    }
    if (call.type == SystemCall::Type::kAio &&
        (co_await request.InspectMemory(std::bind_front(IsAioAppend, call, offset)))
            .value_or(false)) {
      co_return co_await write(/*is_append=*/true);
    }
  }
  if (!may_be_cached_size) {
    co_await RaiseBeyondWriteEnd(context, offset + data.size());
    co_return co_await write(/*is_append=*/false);
  }
  result = co_await write(/*is_append=*/false, WriteCondition::kAtEnd);
  if (!HasErrorCode(result, ErrorCode::kVersionMismatch)) co_return result;
  co_return co_await RefuseAmbiguousOffset(context, offset);
}

Task<Result<pb::Attributes>> TruncateOpenFile(EndOfFileCall context,
                                              const pb::AttributeChanges& changes) {
  const auto& [request, client, kernel_sizes, file, node] = context;
  CO_ASSIGN_OR_RETURN(const bool may_be_rollback, co_await MayBeRollback(context, changes.size()));
  if (!may_be_rollback) {
    co_return co_await client.SetAttributes(request.caller(), node.inode(), changes, file);
  }
  CO_ASSIGN_OR_RETURN(const pb::Attributes attributes, co_await client.GetAttributes(node.inode()));
  if (attributes.size() == changes.size()) co_return attributes;
  co_return co_await RefuseAmbiguousOffset(context, changes.size());
}

}  // namespace epochfs::fuse
