#include "lab/bench/drain_meter.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/json/json.h"
#include "lab/bench/process_stats.h"

namespace caravan {

Result<DrainMeter> DrainMeter::start(const Testbed& testbed) {
  DrainMeter meter(testbed);
  if (const auto& path = testbed.options().timeline; !path.empty()) {
    meter.timeline_.open(path);
    if (!meter.timeline_) return os_error("cannot write {}", path.string());
  }
  ASSIGN_OR_RETURN(meter.first_, meter.take_sample({}));
  meter.last_ = meter.first_;
  return meter;
}

Result<DrainMeter::Sample> DrainMeter::take_sample(const api::Migration& status) const {
  // Loopback has no counters for one link, so there the migration's own must do.
  Sample sample{Clock::now(), {status.wire_bytes(), status.reverse_wire_bytes()}};
  if (testbed_.network() != nullptr) {
    ASSIGN_OR_RETURN(sample.traffic, testbed_.network()->link_traffic());
  }
  for (size_t i = 0; i < sample.agents.size(); ++i) {
    const BenchHost& host = testbed_.hosts()[i];
    ASSIGN_OR_RETURN(sample.agents[i].processor_time, processor_time(host.pid));
    ASSIGN_OR_RETURN(sample.agents[i].kernel_time, kernel_time(host.pid));
    // A thread that has ended keeps its last reading.
    sample.agents[i].queued_times = queued_times(host.pid);
    sample.agents[i].queued_times.insert(last_.agents[i].queued_times.begin(),
                                         last_.agents[i].queued_times.end());
    sample.agents[i].disk_bytes = disk_bytes(host.pid);
    ASSIGN_OR_RETURN(sample.agents[i].anonymous_bytes, anonymous_bytes(host.pid));
    ASSIGN_OR_RETURN(sample.agents[i].store_bytes, host.store_bytes());
  }
  ASSIGN_OR_RETURN(sample.stolen, stolen_time());
  ASSIGN_OR_RETURN(sample.idle, idle_time());
  return sample;
}

Moment DrainMeter::moment_of(const Sample& sample) const {
  const auto total = [](const std::map<pid_t, Duration>& times) {
    Duration sum{};
    for (const auto& [thread, time] : times) sum += time;
    return sum;
  };
  Moment moment{sample.at - first_.at, sample.traffic.sent_bytes - first_.traffic.sent_bytes,
                sample.idle - first_.idle};
  for (size_t i = 0; i < sample.agents.size(); ++i) {
    const AgentSample& now = sample.agents[i];
    const AgentSample& then = first_.agents[i];
    moment.agents[i] = {
        now.processor_time - then.processor_time, now.kernel_time - then.kernel_time,
        total(now.queued_times) - total(then.queued_times), now.disk_bytes - then.disk_bytes};
  }
  return moment;
}

Status DrainMeter::record(const api::Migration& status, Duration longest_wait) {
  ASSIGN_OR_RETURN(last_, take_sample(status));
  for (size_t i = 0; i < peaks_.size(); ++i) {
    AgentUsage& peak = peaks_[i];
    peak.peak_anonymous_bytes =
        std::max(peak.peak_anonymous_bytes, last_.agents[i].anonymous_bytes);
    peak.peak_store_bytes = std::max(peak.peak_store_bytes, last_.agents[i].store_bytes);
  }
  course_.follow(status, moment_of(last_));
  if (timeline_.is_open()) write_row(status, longest_wait);
  return ok();
}

void DrainMeter::write_row(const api::Migration& status, Duration longest_wait) {
  std::vector<std::string> names;
  std::vector<std::string> values;
  const auto add = [&](const std::string& name, const auto& value) {
    names.push_back(name);
    values.push_back(fmt::to_string(value));
  };
  add("seconds", to_seconds(last_.at - first_.at));
  add("state", enum_name(status.state()));
  add("wire_bytes", traffic().sent_bytes);
  add("reverse_wire_bytes", traffic().received_bytes);
  add("remaining_bytes", status.remaining_bytes());
  add("rate_bytes_per_s", status.rate_bytes_per_s());
  add("dirty_bytes_per_s", status.dirty_bytes_per_s());
  add("vms_lent", status.vms_lent());
  add("vms_throttled", status.vms_throttled());
  add("faults", status.faults());
  add("checkpoints", status.checkpoints());
  add("longest_wait_ms", to_milliseconds(longest_wait));
  add("stolen_seconds", to_seconds(last_.stolen - first_.stolen));
  for (size_t i = 0; i < last_.agents.size(); ++i) {
    const std::string& host = testbed_.hosts()[i].name();
    const AgentSample& agent = last_.agents[i];
    add(host + "_processor_seconds",
        to_seconds(agent.processor_time - first_.agents[i].processor_time));
    add(host + "_anonymous_bytes", agent.anonymous_bytes);
    add(host + "_store_bytes", agent.store_bytes);
  }
  if (!std::exchange(has_header_, true)) timeline_ << fmt::format("{}\n", fmt::join(names, ","));
  timeline_ << fmt::format("{}\n", fmt::join(values, ",")) << std::flush;
}

Traffic DrainMeter::traffic() const {
  return {last_.traffic.sent_bytes - first_.traffic.sent_bytes,
          last_.traffic.received_bytes - first_.traffic.received_bytes};
}

AgentUsage DrainMeter::usage_of(size_t host) const {
  AgentUsage usage = peaks_[host];
  usage.processor_time = last_.agents[host].processor_time - first_.agents[host].processor_time;
  usage.cores = to_seconds(usage.processor_time) / to_seconds(last_.at - first_.at);
  return usage;
}

double DrainMeter::stolen_cores() const {
  return to_seconds(last_.stolen - first_.stolen) / to_seconds(last_.at - first_.at);
}

}  // namespace caravan
