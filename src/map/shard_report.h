#pragma once

#include <cstdint>

namespace epochfs {

// The ShardReport.journal_stall_ms of a writer whose takeover would discard batches that the
// replica of the shard's standby has. The shard then fails over to the standby immediately.
inline constexpr uint32_t kStandbyRequiredStallMs = UINT32_MAX;

}  // namespace epochfs
