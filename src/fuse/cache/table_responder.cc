#include "fuse/cache/table_responder.h"

#include <thread>

#include "base/metrics.h"
#include "fuse/caller/call_buffers.h"
#include "fuse/caller/path_calls.h"
#include "fuse/caller/split_reads.h"

namespace epochfs::fuse {
namespace {

// The caller blocks within microseconds of its request, unless it waits for a core.
constexpr int kMaxSystemCallReadCount = 8;
// The counter is shared by all threads, so each adds its hits in batches.
constexpr uint32_t kHitCountPerIncrement = 64;

const Counter kHitCount("epochfs_mount_table_replies_total",
                        "Requests of the kernel that were answered from the reply table.");

// The clock of SystemRuntime::GetTime.
TimePoint ReadLeaseClock() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

template <typename Struct>
Struct ConsumeStruct(std::string_view& message) {
  Struct result{};
  message.remove_prefix(message.copy(reinterpret_cast<char*>(&result), sizeof(result)));
  return result;
}

}  // namespace

void TableResponder::RecordHit(const ReplyTable::Query& query) const {
  thread_local uint32_t hit_count = 0;
  if (++hit_count % kHitCountPerIncrement == 0) kHitCount.Increment(kHitCountPerIncrement);
  if (hit_observer_) hit_observer_(query.header, query.time);
}

bool TableResponder::IsQuery(std::string_view message) {
  const auto header = ConsumeStruct<fuse_in_header>(message);
  // Only a read into the page cache has no owner.
  if (header.opcode == FUSE_READ) return ConsumeStruct<fuse_read_in>(message).lock_owner != 0;
  return header.opcode == FUSE_GETATTR || header.opcode == FUSE_LOOKUP ||
         header.opcode == FUSE_GETXATTR || header.opcode == FUSE_LISTXATTR;
}

bool TableResponder::FindReply(std::string_view message, bool may_yield, TableReply& reply) const {
  const auto header = ConsumeStruct<fuse_in_header>(message);
  ReplyTable::Query query{.header = header, .time = ReadLeaseClock()};
  if (header.opcode == FUSE_READ)
    return FindReadReply(query, ConsumeStruct<fuse_read_in>(message), may_yield, reply);
  if (header.opcode == FUSE_GETATTR) {
    if (ConsumeStruct<fuse_getattr_in>(message).getattr_flags != 0) return false;
  } else if (header.opcode != FUSE_LOOKUP) {
    query.buffer_size = ConsumeStruct<fuse_getxattr_in>(message).size;
  }
  query.name = message.substr(0, message.find('\0'));
  ReplyTable::Outcome outcome = table_.FindReply(query, reply);
  if (outcome == ReplyTable::Outcome::kNeedsSystemCall) {
    const auto thread_id = static_cast<pid_t>(header.pid);
    const std::optional<SystemCall> call = ReadSystemCall(thread_id, may_yield);
    if (!call) return false;
    query.is_permission_check =
        IsPermissionCheck(*call) || (header.opcode == FUSE_GETATTR && IsStatByPath(*call) &&
                                     IsInPermissionCheck(inspector_, thread_id).value_or(false));
    query.creates_no_name = !MayCreateFile(*call) && !(call->has_number() && MayBeRename(*call));
    outcome = table_.FindReply(query, reply);
  }
  if (outcome != ReplyTable::Outcome::kHit) return false;
  RecordHit(query);
  return true;
}

bool TableResponder::FindReadReply(const ReplyTable::Query& query, const fuse_read_in& request,
                                   bool may_yield, TableReply& reply) const {
  const auto is_whole_call = [&] {
    const auto thread_id = static_cast<pid_t>(query.header.pid);
    const std::optional<SystemCall> call = ReadSystemCall(thread_id, may_yield);
    return call && IsReadCall(*call) && !IsVectorCall(*call) &&
           GetBufferListSize(ReadBufferList(inspector_, thread_id, *call)) == request.size;
  };
  // The parts of a split call need one snapshot. A short result ends the call.
  const auto may_read = [&](uint64_t size) {
    return size < std::max<size_t>(request.size, SplitReads::kMinSplitRequestSize) ||
           is_whole_call();
  };
  std::optional<BytesList> data = table_.read_table().FindData(
      {FileHandle{request.fh}, request.flags, request.offset, request.size}, query.time, may_read);
  if (!data || table_.FindReply(query, reply) != ReplyTable::Outcome::kHit) return false;
  table_.read_table().RecordHit(FileHandle{request.fh}, request.offset, GetTotalSize(*data));
  reply.header.len += GetTotalSize(*data);
  reply.data = *std::move(data);
  RecordHit(query);
  return true;
}

std::optional<SystemCall> TableResponder::ReadSystemCall(pid_t thread_id, bool may_yield) const {
  for (int count = 0; count < kMaxSystemCallReadCount; ++count) {
    if (auto call = inspector_.ReadSystemCall(thread_id, InodeId{})) return call;
    if (may_yield) std::this_thread::yield();
  }
  return std::nullopt;
}

}  // namespace epochfs::fuse
