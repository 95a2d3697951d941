// caravan etcd.

#include "cli/command.h"
#include "control/client/certificates.h"
#include "registry/permissions.h"

namespace caravan {
namespace {

Result<std::set<Principal>> users_for(const Client& client, const Settings& settings,
                                      const std::filesystem::path& folder) {
  std::set<Principal> users;
  if (settings.insecure) return users;
  // The folder may not know of all that has been revoked, and etcd may have lost its list.
  RETURN_IF_ERROR(publish_revocations(client, settings.etcd_urls, folder).status());
  // A host that runs already must not be shut out because its certificate is kept elsewhere.
  ASSIGN_OR_RETURN(const std::vector<HostEntry> registered, client.registry().hosts());
  for (const HostEntry& host : registered) {
    if (host.alive) users.insert({Principal::Role::kHost, host.record.name()});
  }
  // etcd knows only names, and the record of a host may be a revoked person's forgery.
  ASSIGN_OR_RETURN(const auto holders, holders_in(folder));
  for (const auto& [holder, revoked] : holders) {
    if (revoked) users.erase({Principal::Role::kHost, holder.name});
  }
  ASSIGN_OR_RETURN(const std::vector<Issued> certificates, certificates_in(folder));
  for (const Issued& issued : certificates) {
    if (issued.revoked) {
      users.erase(issued.holder);
    } else if (issued.holder.is_person() || issued.holder.role == Principal::Role::kHost) {
      users.insert(issued.holder);
    }
  }
  return users;
}

Result<Report> secure(const Program& program, const std::filesystem::path& folder) {
  ASSIGN_OR_RETURN(const Settings settings, program.settings());
  ASSIGN_OR_RETURN(const Client client, program.connect());
  ASSIGN_OR_RETURN(const std::set<Principal> users,
                   users_for(client, settings, folder.empty() ? settings.certs : folder));
  ASSIGN_OR_RETURN(const std::set<Principal> added,
                   secure_etcd(settings.etcd_urls, client.security(), users));
  const std::vector<std::string> hosts = hosts_among(users);
  const std::vector<std::string> new_hosts = hosts_among(added);
  if (!added.empty()) record(client, {"admit-to-etcd", describe(added), "", new_hosts});
  return Report{Json{{"hosts", hosts}, {"new_hosts", new_hosts}},
                fmt::format("etcd's access control is on. Hosts admitted: {}, of which new: {}.\n",
                            hosts.size(), new_hosts.size())};
}

}  // namespace

void add_etcd_commands(Program& program) {
  CLI::App& group = add_group(program.root(), "etcd", "Set up the cluster's etcd");
  // Access control limits what each certificate may do in etcd, though on Debian's etcd a host can
  // still write any key. The gain was not measured. It is off until this is run, because that is
  // how etcd starts. Turn it on for every real fleet. See journal/etcd-access.md.
  CLI::App& command = add_command(
      group, "secure", "Turn on access control, and admit all who have a certificate in a folder",
      "caravan etcd secure --certs ./certs --etcd https://192.0.2.1:2379");
  std::string& folder = program.on<std::string>(
      command, [&](const std::string& given) { return secure(program, given); });
  command.add_option("dir", folder, "The folder that `caravan certs init` made (default: --certs)");
}

}  // namespace caravan
