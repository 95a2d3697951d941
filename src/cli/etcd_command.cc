// caravan etcd.

#include "cli/command.h"
#include "control/client/certificates.h"
#include "registry/permissions.h"

namespace caravan {
namespace {

using Role = Principal::Role;

// This may put in force a revocation that could not reach etcd. It signs no roll, since a copy of
// the folder may have done so long ago, and the revoked operator may have written a roll since.
Result<Revocations> publish(const Client& client, const Settings& settings,
                            const std::filesystem::path& folder) {
  const bool was_unpublished = has_unpublished(folder);
  ASSIGN_OR_RETURN(const Revocations list, publish_revocations(client, settings.etcd_urls, folder));
  if (was_unpublished)
    warn("a roll that a revoked operator was the last to write can now only be cancelled");
  return list;
}

Result<std::set<EtcdUser>> users_for(const Client& client, const Settings& settings,
                                     const std::filesystem::path& folder) {
  std::set<EtcdUser> users;
  if (settings.insecure) return users;
  // The folder may not know of all that has been revoked, and etcd may have lost its list.
  ASSIGN_OR_RETURN(const Revocations list, publish(client, settings, folder));
  std::set<Principal> known;
  ASSIGN_OR_RETURN(const std::vector<Issued> certificates, certificates_in(folder));
  for (const Issued& issued : certificates) {
    if (!issued.revoked && (issued.holder.is_person() || issued.holder.role == Role::kHost))
      known.insert(issued.holder);
  }
  ASSIGN_OR_RETURN(const auto issued, etcd_users_in(folder));
  for (const auto& [user, revoked] : issued) {
    if (!revoked && known.contains(user.holder)) users.insert(user);
  }
  // A host that runs already must not be shut out because its certificate is kept elsewhere.
  ASSIGN_OR_RETURN(const std::vector<HostEntry> registered, client.registry().hosts());
  for (const HostEntry& entry : registered) {
    const Principal host{Role::kHost, entry.record.name()};
    // Its record may be a revoked person's forgery.
    const auto is_revoked = [&](const auto& user) {
      return user.second && user.first.holder.name == host.name;
    };
    if (entry.alive && !known.contains(host) && std::ranges::none_of(issued, is_revoked))
      users.insert(EtcdUser::of(host, list.generation_for(host)));
  }
  return users;
}

Result<Report> secure(const Program& program, const std::filesystem::path& folder) {
  ASSIGN_OR_RETURN(const Settings settings, program.settings());
  ASSIGN_OR_RETURN(const Client client, program.connect());
  const std::filesystem::path directory = folder.empty() ? settings.certs : folder;
  ASSIGN_OR_RETURN(const std::set<EtcdUser> users, users_for(client, settings, directory));
  ASSIGN_OR_RETURN(const std::set<Principal> added,
                   secure_etcd(settings.etcd_urls, client.security(), users));
  std::set<Principal> holders;
  for (const EtcdUser& user : users) holders.insert(user.holder);
  const std::vector<std::string> hosts = hosts_among(holders);
  const std::vector<std::string> new_hosts = hosts_among(added);
  if (!added.empty()) record(client, {"admit-to-etcd", describe(added), "", new_hosts});
  RETURN_IF_ERROR(publish_renewals(client, directory));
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
