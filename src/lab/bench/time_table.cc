#include "lab/bench/time_table.h"

#include <algorithm>

#include "lab/bench/statistics.h"

namespace caravan {

using api::Migration;

void Course::follow(const Migration& status, const Moment& moment) {
  moments_.push_back(moment);
  if (admitted_ == 0s && status.state() != Migration::ADMITTING) admitted_ = moment.at;
  if (vms_.empty()) {
    for (const std::string& name : status.vms()) vms_.push_back({name});
  }
  for (int i = 0; i < std::min<int64_t>(status.guests_size(), std::ssize(vms_)); ++i) {
    vms_[i].private_bytes = status.guests(i).private_bytes();
    vms_[i].steps.resize(std::min<size_t>(status.guests(i).phase(), kSteps), moment.at);
  }
  if (status.state() != Migration::COMMITTED) return;
  for (Vm& vm : vms_) vm.steps.resize(kSteps, moment.at);
}

Duration Course::when_sent(double share) const {
  const double bytes = share * static_cast<double>(moments_.back().sent_bytes);
  const auto sent_by = [](const Moment& moment) { return static_cast<double>(moment.sent_bytes); };
  const auto after = std::ranges::lower_bound(moments_, bytes, {}, sent_by);
  if (after == moments_.begin()) return 0s;
  const Moment& before = *std::prev(after);
  const double part = (bytes - sent_by(before)) / (sent_by(*after) - sent_by(before));
  return before.at + from_seconds(part * to_seconds(after->at - before.at));
}

TimeTable::Spread Course::spread_of(Step step) const {
  std::vector<Duration::rep> times;
  times.reserve(vms_.size());
  for (const Vm& vm : vms_) times.push_back(vm.steps[step].count());
  const auto when = [&](double share) { return Duration(std::llround(quantile(times, share))); };
  return {when(0.5), when(0.9), when(1)};
}

TimeTable::Stay Course::stay_of(const Vm& vm, Duration until) {
  const auto at = [&](Step step) { return std::min(vm.steps[step], until); };
  return {at(kBegun), at(kHandedOver) - at(kBegun), at(kVerified) - at(kHandedOver),
          until - at(kVerified)};
}

TimeTable Course::table() const {
  // Heartbeats and acknowledgements go on after the last page.
  constexpr double kAllPages = 0.999;
  TimeTable table{admitted_,
                  when_sent(0.01),
                  {when_sent(0.5), when_sent(0.9), when_sent(kAllPages)},
                  spread_of(kBegun),
                  spread_of(kHandedOver),
                  spread_of(kVerified),
                  moments_.back().at};
  table.at_most = *std::ranges::lower_bound(moments_, table.verified.most, {}, &Moment::at);
  if (vms_.empty()) return table;

  std::vector<uint64_t> sizes;
  for (const Vm& vm : vms_) {
    const TimeTable::Stay stay = stay_of(vm, table.at_most.at);
    table.mean_stay.waiting += stay.waiting / std::ssize(vms_);
    table.mean_stay.copying += stay.copying / std::ssize(vms_);
    table.mean_stay.handed_over += stay.handed_over / std::ssize(vms_);
    table.mean_stay.verified += stay.verified / std::ssize(vms_);
    sizes.push_back(vm.private_bytes);
  }
  const Vm& last = *std::ranges::max_element(vms_, {}, [](const Vm& vm) {
    return std::tuple(vm.steps[kVerified], vm.steps[kHandedOver], vm.steps[kBegun]);
  });
  table.last_vm = last.name;
  table.last_stay = stay_of(last, last.steps[kVerified]);
  table.last_private_bytes = last.private_bytes;
  table.median_private_bytes = static_cast<uint64_t>(quantile(sizes, 0.5));
  return table;
}

}  // namespace caravan
