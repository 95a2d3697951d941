#pragma once

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <string>
#include <vector>

namespace caravan {

// The samples of one scrape. Every figure is kept elsewhere already, so nothing here has a memory.
class Scrape {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;
  static constexpr const char* kContentType = "text/plain; version=0.0.4; charset=utf-8";

  void gauge(const std::string& name, const std::string& help, double value, Labels labels = {}) {
    sample(name, help, prometheus::MetricType::Gauge, std::move(labels)).gauge.value = value;
  }
  void counter(const std::string& name, const std::string& help, double value, Labels labels = {}) {
    sample(name, help, prometheus::MetricType::Counter, std::move(labels)).counter.value = value;
  }
  prometheus::ClientMetric::Histogram& histogram(const std::string& name, const std::string& help) {
    return sample(name, help, prometheus::MetricType::Histogram, {}).histogram;
  }

  std::string text() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  prometheus::ClientMetric& sample(const std::string& name, const std::string& help,
                                   prometheus::MetricType type, Labels labels) {
    prometheus::MetricFamily wanted{"caravan_" + name, help, type};
    auto family = std::ranges::find(families_, wanted.name, &prometheus::MetricFamily::name);
    if (family == families_.end()) family = families_.insert(family, std::move(wanted));
    return family->metric.emplace_back(prometheus::ClientMetric{.label = std::move(labels)});
  }

  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace caravan
