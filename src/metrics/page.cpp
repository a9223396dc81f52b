#include "metrics/page.h"

#include <prometheus/text_serializer.h>

#include <algorithm>

namespace tessera::metrics {

using prometheus::MetricFamily;
using prometheus::MetricType;

prometheus::ClientMetric& Page::add(const std::string& name, const std::string& help, MetricType type,
                                    const Labels& labels) {
  auto family = std::ranges::find(families_, name, &MetricFamily::name);
  if (family == families_.end()) family = families_.insert(family, {name, help, type, {}});
  prometheus::ClientMetric& sample = family->metric.emplace_back();
  for (const auto& [label, value] : labels) sample.label.push_back({label, value});
  return sample;
}

void Page::gauge(const std::string& name, const std::string& help, double value, const Labels& labels) {
  add(name, help, MetricType::Gauge, labels).gauge.value = value;
}

void Page::counter(const std::string& name, const std::string& help, double value, const Labels& labels) {
  add(name, help, MetricType::Counter, labels).counter.value = value;
}

void Page::histogram(const std::string& name, const std::string& help, std::span<const Bucket> buckets,
                     double sum, const Labels& labels) {
  prometheus::ClientMetric::Histogram& sample = add(name, help, MetricType::Histogram, labels).histogram;
  sample.sample_sum = sum;
  for (const Bucket& bucket : buckets) {
    sample.sample_count += bucket.count;
    sample.bucket.push_back({sample.sample_count, bucket.upper_bound});
  }
}

std::string Page::text() const { return prometheus::TextSerializer().Serialize(families_); }

}  // namespace tessera::metrics
