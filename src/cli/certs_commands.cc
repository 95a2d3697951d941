// caravan certs.

#include "cli/command.h"
#include "cli/flags.h"
#include "security/authority.h"

namespace caravan {
namespace {

constexpr const char* kNextStep = "Once etcd runs, `caravan etcd secure` admits it there.\n";

struct IssueFlags {
  std::string directory;
  std::string host;
  std::string operator_name;
  std::vector<std::string> etcd_addresses;
};

Result<Report> init(const std::string& directory) {
  RETURN_IF_ERROR(init_authority(directory));
  return Report{Json{{"certs", directory}},
                fmt::format("Made an authority and an operator's identity in {0}.\n"
                            "Next, for each host: caravan certs issue {0} --host NAME\n",
                            directory)};
}

Result<Report> issue_for_operator(const IssueFlags& flags) {
  RETURN_IF_ERROR(
      check_distinct(flags.directory, {Principal::Role::kOperator, flags.operator_name}));
  RETURN_IF_ERROR(issue_operator_certificate(flags.directory, flags.operator_name));
  const std::string folder = folder_of_operator(flags.directory, flags.operator_name);
  return Report{Json{{"certs", folder}, {"files", {"ca.crt", "operator.crt", "operator.key"}}},
                fmt::format("Made the folder {}, which is all that {} needs for --certs.\n{}",
                            folder, flags.operator_name, kNextStep)};
}

Result<Report> issue(const IssueFlags& flags) {
  if (!flags.operator_name.empty()) return issue_for_operator(flags);
  const bool for_host = !flags.host.empty();
  if (!for_host && flags.etcd_addresses.empty()) {
    return invalid(
        "say whom it is for, with --host NAME, --operator NAME or --etcd-address ADDRESS");
  }
  if (for_host)
    RETURN_IF_ERROR(check_distinct(flags.directory, {Principal::Role::kHost, flags.host}));
  RETURN_IF_ERROR(for_host ? issue_host_certificate(flags.directory, flags.host)
                           : issue_etcd_certificate(flags.directory, flags.etcd_addresses));
  const std::string stem = for_host ? "host-" + flags.host : "etcd";
  return Report{Json{{"certs", flags.directory}, {"files", {stem + ".crt", stem + ".key"}}},
                fmt::format("Made {0}.crt and {0}.key in {1}. Their holder also needs ca.crt.\n{2}",
                            stem, flags.directory, for_host ? kNextStep : "")};
}

}  // namespace

void add_certs_commands(Program& program) {
  CLI::App& group = add_group(program.root(), "certs", "Make the certificates of a cluster");

  CLI::App& first = add_command(group, "init", "Make an authority and an operator's identity",
                                "caravan certs init ./certs");
  first.add_option("dir", program.on<std::string>(first, init), "The folder for them")->required();

  CLI::App& more =
      add_command(group, "issue", "Make or renew the identity of a host, an operator or etcd",
                  "caravan certs issue ./certs --host h1\n"
                  "caravan certs issue ./certs --operator ada\n"
                  "caravan certs issue ./certs --etcd-address 192.0.2.1,192.0.2.2");
  IssueFlags& flags = program.on<IssueFlags>(more, issue);
  more.add_option("dir", flags.directory, "The folder that `certs init` made")->required();
  CLI::Option* const host = add_name(more, "--host", "host", flags.host, "For this host's agent");
  CLI::Option* const person = add_name(more, "--operator", "operator", flags.operator_name,
                                       "For this operator, by the name that logs will show")
                                  ->excludes(host);
  more.add_option("--etcd-address", flags.etcd_addresses, "For etcd, reached at these addresses")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->excludes(host, person);
}

}  // namespace caravan
