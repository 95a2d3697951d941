// caravan etcd serve, status, snapshot and restore.

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <thread>

#include "agent/daemon/reports/log.h"
#include "base/meant_path.h"
#include "base/signals.h"
#include "cli/command.h"
#include "cli/config_file.h"
#include "cli/flags.h"
#include "cli/views/table.h"
#include "member/client.h"
#include "member/health.h"
#include "member/member.h"
#include "member/salvage.h"
#include "registry/records/keys.h"
#include "registry/recovery/strays.h"

namespace caravan {
namespace {

using member::Health;
using member::View;

struct MemberFlags {
  std::string name;
  std::string members;
  std::filesystem::path file;
  member::Options options;
};

Result<uint64_t> parse_quota(std::string_view text) {
  ASSIGN_OR_RETURN(const uint64_t bytes, parse_bytes(text));
  if (bytes < kMiB || bytes > member::Options::kMostQuotaBytes)
    return invalid("'{}' is not from 1MiB to 64GiB", text);
  return bytes;
}

Result<Report> serve(const Settings& settings, const MemberFlags& flags) {
  member::Options options = flags.options;
  ASSIGN_OR_RETURN(options.peers,
                   member::Peers::parse(flags.members, flags.name, !settings.insecure));
  if (options.listen.port() == 0) return invalid("--listen needs a port, such as 2379");
  if (!settings.insecure) {
    if (settings.certs.empty())
      return invalid("no certificates: give --certs DIR, or --insecure for plain text");
    ASSIGN_OR_RETURN(options.security, Keyring::of_member(settings.certs));
    options.certs = settings.certs;
  }
  const sigset_t endings = hold_endings_of_service();
  start_logging(flags.name);
  const Status outcome = member::run_member(options, endings);
  spdlog::default_logger()->flush();
  RETURN_IF_ERROR(outcome);
  return Report{Json{{"name", flags.name}}};
}

Result<std::vector<View>> survey(const Program& program, const Client& client) {
  ASSIGN_OR_RETURN(const Settings settings, program.settings());
  const std::vector<std::string> urls = absl::StrSplit(settings.etcd_urls, ',');
  const std::vector<View> views = member::survey(urls, client.security());
  const auto one = std::ranges::find(views, View::WORKING, &View::state);
  if (one == views.end()) return views;
  for (const View& other : views) {
    if (other.state() != View::WORKING || other.cluster_id() == one->cluster_id()) continue;
    return error(Code::kFailedPrecondition,
                 "{} and {} are of different clusters; correct --etcd, or their --members",
                 one->url(), other.url());
  }
  // Any other call shows whether it is a stray beside members that are silent.
  if (!Expectation{urls.size()}.is_met_by(one->listed()) && !one->awaits_upgrade())
    RETURN_IF_ERROR(client.store().glance({KeyRange::only(keys::unused())}).status());
  return views;
}

// For programs, and for people.
std::pair<const char*, const char*> words_for(Health health) {
  switch (health) {
    case Health::kHealthy:
      return {"healthy", "etcd is healthy."};
    case Health::kDegraded:
      return {"degraded", "etcd works, but not every member does."};
    case Health::kAwaitsUpgrade:
      return {"awaits_upgrade", "etcd works, but serves nobody until the upgrade is done."};
    case Health::kFull:
      return {"full",
              "etcd is full, and takes no writes. If that lasts, start each member with a larger "
              "--quota."};
    case Health::kNoLeader:
      break;
  }
  return {"no_leader",
          "etcd has no leader that can be reached, so nothing can be read or written."};
}

Result<Report> status(const Program& program, const Client& client) {
  ASSIGN_OR_RETURN(std::vector<View> views, survey(program, client));
  member::add_causes(views, unix_ms());
  const Health health = member::health_of(views);
  auto [state, sentence] = words_for(health);
  if (std::ranges::count(views, View::UNREACHABLE, &View::state) == std::ssize(views))
    sentence = "No member can be reached from here, for the reasons above.";
  Json json = {{"state", state}, {"leader", nullptr}, {"members", Json::array()}};
  std::vector<Row> rows = {{"MEMBER", "URL", "STATE", "SIZE", "IN USE", "QUOTA"}};
  std::string details;
  uint32_t awaited = 0;
  for (const View& view : views) {
    awaited = std::max(awaited, view.awaited_hosts());
    Json& entry = json["members"].emplace_back(as_json(view));
    for (const char* inner :
         {"seats", "cluster_id", "listed", "awaited_hosts", "disputed", "copied", "unix_ms"})
      entry.erase(inner);
    if (view.leader()) json["leader"] = view.name();
    const auto size = [](uint64_t bytes) { return bytes == 0 ? "-" : format_bytes(bytes); };
    rows.push_back({view.name().empty() ? "-" : view.name(), view.url(),
                    view.leader() ? "leader"
                    : view.slow() && view.state() == View::WORKING
                        ? "slow"
                        : entry["state"].get<std::string>(),
                    size(view.size_bytes()), size(view.used_bytes()), size(view.quota_bytes())});
    if (!view.detail().empty())
      details +=
          fmt::format("{}: {}\n", view.name().empty() ? view.url() : view.name(), view.detail());
  }
  json["awaited_hosts"] = awaited;
  if (awaited > 0) {
    details += fmt::format(
        "A recovery is on, and awaits {} of the hosts; see `caravan etcd recovery`.\n", awaited);
  }
  const bool takes_writes = health == Health::kHealthy || health == Health::kDegraded;
  return Report{json, fmt::format("{}\n{}{}\n", format_table(rows), details, sentence),
                takes_writes ? Exit::kDone : Exit::kFailed};
}

Result<member::Saved> save_from_any(const std::vector<View>& views, const Client& client,
                                    const std::filesystem::path& file) {
  Result<member::Saved> saved = error(
      Code::kUnavailable,
      "no member of etcd works; see `caravan etcd status`, or give a stopped member's --data-dir");
  for (const View& view : views) {
    const bool members_fault =
        absl::IsUnavailable(saved.status()) || absl::IsDataLoss(saved.status());
    if (view.state() != View::WORKING || !members_fault) continue;
    saved = member::save_snapshot(file, [&](const member::Sink& sink) {
      return member::MemberClient(view.url(), client.security()).snapshot(sink);
    });
  }
  return saved;
}

// A member that has no leader may be electing one, and so may the peers of one that has just
// failed.
Result<member::Saved> save_from_cluster(const Program& program, const std::filesystem::path& file) {
  constexpr Duration kLongestElection = 15s;
  ASSIGN_OR_RETURN(const Client client, program.connect());
  const auto may_elect = [](const View& view) {
    return view.state() == View::NO_LEADER || view.state() == View::WORKING;
  };
  for (const Instant began = Clock::now();; std::this_thread::sleep_for(200ms)) {
    ASSIGN_OR_RETURN(const std::vector<View> views, survey(program, client));
    Result<member::Saved> saved = save_from_any(views, client, file);
    if (!absl::IsUnavailable(saved.status()) || std::ranges::none_of(views, may_elect) ||
        Clock::now() - began > kLongestElection)
      return saved;
  }
}

Report report_of(const member::Saved& saved, const std::filesystem::path& file) {
  if (file == member::kStandardOutput) return {};
  if (!saved.earlier.empty()) {
    warn(
        fmt::format("the earlier snapshot may have writes that this one lacks, so it is kept as {}",
                    saved.earlier.string()));
  }
  return Report{Json{{"file", file}, {"bytes", saved.bytes}, {"sha256", saved.sha256}},
                fmt::format("Saved {} in {}.\n", format_bytes(saved.bytes), file.string())};
}

Result<Report> save_from_folder(const MemberFlags& flags) {
  ASSIGN_OR_RETURN(const auto salvaged, member::salvage(flags.options.data_dir, flags.file));
  if (!salvaged.has_log)
    warn(
        "etcd cannot read this folder's whole log, so the snapshot lacks the writes that only its "
        "log has");
  Report report = report_of(salvaged.saved, flags.file);
  if (salvaged.has_database) return report;
  return error(Code::kDataLoss,
               "{} has no sound database, so what was saved in {} may lack any number of writes; "
               "restore it only if you have no better snapshot",
               flags.options.data_dir.string(), flags.file.string());
}

Result<Report> snapshot(const Program& program, const MemberFlags& flags) {
  if (flags.file != member::kStandardOutput) {
    RETURN_IF_ERROR(check_path(flags.file));
  } else if (::isatty(STDOUT_FILENO) != 0 || program.wants_json()) {
    return invalid("a snapshot is raw bytes: send it to a file or a pipe, without `-o json`");
  }
  if (!flags.options.data_dir.empty()) return save_from_folder(flags);
  ASSIGN_OR_RETURN(const member::Saved saved, save_from_cluster(program, flags.file));
  return report_of(saved, flags.file);
}

Result<Report> restore(const MemberFlags& flags) {
  // The list takes effect at `serve`, but a mistake in it is better found before data is moved.
  const bool tls = flags.members.find("http://") == std::string::npos;
  RETURN_IF_ERROR(member::Peers::parse(flags.members, flags.name, tls).status());
  ASSIGN_OR_RETURN(const member::Restored restored,
                   member::restore_snapshot(flags.file, flags.options.data_dir));
  Report report{
      Json{{"name", flags.name}, {"sha256", restored.snapshot.sha256}, {"old_data", nullptr}}};
  if (!restored.old_data.empty()) {
    (*report.json)["old_data"] = restored.old_data;
    report.text = fmt::format("This member's earlier data is in {}.\n", restored.old_data.string());
  }
  report.text +=
      "Restored. The cluster forms once every member has this snapshot and is started.\n"
      "Then follow the hosts with `caravan etcd recovery`.\n";
  return report;
}

// `restore` takes them all, so that one file of settings serves both commands.
void add_member_flags(CLI::App& command, MemberFlags& flags, bool serves) {
  member::Options& options = flags.options;
  add_config_file(command);
  add_parsed(command, "--name", "NAME", flags.name, parse_printable, "This member's name")
      ->required();
  command.add_option("--members", flags.members, "Every member, with its address for the others")
      ->type_name("NAME=IP:PORT,...")
      ->required();
  command.add_option("--data-dir", options.data_dir, "A folder of its own")
      ->type_name("DIR")
      ->required();
  const std::array for_serving = {
      add_parsed(command, "--listen", "IP:PORT", options.listen, Endpoint::parse,
                 "The address for agents and commands")
          ->required(serves),
      add_parsed(command, "--quota", "SIZE", options.quota_bytes, parse_quota,
                 "The size at which etcd is full (default: 4GiB)"),
      // This lets Prometheus say when etcd is full or has no leader; the gain was not measured. It
      // is off because the port has neither TLS nor a login. Turn it on, here or as `http` in
      // etcd.toml, on a management network. See journal/member.md.
      add_parsed(command, "--http", "IP:PORT", options.http, Endpoint::parse,
                 "Serve metrics there, to anyone")};
  for (CLI::Option* const option : for_serving) {
    if (!serves) option->group("");
  }
}

}  // namespace

void add_member_commands(Program& program, CLI::App& group) {
  CLI::App& serving = add_command(
      group, "serve", "Run a member, in the foreground",
      "caravan etcd serve --config /etc/caravan/etcd.toml\n"
      "caravan etcd serve --name one --listen 192.0.2.1:2379 --data-dir ./one --certs ./certs \\\n"
      "  --members one=192.0.2.1:2380,two=192.0.2.2:2380,three=192.0.2.3:2380");
  const auto run = [&](const MemberFlags& flags) { return serve(program.given_settings(), flags); };
  add_member_flags(serving, program.on<MemberFlags>(serving, run), /*serves=*/true);

  program.on(
      add_command(group, "status", "Show the members, and whether etcd is full or has no leader",
                  "caravan etcd status"),
      [&](const Client& client) { return status(program, client); });

  CLI::App& saving = add_command(group, "snapshot", "Save all that etcd has in a file",
                                 "caravan etcd snapshot fleet.snapshot");
  MemberFlags& saved = program.on<MemberFlags>(
      saving, [&](const MemberFlags& flags) { return snapshot(program, flags); });
  saving.add_option("file", saved.file, "The file to write, or - for standard output")
      ->type_name("FILE|-")
      ->required();
  saving.add_option("--data-dir", saved.options.data_dir, "Take it from a stopped member's folder")
      ->type_name("DIR");

  CLI::App& restoring = add_command(
      group, "restore", "Give a stopped member a snapshot to begin with; do so on every member",
      "caravan etcd restore fleet.snapshot --config /etc/caravan/etcd.toml");
  MemberFlags& restored = program.on<MemberFlags>(restoring, restore);
  restoring.add_option("file", restored.file, "The snapshot")->type_name("FILE")->required();
  add_member_flags(restoring, restored, /*serves=*/false);
}

}  // namespace caravan
