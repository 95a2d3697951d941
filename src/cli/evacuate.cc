#include "cli/evacuate.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <map>

#include "control/client/parallel.h"
#include "control/client/vms.h"
#include "control/fleet/placement.h"
#include "control/fleet/site.h"

namespace caravan {
namespace {

using Names = std::vector<std::string>;
using Action = Result<Report> (*)(const Client&, const MoveFlags&);

Result<std::map<std::string, Names>> by_owner(const Client& client, const Names& vms) {
  std::map<std::string, Names> owned;
  for (const std::string& name : vms) {
    ASSIGN_OR_RETURN(const records::Vm vm, client.registry().vm(name));
    owned[vm.host()].push_back(name);
  }
  return owned;
}

// The hosts that compete for the same room are admitted one after another, the fullest first, so
// that each is placed by what the others have taken. Then they copy side by side.
std::vector<Report> move_at_once(const Client& client, const std::vector<MoveFlags>& moves,
                                 Action action) {
  std::vector<std::promise<void>> placed(moves.size());
  std::vector<std::future<void>> follows;
  std::map<const Bookings*, std::future<void>> last;
  for (size_t i = 0; i < moves.size(); ++i)
    follows.push_back(std::exchange(last[moves[i].among.bookings], placed[i].get_future()));
  return map_in_parallel(moves, [&](const MoveFlags& each) {
    const size_t i = &each - moves.data();
    if (follows[i].valid()) follows[i].wait();
    bool told = false;
    MoveFlags flags = each;
    flags.on_placed = [&] {
      if (!std::exchange(told, true)) placed[i].set_value();
    };
    Result<Report> report = action(client, flags);
    flags.on_placed();
    if (report.ok()) return *std::move(report);
    const std::string why = message_of(report.status());
    return Report{Json{{"source", flags.source}, {"error", why}}, why + "\n",
                  exit_for(report.status())};
  });
}

// In the order of the hosts' names. `vms` has each host's own part of `common.vms`.
std::vector<Report> move_from(const Client& client, std::vector<api::Host> hosts,
                              const MoveFlags& common, std::map<std::string, Names> vms,
                              Action action) {
  std::ranges::stable_sort(hosts, std::greater(), &api::Host::frames_used);
  std::set<std::string> sources;
  std::map<std::string, Bookings> bookings;  // By site.
  std::vector<MoveFlags> moves;
  for (const api::Host& host : hosts) {
    sources.insert(host.name());
    MoveFlags& move = moves.emplace_back(common);
    move.source = host.name();
    move.vms = std::move(vms[host.name()]);
    move.shows_progress = false;
    move.among = {&sources, &bookings[common.destination.empty() ? site_of(host) : ""]};
  }
  std::map<std::string, Report> reports;
  // A move that is under way reserves more than it will keep, and shares nothing with the others
  // yet. So those that were refused beside one are offered again once it has ended.
  while (!moves.empty()) {
    std::vector<Report> ended = move_at_once(client, moves, action);
    std::set<const Bookings*> changed;
    for (size_t i = 0; i < moves.size(); ++i) {
      if (!ended[i].json->value("committed_vms", Json()).empty())
        changed.insert(moves[i].among.bookings);
      reports[moves[i].source] = std::move(ended[i]);
    }
    std::erase_if(moves, [&](const MoveFlags& move) {
      return reports[move.source].exit != Exit::kRefused || !changed.contains(move.among.bookings);
    });
  }
  std::vector<Report> sorted;
  for (auto& [host, report] : reports) sorted.push_back(std::move(report));
  return sorted;
}

// As one migration that has fared like the worst of them. A refusal means that nothing has moved.
Report sum_up(const std::vector<Report>& reports, const MoveFlags& flags, const char* list) {
  const Report& worst = *std::ranges::max_element(reports, {}, [](const Report& each) {
    return std::pair(each.exit, each.json->value("state", "") != "committed");
  });
  Report all{Json{{"state", worst.json->value("state", "failed")},
                  {"reason", worst.json->value("reason", worst.json->value("error", ""))},
                  {"vms", Json::array()},
                  {"committed_vms", Json::array()}},
             "", worst.exit};
  Json& json = *all.json;
  bool begun = false;
  for (const Report& each : reports) {
    for (const char* field : {"vms", "committed_vms"}) {
      for (const Json& vm : each.json->value(field, Json::array())) json[field].push_back(vm);
    }
    json[list].push_back(*each.json);
    all.text += fmt::format("{}:\n{}\n", each.json->value("source", ""), each.text);
    begun |=
        each.exit != Exit::kRefused && !flags.dry_run && !each.json->value("vms", Json()).empty();
  }
  if (all.exit == Exit::kRefused && begun) {
    all.exit = flags.detach ? Exit::kUnsettled : Exit::kAborted;
    json["state"] = enum_name(api::Migration::ABORTED);
  }
  return all;
}

}  // namespace

Result<Report> drain_hosts(const Client& client, const DrainFlags& flags) {
  MoveFlags move = flags.move;
  if (flags.hosts.size() == 1) {
    move.source = flags.hosts.front();
    return drain(client, move);
  }
  ASSIGN_OR_RETURN(const auto hosts, pick_hosts(client, flags.hosts, flags.selector));
  const auto is_source = [&](const std::string& name) {
    return std::ranges::count(hosts, name, &api::Host::name) > 0;
  };
  if (is_source(move.destination))
    return invalid("{} is to be emptied too: name another host with --to", move.destination);
  if (!move.destination.empty()) RETURN_IF_ERROR(client.registry().host(move.destination).status());
  ASSIGN_OR_RETURN(const auto staying, by_owner(client, move.vms));
  for (const auto& [host, vms] : staying) {
    if (!is_source(host))
      return invalid("--except names {}, which is on {}, and that is not drained", vms.front(),
                     host);
  }

  const std::vector<Report> reports = move_from(client, hosts, move, staying, drain);
  Report all = sum_up(reports, move, "drains");
  Names empty;
  Names others;
  for (const Report& each : reports)
    (each.json->value("source_empty", false) ? empty : others)
        .push_back(each.json->value("source", ""));
  all.json->update({{"source_empty", others.empty()}, {"emptied", empty}, {"not_emptied", others}});
  if (move.dry_run) return all;
  if (!empty.empty())
    all.text +=
        fmt::format("These are empty, and may be switched off: {}.\n", fmt::join(empty, ", "));
  if (!others.empty())
    all.text += fmt::format("These must not be switched off: {}.\n", fmt::join(others, ", "));
  return all;
}

Result<Report> migrate_vms(const Client& client, const MigrateFlags& flags) {
  MoveFlags move = flags.move;
  if (move.vms.empty() && flags.labels.empty()) return invalid("vms or --label is required");
  ASSIGN_OR_RETURN(auto groups, by_owner(client, move.vms));
  if (groups.size() > 1) {
    const auto &one = *groups.begin(), &other = *groups.rbegin();
    return invalid(
        "{} is on {} and {} is on {}, but a group comes from one host: move each host's VMs "
        "separately",
        one.second.front(), one.first, other.second.front(), other.first);
  }
  if (!flags.labels.empty()) {
    ASSIGN_OR_RETURN(const std::vector<api::Vm> vms, list_vms(client, {.labels = flags.labels}));
    if (vms.empty()) {
      return error(Code::kNotFound, "no VM has {}; see `caravan vm list`",
                   format_labels(flags.labels));
    }
    for (const api::Vm& vm : vms) groups[vm.host()].push_back(vm.name());
    groups.erase(move.destination);
    if (groups.empty()) {
      return invalid("every VM that has {} is on {} already", format_labels(flags.labels),
                     move.destination);
    }
  }
  if (groups.size() == 1) {
    std::tie(move.source, move.vms) = *groups.begin();
    return migrate(client, move);
  }
  Names sources;
  for (const auto& [host, vms] : groups) sources.push_back(host);
  ASSIGN_OR_RETURN(const auto hosts, pick_hosts(client, sources, {}));
  if (!move.destination.empty()) RETURN_IF_ERROR(client.registry().host(move.destination).status());
  return sum_up(move_from(client, hosts, move, groups, migrate), move, "groups");
}

}  // namespace caravan
