#include "migration/timeline.h"

#include <algorithm>
#include <cmath>

#include "migration/cause.h"
#include "migration/transfer/message.h"

namespace caravan {
namespace {

using api::Migration;

uint64_t in_ms(Duration time) {
  return std::chrono::round<std::chrono::milliseconds>(time).count();
}

// What follows a semicolon is advice or a countdown, which is of no use afterwards. Every commit is
// unconfirmed for a moment, and always for the same reason.
std::string lasting_reason(const Migration& status) {
  if (status.state() == Migration::UNCONFIRMED) return "";
  const std::string reason = tidy_text(status.reason().substr(0, status.reason().find("; ")));
  if (reason.size() <= Timeline::kMostReasonBytes) return reason;
  return reason.substr(0, Timeline::kMostReasonBytes - 3) + "...";
}

}  // namespace

void Timeline::Span::absorb(const Span& next) {
  end = next.end;
  recalls += next.recalls;
  for (const auto& [each, time] : next.times) times[each] += time;
  const Phase longest =
      std::ranges::max_element(times, {}, [](const auto& each) { return each.second; })->first;
  if (std::exchange(phase, longest) != longest) reason = longest == next.phase ? next.reason : "";
}

void Timeline::follow(const Migration& status) {
  Counts counts = {status.wire_bytes(), status.reverse_wire_bytes(), status.pages_dirtied(),
                   status.recalls()};
  for (size_t i = 0; i < kCounters; ++i) counts[i] = std::max(counts[i], counts_[i]);
  if (const Duration now = from_seconds(status.seconds()); now > length_) {
    extend_spans(now);
    extend_steps(now, counts);
    length_ = now;
  }
  phase_ = {status.state(), status.waits_for()};
  reason_ = lasting_reason(status);
  if (spans_.empty()) return;
  spans_.back().recalls += counts[kRecalls] - counts_[kRecalls];
  counts_ = counts;
}

void Timeline::extend_spans(Duration until) {
  auto total = std::ranges::find(totals_, phase_, &Total::phase);
  if (total == totals_.end()) total = totals_.insert(total, {phase_});
  const bool entered = spans_.empty() || spans_.back().phase != phase_;
  if (entered) ++total->times;
  total->length += until - length_;

  if (entered || spans_.back().reason.empty() != reason_.empty())
    spans_.push_back({phase_, reason_, length_});
  spans_.back().end = until;
  spans_.back().times[phase_] += until - length_;
  if (spans_.size() > kMostSpans) merge_two_spans();
}

// Those by which the least time comes to be shown under another phase's name.
void Timeline::merge_two_spans() {
  std::pair<Duration, ptrdiff_t> best(Duration::max(), 0);
  for (ptrdiff_t i = 0; i + 2 < std::ssize(spans_); ++i) {
    Span both = spans_[i];
    both.absorb(spans_[i + 1]);
    const Duration before = spans_[i].in_other_phases() + spans_[i + 1].in_other_phases();
    best = std::min(best, {both.in_other_phases() - before, i});
  }
  spans_[best.second].absorb(spans_[best.second + 1]);
  spans_.erase(spans_.begin() + best.second + 1);
}

void Timeline::extend_steps(Duration until, const Counts& counts) {
  for (Duration end; (end = step_ * (std::ssize(steps_) + 1)) < until;) {
    const double part = to_seconds(end - length_) / to_seconds(until - length_);
    Counts& then = steps_.emplace_back(counts_);
    for (size_t i = 0; i < kCounters; ++i)
      then[i] += std::llround(part * static_cast<double>(counts[i] - counts_[i]));
    if (steps_.size() < kMostSteps) continue;
    for (size_t i = 0; i < kMostSteps / 2; ++i) steps_[i] = steps_[2 * i + 1];
    steps_.resize(kMostSteps / 2);
    step_ *= 2;
  }
}

void Timeline::describe(Migration& status) const {
  if (spans_.empty()) return;
  Migration::Timeline& timeline = *status.mutable_timeline() = {};
  const auto name = [](auto* part, Phase phase) -> auto& {
    part->set_state(phase.first);
    part->set_waits_for(phase.second);
    return *part;
  };
  for (const Span& span : spans_) {
    auto& shown = name(timeline.add_spans(), span.phase);
    shown.set_start_ms(in_ms(span.start));
    shown.set_length_ms(in_ms(span.end) - in_ms(span.start));
    shown.set_reason(span.reason);
    shown.set_recalls(span.recalls);
    shown.set_other_ms(in_ms(span.in_other_phases()));
  }
  for (const Total& total : totals_) {
    auto& shown = name(timeline.add_totals(), total.phase);
    shown.set_length_ms(in_ms(total.length));
    shown.set_times(total.times);
  }
  timeline.set_length_ms(in_ms(length_));
  timeline.set_step_ms(in_ms(step_));
  // A moment gives no rate, so the last step takes in a rest of less than half a step.
  const bool rest_is_brief = !steps_.empty() && length_ - step_ * std::ssize(steps_) < step_ / 2;
  Counts before{};
  const auto add_step = [&](const Counts& after) {
    timeline.add_wire_bytes(after[kSent] - before[kSent]);
    timeline.add_reverse_wire_bytes(after[kReturned] - before[kReturned]);
    timeline.add_pages_dirtied(after[kDirtied] - before[kDirtied]);
    timeline.add_recalls(after[kRecalls] - before[kRecalls]);
    before = after;
  };
  std::for_each(steps_.begin(), steps_.end() - (rest_is_brief ? 1 : 0), add_step);
  add_step(counts_);
  timeline.set_cause(cause_of_length(status));
}

}  // namespace caravan
