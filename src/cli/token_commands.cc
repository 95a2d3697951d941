// caravan token.

#include <absl/strings/str_join.h>

#include "base/random.h"
#include "base/units.h"
#include "cli/flags.h"
#include "cli/joining.h"
#include "cli/views/table.h"
#include "control/client/certificates.h"
#include "member/token_text.h"
#include "member/tokens.h"
#include "registry/store/etcd_members.h"

namespace caravan {
namespace {

struct TokenFlags {
  std::string authority;
  std::string host;
  uint32_t uses = 1;
  Duration life = 1h;
};

Result<Duration> parse_life(const std::string& text) {
  ASSIGN_OR_RETURN(const Duration life, parse_duration(text));
  if (life >= 1s && life <= 30 * 24h) return life;
  return invalid("'{}' is not from 1s to 30d", text);
}

Result<Report> create(const TokenFlags& flags, const Program& program) {
  if (!flags.host.empty() && flags.uses > 1)
    return invalid("a token for one host has one use: leave out --host or --uses");
  ASSIGN_OR_RETURN(const Settings settings, program.settings());
  if (settings.insecure) return invalid("with --insecure a host needs no token: start its agent");
  ASSIGN_OR_RETURN(const Client client, program.connect(settings));
  const std::filesystem::path folder =
      flags.authority.empty() ? settings.certs.string() : flags.authority;
  const std::string id = fmt::format("t-{:012x}", fresh_seed() >> 16);
  ASSIGN_OR_RETURN(const Credentials credentials, issue_token(folder, id, flags.life));
  if (!signed_by(parse_certificate(client.security()->credentials()->authority).get(),
                 parse_certificate(credentials.certificate).get()))
    return invalid("the cluster at {} is not that of {}", settings.etcd_urls, folder.string());

  ASSIGN_OR_RETURN(const auto members, EtcdMembers::parse(settings.etcd_urls, client.security()));
  joining::Nothing nothing;
  RETURN_IF_ERROR(
      members->call("/caravan.joining.Joining/CheckSigner", joining::Nothing(), nothing));

  RETURN_IF_ERROR(publish_revocations(client, folder).status());
  ASSIGN_OR_RETURN(const Revocations revoked, revocations_in(folder));
  ASSIGN_OR_RETURN(const std::vector<Issued> issued, certificates_in(folder));
  ASSIGN_OR_RETURN(const Certificate says, Certificate::parse(credentials.certificate));
  joining::Terms terms;
  terms.set_host(flags.host);
  terms.set_uses(flags.uses);
  terms.set_expires_unix_ms(says.expires_unix_ms);
  terms.set_made_by(client.operator_name());
  RETURN_IF_ERROR(member::add_token(client.store(), id, terms, issued, revoked));

  const std::string what =
      fmt::format("{} admits {} until {}", id,
                  flags.host.empty() ? count_of(flags.uses, "new host") : "host " + flags.host,
                  format_utc(says.expires_unix_ms));
  record(client, {"create-token", "token " + what, "", {flags.host}});
  if (!program.wants_json())
    tell(fmt::format("Token {}. Keep it secret.\nOn the host: caravan join TOKEN --memory SIZE\n",
                     what));
  const std::string token = member::Token{settings.etcd_urls, credentials}.to_string();
  return Report{Json{{"id", id},
                     {"token", token},
                     {"host", flags.host},
                     {"uses", flags.uses},
                     {"expires_unix_ms", says.expires_unix_ms}},
                token + "\n"};
}

Result<Report> list(const Client& client) {
  ASSIGN_OR_RETURN(const auto tokens, member::read_tokens(client.store()));
  Json json = Json::array();
  std::vector<Row> rows = {{"ID", "STATE", "FOR", "USED", "EXPIRES", "BY"}};
  for (const auto& [id, token] : tokens) {
    const joining::Terms& terms = token.terms;
    json.push_back(
        {{"id", id},
         {"state", token.state},
         {"host", terms.host()},
         {"uses", terms.uses()},
         {"joined", std::vector<std::string>(terms.joined().begin(), terms.joined().end())},
         {"expires_unix_ms", terms.expires_unix_ms()},
         {"made_by", terms.made_by()}});
    rows.push_back({id, token.state, terms.host().empty() ? "new hosts" : terms.host(),
                    fmt::format("{} of {}", terms.joined_size(), terms.uses()),
                    format_utc(terms.expires_unix_ms()), terms.made_by()});
  }
  return Report{json, format_table(rows)};
}

Result<Report> withdraw(const Client& client, const std::string& id) {
  RETURN_IF_ERROR(member::delete_token(client.store(), id));
  record(client, {"delete-token", "token " + id});
  return Report{Json{{"id", id}},
                fmt::format("Deleted token {}. Hosts that have joined with it stay.\n", id)};
}

}  // namespace

void add_token_commands(Program& program) {
  CLI::App& group = add_group(program.root(), "token", "Make the tokens with which hosts join");
  CLI::App& making = add_command(group, "create", "Print a new token for `caravan join`",
                                 "caravan token create --uses 12 --valid-for 8h\n"
                                 "caravan token create --host h7");
  TokenFlags& flags = program.on<TokenFlags>(
      making, [&](const TokenFlags& given) { return create(given, program); });
  making.add_option("dir", flags.authority, "The folder that `certs init` made (default: --certs)");
  add_name(making, "--host", "host", flags.host, "Only for this name, which may be a revoked one");
  add_parsed(making, "--uses", "N", flags.uses, number_between(1U, 10'000U),
             "How many hosts it admits (default: 1)");
  add_parsed(making, "--valid-for", "TIME", flags.life, parse_life, "Default: 1h");

  program.on(
      add_command(group, "list", "List the tokens, and how far each is used", "caravan token list"),
      list);

  CLI::App& deleting = add_command(group, "delete", "Have a token admit no more hosts",
                                   "caravan token delete t-5f0c2a9be417");
  add_name(deleting, "id", "token", program.on<std::string>(deleting, withdraw), "Its id")
      ->required();
}

}  // namespace caravan
