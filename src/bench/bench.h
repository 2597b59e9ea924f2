#pragma once

#include "bench/bench_options.h"
#include "bench/results/bench_result.h"
#include "runtime/system_runtime.h"

namespace epochfs::bench {

// Runs one benchmark, or one part of it, and removes its files and feed consumers. It fails only if
// it cannot start its clients; later failures are counted in the result. It must not be cancelled.
Task<Result<BenchResult>> RunBench(SystemRuntime& runtime, const BenchOptions& options);

}  // namespace epochfs::bench
