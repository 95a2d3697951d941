// caravan join.

#include <absl/cleanup/cleanup.h>
#include <grp.h>
#include <netdb.h>
#include <sys/stat.h>
#include <sys/utsname.h>
#include <unistd.h>

#include "base/process.h"
#include "base/socket.h"
#include "base/units.h"
#include "cli/agent_file.h"
#include "cli/flags.h"
#include "cli/joining.h"
#include "cli/start_grpc.h"
#include "control/client/certificates.h"
#include "member/token_text.h"
#include "proto/joining.pb.h"
#include "registry/store/etcd_members.h"
#include "security/signer.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;
using member::Token;

constexpr const char* kUnitsFile = "/etc/caravan/agent.toml";
constexpr uint16_t kUsualPort = 7400;

// An agent's settings, as they are written in its file.
struct JoinFlags {
  std::string token;
  std::string config = kUnitsFile;
  std::string name;
  std::string memory;
  std::string listen;
  std::string etcd;
  std::string certs;
  std::string state_dir;
  std::map<std::string, std::string> labels;
  bool no_start = false;
};

Result<Token> read_token(const std::string& word) {
  if (word.find(Token::kPrefix) != std::string::npos && ::access(word.c_str(), F_OK) != 0)
    return Token::parse(word);
  const Result<std::string> text = read_file(word == "-" ? "/dev/stdin" : word, 64 * kKiB);
  if (text.ok()) return Token::parse(*text);
  // The word may be most of a secret, so it is not repeated.
  return invalid("that is neither a token, which begins {}, nor a file that can be read",
                 Token::kPrefix);
}

std::string machines_name() {
  utsname machine{};
  ::uname(&machine);
  const std::string name = machine.nodename;
  return name.substr(0, name.find('.'));
}

// The one from which this machine reaches the first member. Nothing is sent.
Result<std::string> address_towards(std::string_view urls) {
  urls.remove_prefix(urls.find("//") + 2);
  ASSIGN_OR_RETURN(const HostPort first, HostPort::parse(urls.substr(0, urls.find_first_of(",/"))));
  const addrinfo hints{.ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (::getaddrinfo(first.host.c_str(), std::to_string(first.port).c_str(), &hints, &found) == 0) {
    const absl::Cleanup free_found = [found] { ::freeaddrinfo(found); };
    const Fd socket(::socket(found->ai_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    if (::connect(socket.get(), found->ai_addr, found->ai_addrlen) == 0)
      return Endpoint::of_socket(socket).with_port(kUsualPort).to_string();
  }
  return invalid("this machine has no way to {}; check that, or give --listen", first.host);
}

Status check_own(const std::string& address) {
  ASSIGN_OR_RETURN(const Endpoint listen, Endpoint::parse(address));
  if (!listen.is_wildcard() && listen_on(listen.with_port(0)).ok()) return ok();
  return invalid("--listen needs an address of this machine that others can reach, not {}",
                 listen.ip());
}

Status settle(JoinFlags& flags, AgentFile& file, const Token& token) {
  const auto fill = [&](const std::string& key, std::string& value,
                        const Result<std::string>& usual) -> Status {
    ASSIGN_OR_RETURN(value, file.settle(key, value, [&] { return usual; }));
    return ok();
  };
  RETURN_IF_ERROR(fill("name", flags.name, machines_name()));
  RETURN_IF_ERROR(check_name("host", flags.name));
  RETURN_IF_ERROR(
      fill("memory", flags.memory, invalid("give the host's cap, as in --memory 120GiB")));
  RETURN_IF_ERROR(parse_memory_size(flags.memory).status());
  RETURN_IF_ERROR(fill("etcd", flags.etcd, token.etcd_urls));
  std::erase(flags.etcd, ' ');
  RETURN_IF_ERROR(EtcdMembers::parse(flags.etcd, nullptr).status());
  ASSIGN_OR_RETURN(flags.listen, file.settle("listen", flags.listen,
                                             [&] { return address_towards(flags.etcd); }));
  RETURN_IF_ERROR(check_own(flags.listen));
  RETURN_IF_ERROR(
      fill("certs", flags.certs, fs::path(flags.config).replace_filename("certs").string()));
  RETURN_IF_ERROR(fill("state_dir", flags.state_dir, std::string("/var/lib/caravan")));
  for (auto& [key, value] : flags.labels) RETURN_IF_ERROR(fill("label." + key, value, value));
  return ok();
}

// A ca.crt that is there stays, since it may be a renewal.
Status check_same_authority(const fs::path& file, const Token& token) {
  if (::access(file.c_str(), F_OK) != 0) return ok();
  ASSIGN_OR_RETURN(const OpenSsl<X509> there, read_certificate(file));
  if (signed_by(there.get(), parse_certificate(token.credentials.certificate).get())) return ok();
  return invalid("{} is another fleet's; move that folder away first", file.string());
}

// The new key is on the disk before it is used, so that a second run can finish what a first began.
Status obtain_certificate(const JoinFlags& flags, const Token& token) {
  const auto files = IdentityFiles::of_host(flags.certs, flags.name);
  const fs::path authority = IdentityFiles::of_authority(flags.certs).certificate;
  const fs::path draft = files.key.string() + ".new";
  const auto key_in = [](const fs::path& file) {
    return parse_key(read_file(file, 64 * kKiB).value_or(""));
  };
  RETURN_IF_ERROR(make_folder(flags.certs));
  ASSIGN_OR_RETURN(const Fd lock, lock_folder(flags.certs));
  RETURN_IF_ERROR(check_same_authority(authority, token));
  const OpenSsl<EVP_PKEY> installed = key_in(files.key);
  OpenSsl<EVP_PKEY> fresh = key_in(draft);
  if (!fresh) {
    fresh = make_key();
    RETURN_IF_ERROR(replace_file(draft, to_pem(*fresh), 0600));
  }

  joining::Request request;
  request.set_host(flags.name);
  request.set_key(public_der(*fresh));
  if (installed) request.set_installed_key(public_der(*installed));
  ASSIGN_OR_RETURN(const auto members,
                   EtcdMembers::parse(flags.etcd, std::make_shared<Keyring>(token.credentials)));
  joining::Answer answer;
  RETURN_IF_ERROR(members->call("/caravan.joining.Joining/Join", request, answer));

  const OpenSsl<X509> given = parse_certificate(answer.certificate());
  const bool is_new = given && is_key_of(*fresh, *given);
  if (!(is_new || (given && installed && is_key_of(*installed, *given))) ||
      !signed_by(parse_certificate(token.credentials.authority).get(), given.get(),
                 parse_signer(answer.certificate()).get()))
    return error(Code::kInternal, "the member's answer is no certificate for this host's key");
  ASSIGN_OR_RETURN(const Certificate says, Certificate::parse(answer.certificate()));
  wait_until_key_is_made(says);
  if (::access(authority.c_str(), F_OK) != 0)
    RETURN_IF_ERROR(replace_file(authority, token.credentials.authority, 0644));
  if (flags.config == kUnitsFile) {  // The unit's agent is not root.
    const group* const agents = ::getgrnam("caravan");
    if (agents != nullptr && (::chown(draft.c_str(), ::geteuid(), agents->gr_gid) != 0 ||
                              ::chmod(draft.c_str(), 0640) != 0))
      return os_error("cannot let the group caravan read {}", draft.string());
  }
  if ((is_new ? ::rename(draft.c_str(), files.key.c_str()) : ::unlink(draft.c_str())) != 0)
    return os_error("cannot put {} in place", files.key.string());
  return replace_file(files.certificate, answer.certificate(), 0644);
}

Result<Report> join(JoinFlags flags, const Program& program) {
  const Settings& given = program.given_settings();
  if (given.insecure) return invalid("with --insecure a host needs no token: start its agent");
  ::umask(022);  // The agent may be another user.
  flags.etcd = given.etcd_urls;
  flags.certs = given.certs;
  for (std::string* const path : {&flags.config, &flags.certs, &flags.state_dir}) {
    if (std::error_code unknown; !path->empty())
      *path = fs::absolute(*path, unknown).lexically_normal();
  }
  ASSIGN_OR_RETURN(const Token token, read_token(flags.token));
  ASSIGN_OR_RETURN(AgentFile file, AgentFile::open(flags.config));
  RETURN_IF_ERROR(settle(flags, file, token));
  const fs::path folder = fs::path(flags.config).parent_path();
  RETURN_IF_ERROR(make_folder(folder));
  if (::access(folder.c_str(), W_OK) != 0)
    return invalid("cannot write in {}; run this as root, or give --config", folder.string());
  RETURN_IF_ERROR(start_grpc());
  RETURN_IF_ERROR(obtain_certificate(flags, token));
  RETURN_IF_ERROR(file.save());

  Report report{Json{{"name", flags.name},
                     {"listen", flags.listen},
                     {"config", flags.config},
                     {"certs", flags.certs},
                     {"started", false}},
                fmt::format("Host {} has its certificate in {}, and its settings in {}.\n",
                            flags.name, flags.certs, flags.config)};
  if (flags.config == kUnitsFile && !flags.no_start) {
    const Status started = output_of({"systemctl", "enable", "--now", "caravan-agent"}).status();
    (*report.json)["started"] = started.ok();
    if (!started.ok()) report.exit = Exit::kFailed;
    report.text += started.ok()
                       ? "Its agent is starting; see `journalctl -u caravan-agent`.\n"
                       : fmt::format("Its agent has not started: {}\n", message_of(started));
  } else {
    report.text += fmt::format("Next: {}\n", flags.config == kUnitsFile
                                                 ? "systemctl enable --now caravan-agent"
                                                 : "caravan agent --config " + flags.config);
  }
  return report;
}

}  // namespace

void add_join_command(Program& program) {
  CLI::App& command = add_command(
      program.root(), "join", "Make this machine a host: get a certificate, and start its agent",
      "caravan join ./token --memory 120GiB --label site=oslo\n"
      "caravan join ./token --name h1 --memory 8GiB --listen 192.0.2.11:7400 --no-start");
  JoinFlags& flags =
      program.on<JoinFlags>(command, [&](const JoinFlags& given) { return join(given, program); });
  command
      .add_option("token", flags.token,
                  "From `token create`, or a file that holds it, or - for standard input")
      ->required();
  add_name(command, "--name", "host", flags.name, "The host's name (default: the machine's)");
  command.add_option("--memory", flags.memory, "The hard cap on frames")->type_name("SIZE");
  command
      .add_option("--listen", flags.listen,
                  "The API's address (default: port 7400 of the one that reaches etcd)")
      ->type_name("IP:PORT");
  add_labels(command, "--label", flags.labels, "Hosts with the same `site` are neighbours");
  command.add_option("--state-dir", flags.state_dir, "Default: /var/lib/caravan")->type_name("DIR");
  command
      .add_option(
          "--config", flags.config,
          fmt::format("The agent's file, which gets the settings that it lacks (default: {})",
                      kUnitsFile))
      ->type_name("FILE");
  // This leaves time to add other settings to the file. It is off because most hosts need none.
  // Turn it on for a host that needs a bridge, say. See journal/joining.md.
  command.add_flag("--no-start", flags.no_start, "Do not start the unit caravan-agent");
}

}  // namespace caravan
