// Keeps the ReadTable and the rest of the mount consistent. For the event loop.
#pragma once

#include "fuse/cache/read_table.h"
#include "fuse/names/kernel_node.h"

namespace epochfs::fuse {

struct MountState;

// Call directly before the reply to a direct read, which has `result_size` bytes. Lets the table
// answer the handle's next reads if their handler would only return cached data.
void PublishReads(MountState& mount, KernelNode node, const ReadTable::Read& read,
                  uint64_t result_size);
// Ends that, and reports the handle's hits to the client. Call at the start of each direct read,
// and for a poll or a close.
void RecallReads(MountState& mount, FileHandle handle);

}  // namespace epochfs::fuse
