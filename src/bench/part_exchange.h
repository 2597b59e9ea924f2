// Coordinates the parts of one run through small files in the file system under test, so that hosts
// need neither synchronized clocks nor another channel. With a single part, it makes no call.
#pragma once

#include "bench/run_context.h"

namespace epochfs::bench {

// For part 0: waits until every other part is ready, then releases them with `context.seed`.
Task<Status> StartOtherParts(RunContext& context);
// For part 0: waits for the other parts' results and merges them into `context.result`.
Task<Status> CollectOtherParts(RunContext& context);

// For the other parts: waits for part 0 and adopts its seed.
Task<Status> JoinFirstPart(RunContext& context);
// For the other parts: passes `context.result` to part 0.
Task<Status> ReportToFirstPart(RunContext& context);

}  // namespace epochfs::bench
