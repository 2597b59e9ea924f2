#pragma once

#include <string>

#include "bench/bench_options.h"
#include "bench/bench_result.h"

namespace epochfs::bench {

std::string FormatTextReport(const BenchOptions& options, const BenchResult& result);
std::string FormatJsonReport(const BenchOptions& options, const BenchResult& result);

}  // namespace epochfs::bench
