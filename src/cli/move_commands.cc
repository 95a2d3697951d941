// The flags of caravan drain and caravan migrate.

#include "base/units.h"
#include "cli/command.h"
#include "cli/drain.h"
#include "cli/flags.h"
#include "cli/migration_flags.h"
#include "cli/move.h"

namespace caravan {
namespace {

void add_move_flags(CLI::App& command, MoveFlags& flags) {
  add_migration_flags(command, flags.options);
  // This empties a host that a rule would hold; the gain was not measured. It is off because it
  // breaks what an operator asked for. Turn it on when the move matters more than the rule.
  // journal/rolls.md explains rules, but not this flag.
  command.add_flag("--ignore-rules", flags.ignore_rules, "Move them even if a rule forbids it");
  // This foresees a refusal, and the drain's time; the gain was not measured. It is off because it
  // moves nothing. Turn it on before a drain that may not fit. See journal/admission.md.
  CLI::Option* const dry_run = command.add_flag(
      "--dry-run", flags.dry_run,
      "Say whether it fits, and load the link for a second to say how long it should take");
  // This returns without waiting: after 0.22 to 0.26 s among 1,000 hosts, where a drain took 10.6
  // to 10.7 s (bench/fleet.md). It is off because exit code 0 then does not mean that the host is
  // empty. Turn it on if a script follows the migration itself. No journal entry discusses it.
  command
      .add_flag("--detach", flags.detach,
                "Start it and return at once, with exit code 0 though it has not ended")
      ->excludes(dry_run);
}

Result<uint64_t> parse_deadline_ms(const std::string& text) {
  ASSIGN_OR_RETURN(const Duration time, parse_duration(text));
  if (time < 1ms) return invalid("it must be more than {}, or left out", text);
  return time / 1ms;
}

void add_drain(Program& program) {
  CLI::App& command = add_command(program.root(), "drain", "Cordon a host and move its VMs away",
                                  "caravan drain h1 --dry-run\n"
                                  "caravan drain h1 --to h2 --except db-0 --bandwidth 500mbit\n"
                                  "caravan drain h1 --deadline 30s --to-disk\n"
                                  "caravan drain --selector rack=r7");
  command.footer(
      command.get_footer() +
      "\n\nExit code 0 means that the host is empty and may be switched off, unless you "
      "gave\n--except, --detach or --dry-run. With 5 it may hold the only copies of its VMs.");
  DrainFlags& flags = program.on<DrainFlags>(command, drain);
  CLI::Option* const hosts = add_name(command, "hosts", "host", flags.hosts,
                                      "The hosts to empty, none of which takes another's VMs");
  add_labels(command, "--selector", flags.selector, "Or all hosts with this label");
  hosts->excludes(command.get_option("--selector"));
  CLI::Option* const to =
      add_name(command, "--to", "host", flags.destination,
               "Default: the neighbour that leaves most room for growth, then needs least sent");
  // This drains a host whose VMs fit on no one neighbour; the gain was not measured. It is off
  // because one group may move while another fails, and a template then takes memory on several
  // hosts. Turn it on when a refusal proposes a split. No journal entry discusses the flag, but
  // journal/rolls.md says what VMs lose by moving separately.
  command
      .add_flag("--split", flags.split,
                "If no one neighbour has room to grow in, move separate groups, each all or none")
      ->excludes(to);
  // This saves the most important VMs of a host that is about to go down. It is off because the VMs
  // then commit one by one, and parted ones share less. See journal/deadline-waves.md.
  add_parsed(command, "--deadline", "TIME", flags.deadline_ms, parse_deadline_ms,
             "The host goes down then: move VMs one by one, by their label `priority`");
  // This empties a host that has no neighbour with room, at its disk's speed. It is off because the
  // VMs stop, and a spot host's disk dies with it. Turn it on if the host will be back. See
  // journal/saves.md, which covers --resume-after too.
  CLI::Option* const to_disk = command.add_flag(
      "--to-disk", flags.to_disk,
      "Save the VMs on the host; with --to, --split or --deadline, those that cannot move");
  add_parsed(command, "--resume-after", "TIME", flags.resume_after_ms, parse_deadline_ms,
             "Resume them if the host is still up then, so switch it off sooner")
      ->needs(to_disk);
  // This lets the other VMs go when one cannot; the gain was not measured. It is off because the
  // host is then not empty. Give it for a VM that is pinned or does not fit. No journal entry
  // discusses it.
  add_name(command, "--except", "VM", flags.staying, "VMs that stay, with commas between")
      ->delimiter(',')
      ->allow_extra_args(false);
  add_move_flags(command, flags);
}

void add_migrate(Program& program) {
  CLI::App& command = add_command(program.root(), "migrate", "Move a group of VMs from one host",
                                  "caravan migrate web-0 web-1 --to h2");
  MigrateFlags& flags = program.on<MigrateFlags>(command, migrate);
  add_name(command, "vms", "VM", flags.vms, "The VMs to move together")->required();
  add_name(command, "--to", "host", flags.destination, "The destination")->required();
  add_move_flags(command, flags);
}

}  // namespace

void add_move_commands(Program& program) {
  add_drain(program);
  add_migrate(program);
}

}  // namespace caravan
