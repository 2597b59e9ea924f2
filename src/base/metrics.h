// Process-wide Prometheus metrics. Thread-safe. Keeps prometheus-cpp out of other headers.
// Define each metric once, at namespace scope in the source file that updates it:
//   const Counter kRequestCount("epochfs_rpc_requests_total", "Requests received.");
// Protocol logic never reads a metric: simulated processes share them.
#pragma once

#include <map>
#include <string>

#include "base/units.h"

namespace prometheus {
class Counter;
class Gauge;
class Histogram;
}  // namespace prometheus

namespace epochfs {

// An optional label. Its values must come from a small set, such as pools or shards.
struct MetricLabel {
  std::string name;
  std::string value;
};

class Counter {
 public:
  Counter(const char* name, const char* help, const MetricLabel& label = {});
  void Increment(double amount = 1) const;

 private:
  prometheus::Counter* counter_;
};

class Gauge {
 public:
  Gauge(const char* name, const char* help, const MetricLabel& label = {});
  void Set(double value) const;
  void Add(double amount) const;

 private:
  prometheus::Gauge* gauge_;
};

// A histogram in seconds, with exponential buckets from 50 us to about a minute.
class LatencyHistogram {
 public:
  LatencyHistogram(const char* name, const char* help, const MetricLabel& label = {});
  void Observe(Duration latency) const;

 private:
  prometheus::Histogram* histogram_;
};

// Returns every metric in the Prometheus text format.
std::string SerializeMetrics();

// Returns every metric by name, summed over its labels. A histogram is NAME_count and NAME_sum.
std::map<std::string, double> GetMetricTotals();

}  // namespace epochfs
