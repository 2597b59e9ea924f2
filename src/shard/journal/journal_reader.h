#pragma once

#include "proto/journal.pb.h"
#include "stream/storage_client.h"

namespace epochfs {

// Reads the first few MiB of [offset, end_offset) of the journal or of a checkpoint file. Fails
// with kUnavailable, normally because the image that named `extents` is outdated.
Task<Result<Bytes>> ReadImageChunk(StorageClient& storage,
                                   const google::protobuf::RepeatedPtrField<pb::Extent>& extents,
                                   uint64_t offset, uint64_t end_offset);

// Returns whether compaction has removed the batch boundary `offset`, so that no replay can start
// there.
bool IsInsideCompactedRange(const google::protobuf::RepeatedPtrField<pb::CompactedRange>& ranges,
                            uint64_t offset);

// Appends to `batches` the next few MiB of the journal, or the batch of a compacted range, and
// returns the offset after them. `offset` is a batch boundary before image.end_offset(). Fails with
// kCorrupt or as ReadImageChunk does, and then appends nothing.
Task<Result<uint64_t>> ReadJournalBatches(StorageClient& storage, const pb::ShardImage& image,
                                          uint64_t offset, std::vector<Bytes>& batches);

}  // namespace epochfs
