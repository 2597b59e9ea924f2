// Keeps the ReplyTable and the rest of the mount consistent. For the event loop.
#pragma once

#include <string>

#include "fuse/caller/thread_record.h"

namespace epochfs::fuse {

struct MountState;

// Call directly before the reply to a getattr or a lookup, after everything that it records. They
// store a row if a repeated request would get the same reply. They return whether they have.
bool PublishAttributes(MountState& mount, KernelNode node, const pb::Attributes& attributes);
// `node` is 0 for a missing name.
bool PublishEntry(MountState& mount, KernelNode parent, const std::string& name, KernelNode node);
// The same for a missing name, and for all others if the client has the complete directory.
void PublishMissingName(MountState& mount, KernelNode parent, const std::string& name);

// Call at the start of each handler. Brings the record of its thread up to date.
void ApplyTableHits(MountState& mount, pid_t thread_id);
// The same for all threads.
void ApplyAllHits(MountState& mount);
// Call directly before each reply of a handler.
void UpdateTableCaller(MountState& mount, ThreadRecord& thread, const Credentials& caller);
// See RenameBarrier.
void HoldWalks(MountState& mount, KernelNode directory);

}  // namespace epochfs::fuse
