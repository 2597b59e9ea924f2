#include "metadata/allowances/admitted_writes.h"

#include "metadata/tables/usage_table.h"

namespace epochfs {
namespace {

// An eviction normally ends the wait earlier, but needs the map service and the storage nodes.
constexpr Duration kCommitTimeout = 60s;

}  // namespace

void AdmittedWrites::AddWrite(const pb::StoredStream& stream, int64_t bytes) {
  if (bytes == 0 || stream.is_page_stream()) return;
  writes_[StreamId{stream.stream_id()}] = {.instance_id = InstanceId{stream.instance_id()},
                                           .inode_id = InodeId{stream.inode()},
                                           .quota_ids = GetQuotaIds(stream),
                                           .uncommitted_bytes = bytes};
}

void AdmittedWrites::RecordCommit(StreamId stream_id, int64_t bytes) {
  const auto write = writes_.find(stream_id);
  if (write == writes_.end()) return;
  write->second.uncommitted_bytes -= bytes;
  if (write->second.uncommitted_bytes <= 0) RemoveWrite(stream_id);
}

void AdmittedWrites::RemoveWrite(StreamId stream_id) {
  if (writes_.erase(stream_id) > 0) write_removed_.NotifyAll();
}

Task<> AdmittedWrites::CommitWrites(std::span<const uint64_t> quota_ids) {
  std::vector<std::pair<StreamId, TimePoint>> deadlines;
  for (auto& [stream_id, write] : writes_) {
    if (std::ranges::find_first_of(quota_ids, write.quota_ids) == quota_ids.end()) continue;
    if (HeldGrant* grant =
            capabilities_.FindGrant(write.instance_id, MakeStreamKey(write.inode_id)))
      CapabilityTable::RevokeGrant(*grant);
    write.deadline = std::min(write.deadline, runtime_.GetDeadline(kCommitTimeout));
    deadlines.emplace_back(stream_id, write.deadline);
  }
  for (const auto& [stream_id, deadline] : deadlines) {
    while (writes_.contains(stream_id) && runtime_.GetTime() < deadline)
      co_await runtime_.WaitUntil(write_removed_, deadline);
  }
}

}  // namespace epochfs
