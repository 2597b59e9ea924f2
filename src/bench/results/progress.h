#pragma once

#include "bench/run_context.h"

namespace epochfs::bench {

// Prints the current step and its rate on standard error, until it is cancelled. A job cannot be
// cancelled, so if nothing completes for five minutes, it ends the process with a failure.
Task<> ReportProgress(RunContext& context);

// Sets `context.is_stop_requested` at the first SIGINT or SIGTERM and ends the process at the
// second.
Task<> HandleTerminationSignals(RunContext& context);

}  // namespace epochfs::bench
