#include "cli/views/fleet_views.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "base/json/json.h"
#include "base/units.h"
#include "cli/views/table.h"
#include "control/roll/forecast.h"
#include "control/roll/roll.h"
#include "control/roll/roll_log.h"

namespace caravan {
namespace {

constexpr size_t kMostRows = 20;

// `rows` begin with a heading. Without others there is no table.
std::string format_first(std::vector<Row> rows) {
  const size_t count = rows.size() - 1;
  if (count <= kMostRows) return count == 0 ? "" : format_table(rows) + "\n";
  rows.resize(kMostRows + 1);
  return format_table(rows) + fmt::format("and {} more; -o json gives all\n\n", count - kMostRows);
}

std::string advice_on(const api::Roll& roll) {
  std::string advice;
  for (const api::Roll::Together& together : roll.together()) {
    if (!is_over(roll)) break;
    advice += fmt::format("For want of a spare, these were put with another host's VMs: {}.\n",
                          absl::StrJoin(together.vms(), " "));
  }
  if (roll.state() >= api::Roll::CANCELLED) return advice;
  if (std::ranges::any_of(roll.hosts(), is_stuck)) {
    advice +=
        "Look at each failed, interrupted or skipped host, then run `caravan fleet retry HOST` or\n"
        "`caravan fleet accept HOST`.\n";
  }
  if (roll.state() == api::Roll::CANCELLING) return advice;
  if (roll.state() != api::Roll::RUNNING || !roll.runner_alive())
    advice += fmt::format("To go on, run `caravan fleet resume {}`.\n", roll.id());
  return advice;
}

std::string format_hook_outputs(const api::Roll& roll) {
  constexpr size_t kMostShown = 3;
  std::string text;
  size_t count = 0;
  for (const api::RollHost& host : roll.hosts()) {
    if (host.hook_output().empty() || ++count > kMostShown) continue;
    text += fmt::format("The hook of {} ended with:\n    {}\n\n", host.name(),
                        absl::StrJoin(host.hook_output(), "\n    "));
  }
  if (count <= kMostShown) return text;
  return text + fmt::format("-o json gives {} more.\n\n", count - kMostShown);
}

std::string format_steps(const api::Roll& roll) {
  Row counts;
  for (int number = 0; number < api::RollHost::Step_ARRAYSIZE; ++number) {
    const auto step = static_cast<api::RollHost::Step>(number);
    if (const uint32_t count = count_hosts(roll, step))
      counts.push_back(fmt::format("{} {}", count, enum_name(step)));
  }
  return absl::StrJoin(counts, ", ");
}

std::string format_length(const api::Roll& roll) {
  const int64_t until_ms = roll.ended_unix_ms() != 0 ? roll.ended_unix_ms() : unix_ms();
  return format_duration((until_ms - roll.started_unix_ms()) * 1ms);
}

std::string format_window(const api::Roll& roll) {
  if (roll.opens_unix_ms() == 0) return roll.options().window();
  return fmt::format("{}; closed until {}", roll.options().window(),
                     format_utc(roll.opens_unix_ms()));
}

}  // namespace

std::string format_details(const api::Placement& placement) {
  std::vector<Row> candidates = {{"CANDIDATE", "FITS", "NEEDS", "HAS ALREADY", "FREE", "WHY"}};
  for (const api::Placement::Candidate& host : placement.candidates()) {
    candidates.push_back({host.host(),
                          !host.fits()   ? "no"
                          : host.tight() ? "tightly"
                                         : "yes",
                          format_bytes(host.need_bytes()), format_bytes(host.linked_bytes()),
                          format_bytes(host.free_bytes()), host.reason()});
  }
  std::vector<Row> groups = {{"SPLIT TO", "NEEDS", "VMS"}};
  for (const api::Placement::Group& group : placement.split()) {
    groups.push_back(
        {group.destination(), format_bytes(group.need_bytes()), absl::StrJoin(group.vms(), " ")});
  }
  return format_first(std::move(candidates)) + format_first(std::move(groups));
}

std::string format_details(const api::Roll& roll) {
  std::vector<Row> hosts = {{"HOST", "STEP", "TO", "NOTE"}};
  for (const api::RollHost& host : roll.hosts()) {
    if (!is_under_way(host) && host.reason().empty()) continue;
    hosts.push_back({host.name(), enum_name(host.step()),
                     host.step() == api::RollHost::REFILLING ? "" : host.destination(),
                     host.waits_for().empty() ? host.reason() : host.waits_for()});
  }
  // Those in trouble come first, or many drains would push them off the table.
  std::stable_partition(hosts.begin(), hosts.end(),
                        [](const Row& row) { return !row.back().empty(); });
  std::vector<Row> rows = {{"roll", roll.id()},
                           {"state", enum_name(roll.state())},
                           {"reason", roll.reason()},
                           {"sites", format_sites(roll)},
                           {"started", format_utc(roll.started_unix_ms())},
                           {"started by", roll.started_by()},
                           {"window", format_window(roll)},
                           {"hosts", format_steps(roll)},
                           {"time", format_length(roll)},
                           {"runner", is_over(roll)         ? ""
                                      : roll.runner_alive() ? roll.runner()
                                                            : "none"}};
  std::erase_if(rows, [](const Row& row) { return row[1].empty(); });
  return format_first(std::move(hosts)) + format_hook_outputs(roll) + format_table(rows) +
         advice_on(roll);
}

std::string format_list(const std::vector<api::Roll>& rolls) {
  std::vector<Row> rows = {{"ID", "STATE", "SITES", "STARTED", "BY", "TIME", "HOSTS"}};
  for (const api::Roll& roll : rolls) {
    rows.push_back({roll.id(), enum_name(roll.state()), format_sites(roll),
                    format_utc(roll.started_unix_ms()), roll.started_by(), format_length(roll),
                    format_steps(roll)});
  }
  return format_table(rows);
}

std::string format_sites(const api::Roll& roll) {
  constexpr int kMostNamed = 3;
  if (roll.sites_size() > kMostNamed) return count_of(roll.sites_size(), "site");
  return absl::StrJoin(roll.sites(), ",", [](std::string* text, const std::string& site) {
    *text += site.empty() ? "-" : site;
  });
}

std::string format_question(const api::Roll& roll) {
  const api::RollOptions& options = roll.options();
  return fmt::format(
      "\nDrain {}{}, and run {}?", options.selector().empty() ? "the whole fleet of " : "",
      count_of(roll.hosts_size(), "host"),
      options.exec().empty() ? "no hook" : fmt::format("`{}` for each", options.exec()));
}

std::vector<std::string> format_changes(const api::RollOptions& before,
                                        const api::RollOptions& after) {
  const Json earlier = as_json(before).flatten();
  const Json later = as_json(after).flatten();
  std::vector<std::string> lines;
  for (const auto& [path, value] : later.items()) {
    const Json was = earlier.value(path, Json());
    if (was == value) continue;
    lines.push_back(fmt::format("{} was {}, and is now {}", path.substr(path.rfind('/') + 1),
                                to_line(was), to_line(value)));
  }
  return lines;
}

std::string format_details(const api::RollForecast& forecast) {
  constexpr int kMovesShown = 4;
  std::vector<Row> waves = {{"WAVE", "AFTER", "HOSTS", "MOVES"}};
  for (const api::RollForecast::Wave& wave : forecast.waves()) {
    Row moves;
    for (int i = 0; i < std::min(wave.moves_size(), kMovesShown); ++i) {
      const api::RollForecast::Move& move = wave.moves(i);
      const char* const nowhere = move.to_disk() ? " to its disk" : " (empty)";
      moves.push_back((move.refill() || move.part() ? "part of " : "") + move.host() +
                      (move.destination().empty() ? nowhere : " to " + move.destination()));
    }
    if (wave.moves_size() > kMovesShown) moves.emplace_back("...");
    waves.push_back({std::to_string(waves.size()),
                     format_duration(from_seconds(wave.moves(0).starts_after_s())),
                     std::to_string(wave.moves_size()), absl::StrJoin(moves, ", ")});
  }
  std::vector<Row> rows = {
      {"time", "about " + format_duration(from_seconds(forecast.seconds()))},
      {"spares", fmt::format("{}; {} would keep every allowed drain busy", forecast.spares(),
                             forecast.spares_needed())},
      {"VMs that move", fmt::format("{}, of which {} more than once", forecast.vms_moved(),
                                    forecast.vms_moved_again())},
      {"most on a host", fmt::format("{} now, and {} afterwards", forecast.most_vms_before(),
                                     forecast.most_vms_after())}};
  if (is_futile(forecast)) rows.clear();
  std::set<std::string> tight;
  for (const api::RollForecast::Wave& wave : forecast.waves()) {
    for (const api::RollForecast::Move& move : wave.moves()) {
      if (move.tight()) tight.insert(move.destination());
    }
  }
  if (!tight.empty()) rows.push_back({"a tight fit on", absl::StrJoin(tight, " ")});
  if (!forecast.not_refilled().empty()) {
    rows.push_back(
        {"no empty host could take the VMs of", absl::StrJoin(forecast.not_refilled(), " ")});
  }
  if (!forecast.skipped().empty())
    rows.push_back({"a rule keeps a VM on", absl::StrJoin(forecast.skipped(), " ")});
  std::vector<Row> stranded = {{"NOT SERVICED", "WHY"}};
  for (const std::string& host : forecast.stranded())
    stranded.push_back({host, forecast.why_stranded().at(host)});
  std::string text =
      format_first(std::move(waves)) + format_first(std::move(stranded)) + format_table(rows);
  if (const int left = forecast.stranded_size() + forecast.skipped_size(); left > 0) {
    text += is_futile(forecast)
                ? "It can service no host.\n"
                : fmt::format("It would leave {} unserviced, and exit with code 1.\n",
                              count_of(left, "host"));
  } else if (!forecast.not_refilled().empty()) {
    text += "It would leave two hosts' VMs together, and exit with code 1.\n";
  }
  return text;
}

std::string format_remains(const std::string& source, const Remains& remains) {
  std::string text;
  const auto add = [&](const std::string& what, const std::vector<std::string>& names) {
    if (!names.empty()) text += fmt::format("{}: {}.\n", what, absl::StrJoin(names, ", "));
  };
  add("These were lost before they could move", remains.lost_vms);
  add("These have not moved, since " + source + " lacks them, but another host may have a copy",
      remains.unknown_vms);
  add(source + " still has", remains.vms);
  add("The last copies of these templates are not safe on its disk", remains.templates);
  if (!remains.templates.empty()) {
    text +=
        "See `caravan template list`. If its disk was wiped, give them up with `caravan template "
        "delete NAME --host " +
        source + " --force`.\n";
  }
  add("These migrations may yet bring it VMs", remains.migrations);
  if (remains.empty && !remains.saved_vms.empty()) {
    return text +
           fmt::format("{} may be switched off. Its next agent resumes the {} on its disk.\n",
                       source, count_of(remains.saved_vms.size(), "VM"));
  }
  return text + source +
         (remains.empty ? " is empty, and may be switched off.\n"
                        : " is not empty, and must not be switched off.\n");
}

}  // namespace caravan
