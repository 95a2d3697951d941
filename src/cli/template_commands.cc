// caravan template.

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <set>

#include "base/random.h"
#include "base/units.h"
#include "cli/command.h"
#include "cli/flags.h"
#include "cli/ignorance.h"
#include "cli/migration_flags.h"
#include "cli/qemu_flags.h"
#include "cli/views/table.h"
#include "cli/views/views.h"
#include "control/client/apply.h"
#include "control/client/template_copies.h"
#include "control/client/templates.h"

namespace caravan {
namespace {

struct TemplateFlags {
  std::string name;
  std::string host;
  uint64_t bytes = 0;
  std::optional<PageFile> file;
  std::optional<uint64_t> seed;
  double zero_fraction = 0;
  QemuFlags qemu;
  bool force = false;
  std::string digest;
};

Result<std::string> parse_digest(std::string_view text) {
  constexpr size_t kFewestDigits = 4;
  const std::string lower = absl::AsciiStrToLower(std::string(text));
  std::string digits(absl::StripPrefix(lower, "sha256:"));
  if (digits.size() >= kFewestDigits && std::ranges::all_of(digits, absl::ascii_isxdigit))
    return digits;
  return invalid(
      "'{}' is not a digest: give at least its first {} digits, from `caravan template list`", text,
      kFewestDigits);
}

Result<Report> create(const Client& client, const TemplateFlags& flags) {
  if (flags.qemu.wanted) {
    ASSIGN_OR_RETURN(const AgentClient agent, client.agent(flags.host));
    ASSIGN_OR_RETURN(const api::Template made, bake(agent, flags.name, flags.qemu, flags.bytes));
    return Report{as_json(made), format_list(std::vector{made})};
  }
  const std::optional<PageFile>& file = flags.file;
  const uint64_t pages = file ? file->pages() : flags.bytes / kPageBytes;
  if (pages > kMaxGuestPages) {
    return invalid("{} is more than a template can hold, which is {}", format_frames(pages),
                   format_frames(kMaxGuestPages));
  }
  // By default the name decides the bytes, so that another host can be given the same template.
  const TemplateSpec spec{.name = flags.name,
                          .pages = static_cast<uint32_t>(pages),
                          .seed = flags.seed.value_or(hash_text(flags.name)),
                          .zero_fraction = flags.zero_fraction};
  ASSIGN_OR_RETURN(const AgentClient agent, client.agent(flags.host));
  ASSIGN_OR_RETURN(const api::Template made, make_template(agent, spec, file ? &*file : nullptr));
  return Report{as_json(made), format_list(std::vector{made})};
}

Result<Report> list(const Client& client) {
  RETURN_IF_ERROR(warn_of_gaps(client.store(), "template"));
  ASSIGN_OR_RETURN(const TemplateListing listing, list_templates(client));
  for (const std::string& host : listing.silent_hosts)
    warn(fmt::format("host {} does not answer, so this list may lack its templates", host));
  return Report{as_json(listing.templates), format_list(listing.templates)};
}

Result<Report> remove(const Client& client, const TemplateFlags& flags) {
  ASSIGN_OR_RETURN(const AgentClient agent, client.agent(flags.host));
  RETURN_IF_ERROR(agent.delete_template(flags.name, flags.force, flags.digest));
  const std::string copy = flags.digest.empty() ? flags.name : flags.name + "@" + flags.digest;
  return Report{Json{{"name", flags.name}, {"host", flags.host}},
                fmt::format("{} no longer holds {}.\n", flags.host, copy)};
}

Result<Report> pick(const Client& client, const TemplateFlags& flags) {
  ASSIGN_OR_RETURN(const Picking picking, pick_template(client, flags.name, flags.digest));
  record(client, {"pick-template",
                  fmt::format("template {}@{:.12}", flags.name, picking.meaning.digest())});
  std::string text =
      fmt::format("New VMs of {} get the bytes {:.12}. Any others are kept, untagged.\n",
                  flags.name, picking.meaning.digest());
  if (!picking.untold.empty()) {
    text += fmt::format("These hosts will learn of it before they next use the name: {}.\n",
                        fmt::join(picking.untold, ", "));
  }
  return Report{
      Json{{"name", flags.name}, {"digest", picking.meaning.digest()}, {"untold", picking.untold}},
      text};
}

struct CopyFlags {
  std::string name;
  std::vector<std::string> hosts;
  Selector selector;
  uint64_t bandwidth_bits_per_s = 0;
};

Result<Report> copy(const Client& client, const CopyFlags& flags) {
  if (flags.hosts.empty() == flags.selector.empty())
    return invalid("name the hosts with either --to or --selector");
  std::set<std::string> hosts(flags.hosts.begin(), flags.hosts.end());
  std::vector<std::string> down;
  if (!flags.selector.empty()) {
    ASSIGN_OR_RETURN(const auto picked, published_hosts(client, {flags.selector}));
    if (picked.empty()) return invalid("no host has the labels {}", format_labels(flags.selector));
    for (const api::Host& host : picked) {
      if (host.state() == api::Host::UNREACHABLE) {
        down.push_back(host.name());
      } else {
        hosts.insert(host.name());
      }
    }
  }
  ASSIGN_OR_RETURN(
      const std::vector<api::Template> copies,
      copy_template(client, flags.name, {hosts.begin(), hosts.end()}, flags.bandwidth_bits_per_s));
  for (const std::string& host : down)
    tell(fmt::format("caravan: not copied: host {} is unreachable\n", host));
  return Report{as_json(copies), format_list(copies), down.empty() ? Exit::kDone : Exit::kFailed};
}

Result<Report> prune(const Client& client, const PruneOrder& order) {
  ASSIGN_OR_RETURN(const Pruning pruning, prune_templates(client, order));
  uint64_t frames = 0;
  for (const api::Template& copy : pruning.pruned) frames += copy.frames();
  std::string text = pruning.pruned.empty() ? "" : format_list(pruning.pruned);
  text += fmt::format("{} {}, with {} of memory.\n", order.dry_run ? "Would prune" : "Pruned",
                      count_of(pruning.pruned.size(), "unused template"), format_frames(frames));
  for (const api::Template& copy : pruning.last_copies)
    text += fmt::format("{} stays on {}: it is the last copy.\n", copy.name(), copy.host());
  for (const std::string& failure : pruning.failures)
    tell(fmt::format("caravan: not pruned: {}\n", failure));
  return Report{Json{{"pruned", as_json(pruning.pruned)},
                     {"last_copies", as_json(pruning.last_copies)},
                     {"failures", pruning.failures}},
                text, pruning.failures.empty() ? Exit::kDone : Exit::kFailed};
}

TemplateFlags& add_name_and_host(CLI::App& command, TemplateFlags& flags) {
  add_name(command, "name", "template", flags.name, "The template")->required();
  add_name(command, "--host", "host", flags.host, "The host that holds it")->required();
  return flags;
}

void add_create(Program& program, CLI::App& group) {
  CLI::App& command =
      add_command(group, "create", "Give a host a template, generated, imported or booted",
                  "caravan template create web --host h1 --size 256MiB\n"
                  "caravan template create db --host h1 --from memory.img");
  TemplateFlags& flags = add_name_and_host(command, program.on<TemplateFlags>(command, create));
  CLI::App& contents = *command.add_option_group("Contents")->require_option(1)->footer("");
  add_parsed(contents, "--size", "SIZE", flags.bytes, parse_memory_size, "Generate this much");
  CLI::Option* const from = add_parsed(contents, "--from", "FILE", flags.file, PageFile::open,
                                       "Import these bytes; a last partial page is padded");
  add_parsed(command, "--seed", "N", flags.seed, parse_seed, "Default: from the name")
      ->excludes(from);
  add_parsed(command, "--zero-fraction", "FRACTION", flags.zero_fraction, number_between(0.0, 1.0),
             "The share of pages that are zero")
      ->excludes(from);
  add_qemu_flags(command, flags.qemu)
      ->excludes(from)
      ->excludes("--seed")
      ->excludes("--zero-fraction");
}

void add_copy(Program& program, CLI::App& group) {
  CLI::App& command =
      add_command(group, "copy", "Give hosts a template ahead of time, from any that holds it",
                  "caravan template copy web --to h2 h3 --bandwidth 200mbit\n"
                  "caravan template copy web --selector site=oslo");
  CopyFlags& flags = program.on<CopyFlags>(command, copy);
  add_name(command, "name", "template", flags.name, "The template")->required();
  add_name(command, "--to", "host", flags.hosts, "The hosts to give it to")->delimiter(',');
  add_labels(command, "--selector", flags.selector, "Or all hosts with this label");
  add_bandwidth_flag(command, [&](uint64_t rate) { flags.bandwidth_bits_per_s = rate; });
}

void add_pick(Program& program, CLI::App& group) {
  CLI::App& command =
      add_command(group, "pick", "Say which bytes a name means, if hosts have several under it",
                  "caravan template pick web 5f3a9c0e71b2");
  TemplateFlags& flags = program.on<TemplateFlags>(command, pick);
  add_name(command, "name", "template", flags.name, "The template")->required();
  add_parsed(command, "digest", "DIGEST", flags.digest, parse_digest, "As `template list` shows it")
      ->required();
}

void add_prune(Program& program, CLI::App& group) {
  CLI::App& command = add_command(
      group, "prune", "Delete the copies that no VM on their host maps, but not the last",
      "caravan template prune --selector site=oslo --dry-run");
  PruneOrder& order = program.on<PruneOrder>(command, prune);
  add_name(command, "--host", "host", order.host, "Only on this host");
  add_labels(command, "--selector", order.selector, "Only on hosts with this label");
  // This shows what would be lost; the gain was not measured. It is off because it frees nothing.
  // Turn it on before --force. journal/templates.md covers pruning, but not this flag.
  command.add_flag("--dry-run", order.dry_run, "Say which would go, and delete nothing");
  // This also frees templates that nobody uses; the gain was not measured. It is off because a last
  // copy cannot be fetched again. Turn it on to retire them. See journal/bug-fleet-reports.md.
  command.add_flag("--force", order.force,
                   "Delete last copies too, if no VM in the fleet maps them");
}

}  // namespace

void add_template_commands(Program& program) {
  CLI::App& group =
      add_group(program.root(), "template", "The read-only images that VMs are made from");
  add_create(program, group);
  program.on(add_command(group, "list", "List the templates on each host", "caravan template list"),
             list);
  add_copy(program, group);
  add_pick(program, group);
  add_prune(program, group);
  CLI::App& command =
      add_command(group, "delete", "Drop a host's hold on a template; VMs keep what they map",
                  "caravan template delete web --host h1");
  TemplateFlags& flags = add_name_and_host(command, program.on<TemplateFlags>(command, remove));
  add_parsed(command, "--digest", "DIGEST", flags.digest, parse_digest,
             "Which of its files to delete, if the host has several");
  // This frees the last copy's memory and disk; the gain was not measured. It is off because no
  // host can fetch the template afterwards. Turn it on to retire one. See journal/templates.md.
  command.add_flag("--force", flags.force, "Delete it even if it is the fleet's last copy");
}

}  // namespace caravan
