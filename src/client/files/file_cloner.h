#pragma once

#include "client/client_instance.h"

namespace epochfs {

// These return the extents of the longest prefix of a range that fits into one request.
Task<Result<MappedRange>> MapCloneSource(FileReader::RangeMapper map_range, uint64_t offset,
                                         uint64_t length);
Task<Result<MappedRange>> MapLiveCloneSource(ClientInstance& instance,
                                             std::shared_ptr<OpenFile> file, uint64_t offset,
                                             uint64_t length);

// See Client::CloneRange. `range` is the source's, from `source_offset` on. Only the end of the
// instance may cancel the task.
Task<Result<uint64_t>> CloneMappedRange(ClientInstance& instance, std::shared_ptr<OpenFile> target,
                                        Credentials writer, uint64_t target_offset,
                                        MappedRange range, uint64_t source_offset);

}  // namespace epochfs
