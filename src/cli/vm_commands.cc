// caravan vm.

#include <absl/strings/str_join.h>
#include <unistd.h>

#include <cstdio>

#include "base/check.h"
#include "base/units.h"
#include "cli/command.h"
#include "cli/disk_commands.h"
#include "cli/flags.h"
#include "cli/ignorance.h"
#include "cli/views/json_list.h"
#include "cli/views/table.h"
#include "cli/views/views.h"
#include "control/client/apply.h"
#include "control/client/namesakes.h"
#include "control/client/vms.h"
#include "control/placement/rule_store.h"
#include "hypervisor/simulated/scenario/layout.h"

namespace caravan {
namespace {

using Names = std::vector<std::string>;

struct NewVmFlags {
  GuestSet set{.count = 1};
  std::string host;
  bool paused = false;
  std::string init;
  bool seeded = false;
  Labels labels;
  std::vector<const WorkloadKey*> given;
};

struct DeleteFlags {
  Names names;
  std::string host;
  bool force = false;
};

struct QuarantineFlags {
  std::string name;
  std::string host;
  bool force = false;
  bool ignore_rules = false;
};

Result<Report> report_list(const Result<std::vector<api::Vm>>& vms) {
  RETURN_IF_ERROR(vms.status());
  return Report{as_json(*vms), format_list(*vms)};
}

Result<Report> report_one(const Result<std::vector<api::Vm>>& vms) {
  RETURN_IF_ERROR(vms.status());
  return Report{as_json(vms->at(0)), format_details(vms->at(0))};
}

// Another command may have brought a VM here, or taken this one away, if the turn was lost.
Result<std::string> obstacle_after_all(const Client& client, Clearance& clearance,
                                       const Bindings& bound, const NewVmFlags& flags) {
  ASSIGN_OR_RETURN(const bool stands, clearance.stands());
  if (stands) return "";
  clearance = {};
  ASSIGN_OR_RETURN(clearance, ask_clearance(client, bound, flags.host));
  ASSIGN_OR_RETURN(const std::vector<api::Vm> vms, show_vms(client, {flags.set.workload.name}));
  if (vms.front().host() == flags.host && vms.front().migration().empty())
    return clearance.obstacle;
  return "it was moved before it had its labels";
}

// A VM that rules bind does not run until they are known to be kept, so that it can be undone.
Result<std::vector<api::Vm>> create_labelled(const Client& client, const AgentClient& agent,
                                             api::CreateVmsRequest request,
                                             const NewVmFlags& flags) {
  const std::string& name = flags.set.workload.name;
  ASSIGN_OR_RETURN(const std::vector<api::Rule> rules, read_rules(client.store()));
  const Bindings bound = bindings_of(name, flags.labels, rules);
  ASSIGN_OR_RETURN(Clearance clearance, ask_clearance(client, bound, flags.host));
  if (!clearance.obstacle.empty())
    return error(Code::kFailedPrecondition, "{}; choose another host", clearance.obstacle);
  request.set_paused(flags.paused || !bound.empty());
  ASSIGN_OR_RETURN(AgentClient::Made made, agent.create_with_uids(request));

  Result<records::Vm> vm = client.registry().vm(name);
  uint64_t& uid = made.uids[name];
  if (vm.ok()) vm->set_uid(uid);
  Status done = vm.ok() ? change_labels(client.store(), *vm, {flags.labels}) : vm.status();
  const Result<std::string> obstacle =
      done.ok() ? obstacle_after_all(client, clearance, bound, flags) : done;
  if (obstacle.ok() && !obstacle->empty()) {
    const Status deleted = delete_vms(client, {name}, /*force=*/false, made.uids).status();
    const Result<records::Vm> now = deleted.ok() ? vm : client.registry().vm(name);
    const bool undone =
        deleted.ok() || (now.ok() ? now->uid() != uid : absl::IsNotFound(now.status()));
    return error(Code::kFailedPrecondition, "{}; {}", *obstacle,
                 undone ? "try again" : name + " is left paused, so delete it and try again");
  }
  done = obstacle.status();
  if (done.ok() && request.paused() && !flags.paused) done = agent.resume_made(made.uids).status();
  if (done.ok()) return show_vms(client, {name});
  return error(done.code(), "{} was made, but may lack its labels{} ({}); see `caravan vm label`",
               name, request.paused() ? " or be paused" : "", message_of(done));
}

Result<Report> make(const Client& client, NewVmFlags flags, uint64_t pages) {
  RETURN_IF_ERROR(validate(flags.set.workload));
  if (pages < kMinGuestPages) {
    return invalid("a VM needs at least {}, and this one would have {}: use a larger template",
                   format_frames(kMinGuestPages), format_frames(pages));
  }
  flags.set.pages = static_cast<uint32_t>(pages);
  api::CreateVmsRequest request = request_for(flags.set, {flags.set.workload});
  request.set_paused(flags.paused);
  request.mutable_guests(0)->set_init(flags.init);
  request.mutable_guests(0)->set_boot_is_default(flags.given.empty() && !flags.seeded);
  ASSIGN_OR_RETURN(const AgentClient agent, client.agent(flags.host));
  return report_one(flags.labels.empty() ? agent.create_vms(request)
                                         : create_labelled(client, agent, request, flags));
}

Result<Report> create(const Client& client, const NewVmFlags& flags) {
  ASSIGN_OR_RETURN(const records::Template origin,
                   client.registry().find_template(flags.set.template_name));
  return make(client, flags, origin.pages());
}

// A clone does as its parent does, unless a flag says otherwise. It starts as an exact copy, and
// picks its pages on its own.
WorkloadSpec inherit(WorkloadSpec workload, const NewVmFlags& flags) {
  const WorkloadSpec& asked = flags.set.workload;
  workload.set = workload.name = asked.name;
  workload.seed = asked.seed;
  workload.private_fraction = workload.merged_fraction = 0;
  for (const WorkloadKey* key : flags.given) CHECK(key->parse(key->print(asked), workload).ok());
  return workload;
}

Result<Report> clone(const Client& client, NewVmFlags flags) {
  ASSIGN_OR_RETURN(const std::vector<api::Vm> found, show_vms(client, {flags.set.clone_of}));
  const api::Vm& parent = found.front();
  RETURN_IF_ERROR(check_not_migrating(parent));
  flags.host = parent.host();
  ASSIGN_OR_RETURN(const AgentClient owner, client.agent(parent.host()));
  ASSIGN_OR_RETURN(const api::Workload workload, owner.get_workload(parent.name()));
  // A real guest has none.
  if (const Result<WorkloadSpec> parents = parse_boot_string(workload.boot()); parents.ok())
    flags.set.workload = inherit(*parents, flags);
  return make(client, flags, parent.pages());
}

Result<Report> list(const Client& client, const VmFilter& filter, bool json) {
  if (client.is_direct() && filter.selector.empty() && filter.labels.empty()) {
    ASSIGN_OR_RETURN(std::vector<api::Vm> vms, client.direct_agent().list_vms());
    std::erase_if(vms, [&](auto& vm) { return !filter.host.empty() && vm.host() != filter.host; });
    if (filter.limit > 0 && vms.size() > filter.limit) vms.resize(filter.limit);
    return report_list(vms);
  }
  RETURN_IF_ERROR(warn_of_gaps(client.store(), "VM", /*ordered=*/true));
  ASSIGN_OR_RETURN(std::vector<api::Vm> vms, list_vms(client, filter));
  ASSIGN_OR_RETURN(vms, with_unrecorded(client, std::move(vms), filter));
  if (std::ranges::any_of(vms, &api::Vm::published))
    tell("As the hosts last published them, so steps may be minutes old; --live asks each host.\n");
  return Report{.text = json ? json_text_of(vms) : format_list(vms)};
}

Result<Report> show(const Client& client, const std::string& name) {
  ASSIGN_OR_RETURN(const std::vector<Namesake> namesakes, find_namesakes(client, {name}));
  for (const Namesake& each : namesakes) warn(each.describe());
  const Result<std::vector<api::Vm>> shown = show_vms(client, {name});
  if (!absl::IsFailedPrecondition(shown.status())) return report_one(shown);
  ASSIGN_OR_RETURN(std::vector<api::Vm> copies, find_unrecorded(client, {name}));
  if (copies.empty()) return shown.status();
  for (size_t i = 1; i < copies.size(); ++i) warn(copies[i].note());
  return report_one(copies);
}

Result<Report> pause(const Client& client, const Names& names) {
  return report_list(pause_vms(client, names));
}

void add_resume(Program& program, CLI::App& group) {
  struct Flags {
    Names names;
    bool force = false;
  };
  CLI::App& command = add_command(group, "resume", "Let paused or saved VMs go on",
                                  "caravan vm resume web-0 web-1");
  Flags& flags = program.on<Flags>(command, [](const Client& client, const Flags& given) {
    return report_list(resume_vms(client, given.names, given.force));
  });
  add_name(command, "vm", "VM", flags.names, "")->required();
  // This brings a site back that has lost its uplink; the gain was not measured. It is off because
  // a VM may then run twice, or go back in time. Turn it on if you know that the VMs have not run
  // since they were saved. See journal/saves.md.
  command.add_flag("--force", flags.force, "Resume a save that the registry has not cleared");
}

Result<Report> remove(const Client& client, const DeleteFlags& flags) {
  ASSIGN_OR_RETURN(const Names lingering,
                   delete_meant_vms(client, flags.names, flags.force, flags.host));
  Json json{{"deleted", flags.names}};
  std::string text = fmt::format("Deleted {}.\n", count_of(flags.names.size(), "VM"));
  if (!lingering.empty()) {
    json["may_still_run"] = lingering;
    text += fmt::format("These may run on until their hosts have read that in etcd: {}.\n",
                        absl::StrJoin(lingering, ", "));
  }
  return Report{json, text};
}

// A revival brings the VM to the copy's host, unless the rules count it there already.
Result<Clearance> clearance_to_revive(const Client& client, const QuarantineFlags& flags) {
  ASSIGN_OR_RETURN(const std::vector<api::Rule> rules, read_rules(client.store()));
  if (rules.empty()) return Clearance();
  ASSIGN_OR_RETURN(std::optional<records::Vm> vm, client.registry().record_of(flags.name));
  if (!vm) {
    ASSIGN_OR_RETURN(const AgentClient agent, client.agent(flags.host));
    ASSIGN_OR_RETURN(const api::VmList found, agent.find_copy(flags.name));
    vm = records::Vm();
    vm->set_name(flags.name);
    vm->set_uid(found.copy().uid());
  }
  if (vm->host() == flags.host) return Clearance();
  ASSIGN_OR_RETURN(const auto labels, read_labels(client.store(), {&*vm, 1}));
  const Bindings bound = bindings_of(flags.name, labels.at(flags.name), rules);
  ASSIGN_OR_RETURN(Clearance clearance, ask_clearance(client, bound, flags.host));
  if (clearance.obstacle.empty()) return clearance;
  ASSIGN_OR_RETURN(const RuleMap there, read_rule_map(client, flags.host));
  if (std::ranges::count(there.on(flags.host), flags.name, &Binding::vm) > 0)
    clearance.obstacle.clear();
  return clearance;
}

Result<Report> revive(const Client& client, const QuarantineFlags& flags) {
  ASSIGN_OR_RETURN(const Clearance clearance,
                   flags.ignore_rules ? Clearance() : clearance_to_revive(client, flags));
  if (!clearance.obstacle.empty()) {
    return error(Code::kFailedPrecondition, "{}; move that VM away, or add --ignore-rules",
                 clearance.obstacle);
  }
  RETURN_IF_ERROR(revive_vm(client, flags.name, flags.host, flags.force));
  return report_one(show_vms(client, {flags.name}));
}

Result<Report> discard(const Client& client, const QuarantineFlags& flags) {
  ASSIGN_OR_RETURN(const AgentClient agent, client.agent(flags.host));
  RETURN_IF_ERROR(agent.discard_vm(flags.name));
  return Report{Json{{"discarded", flags.name}},
                fmt::format("Freed the copy of {} on {}.\n", flags.name, flags.host)};
}

Status write_out(std::string_view bytes) {
  if (std::fwrite(bytes.data(), 1, bytes.size(), stdout) == bytes.size()) return ok();
  return os_error("cannot write to standard output");
}

template <auto kDownload>
Result<Report> download(const Client& client, const std::string& name, bool wants_json) {
  if (::isatty(STDOUT_FILENO) != 0) {
    return invalid("this writes raw bytes, and not to a terminal: send them to a file or a pipe");
  }
  ASSIGN_OR_RETURN(const AgentClient owner, owner_of(client, name));
  if (wants_json) return invalid("this writes raw bytes, which are not JSON: leave out `-o json`");
  RETURN_IF_ERROR((owner.*kDownload)(name, write_out));
  return Report{};
}

void add_workload_flags(CLI::App& command, NewVmFlags& flags, bool inherits) {
  WorkloadSpec& workload = flags.set.workload;
  add_name(command, "name", "VM", workload.name, "The new VM")->required();
  // This keeps memory as it was made; the gain was not measured. It is off because a paused VM
  // serves nobody. Turn it on to inspect or clone it first. journal/bug-new-vm-never-runs.md only
  // mentions it.
  command.add_flag("--paused", flags.paused, "Do not start it");
  command
      .add_option("--init", flags.init,
                  "For a QEMU guest: what it runs before it joins the network")
      ->type_name("COMMAND");
  add_labels(command, "--label", flags.labels, "A label of its own, for rules to select it by");
  add_parsed(command, "--seed", "N", workload.seed, parse_seed,
             "With its name, decides what it does (default: 1)")
      ->each([&flags](const std::string&) { flags.seeded = true; });
  for (const WorkloadKey& key : workload_keys()) {
    const auto store = [&key, &flags](const std::string& text) {
      reject_unless_ok(key.flag(), key.parse(text, flags.set.workload));
      flags.given.push_back(&key);
    };
    CLI::Option* const option = command.add_option_function<std::string>(
        key.flag(), store,
        inherits ? std::string(key.help)
                 : fmt::format("{} (default: {})", key.help, key.print(workload)));
    option->group("Workload")->type_name(key.holds<bool>() ? "" : "VALUE");
    if (key.holds<bool>()) option->expected(0, 1)->default_str("true");
  }
}

void add_create_and_clone(Program& program, CLI::App& group) {
  CLI::App& fresh =
      add_command(group, "create", "Make a VM from a template",
                  "caravan vm create web-0 --host h1 --template web --writes-per-s 50");
  NewVmFlags& made = program.on<NewVmFlags>(fresh, create);
  add_name(fresh, "--host", "host", made.host, "Where it runs")->required();
  add_name(fresh, "--template", "template", made.set.template_name,
           "The host fetches it, if need be")
      ->required();
  add_workload_flags(fresh, made, /*inherits=*/false);

  CLI::App& fork = add_command(group, "clone",
                               "Fork a VM, copy-on-write, with its workload unless flags change it",
                               "caravan vm clone db-0 replica-0");
  NewVmFlags& cloned = program.on<NewVmFlags>(fork, clone);
  add_name(fork, "parent", "VM", cloned.set.clone_of, "The VM to copy")->required();
  add_workload_flags(fork, cloned, /*inherits=*/true);
}

void add_revive_and_discard(Program& program, CLI::App& group) {
  const auto bind = [&](CLI::App& command, auto action) -> QuarantineFlags& {
    QuarantineFlags& flags = program.on<QuarantineFlags>(command, action);
    add_name(command, "vm", "VM", flags.name, "")->required();
    add_name(command, "--host", "host", flags.host, "The host that has the copy")->required();
    return flags;
  };
  CLI::App& revival =
      add_command(group, "revive", "Run a copy that was quarantined when etcd lost data",
                  "caravan vm revive web-0 --host h1");
  QuarantineFlags& flags = bind(revival, revive);
  // This runs a VM whose other host is silent; the gain was not measured. It is off because the VM
  // runs twice if that host is only frozen or cut off. Turn it on only when you know that the host
  // is gone. See journal/bug-second-copies.md.
  revival.add_flag("--force", flags.force, "Take the hosts that do not answer to be gone for good");
  // This runs a copy that a rule would keep stopped; the gain was not measured. It is off because
  // it breaks what an operator asked for. Turn it on when the VM matters more than the rule. See
  // journal/bug-what-a-revival-overlooked.md.
  revival.add_flag("--ignore-rules", flags.ignore_rules, "Run it even if a rule forbids it");
  bind(add_command(group, "discard", "Free a copy that was quarantined when etcd lost data",
                   "caravan vm discard web-0 --host h1"),
       discard);
}

}  // namespace

void add_vm_commands(Program& program) {
  CLI::App& group = add_group(program.root(), "vm", "Make, see and control VMs");
  add_create_and_clone(program, group);

  CLI::App& listing = add_command(group, "list", "List the VMs", "caravan vm list --host h1");
  VmFilter& filter =
      program.on<VmFilter>(listing, [&](const Client& client, const VmFilter& given) {
        return list(client, given, program.wants_json());
      });
  add_name(listing, "--host", "host", filter.host, "Only this host's");
  add_labels(listing, "--selector", filter.selector, "Only those of hosts with this label");
  add_labels(listing, "--label", filter.labels, "Only those that have this label themselves");
  add_count(listing, "--limit", filter.limit, 1, "Only the first so many");
  // This gives every VM's present state and steps; the gain was not measured. It is off because
  // asking 1,000 agents took 2.1 s (journal/hosts.md). Turn it on when a large list must be
  // current.
  CLI::Option* const live = listing.add_flag_callback(
      "--live", [&] { filter.most_asked = SIZE_MAX; },
      fmt::format("Ask each agent, even if there are over {}", kMostOwnersAsked));
  // This saves a TLS connection to each agent, at 7 ms of processor time each (journal/hosts.md).
  // It is off for small lists because a state may be a second old, and steps five minutes. Turn it
  // on if you list often.
  listing
      .add_flag_callback(
          "--published", [&] { filter.most_asked = 0; },
          "Go by what the agents last published, however few they are")
      ->excludes(live);

  const auto add = [&]<typename Flags, typename... WantsJson>(
                       const char* name,
                       Result<Report> (*action)(const Client&, const Flags&, WantsJson...),
                       const char* summary, const char* example) {
    CLI::App& command =
        add_command(group, name, summary, fmt::format("caravan vm {} {}", name, example));
    const auto act = [&, action](const Client& client, const Flags& flags) {
      return action(client, flags, WantsJson{program.wants_json()}...);
    };
    add_name(command, "vm", "VM", program.on<Flags>(command, act), "")->required();
  };
  add("show", show, "Show one VM", "web-0");
  add("pause", pause, "Stop VMs where they are", "web-0 web-1");
  add_resume(program, group);
  add("dump", download<&AgentClient::dump_vm>, "Write a VM's memory, raw, to standard output",
      "web-0 | sha256sum");
  add("pagemap", download<&AgentClient::get_page_map>,
      "Write each page's frame number, as a little-endian u64", "web-0 | od -An -tu8");

  CLI::App& deletion = add_command(group, "delete", "Delete VMs", "caravan vm delete web-0 web-1");
  DeleteFlags& flags = program.on<DeleteFlags>(deletion, remove);
  add_name(deletion, "vm", "VM", flags.names, "")->required();
  add_name(deletion, "--host", "host", flags.host, "Where it is, if two VMs have its name");
  // This deletes a VM of a dead host; the gain was not measured. It is off because a host that is
  // only cut off runs the VM until it learns of that. Turn it on if the host will be away for long.
  // See journal/bug-deletion-outlives-its-signer.md.
  deletion.add_flag("--force", flags.force, "Remove the record of a VM whose host does not answer");
  add_revive_and_discard(program, group);
  add_console_command(program, group);
  add_disk_commands(program, group);
}

}  // namespace caravan
