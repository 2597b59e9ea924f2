#include "fuse/caller/split_reads.h"

#include "fuse/caller/call_buffers.h"

namespace epochfs::fuse {
namespace {

// A stalled large read must not delay a call that is barely above one request.
constexpr uint64_t kMaxUnaccountedSize = 2 * kMiB;
// The other snapshots can wait for unavailable storage nodes.
constexpr Duration kPreparationTimeout = 5s;
// No request reports a call that an invalid buffer or a fatal signal has ended.
constexpr Duration kSnapshotTimeout = 30s;

// Returns 0 if the buffers of the read `call` are unreadable.
Task<uint64_t> ReadCallSize(CallingThread& request, SystemCall call) {
  const auto read_size = [call](CallerInspector& inspector, pid_t thread_id) {
    return GetBufferListSize(ReadBufferList(inspector, thread_id, call));
  };
  if (!IsVectorCall(call)) co_return read_size(request.inspector(), request.thread_id());
  co_return (co_await request.InspectMemory(read_size)).value_or(0);
}

}  // namespace

BytesList SplitReads::Snapshot::TakePart(size_t size) {
  offset += size;
  BytesList part;
  while (size > 0 && !data.empty()) {
    const size_t length = std::min(size, data.front().size());
    part.push_back(data.front().Slice(0, length));
    size -= length;
    data.front() = data.front().Slice(length);
    if (data.front().empty()) data.pop_front();
  }
  return part;
}

Task<Result<BytesList>> SplitReads::ReadPart(CallingThread& request, File file, uint64_t offset,
                                             size_t size) {
  Runtime& runtime = request.context().runtime;
  SnapshotPointer snapshot;
  if (snapshots_.contains(file.handle))
    snapshot = co_await ExtractSnapshot(request, file, offset, size);
  if (!snapshot && size >= kMinSplitRequestSize) {
    // A short result ends the call, which saves the inspection for a small file.
    if (file.get_last_size() < offset + size) {
      CO_ASSIGN_OR_RETURN(BytesList data, co_await file.read_range(offset, size));
      if (GetTotalSize(data) < size) co_return data;
    }
    CO_ASSIGN_OR_RETURN(snapshot, co_await ReadSnapshot(request, file, offset, size));
  }
  if (!snapshot) co_return co_await file.read_range(offset, size);

  BytesList part = snapshot->TakePart(size);
  if (GetTotalSize(part) == size && snapshot->offset < snapshot->end_offset &&
      !request.is_answered()) {
    runtime.StartTimer(snapshot->expiry_timer, runtime.GetDeadline(kSnapshotTimeout),
                       [&expired = *snapshot] {
                         expired.end_offset = expired.offset;
                         expired.data.clear();
                         expired.memory.reset();
                       });
    snapshots_[file.handle][request.thread_id()] = std::move(snapshot);
  }
  co_return part;
}

Task<Result<SplitReads::SnapshotPointer>> SplitReads::ReadSnapshot(CallingThread& request,
                                                                   File file, uint64_t offset,
                                                                   size_t size) {
  CO_ASSIGN_OR_RETURN(const SystemCall call, co_await ReadSystemCall(request, file.inode));
  const uint64_t call_size = co_await ReadCallSize(request, call);
  // Without the stack, a snapshot keeps the call atomic. Its first part suits any read at `offset`.
  if (call_size <= size || IsInterruptedByIoUring(request, call).value_or(false) ||
      co_await ReadCallOffset(request, call, file.inode) != offset)
    co_return nullptr;
  auto snapshot = std::make_unique<Snapshot>();
  snapshot->call_hash = call.ComputeHash();
  snapshot->call_offset = snapshot->offset = offset;
  snapshot->end_offset = offset + std::min(call_size, kMaxSnapshotSize);
  if (call_size > kMaxUnaccountedSize) {
    CO_ASSIGN_OR_RETURN(const auto attributes, co_await file.get_attributes());
    const uint64_t data_size = std::min(call_size, std::max(attributes.size(), offset) - offset);
    if (data_size > kMaxSnapshotSize) co_return nullptr;
    if (data_size > kMaxUnaccountedSize) {
      auto permit = co_await request.context().runtime.RunWithTimeout(memory_.Acquire(data_size),
                                                                      kPreparationTimeout);
      if (!permit) co_return nullptr;
      snapshot->memory = *std::move(permit);
    }
  }
  CO_ASSIGN_OR_RETURN(const BytesList data,
                      co_await file.read_range(offset, snapshot->end_offset - offset));
  snapshot->data.assign(data.begin(), data.end());
  // Each later request of the call then gets the end of the file.
  if (GetTotalSize(data) < snapshot->end_offset - offset) snapshot->end_offset = offset + call_size;
  co_return snapshot;
}

// The file position changes only at the end of a call, so it tells two equal calls apart.
Task<SplitReads::SnapshotPointer> SplitReads::ExtractSnapshot(CallingThread& request, File file,
                                                              uint64_t offset, size_t size) {
  auto entry = snapshots_[file.handle].extract(request.thread_id());
  if (!entry) co_return nullptr;
  SnapshotPointer snapshot = std::move(entry.mapped());
  snapshot->expiry_timer.Cancel();
  if (offset != snapshot->offset || offset + size > snapshot->end_offset) co_return nullptr;
  const SystemCall call = co_await ReadSystemCallOrUnknown(request, file.inode);
  if (call.ComputeHash() != snapshot->call_hash ||
      co_await ReadCallOffset(request, call, file.inode) != snapshot->call_offset) {
    co_return nullptr;
  }
  co_return snapshot;
}

}  // namespace epochfs::fuse
