#include "cli/local_commands.h"

#include <thread>

#include "cli/follow.h"
#include "cli/migration_views.h"
#include "cli/move_locally.h"
#include "cli/to_disk.h"
#include "cli/views.h"
#include "control/client/parallel.h"
#include "control/client/vms.h"

namespace caravan {
namespace {

using api::Migration;
using Names = std::vector<std::string>;
using Vms = std::vector<api::Vm>;

template <typename Each>
Report report_list(const std::vector<Each>& all) {
  return {as_json(all), format_list(all)};
}

Result<api::Inspection> inspect(const Program& program, const std::string& host = "") {
  ASSIGN_OR_RETURN(const LocalClient agent, program.connect_to_agent(host));
  return agent.inspect();
}

std::vector<Migration> migrations_in(const api::Inspection& found) {
  std::vector<Migration> all(found.migrations().begin(), found.migrations().end());
  if (found.has_save()) all.push_back(found.save().status());
  return all;
}

Result<Migration> find_migration(const LocalClient& agent, const std::string& id) {
  ASSIGN_OR_RETURN(const api::Inspection found, agent.inspect());
  std::vector<Migration> all = migrations_in(found);
  std::erase_if(all, [&](const Migration& each) { return !each.id().starts_with(id); });
  if (all.size() == 1) return all.front();
  return error(Code::kNotFound, "the agent on {} knows of no one migration '{}'",
               found.host().name(), id);
}

Result<Report> show(const LocalClient& agent, const std::string& id) {
  ASSIGN_OR_RETURN(const Migration status, find_migration(agent, id));
  return Report{as_json(status), format_details(status)};
}

Result<Report> watch(const LocalClient& agent, const std::string& id) {
  Instant certain_at = Clock::now();
  for (catch_interrupts();; std::this_thread::sleep_for(100ms)) {
    ASSIGN_OR_RETURN(const Migration status, find_migration(agent, id));
    if (is_save(status.id())) {
      ASSIGN_OR_RETURN(const api::Save save, follow_save(agent, status.id()));
      return report_save(save, {save.remaining_vms().begin(), save.remaining_vms().end()});
    }
    if (is_final(status) || stopped_waiting || status.state() == Migration::PREPARED ||
        status.waits_for() != Migration::NOTHING)
      return report_outcome(status);
    if (!status.in_doubt() && status.state() != Migration::UNCONFIRMED) certain_at = Clock::now();
    if (Clock::now() - certain_at > kAbortPatience) return report_outcome(status);
  }
}

Result<Report> cancel(const LocalClient& agent, const std::string& id) {
  ASSIGN_OR_RETURN(const Migration status, find_migration(agent, id));
  if (!is_final(status)) RETURN_IF_ERROR(agent.cancel(status.id()));
  // One that was waiting still says so for a moment.
  if (!is_final(status) && !is_save(status.id())) {
    const auto in_time = [limit = Clock::now() + kAbortPatience](auto&) {
      return Clock::now() < limit;
    };
    RETURN_IF_ERROR(agent.follow_drain(status.id(), in_time).status());
  }
  ASSIGN_OR_RETURN(Report report, watch(agent, id));
  const bool undone = (report.exit == Exit::kAborted || report.exit == Exit::kRefused) &&
                      report.json->at("committed_vms").empty();
  if (report.exit != Exit::kUnsettled) report.exit = undone ? Exit::kDone : Exit::kFailed;
  return report;
}

// It is done once every VM is at home.
Result<Report> pause(const LocalClient& agent, const std::string& id) {
  ASSIGN_OR_RETURN(const Migration found, find_migration(agent, id));
  RETURN_IF_ERROR(agent.pause_migration(found.id()).status());
  const auto goes_on = [limit = Clock::now() + kAbortPatience](const Migration& status) {
    return status.waits_for() != Migration::OPERATOR && Clock::now() < limit;
  };
  ASSIGN_OR_RETURN(const api::LocalDrain drain, agent.follow_drain(found.id(), goes_on));
  if (drain.status().waits_for() == Migration::OPERATOR)
    return Report{as_json(drain.status()), "Paused.\n"};
  Report report = report_outcome(drain.status());
  if (report.exit == Exit::kDone) report.exit = Exit::kFailed;  // It was too late.
  return report;
}

Result<Report> go_on(const LocalClient& agent, const std::string& id) {
  ASSIGN_OR_RETURN(const Migration found, find_migration(agent, id));
  ASSIGN_OR_RETURN(const Migration status, agent.resume_migration(found.id()));
  return Report{as_json(status), "Resumed.\n"};
}

// A save has no record in the registry, but its order is among the events.
Result<LocalClient> find_saver(const Program& program, const std::string& id) {
  ASSIGN_OR_RETURN(const Client client, program.connect());
  ASSIGN_OR_RETURN(const auto events,
                   EventReader(client.store(), {.migration = id, .limit = 1}).next());
  if (events.empty() || events.front().hosts().empty())
    return error(Code::kNotFound, "no save is named '{}'; see `caravan events`", id);
  return LocalClient::find(client, events.front().hosts(0));
}

Status check_unfiltered(const CLI::App& listing) {
  const auto given = listing.get_options([](const CLI::Option* each) { return !each->empty(); });
  return given.empty() ? ok() : invalid("{} does not go with --agent", given.front()->get_name());
}

}  // namespace

Result<Report> drain_alone(const Program& program, const DrainFlags& flags) {
  MoveFlags move = flags.move;
  if (!(move.to_disk || move.local) || flags.hosts.size() != 1)
    return invalid("with --agent, name that one host and give --to-disk or --local");
  if (!move.local && (!move.destination.empty() || move.split))
    return invalid("no VM can move without a member, unless you give --local");
  move.source = flags.hosts.front();
  ASSIGN_OR_RETURN(const LocalClient agent, program.connect_to_agent(move.source));
  return move.local ? drain_locally(agent, move) : save_host(agent, move);
}

Result<Report> resume(const Client& client, const ResumeFlags& flags) {
  Result<Vms> before = show_vms(client, flags.names);
  if (absl::IsUnavailable(before.status())) {
    return error(Code::kUnavailable,
                 "{}; to resume saved VMs without a member, give --agent IP:PORT and --force",
                 message_of(before.status()));
  }
  RETURN_IF_ERROR(before.status());
  Names paused;
  std::map<std::string, Names> saved;  // By host.
  for (const api::Vm& vm : *before)
    (vm.has_save() ? saved[vm.host()] : paused).push_back(vm.name());
  Names all = paused;
  const auto resume_on = [&](const auto& each) -> Result<Vms> {
    ASSIGN_OR_RETURN(const LocalClient agent, LocalClient::find(client, each.first));
    return agent.resume(each.second, flags.force);
  };
  for (const Result<Vms>& vms :
       map_in_parallel(std::vector(saved.begin(), saved.end()), resume_on)) {
    RETURN_IF_ERROR(vms.status());
    for (const api::Vm& vm : *vms) all.push_back(vm.name());
  }
  Vms after;
  if (!paused.empty()) {
    ASSIGN_OR_RETURN(after, resume_vms(client, paused));
  }
  if (!saved.empty()) {
    ASSIGN_OR_RETURN(after, show_vms(client, all));
  }
  return report_list(after);
}

Result<Report> resume_alone(const Program& program, const ResumeFlags& flags) {
  ASSIGN_OR_RETURN(const LocalClient agent, program.connect_to_agent());
  ASSIGN_OR_RETURN(const Vms vms, agent.resume(flags.names, flags.force));
  return report_list(vms);
}

Result<Report> set_alone(const Program& program, api::SetMigrationRequest request) {
  ASSIGN_OR_RETURN(const LocalClient agent, program.connect_to_agent());
  ASSIGN_OR_RETURN(const Migration found, find_migration(agent, request.id()));
  request.set_id(found.id());
  ASSIGN_OR_RETURN(const Migration status, agent.set_migration(request));
  return Report{as_json(status), format_details(status)};
}

void add_local_commands(Program& program) {
  const auto command = [&](const char* group, const char* name) -> CLI::App& {
    return *program.root().get_subcommand(group)->get_subcommand(name);
  };
  const auto argument = [](const CLI::App& chosen) {
    return chosen.get_options(&CLI::Option::get_positional).front()->as<std::string>();
  };
  program.with_agent(command("host", "show"), [&, argument](CLI::App& chosen) -> Result<Report> {
    ASSIGN_OR_RETURN(const api::Inspection found, inspect(program, argument(chosen)));
    return Report{as_json(found.host()), format_details(found.host())};
  });
  program.with_agent(
      command("host", "uncordon"), [&, argument](CLI::App& chosen) -> Result<Report> {
        if (chosen.get_options(&CLI::Option::get_positional).front()->count() != 1)
          return invalid("with --agent, name that one host");
        ASSIGN_OR_RETURN(const LocalClient agent, program.connect_to_agent(argument(chosen)));
        RETURN_IF_ERROR(agent.uncordon());
        ASSIGN_OR_RETURN(const api::Inspection found, agent.inspect());
        return Report{as_json(found.host()), format_details(found.host())};
      });
  program.with_agent(command("vm", "list"), [&](CLI::App& chosen) -> Result<Report> {
    RETURN_IF_ERROR(check_unfiltered(chosen));
    ASSIGN_OR_RETURN(const api::Inspection found, inspect(program));
    return report_list(Vms(found.vms().begin(), found.vms().end()));
  });
  program.with_agent(command("migration", "list"), [&](CLI::App& chosen) -> Result<Report> {
    RETURN_IF_ERROR(check_unfiltered(chosen));
    ASSIGN_OR_RETURN(const api::Inspection found, inspect(program));
    std::vector<Migration> all = migrations_in(found);
    for (Migration& each : all) each.clear_timeline();
    return report_list(all);
  });
  for (const auto& [name, action] :
       {std::pair("show", &show), std::pair("watch", &watch), std::pair("cancel", &cancel),
        std::pair("pause", &pause), std::pair("resume", &go_on)}) {
    const auto act = [&, argument, action = action](CLI::App& chosen) -> Result<Report> {
      const std::string id = argument(chosen);
      ASSIGN_OR_RETURN(const LocalClient agent,
                       program.has_agent() ? program.connect_to_agent() : find_saver(program, id));
      return action(agent, id);
    };
    program.with_agent(command("migration", name), act,
                       [argument](CLI::App& chosen) { return is_save(argument(chosen)); });
  }
}

}  // namespace caravan
