// caravan certs.

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include "base/units.h"
#include "cli/command.h"
#include "cli/flags.h"
#include "cli/views/table.h"
#include "control/client/certificates.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;
using Role = Principal::Role;

struct CertsFlags {
  std::string directory;
  std::vector<std::string> more_words;  // Without a flag of their own; see `sort_out`.
  std::map<Role, std::vector<std::string>> names;
  std::vector<std::string> etcd_addresses;
  bool etcd = false;
  bool authority = false;
  bool signer = false;
  Life life;

  bool names_nobody() const { return holders().empty() && !etcd && !authority; }
  std::set<Principal> holders() const {
    std::set<Principal> all;
    for (const auto& [role, of_role] : names) {
      for (const std::string& name : of_role) all.insert({role, name});
    }
    return all;
  }
};

// The folder may stand before or after `--host a b`, so those flags take one word each, and the
// others are given to them here. One that comes after a flag is the folder only if it looks so.
Result<CertsFlags> sort_out(CertsFlags flags, const CLI::App& command) {
  std::vector<std::string> words = std::exchange(flags.more_words, {});
  words.insert(words.begin(), std::exchange(flags.directory, ""));
  std::optional<Role> role;
  auto next = words.begin();
  for (const CLI::Option* const option : command.parse_order()) {
    for (const Role each : {Role::kHost, Role::kOperator, Role::kViewer}) {
      if (option->check_lname(std::string(name_of(each)))) role = each;
    }
    if (option->check_lname("etcd-address")) role = Role::kEtcd;
    if (!option->get_positional()) continue;
    const std::string& word = *next++;
    std::error_code unknown;
    if (flags.directory.empty() &&
        (!role || word.find('/') != std::string::npos || fs::is_directory(word, unknown))) {
      flags.directory = word;
    } else if (!role) {
      return invalid("'{}' is not understood here; names follow a flag such as --host", word);
    } else if (role == Role::kEtcd) {
      flags.etcd_addresses.push_back(word);
    } else {
      RETURN_IF_ERROR(check_name(name_of(*role), word));
      flags.names[*role].push_back(word);
    }
  }
  for (std::string& address : flags.etcd_addresses) absl::StripAsciiWhitespace(&address);
  return flags;
}

std::string state_of(const Issued& issued) {
  if (issued.revoked) return "revoked";
  if (issued.expired()) return "expired";
  return issued.due() ? "due" : "valid";
}

Report report_of(const std::vector<Issued>& certificates) {
  Json json = Json::array();
  std::vector<Row> rows = {{"ROLE", "NAME", "STATE", "EXPIRES", "FILE"}};
  for (const Issued& issued : certificates) {
    const std::string role(name_of(issued.holder.role));
    json.push_back({{"role", role},
                    {"name", issued.holder.name},
                    {"state", state_of(issued)},
                    {"serial", issued.serial},
                    {"expires_unix_ms", issued.expires_unix_ms},
                    {"file", issued.file.string()}});
    rows.push_back({role, issued.holder.name, state_of(issued), format_utc(issued.expires_unix_ms),
                    issued.file.string()});
  }
  return {json, format_table(rows)};
}

Result<fs::path> folder_of(const CertsFlags& flags, const Program& program) {
  if (!flags.directory.empty()) return flags.directory;
  if (!program.given_settings().certs.empty()) return program.given_settings().certs;
  const Result<Settings> settings = program.settings();
  if (settings.ok() && !settings->certs.empty()) return settings->certs;
  return invalid("name the folder that `caravan certs init` made");
}

// As the operator of --certs, or else as the first one of `directory`.
Result<Settings> settings_for(const fs::path& directory, const Program& program) {
  Settings given = program.given_settings();
  if (given.certs.empty() && !given.etcd_urls.empty()) given.certs = directory;
  return complete_settings(given, local_cluster_directory(), operator_file());
}

Result<bool> is_of_authority(const Security& holder, const fs::path& directory) {
  ASSIGN_OR_RETURN(const OpenSsl<X509> authority,
                   read_certificate(IdentityFiles::of_authority(directory).certificate));
  return holder &&
         signed_by(authority.get(), parse_certificate(holder->credentials()->certificate).get());
}

Result<Client> connect_to_cluster_of(const fs::path& directory, const Settings& settings,
                                     const Program& program) {
  ASSIGN_OR_RETURN(Client client, program.connect(settings));
  ASSIGN_OR_RETURN(const bool ours, is_of_authority(client.security(), directory));
  if (ours) return client;
  return invalid("the cluster at {} is not that of {}", settings.etcd_urls, directory.string());
}

// The folder has been changed whatever becomes of this, so a failure is a part of the report.
void add_delivery(Report& report, const Result<Delivery>& delivery, const std::string& otherwise) {
  const Delivery told = delivery.value_or(Delivery());
  report.json->update({{"confirmed_hosts", told.confirmed},
                       {"unreachable_hosts", told.unreachable},
                       {"unconfirmed_hosts", told.unconfirmed},
                       {"longer_lived_hosts", told.longer_lived},
                       {"error", message_of(delivery.status())}});
  if (!delivery.ok() || !told.unconfirmed.empty()) report.exit = Exit::kFailed;
  if (!delivery.ok()) {
    report.text += fmt::format("The agents have not been told: {}.\nRun this again, or {}.\n",
                               message_of(delivery.status()), otherwise);
    return;
  }
  report.text += fmt::format("In force on {}.\n", count_of(told.confirmed.size(), "host"));
  if (!told.unreachable.empty()) {
    report.text += fmt::format("Not on those that are unreachable, until they reach etcd: {}.\n",
                               absl::StrJoin(told.unreachable, ", "));
  }
  if (!told.longer_lived.empty()) {
    report.text += fmt::format("Not on those that keep a certificate which lasts longer: {}.\n",
                               absl::StrJoin(told.longer_lived, ", "));
  }
  if (!told.unconfirmed.empty()) {
    report.text +=
        fmt::format("Not confirmed by {}; {}.\n", absl::StrJoin(told.unconfirmed, ", "), otherwise);
  }
}

Result<Report> init(const std::string& directory) {
  RETURN_IF_ERROR(init_authority(directory));
  return Report{Json{{"certs", directory}},
                fmt::format("Made an authority and an operator's identity in {0}.\n"
                            "Next, for each host: caravan certs issue {0} --host NAME\n",
                            directory)};
}

Result<Issued> issue_one(const CertsFlags& flags) {
  const std::set<Principal> holders = flags.holders();
  if (holders.size() + (flags.etcd_addresses.empty() ? 0 : 1) != 1) {
    return invalid(
        "say whom it is for, with one of --host NAME, --operator NAME, --viewer NAME and "
        "--etcd-address ADDRESS");
  }
  if (holders.empty())
    return issue_etcd_certificate(flags.directory, flags.etcd_addresses, flags.life);
  return issue_certificate(flags.directory, *holders.begin(), flags.life);
}

Result<Report> issue(const CertsFlags& flags) {
  ASSIGN_OR_RETURN(const Issued issued, issue_one(flags));
  wait_until_key_is_made(issued);
  const std::string stem = issued.file.stem();
  const std::string folder =
      issued.holder.is_person() ? issued.file.parent_path().string() : flags.directory;
  Report report{Json{{"certs", folder},
                     {"files", {stem + ".crt", stem + ".key"}},
                     {"expires_unix_ms", issued.expires_unix_ms}}};
  if (issued.holder.is_person()) {
    report.text = fmt::format("Made the folder {}, which is all that {} needs for --certs.\n",
                              folder, issued.holder.name);
  } else {
    report.text = fmt::format("Made {0}.crt and {0}.key in {1}. Their holder also needs ca.crt.\n",
                              stem, folder);
  }
  report.text +=
      fmt::format("The certificate expires at {}.\n", format_utc(issued.expires_unix_ms));
  return report;
}

Result<Report> make_signer(const CertsFlags& flags) {
  if (!flags.holders().empty() || !flags.etcd_addresses.empty() || flags.life)
    return invalid("give --signer by itself");
  ASSIGN_OR_RETURN(const Issued issued, issue_signer(flags.directory));
  return Report{
      Json{{"certs", flags.directory},
           {"files", Json::array({"signer.crt", "signer.key"})},
           {"expires_unix_ms", issued.expires_unix_ms}},
      fmt::format("Made signer.crt and signer.key in {}. Put them beside each member's etcd.crt.\n"
                  "Members then admit hosts that have tokens, and renew hosts' certificates.\n",
                  flags.directory)};
}

// `files` names those of all, and the other fields describe the first.
Result<Report> issue_all(const CertsFlags& flags, const Program&) {
  if (flags.directory.empty()) return invalid("name the folder that `caravan certs init` made");
  if (flags.signer) return make_signer(flags);
  if (flags.holders().size() < 2 || !flags.etcd_addresses.empty()) return issue(flags);
  Report all;
  for (const Principal& holder : flags.holders()) {
    CertsFlags one = flags;
    one.names = {{holder.role, {holder.name}}};
    const Result<Report> made = issue(one);
    if (!made.ok()) tell(all.text);
    RETURN_IF_ERROR(made.status());
    all.text += made->text;
    if (all.json) {
      for (const Json& file : made->json->at("files")) all.json->at("files").push_back(file);
    } else {
      all.json = made->json;
    }
  }
  return all;
}

Result<Report> list(const CertsFlags& flags, const Program& program) {
  ASSIGN_OR_RETURN(const fs::path directory, folder_of(flags, program));
  ASSIGN_OR_RETURN(const std::vector<Issued> certificates, certificates_in(directory));
  return report_of(certificates);
}

Result<std::vector<Issued>> choose_for_renewal(const CertsFlags& flags, const fs::path& directory) {
  ASSIGN_OR_RETURN(std::vector<Issued> chosen, certificates_in(directory));
  const std::set<Principal> named = flags.holders();
  const bool all = flags.names_nobody();
  std::erase_if(chosen, [&](const Issued& issued) {
    if (issued.holder.role == Role::kAuthority) return !flags.authority;
    if (issued.holder.role == Role::kEtcd) return !all && !flags.etcd;
    return issued.revoked || (!all && !named.contains(issued.holder));
  });
  for (const Principal& holder : named) {
    if (std::ranges::count(chosen, holder, &Issued::holder) > 0) continue;
    return error(Code::kNotFound,
                 "{} has no certificate of {}, or only a revoked one; see `caravan certs list`",
                 directory.string(), describe(holder));
  }
  return chosen;
}

// Their keys may have been made in another copy of the folder.
void warn_of_hosts_left_out(const Client& client, const std::set<Principal>& renewed) {
  std::set<std::string> left = hosts_of_fleet(client).value_or(std::set<std::string>());
  for (const std::string& host : hosts_among(renewed)) left.erase(host);
  for (const std::string& host : joined_hosts(client).value_or(std::vector<std::string>()))
    left.erase(host);  // The members renew it.
  if (left.empty()) return;
  warn(
      "these hosts are not renewed, since this folder has no certificate of theirs, or only a "
      "revoked one: " +
      absl::StrJoin(left, ", "));
}

Result<Report> renew(const CertsFlags& flags, const Program& program) {
  ASSIGN_OR_RETURN(const fs::path directory, folder_of(flags, program));
  const Result<Settings> settings = settings_for(directory, program);
  // If this fails, a revoked holder may get a renewal, which agents refuse like the rest of its
  // line.
  const Result<Client> client =
      settings.ok() ? connect_to_cluster_of(directory, *settings, program) : settings.status();
  const bool answers = client.ok() && fetch_revocations(*client, directory).ok();
  ASSIGN_OR_RETURN(const std::vector<Issued> chosen, choose_for_renewal(flags, directory));
  std::vector<Issued> renewed;
  std::set<Principal> holders;
  std::vector<Issued> of_hosts;
  for (const Issued& old : chosen) {
    const Result<Issued> made = renew_certificate(directory, old, flags.life);
    if (!made.ok() && flags.holders().empty()) {
      // One that has been revoked meanwhile must not cost the others their renewal.
      ASSIGN_OR_RETURN(const Revocations revoked, revocations_in(directory));
      if (revoked.covers(old)) continue;
    }
    RETURN_IF_ERROR(made.status());
    const Issued& issued = renewed.emplace_back(*made);
    holders.insert(issued.holder);
    if (issued.holder.role == Role::kHost) of_hosts.push_back(issued);
  }
  if (answers && flags.names_nobody()) warn_of_hosts_left_out(*client, holders);
  Report report = report_of(renewed);
  report.json = Json{{"renewed", *report.json}};
  if (of_hosts.size() < renewed.size())
    report.text += "Give each file that is not a host's to its holder. The keys are unchanged.\n";
  if (of_hosts.empty()) return report;

  const auto deliver = [&]() -> Result<Delivery> {
    // The operator's own certificate may have been renewed just now.
    RETURN_IF_ERROR(settings.status());
    ASSIGN_OR_RETURN(const Client afresh, connect_to_cluster_of(directory, *settings, program));
    RETURN_IF_ERROR(publish_renewals(afresh, of_hosts).status());
    record(afresh, {"renew-certificates", describe(holders), "", hosts_among(holders)});
    return deliver_renewals(afresh, directory, of_hosts);
  };
  add_delivery(report, deliver(), "copy each host's two files to its folder of certificates");
  return report;
}

Status would_be_shut_out(const Principal& caller) {
  return invalid("{} would be shut out before the fleet was told; give another operator's --certs",
                 describe(caller));
}

// The list is written before the fleet is told, so the caller must be somebody who can tell it,
// and who still can afterwards.
Status check_revoker(const fs::path& certs, const fs::path& directory,
                     const std::set<Principal>& holders) {
  ASSIGN_OR_RETURN(const Security caller, Keyring::of_person(certs));
  ASSIGN_OR_RETURN(const bool ours, is_of_authority(caller, directory));
  if (!ours)
    return invalid("the fleet of {} is not that of {}", certs.string(), directory.string());
  if (holders.contains(caller->holder())) return would_be_shut_out(caller->holder());
  if (caller->holder().role != Role::kOperator) return needs_an_operator(caller->holder());
  ASSIGN_OR_RETURN(const Revocations revoked, revocations_in(directory));
  caller->offer_revocations(revoked.pem);
  return caller->vet(caller->credentials()->certificate).status();
}

// One that has joined may have yet to start its agent, or have been deleted.
Result<std::set<std::string>> revocable_hosts(const Client& client) {
  ASSIGN_OR_RETURN(std::set<std::string> names, hosts_of_fleet(client));
  ASSIGN_OR_RETURN(const std::vector<std::string> joined, joined_hosts(client));
  names.insert(joined.begin(), joined.end());
  return names;
}

Result<Report> revoke(const CertsFlags& flags, const Program& program) {
  ASSIGN_OR_RETURN(const fs::path directory, folder_of(flags, program));
  const std::set<Principal> holders = flags.holders();
  if (holders.empty())
    return invalid("say whose, with --host NAME, --operator NAME or --viewer NAME");
  const Result<Settings> settings = settings_for(directory, program);
  const fs::path certs = settings.value_or(program.given_settings()).certs;
  if (!certs.empty()) RETURN_IF_ERROR(check_revoker(certs, directory, holders));
  if (const Principal first{Role::kOperator, kFirstOperator};
      certs.empty() && holders.contains(first))
    return would_be_shut_out(first);

  // Another copy of the folder may have revoked somebody, or given a revoked name out again.
  const Result<Client> client =
      settings.ok() ? connect_to_cluster_of(directory, *settings, program) : settings.status();
  const Status fetched = client.ok() ? fetch_revocations(*client, directory) : client.status();
  const Result<std::set<std::string>> fleet = fetched.ok() ? revocable_hosts(*client) : fetched;
  if (absl::IsPermissionDenied(fleet.status())) return fleet.status();
  RETURN_IF_ERROR(
      revoke_certificates(directory, holders, fleet.ok() ? std::optional(*fleet) : std::nullopt));

  const auto deliver = [&]() -> Result<Delivery> {
    RETURN_IF_ERROR(fetched);  // So that nothing waits for etcd twice.
    RETURN_IF_ERROR(publish_revocations(*client, directory).status());
    record(*client, {"revoke-certificates", describe(holders), "", hosts_among(holders)});
    return deliver_revocations(*client, directory, holders);
  };
  const std::string list = revocations_file(directory);
  Report report{
      Json{{"revocations", list}},
      fmt::format("Revoked every certificate of {}. The list is {}.\n", describe(holders), list)};
  add_delivery(report, deliver(), "copy that file to each host's folder of certificates");
  return report;
}

Result<Report> publish(const CertsFlags& flags, const Program& program) {
  ASSIGN_OR_RETURN(const fs::path directory, folder_of(flags, program));
  ASSIGN_OR_RETURN(const Settings settings, settings_for(directory, program));
  ASSIGN_OR_RETURN(const Client client, connect_to_cluster_of(directory, settings, program));
  ASSIGN_OR_RETURN(const bool revoked, publish_revocations(client, directory));
  if (revoked) record(client, {"publish-certificates", "the list of revoked certificates"});
  ASSIGN_OR_RETURN(const std::vector<Issued> renewals, renewals_in(directory));
  ASSIGN_OR_RETURN(const bool renewed, publish_renewals(client, renewals));
  if (renewed) record(client, {"publish-certificates", "renewals of hosts' certificates"});
  return Report{Json{{"certs", directory.string()}},
                fmt::format("etcd has every revocation and renewal of {}.\n", directory.string())};
}

void add_holders(CLI::App& command, CertsFlags& flags) {
  for (const auto& [role, help] :
       {std::pair{Role::kHost, "This host's agent"},
        {Role::kOperator, "This operator, by the name that logs and events show"},
        {Role::kViewer, "This viewer, who can look at the fleet and change nothing"}}) {
    const std::string kind(name_of(role));
    add_name(command, "--" + kind, kind, flags.names[role], help)->allow_extra_args(false);
  }
}

Result<Duration> parse_life(const std::string& text) {
  ASSIGN_OR_RETURN(const Duration life, parse_duration(text));
  if (life >= 1s && life <= usual_life(Role::kAuthority)) return life;
  return invalid("'{}' is not from 1s to {}d", text, usual_life(Role::kAuthority) / 24h);
}

}  // namespace

void add_certs_commands(Program& program) {
  CLI::App& group = add_group(program.root(), "certs", "Make, renew and revoke certificates");
  constexpr const char* kFolder = "The folder that `certs init` made";
  const auto flags_of = [&](CLI::App& command, auto action) -> CertsFlags& {
    auto& flags = program.on<CertsFlags>(
        command, [&program, &command, action](const CertsFlags& given) -> Result<Report> {
          ASSIGN_OR_RETURN(const CertsFlags sorted, sort_out(given, command));
          return action(sorted, program);
        });
    command.add_option("dir", flags.directory, fmt::format("{} (default: --certs)", kFolder))
        ->type_name("DIR");
    command.add_option("names", flags.more_words)->group("");
    return flags;
  };

  CLI::App& first = add_command(group, "init", "Make an authority and an operator's identity",
                                "caravan certs init ./certs");
  first.add_option("dir", program.on<std::string>(first, init), "The folder for them")
      ->type_name("DIR")
      ->required();

  CLI::App& issuing = add_command(group, "issue", "Make a new key and its certificate",
                                  "caravan certs issue ./certs --host h1 h2\n"
                                  "caravan certs issue ./certs --operator ada --valid-for 30d\n"
                                  "caravan certs issue ./certs --viewer noc\n"
                                  "caravan certs issue ./certs --etcd-address 192.0.2.1,192.0.2.2");
  CertsFlags& issued = flags_of(issuing, issue_all);
  issuing.get_option("dir")->description(kFolder)->required();
  add_holders(issuing, issued);
  issuing.add_option("--etcd-address", issued.etcd_addresses, "etcd, reached at these addresses")
      ->delimiter(',')
      ->allow_extra_args(false);
  // This spares each host the copying of a key, and its yearly renewal. It is off because whoever
  // then controls a member can pass for any host. Turn it on unless the members are less trusted
  // than the hosts. See journal/joining.md.
  issuing.add_flag("--signer", issued.signer, "The members' key for admitting and renewing hosts");
  add_parsed(issuing, "--valid-for", "TIME", issued.life, parse_life,
             "Default: 90d for a person, and 365d for a host or etcd");

  flags_of(add_command(group, "list", "List the certificates, and when each expires",
                       "caravan certs list ./certs"),
           list);

  CLI::App& renewing = add_command(
      group, "renew", "Renew all but the authority's, or those named, and give agents theirs",
      "caravan certs renew ./certs\n"
      "caravan certs renew ./certs --host h1 --operator ada");
  CertsFlags& renewed = flags_of(renewing, renew);
  add_holders(renewing, renewed);
  // This renews etcd's certificate without the others; the gain was not measured. It is off because
  // a plain renewal includes it. Turn it on when only that one is due. journal/certificates.md
  // covers renewal, but not this flag.
  renewing.add_flag("--etcd-members", renewed.etcd, "etcd's members");
  // This extends the authority's life; the gain was not measured. It is off because ca.crt must
  // then be copied to everybody, and etcd restarted. Turn it on before the authority's ten years
  // end. journal/certificates.md covers renewal, but not this flag.
  renewing.add_flag("--authority", renewed.authority, "The authority itself");
  add_parsed(renewing, "--valid-for", "TIME", renewed.life, parse_life,
             "Default: as for `certs issue`, or as before if that was shorter");

  CLI::App& revoking =
      add_command(group, "revoke", "Have the fleet refuse all of somebody's certificates",
                  "caravan certs revoke ./certs --operator ada");
  add_holders(revoking, flags_of(revoking, revoke));

  flags_of(add_command(group, "publish",
                       "Give etcd the revocations and renewals that it lacks, as after a restore",
                       "caravan certs publish ./certs"),
           publish);
}

}  // namespace caravan
