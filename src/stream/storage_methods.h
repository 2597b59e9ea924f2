// The remote procedures of a storage node, and their limits. A request past a limit fails with
// kInvalidArgument.
//
// Any copy of a record is correct, but its absence means something only if it is known who answers.
// So kAppend, kQuerySegment and kListSegments name a node id and a group version, and succeed only
// in that node's registered instance while the group has that version. Each start of a member
// changes the version, so all its answers at one version come from one process and one disk.
// Otherwise they fail with kVersionMismatch or, before the node has registered, with kUnavailable.
#pragma once

#include "proto/storage.pb.h"
#include "rpc/method.h"

namespace epochfs {

inline constexpr size_t kMaxRecordSize = 1 * kMiB;  // Payload bytes; a record has at least one.
// Up to this size, the latency of an append or a read matters more than its bandwidth.
inline constexpr size_t kMaxSmallTransferSize = 96 * kKiB;
inline constexpr size_t kMaxSegmentRecordCount = 32768;
inline constexpr size_t kMaxReadSize = 4 * kMiB;
inline constexpr size_t kMaxSegmentBatchSize = 4096;  // Segments in one request.

// Succeeds once the record is synced. The node waits until it has the request's and the grant's
// epoch, keeping the order of each segment's appends. It checks, in this order:
//   kNotPermitted     the token is not the sender's, or a client names a class above file data;
//   kCorrupt          the payload does not match its checksum;
//   kBlocklisted      the sender is in the blocklist;
//   kVersionMismatch  the group is at another version, or the node is not its member node_id;
//   kStale            the record is file data, and an accepted loss follows its writer_epoch;
//   (success)         the record is a duplicate; with other content, that is kOffsetMismatch;
//   kNoSpace          the record is file data and its pool is full;
//   kOffsetMismatch   segment_offset is not the segment's length, as after a refused append;
//   kNoSpace          space_class is exhausted on this node.
// kUnavailable means that the epoch or reclaimed space came too late, or that the disk failed.
// A writer must never send two different records for one offset of a segment.
inline constexpr Method<pb::AppendRequest, pb::AppendResponse> kAppend{
    {200, "Append", Role::kServer | Role::kAdmin | Role::kClient}};

// Makes the blocklist and group version checks of kAppend, and stores nothing. Uses only the
// request's grant, epoch and node_id.
inline constexpr Method<pb::AppendRequest, pb::AppendResponse> kCheckWriter{
    {211, "CheckWriter", Role::kServer}};

// Tells a waiting writer whether the node is busy or stalled.
inline constexpr Method<pb::GetQueueProgressRequest, pb::GetQueueProgressResponse>
    kGetQueueProgress{{210, "GetQueueProgress", Role::kServer | Role::kAdmin | Role::kClient}};

// Returns exactly the requested committed range, with verified checksums, or fails with kCorrupt.
// Any node that has the bytes answers, at any epoch, trusted or not. Without them, a trusted member
// fails with kNotFound and any other node with kUntrusted.
// If the request allows it, the response may name a relay instead. A relay that cannot get the
// bytes fails with kUntrusted.
// A client may read only the data pool, and a consumer only the feed pool.
inline constexpr Method<pb::ReadSegmentRequest, pb::ReadSegmentResponse> kReadSegment{
    {201, "ReadSegment", kAnyRole}};

// Returns a segment's length and, optionally, its records. With should_fence, may fail with
// kUntrusted. Fails with kCorrupt if a requested record is damaged.
inline constexpr Method<pb::QuerySegmentRequest, pb::QuerySegmentResponse> kQuerySegment{
    {202, "QuerySegment", Role::kServer | Role::kAdmin}};

// Deletes deregistered segments. Idempotent. A crash or a late append may restore a segment, until
// the node collects it through kFindUnreferencedSegments.
inline constexpr Method<pb::DeleteSegmentsRequest, pb::DeleteSegmentsResponse> kDeleteSegments{
    {203, "DeleteSegments", Role::kServer}};

// Returns one page of the segments that the node holds for a group.
inline constexpr Method<pb::ListSegmentsRequest, pb::ListSegmentsResponse> kListSegments{
    {204, "ListSegments", Role::kServer | Role::kAdmin}};

// Reads whole segments from the disk and verifies their checksums. Schedules the repair of each
// corrupt one.
inline constexpr Method<pb::VerifySegmentsRequest, pb::VerifySegmentsResponse> kVerifySegments{
    {205, "VerifySegments", Role::kServer | Role::kAdmin}};

// Served by a segment's authority (GetAuthority), and called by storage nodes, which delete the
// segments returned. Returns those ids that the authority has issued and that, in its durable
// state, are neither registered nor referenced, and so never will be again.
inline constexpr Method<pb::FindUnreferencedSegmentsRequest, pb::FindUnreferencedSegmentsResponse>
    kFindUnreferencedSegments{{290, "FindUnreferencedSegments", Role::kServer}};

}  // namespace epochfs
