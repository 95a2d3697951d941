// caravan fleet rebalance.

#include <fmt/format.h>
#include <unistd.h>

#include <ranges>
#include <thread>

#include "base/units.h"
#include "cli/command.h"
#include "cli/flags.h"
#include "cli/follow.h"
#include "cli/migration_flags.h"
#include "cli/move.h"
#include "cli/views/table.h"
#include "control/client/parallel.h"
#include "control/placement/drain.h"
#include "control/placement/site.h"
#include "control/roll/roll.h"
#include "control/roll/roll_store.h"
#include "plan/balance.h"
#include "plan/placement.h"

namespace caravan {
namespace {

using Names = std::vector<std::string>;

// A plan only estimates what its VMs share, so a site is surveyed again after it, up to so often.
constexpr int kMostRounds = 4;
constexpr Duration kPatienceWithMoves = 1min;

struct RebalanceFlags {
  Selector selector;
  api::MigrationOptions options;
  bool dry_run = false;
  bool yes = false;
};

// One site's part of the command. A site that has trouble stops there, and the others go on.
class SiteJob {
 public:
  SiteJob(const Client& client, const RebalanceFlags& flags, std::string site)
      : client_(client), flags_(flags), site_(std::move(site)) {}

  void add(const std::string& host) { names_.push_back(host); }

  void make_plan(const std::map<std::string, std::string>& rolls) {
    if (const auto roll = rolls.find(site_); roll != rolls.end()) {
      return stop(Exit::kRefused, fmt::format("roll {0} has not ended, and counts on the site's "
                                              "spares; see `caravan fleet status {0}`",
                                              roll->second));
    }
    look();
    before_ = layout_.hosts;
  }

  void carry_out() {
    for (int round = 0; round < kMostRounds && !plan_.empty(); ++round) {
      for (const Shift& shift : std::exchange(plan_, {})) {
        if (exit_ == Exit::kDone) move(shift);
      }
      look();
    }
    plan_.clear();
  }

  bool has_plan() const { return !plan_.empty(); }

  // What has been done, and what is planned.
  void add_to(Report& report) const {
    Json& json = *report.json;
    SiteLayout after = layout_;
    std::vector<Json> moves = made_;
    for (const Shift& shift : plan_) {
      play(shift, after);
      moves.push_back(describe(shift));
    }
    std::vector<Row> rows = {{"FROM", "TO", "SIZE", "STATE", "VMS"}};
    for (const Json& move : moves) {
      json["moves"].push_back(move);
      rows.push_back({move["source"], move["destination"],
                      format_bytes(move["bytes"].get<uint64_t>()), move["state"],
                      fmt::to_string(fmt::join(move["vms"].get<Names>(), " "))});
    }
    if (!moves.empty()) report.text += format_table(rows) + "\n";
    add_shares(report, after.hosts, !moves.empty());
    for (const std::string& name : left_out_) json["left_out"].push_back(name);
    if (exit_ == Exit::kDone) return;
    const std::string problem =
        site_.empty() ? problem_ : fmt::format("site {}: {}", site_, problem_);
    json["problems"].push_back(problem);
    json["balanced"] = false;
    report.text += fmt::format("It has stopped short: {}.\n", problem);
    report.exit = std::max(report.exit, exit_);
  }

 private:
  static Json describe(const Shift& shift) {
    return {{"source", shift.from},
            {"destination", shift.to},
            {"vms", shift.vms},
            {"bytes", shift.bytes},
            {"state", "planned"}};
  }

  void add_shares(Report& report, const Fleet& after, bool changes) const {
    const double site_share = share_of(after);
    const auto percent = [](double share) { return fmt::format("{:.1f}%", 100 * share); };
    std::vector<Row> rows = {{"HOST", "BEFORE", "AFTER", "ITS SITE", "NOTE"}};
    bool balanced = true;
    for (const auto& [name, host] : after) {
      const double before = share_of(before_.contains(name) ? before_.at(name) : host);
      const bool within = is_in_balance(host, site_share);
      balanced &= within;
      (*report.json)["hosts"].push_back({{"name", name},
                                         {"site", site_},
                                         {"share_before", before},
                                         {"share_after", share_of(host)},
                                         {"site_share", site_share},
                                         {"balanced", within}});
      rows.push_back({name, percent(before), percent(share_of(host)), percent(site_share),
                      within ? "" : "out of balance"});
    }
    if (changes || !balanced) report.text += format_table(rows) + "\n";
    if (!balanced) (*report.json)["balanced"] = false;
  }

  void stop(Exit exit, const std::string& why) {
    if (exit_ == Exit::kDone) std::tie(exit_, problem_) = std::pair(exit, why);
  }

  Status read_hosts() {
    std::vector<api::Host> hosts;
    for (const Result<HostEntry>& entry :
         map_in_parallel(names_, [&](const auto& name) { return client_.host(name); })) {
      RETURN_IF_ERROR(entry.status());
      hosts.push_back(as_published(*entry));
    }
    layout_ = {};
    left_out_.clear();
    for (const api::Host& host : map_in_parallel(hosts, [&](const api::Host& each) {
           return takes_vms(each) ? ask_agent(client_, each, /*patiently=*/true) : each;
         })) {
      // One with saved VMs looks empty, and needs that room for them.
      if (takes_vms(host) && host.vms_saved() == 0) {
        layout_.hosts[host.name()] = host;
      } else {
        left_out_.push_back(host.name());
      }
    }
    return ok();
  }

  // A VM that is moving counts on two hosts, and the move may be an interrupted rebalance's.
  Status read_hosts_at_rest() {
    const bool waits = !flags_.dry_run && exit_ == Exit::kDone;
    const Instant deadline = Clock::now() + (waits ? kPatienceWithMoves : 0s);
    for (std::string awaited;; std::this_thread::sleep_for(250ms)) {
      RETURN_IF_ERROR(read_hosts());
      const auto hosts = layout_.hosts | std::views::values;
      const auto busy = std::ranges::find_if(hosts, &api::Host::vms_arriving);
      if (busy == hosts.end()) return ok();
      const std::string& name = (*busy).name();
      if (stopped_waiting || Clock::now() >= deadline) {
        return error(Code::kFailedPrecondition,
                     "VMs are on their way to {0}; see `caravan migration list --host {0}`, and "
                     "try again when they have arrived",
                     name);
      }
      if (std::exchange(awaited, name) != name)
        tell(fmt::format("Waiting for the VMs that are on their way to {}.\n", name));
    }
  }

  Status plan() {
    RETURN_IF_ERROR(read_hosts_at_rest());
    const double site_share = share_of(layout_.hosts);
    Names names;
    bool balanced = true;
    for (const auto& [name, host] : layout_.hosts) {
      names.push_back(name);
      balanced &= is_in_balance(host, site_share);
    }
    if (balanced || exit_ != Exit::kDone) return ok();
    layout_.surveys = survey_hosts(client_, layout_.hosts, names);
    for (const auto& [name, host] : layout_.hosts) {
      if (!takes_vms(host)) return error(Code::kUnavailable, "{} has stopped answering", name);
    }
    for (const std::string& name : names) {
      ASSIGN_OR_RETURN(const RuleMap there, read_rule_map(client_, name));
      layout_.rules.add(name, there.on(name));
    }
    plan_ = plan_balance(layout_);
    return ok();
  }

  void look() {
    if (const Status planned = plan(); !planned.ok()) stop(Exit::kFailed, message_of(planned));
  }

  void move(const Shift& shift) {
    const Result<Report> report = [&]() -> Result<Report> {
      api::StartMigrationRequest request;
      request.set_destination(shift.to);
      request.mutable_vms()->Assign(shift.vms.begin(), shift.vms.end());
      *request.mutable_options() = flags_.options;
      ASSIGN_OR_RETURN(const api::Migration started,
                       start_migration(client_, shift.from, request, /*ignore_rules=*/false,
                                       given_up_for(flags_.options)));
      announce(started);
      return report_outcome(await_end(client_, started, {time_limit_for(flags_.options)},
                                      [](const api::Migration&) { return !stopped_waiting; }));
    }();
    if (!report.ok()) {
      return stop(exit_for(report.status()) == Exit::kUnsettled ? Exit::kUnsettled : Exit::kFailed,
                  message_of(report.status()));
    }
    Json& made = made_.emplace_back(describe(shift));
    for (const char* field : {"id", "state", "committed_vms", "wire_bytes"})
      made[field] = report->json->value(field, Json());
    if (report->exit == Exit::kDone) return;
    tell(report->text);
    stop(report->exit,
         fmt::format("migration {0} is {1}; see `caravan migration show {0}`",
                     made["id"].get<std::string>(), made["state"].get<std::string>()));
  }

  const Client& client_;
  const RebalanceFlags& flags_;
  const std::string site_;
  Names names_;
  Names left_out_;
  Fleet before_;
  SiteLayout layout_;  // As it was last seen.
  std::vector<Shift> plan_;
  std::vector<Json> made_;
  Exit exit_ = Exit::kDone;
  std::string problem_;
};

Report report_on(const std::vector<SiteJob*>& jobs) {
  Report report{Json{{"balanced", true}}};
  Json& json = *report.json;
  for (const char* list : {"moves", "hosts", "left_out", "problems"}) json[list] = Json::array();
  for (const SiteJob* const job : jobs) job->add_to(report);
  uint64_t bytes = 0;
  size_t vms = 0;
  bool moved = false;
  for (const Json& move : json["moves"]) {
    const bool planned = move["state"] == "planned";
    vms += move[planned ? "vms" : "committed_vms"].size();
    moved |= !planned && !move["committed_vms"].empty();
    if (planned || move["state"] == "committed") bytes += move["bytes"].get<uint64_t>();
  }
  json.update({{"vms_moved", vms}, {"bytes", bytes}});
  if (moved && report.exit == Exit::kRefused) report.exit = Exit::kAborted;
  if (!json["left_out"].empty()) {
    report.text += fmt::format(
        "These are left out, as cordoned, unreachable, of another release or with saved VMs: {}.\n",
        fmt::join(json["left_out"].get<Names>(), ", "));
  }
  report.text += vms == 0
                     ? "Nothing moves.\n"
                     : fmt::format("{} {}, of about {}.\n", moved ? "Moved" : "This would move",
                                   count_of(vms, "VM"), format_bytes(bytes));
  if (report.exit == Exit::kDone) {
    report.text +=
        json["balanced"] == true
            ? "That leaves each host within five points of its site.\n"
            : "No further move of whole VMs helps, within the rules and the hosts' room.\n";
  }
  return report;
}

Result<Report> rebalance(const Client& client, const RebalanceFlags& flags) {
  ASSIGN_OR_RETURN(const Fleet fleet, read_fleet(client));
  const Neighbourhoods neighbourhoods(fleet | std::views::values);
  std::map<Neighbourhoods::Key, SiteJob> by_site;
  for (const auto& [name, host] : fleet) {
    if (!matches(host, flags.selector)) continue;
    by_site.try_emplace(neighbourhoods.of(host), client, flags, site_of(host))
        .first->second.add(name);
  }
  if (by_site.empty())
    return error(Code::kNotFound, "no host matches the selector; see `caravan host list`");
  std::vector<SiteJob*> jobs;
  for (auto& [site, job] : by_site) jobs.push_back(&job);
  const auto at_each_site = [&](const auto& work) {
    map_in_parallel(jobs, [&](SiteJob* job) { return work(*job), job; });
  };

  ASSIGN_OR_RETURN(const Rolls heads, read_roll_heads(client.store()));
  std::map<std::string, std::string> rolls;
  for (const api::Roll& head : heads | std::views::filter(is_open)) {
    for (const std::string& site : head.sites()) rolls[site] = head.id();
  }
  at_each_site([&](SiteJob& job) { job.make_plan(rolls); });
  if (flags.dry_run || std::ranges::none_of(jobs, &SiteJob::has_plan)) return report_on(jobs);
  if (!flags.yes && ::isatty(STDIN_FILENO) != 0) {
    tell(report_on(jobs).text);
    if (!agrees_to("\nMove them?")) return error(Code::kCancelled, "nothing was done");
  }
  catch_interrupts();
  at_each_site([](SiteJob& job) { job.carry_out(); });
  return report_on(jobs);
}

}  // namespace

void add_rebalance(Program& program, CLI::App& group) {
  CLI::App& command =
      add_command(group, "rebalance", "Move VMs until each host is about as full as its site",
                  "caravan fleet rebalance --dry-run\n"
                  "caravan fleet rebalance --selector site=oslo --bandwidth 500mbit");
  RebalanceFlags& flags = program.on<RebalanceFlags>(command, rebalance);
  add_labels(command, "--selector", flags.selector, "Only among the hosts with this label");
  // This shows the moves; the gain was not measured. It is off because it moves nothing. Turn it on
  // to see what a rebalance would cost. See journal/rebalance.md, which covers --yes too.
  command.add_flag("--dry-run", flags.dry_run, "Show the moves, and make none");
  // This saves one question. It is off because VMs may move at every site. Turn it on when you have
  // seen the plan.
  command.add_flag("-y,--yes", flags.yes, "On a terminal, do not show the moves and ask first");
  add_migration_flags(command, flags.options);
}

}  // namespace caravan
