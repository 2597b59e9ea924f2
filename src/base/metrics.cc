#include "base/metrics.h"

#include <absl/container/flat_hash_map.h>
#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include "base/variant.h"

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

struct SharedSlot {
  char name[112];
  std::atomic<int64_t> count, sum;
};
auto& GetSlots() {
  static auto* slots = new absl::flat_hash_map<void*, SharedSlot*>(1024);
  return *slots;
}
void AddSlot(void* histogram, const std::string& name) {
  const char* path = std::getenv("EPOCHFS_VARIANT");
  if (path == nullptr) return;
  static auto* slots = static_cast<SharedSlot*>(
      mmap(nullptr, 32768, PROT_READ | PROT_WRITE, MAP_SHARED, open(path, O_RDWR), 4096));
  size_t index = std::hash<std::string>()(name) % 256;
  while (slots[index].name[0] != 0 && slots[index].name != name) index = (index + 1) % 256;
  name.copy(slots[index].name, 111);
  GetSlots()[histogram] = slots + index;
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
  if (label.name != "operation" ||
      std::string_view("create write rename read").contains(label.value))
    AddSlot(histogram_, std::string(name) + "_count\"" + label.value + "\"");
}

void LatencyHistogram::Observe(Duration latency) const {
  histogram_->Observe(ToSeconds(latency));
  if (const auto slot = GetSlots().find(histogram_); slot != GetSlots().end()) {
    ++slot->second->count;
    slot->second->sum += latency.count();
  }
}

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
