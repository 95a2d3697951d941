#include "migration/cause.h"

#include <algorithm>
#include <map>

#include "base/ids.h"
#include "base/units.h"

namespace caravan {
namespace {

using api::Migration;
using Parts = std::map<std::string, double>;  // Seconds, by what they went on.

// Empty for a phase in which pages are sent.
std::string subject_of(const Migration::Timeline::Total& phase) {
  switch (phase.waits_for()) {
    case Migration::LINK:
      return "a cut of the link";
    case Migration::ETCD:
      return "waiting for etcd";
    case Migration::OPERATOR:
      return "a pause";
    default:
      break;
  }
  switch (phase.state()) {
    case Migration::COPYING:
    case Migration::LENT:
      return "";
    case Migration::ADMITTING:
      return "the survey of the VMs' memory and their admission";
    case Migration::AUDITING:
      return "the audit";
    default:
      return "the commit and the release of the old copies";
  }
}

// Pages that are sent again take their share of the time, whatever bounds the rate.
void divide_sending(const Migration& status, double seconds, Parts& parts) {
  const auto again = static_cast<double>(status.pages_dirtied() * kPageBytes);
  const auto once = static_cast<double>(status.footprint_bytes());
  const double first = again == 0 ? 1 : once / (once + again);
  const double link = std::min(status.link_busy_seconds(), seconds);
  const double destination = std::min(status.destination_busy_seconds(), seconds - link);
  const auto limit = static_cast<double>(status.bandwidth_bits_per_s());
  const bool at_limit =
      limit > 0 && static_cast<double>(status.wire_bytes()) * 8 > limit * link / 2;
  parts["pages that the VMs wrote meanwhile"] = (1 - first) * seconds;
  parts[at_limit ? "the limit of " + format_bits_per_s(limit) : "the link"] = first * link;
  parts["the processors of " + status.destination()] = first * destination;
  parts["the processors of " + status.source() + ", or round trips"] =
      first * (seconds - link - destination);
}

}  // namespace

std::string cause_of_length(const Migration& status) {
  constexpr double kNotableShare = 0.2;
  const double length = static_cast<double>(status.timeline().length_ms()) / 1e3;
  if (length < 1) return "";
  Parts parts;
  for (const Migration::Timeline::Total& total : status.timeline().totals())
    parts[subject_of(total)] += static_cast<double>(total.length_ms()) / 1e3;
  if (const auto sending = parts.extract("")) divide_sending(status, sending.mapped(), parts);

  std::vector<std::pair<std::string, double>> ranked(parts.begin(), parts.end());
  std::ranges::stable_sort(ranked, std::greater(), [](const auto& part) { return part.second; });
  std::string sentence = "Of its time";
  for (size_t i = 0; i < std::min<size_t>(ranked.size(), 2); ++i) {
    const double share = ranked[i].second / length;
    if (i > 0 && share < kNotableShare) break;
    sentence +=
        fmt::format(", {}{:.0f}% went on {}", i > 0 ? "and " : "", 100 * share, ranked[i].first);
  }
  return sentence + ".";
}

}  // namespace caravan
