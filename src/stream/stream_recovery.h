#pragma once

#include <optional>
#include <vector>

#include "proto/storage.pb.h"
#include "stream/storage_client.h"
#include "stream/stream_types.h"

namespace epochfs {

// When a writer in the metadata pool last had an append or a fence check accepted.
struct LastRequest {
  InstanceId writer_id{};
  // Set by RecoverStream: an upper bound of the time at which the writer sent any request that
  // three replicas accepted, also in a segment that is no longer registered.
  TimePoint max_send_time;
};

struct RecoveryRequest {
  StreamId stream_id{};
  // Every segment registered for the writer, spares included, listed after registration closed.
  // Tokens are not needed.
  std::vector<pb::SegmentGrant> segments;
  uint64_t committed_sequence = 0;
  Epoch blocklist_epoch{};  // An epoch whose map blocklists the writer.
  // Storage nodes do not validate record headers, so a record may report a write as acknowledged
  // that no replica has. That fails the recovery of a trusted writer with kCorrupt. Any other
  // writer's reports are then ignored, because it must not be able to block its file.
  bool is_writer_trusted = true;
  // An operator has accepted a loss. The result then omits the acknowledged writes that are lost.
  bool should_skip_lost_writes = false;
  pb::SpaceClass tail_space_class = pb::SPACE_CLASS_REPAIR;  // For the copy of the tail.
  // The committed size of a file. If it is set, the appends in the tail may stay where they are.
  std::optional<uint64_t> file_size;
  LastRequest* last_request = nullptr;  // Optional.
};

// Fences a dead writer's segments and returns the longest gap-free run of complete writes after
// committed_sequence. It includes every acknowledged write, and three replicas hold each extent.
// Waits for as long as a segment has no trusted replica.
//
// A tail that may have fewer replicas is copied to segments from `rewrite_allocator`, which are
// granted to this instance. The authority must protect those from collection until the commit, and
// must not list them in `segments` of a later attempt. If the caller discards the data, it passes
// nullptr, and nothing is copied.
//
// One exception applies if there is no space for that copy. A part of an append stays in place if
// it has no other copy, two replicas have it, and the third is down and full, which makes it catch
// up on its return. If the append was acknowledged, that node has it already. Otherwise the loss of
// the two replicas destroys no acknowledged byte, because an append replaces none.
//
// Two runs may return different results: commit one by compare-and-swap before anyone sees it.
// After an error, nothing has changed and the caller may retry.
Task<Result<std::vector<StreamWrite>>> RecoverStream(StorageClient& storage,
                                                     RecoveryRequest request,
                                                     SegmentAllocator* rewrite_allocator);

// Returns the length of a segment that takes no more writes. Waits for a trusted replica.
Task<uint64_t> QuerySegmentLength(StorageClient& storage, SegmentLocation segment);

}  // namespace epochfs
