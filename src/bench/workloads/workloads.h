// Each workload runs in the DirectoryTree, verifies every byte on another client than its writer,
// deletes its files, and leaves its figures and failures in `context.result`.
#pragma once

#include "bench/run_context.h"

namespace epochfs::bench {

// The nightly pipeline burst: see docs/benchmark.md.
Task<> RunMainJob(RunContext& context);

// Workload::kSmallFiles and Workload::kSequentialFiles: a write phase, then a read phase.
Task<> RunPhasedWorkload(RunContext& context);

}  // namespace epochfs::bench
