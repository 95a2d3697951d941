// caravan etcd.

#include "cli/command.h"
#include "registry/permissions.h"
#include "security/authority.h"

namespace caravan {
namespace {

Result<Report> secure(const Program& program) {
  ASSIGN_OR_RETURN(const Settings settings, program.settings());
  ASSIGN_OR_RETURN(const Client client, program.connect());
  Holders holders = holders_in(settings.certs);
  // A host that runs already must not be shut out because its certificate is kept elsewhere.
  ASSIGN_OR_RETURN(const std::vector<HostEntry> registered, client.registry().hosts());
  for (const HostEntry& host : registered) {
    if (host.alive) holders.hosts.insert(host.record.name());
  }
  ASSIGN_OR_RETURN(
      const std::vector<std::string> added,
      secure_etcd(settings.etcd_urls, client.security(), holders.operators, holders.hosts));
  return Report{Json{{"hosts", holders.hosts}, {"new_hosts", added}},
                fmt::format("etcd's access control is on. Hosts admitted: {}, of which new: {}.\n",
                            holders.hosts.size(), added.size())};
}

}  // namespace

void add_etcd_commands(Program& program) {
  CLI::App& group = add_group(program.root(), "etcd", "Set up the cluster's etcd");
  program.on(add_command(group, "secure",
                         "Turn on access control, and admit all who have a certificate in --certs",
                         "caravan etcd secure --certs ./certs --etcd https://192.0.2.1:2379"),
             [&](std::monostate /*no flags*/) { return secure(program); });
}

}  // namespace caravan
