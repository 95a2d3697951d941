// caravan etcd.

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/units.h"
#include "cli/command.h"
#include "control/client/namesakes.h"
#include "member/client.h"
#include "member/health.h"
#include "registry/recovery/generation.h"
#include "registry/store/etcd_store.h"

namespace caravan {
namespace {

Result<Report> upgrade(const Program& program) {
  ASSIGN_OR_RETURN(const Settings settings, program.settings());
  ASSIGN_OR_RETURN(const Client client, program.connect());
  RETURN_IF_ERROR(member::check_may_upgrade(
      member::survey(absl::StrSplit(settings.etcd_urls, ','), client.security())));
  ASSIGN_OR_RETURN(const Upgrade done, upgrade_etcd(settings.etcd_urls, client.security()));
  Report report{Json{{"needed", done.needed}, {"dropped", done.dropped}}};
  if (done.needed) record(client, {"upgrade-etcd", "the data of release 0.1.0"});
  for (const std::string& key : done.dropped)
    report.text += fmt::format("Dropped {}, which has no valid signature.\n", key);
  if (!done.dropped.empty())
    report.text += "A VM that was deleted by one of those may come back. Delete it again then.\n";
  report.text += done.needed ? "etcd's data is open. Next, upgrade each host's agent.\n"
                             : "etcd's data is open already.\n";
  return report;
}

using Names = std::vector<std::string>;

// For programs, and for people.
std::pair<const char*, const char*> words_for(records::Generation::Cause cause) {
  switch (cause) {
    case records::Generation::NEW:
      return {"new", "with no data"};
    case records::Generation::UPGRADED:
      return {"upgraded", "with the data of release 0.1.0"};
    case records::Generation::ROLLED_BACK:
      return {"rolled_back", "when a host showed that the members' data had gone back"};
    default:
      return {"restored", "with a snapshot or a copy of the data"};
  }
}

// A name that is mistaken gives up none of them.
Status give_up(const Client& client, const Names& hosts) {
  for (const std::string& host : hosts) {
    RETURN_IF_ERROR(check_name("host", host));
    ASSIGN_OR_RETURN(const Hearing hearing, hearing_of(client.store(), host));
    if (hearing.awaited || hearing.given_up) continue;
    return error(Code::kNotFound, "host '{}' is not awaited{}; see `caravan etcd recovery`", host,
                 hearing.spoken ? ", since it has reported" : "");
  }
  for (const std::string& host : hosts) {
    ASSIGN_OR_RETURN(const bool given_up, give_up_host(client.store(), host));
    if (given_up) record(client, {"give-up", "host " + host, "", {host}});
  }
  return ok();
}

Result<Report> recovery(const Program& program, const Names& to_give_up) {
  ASSIGN_OR_RETURN(const Client client, program.connect());
  RETURN_IF_ERROR(give_up(client, to_give_up));
  ASSIGN_OR_RETURN(const Recovery now, read_recovery(client.store()));
  const std::string id = fmt::format("{:016x}", now.generation.id());
  const auto [cause, phrase] = words_for(now.generation.cause());
  Report report{Json{{"generation", id},
                     {"cause", cause},
                     {"began_unix_ms", now.generation.began_unix_ms()},
                     {"recovering", !now.awaited.empty()},
                     {"awaited", now.awaited},
                     {"given_up", now.given_up}},
                fmt::format("Generation {} began at {}, {}.\n", id,
                            format_utc(now.generation.began_unix_ms()), phrase)};
  if (!now.given_up.empty())
    report.text += fmt::format("Given up: {}.\n", fmt::join(now.given_up, ", "));
  report.text +=
      now.awaited.empty()
          ? "No host is awaited, so no recovery is on.\n"
          : fmt::format(
                "A recovery is on, and awaits: {}.\nStart their agents. If one is gone for good, "
                "run `caravan etcd recovery --give-up HOST`.\n",
                fmt::join(now.awaited, ", "));
  ASSIGN_OR_RETURN(const std::vector<Namesake> namesakes, find_namesakes(client));
  for (const Namesake& each : namesakes) warn(each.describe());
  return report;
}

}  // namespace

void add_etcd_commands(Program& program) {
  CLI::App& group = add_group(program.root(), "etcd", "Run and look after the members of etcd");
  add_member_commands(program, group);
  CLI::App& recovering =
      add_command(group, "recovery", "Show which hosts are awaited since etcd lost data",
                  "caravan etcd recovery\ncaravan etcd recovery --give-up b");
  Names& gone =
      program.on<Names>(recovering, [&](const Names& hosts) { return recovery(program, hosts); });
  recovering.add_option("--give-up", gone, "Stop waiting for hosts that are gone for good")
      ->type_name("HOST")
      ->delimiter(',');
  program.on<bool>(
      add_command(group, "upgrade", "Check the data of release 0.1.0, and open it",
                  "caravan etcd upgrade --certs ./certs --etcd https://192.0.2.1:2379"),
      [&](bool) { return upgrade(program); });
}

}  // namespace caravan
