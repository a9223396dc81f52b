// One answer to a Prometheus scrape.
#pragma once

#include <prometheus/metric_family.h>

#include <map>
#include <span>
#include <string>
#include <vector>

namespace tessera::metrics {

using Labels = std::map<std::string, std::string>;

// Samples of one name may be added in any order, under different labels. Label values are escaped.
class Page {
 public:
  struct Bucket {
    double upper_bound = 0;
    uint64_t count = 0;  // Of this bucket alone.
  };

  void gauge(const std::string& name, const std::string& help, double value, const Labels& labels = {});
  void counter(const std::string& name, const std::string& help, double value, const Labels& labels = {});
  // The buckets rise, and hold every observation.
  void histogram(const std::string& name, const std::string& help, std::span<const Bucket> buckets,
                 double sum, const Labels& labels = {});

  std::string text() const;

 private:
  prometheus::ClientMetric& add(const std::string& name, const std::string& help, prometheus::MetricType type,
                                const Labels& labels);

  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace tessera::metrics
