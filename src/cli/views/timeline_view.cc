#include "cli/views/timeline_view.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <cmath>

#include "base/ids.h"
#include "base/json/json.h"
#include "base/units.h"
#include "cli/views/table.h"

namespace caravan {
namespace {

using api::Migration;
using Timeline = Migration::Timeline;

constexpr size_t kCells = 32;

double seconds_in(uint64_t ms) { return static_cast<double>(ms) / 1e3; }

// A record is a host's word, and may hold any number.
std::string format_ms(uint64_t ms) {
  return format_duration(std::min<uint64_t>(ms, Duration::max() / 1ms) * 1ms);
}

std::string name_of(const auto& phase) {
  if (phase.state() != Migration::SUSPENDED) return enum_name(phase.state());
  return phase.waits_for() == Migration::OPERATOR ? "paused" : "no " + enum_name(phase.waits_for());
}

Row row_of(const Timeline::Span& span, double cell_s) {
  const auto cell_at = [&](uint64_t ms) {
    return static_cast<size_t>(std::min<double>(std::round(seconds_in(ms) / cell_s), kCells));
  };
  const size_t first = std::min(cell_at(span.start_ms()), kCells - 1);
  const size_t end = std::max(cell_at(span.start_ms() + span.length_ms()), first + 1);
  Row notes;
  if (!span.reason().empty()) notes.push_back(span.reason());
  if (span.recalls() > 0) notes.push_back(count_of(span.recalls(), "recall"));
  if (span.other_ms() > 0) notes.push_back(format_ms(span.other_ms()) + " in other phases");
  return {format_ms(span.start_ms()), name_of(span), format_ms(span.length_ms()),
          std::string(kCells, '.').replace(first, end - first, end - first, '#'),
          absl::StrJoin(notes, "; ")};
}

// Each cell has a digit: its rate in ninths of the highest.
Row row_of(const char* name, const google::protobuf::RepeatedField<uint64_t>& amounts,
           double unit_bytes, double step_s, double cell_s) {
  std::array<double, kCells> rates{};
  for (int step = 0; step < amounts.size(); ++step) {
    const double start = step * step_s;
    const double end = step + 1 == amounts.size() ? kCells * cell_s : start + step_s;
    for (size_t cell = 0; cell < kCells; ++cell) {
      const double left = static_cast<double>(cell) * cell_s;
      const double overlap = std::min(end, left + cell_s) - std::max(start, left);
      if (overlap > cell_s / 1e6)
        rates[cell] += static_cast<double>(amounts[step]) / (end - start) * overlap / cell_s;
    }
  }
  const double most = std::ranges::max(rates);
  if (most == 0) return {};
  std::string digits;
  for (const double rate : rates)
    digits += rate == 0 ? "." : std::to_string(std::lround(9 * rate / most));
  return {"", name, "", digits, "9 is " + format_bits_per_s(8 * unit_bytes * most)};
}

std::string totals_of(const Timeline& timeline) {
  Row parts;
  for (const Timeline::Total& total : timeline.totals()) {
    parts.push_back(fmt::format("{} {}", name_of(total), format_ms(total.length_ms())));
    if (total.times() > 1) parts.back() += fmt::format(" ({} times)", total.times());
  }
  return fmt::format("In all: {}.\n", absl::StrJoin(parts, ", "));
}

}  // namespace

std::string format_timeline(const Timeline& timeline) {
  if (timeline.length_ms() == 0) return "";
  const double cell_s = seconds_in(timeline.length_ms()) / kCells;
  const double step_s = seconds_in(timeline.step_ms());
  std::vector<Row> rows = {{"AT", "PHASE", "FOR", "TIMELINE", ""}};
  for (const Timeline::Span& span : timeline.spans()) rows.push_back(row_of(span, cell_s));
  rows.push_back(row_of("sent", timeline.wire_bytes(), 1, step_s, cell_s));
  rows.push_back(row_of("came back", timeline.reverse_wire_bytes(), 1, step_s, cell_s));
  rows.push_back(row_of("dirtied", timeline.pages_dirtied(), kPageBytes, step_s, cell_s));
  std::erase(rows, Row());
  const bool repeats = timeline.spans_size() > timeline.totals_size();
  return "\n" + format_table(rows) + (repeats ? totals_of(timeline) : "") +
         (timeline.cause().empty() ? "" : timeline.cause() + "\n");
}

}  // namespace caravan
