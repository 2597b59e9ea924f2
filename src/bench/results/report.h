#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "bench/bench_options.h"
#include "bench/results/bench_result.h"

namespace epochfs::bench {

// Returns p50_ms, p99_ms, p999_ms and max_ms.
nlohmann::ordered_json DescribeLatency(const Histogram& histogram);

std::string FormatTextReport(const BenchOptions& options, const BenchResult& result);
std::string FormatJsonReport(const BenchOptions& options, const BenchResult& result);

}  // namespace epochfs::bench
