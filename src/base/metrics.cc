#include "base/metrics.h"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

namespace epochfs {
namespace {

// The registry is never destroyed, because other threads may update metrics during exit.
prometheus::Registry& GetRegistry() {
  static auto* const kRegistry = new prometheus::Registry;
  return *kRegistry;
}

template <typename Builder, typename... Arguments>
auto* AddMetric(Builder builder, const char* name, const char* help, const MetricLabel& label,
                const Arguments&... arguments) {
  prometheus::Labels labels;
  if (!label.name.empty()) labels.emplace(label.name, label.value);
  return &builder.Name(name).Help(help).Register(GetRegistry()).Add(labels, arguments...);
}

prometheus::Histogram::BucketBoundaries MakeLatencyBuckets() {
  prometheus::Histogram::BucketBoundaries boundaries;
  for (Duration boundary = 50us; boundary < 1min; boundary *= 2) {
    boundaries.push_back(ToSeconds(boundary));
  }
  return boundaries;
}

}  // namespace

Counter::Counter(const char* name, const char* help, const MetricLabel& label)
    : counter_(AddMetric(prometheus::BuildCounter(), name, help, label)) {}

void Counter::Increment(double amount) const { counter_->Increment(amount); }

Gauge::Gauge(const char* name, const char* help, const MetricLabel& label)
    : gauge_(AddMetric(prometheus::BuildGauge(), name, help, label)) {}

void Gauge::Set(double value) const { gauge_->Set(value); }

void Gauge::Add(double amount) const {
  if (amount >= 0) {
    gauge_->Increment(amount);
  } else {
    gauge_->Decrement(-amount);
  }
}

LatencyHistogram::LatencyHistogram(const char* name, const char* help, const MetricLabel& label)
    : histogram_(AddMetric(prometheus::BuildHistogram(), name, help, label, MakeLatencyBuckets())) {
}

void LatencyHistogram::Observe(Duration latency) const { histogram_->Observe(ToSeconds(latency)); }

std::map<std::string, double> GetMetricTotals() {
  std::map<std::string, double> totals;
  for (const prometheus::MetricFamily& family : GetRegistry().Collect()) {
    for (const prometheus::ClientMetric& metric : family.metric) {
      if (family.type == prometheus::MetricType::Histogram) {
        totals[family.name + "_count"] += static_cast<double>(metric.histogram.sample_count);
        totals[family.name + "_sum"] += metric.histogram.sample_sum;
      } else {
        totals[family.name] += metric.counter.value + metric.gauge.value;
      }
    }
  }
  return totals;
}

std::string SerializeMetrics() {
  return prometheus::TextSerializer().Serialize(GetRegistry().Collect());
}

}  // namespace epochfs
