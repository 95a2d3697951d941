// caravan web.

#include "agent/web/fleet_metrics.h"
#include "agent/web/page.h"
#include "base/cached.h"
#include "base/signals.h"
#include "cli/command.h"
#include "cli/flags.h"
#include "cli/ignorance.h"
#include "control/client/hosts.h"
#include "control/client/migrations.h"
#include "control/roll/roll_store.h"

namespace caravan {
namespace {

struct WebFlags {
  Endpoint listen = *Endpoint::parse("127.0.0.1:7480");
  std::vector<std::string> server_names;
};

// A roll whose record is damaged must not hide the hosts.
Result<Rolls> rolls_to_show(const Client& client) {
  Result<Rolls> rolls = read_current_rolls(client.store());
  return absl::IsDataLoss(rolls.status()) ? Rolls() : std::move(rolls);
}

// The fleet as an operator's commands see it.
class FleetOutlook final : public Outlook {
 public:
  explicit FleetOutlook(Client client) : client_(std::move(client)) {}

  Result<Overview> overview() override { return overview_.get(); }

  Result<HostDetail> host(const std::string& name) override {
    HostDetail detail;
    ASSIGN_OR_RETURN(detail.host, show_host(client_, name));
    if (detail.host.pid() == 0) return detail;
    ASSIGN_OR_RETURN(const AgentClient agent, client_.agent(name));
    ASSIGN_OR_RETURN(detail.vms, agent.list_vms());
    ASSIGN_OR_RETURN(detail.census, agent.get_census());
    return detail;
  }

  Result<api::Migration> migration(const std::string& id) override {
    return show_migration(client_, id);
  }

  Result<std::vector<api::Event>> events() override { return events_.get(); }

 private:
  Result<Overview> read_overview() const {
    Overview overview;
    const Status known =
        check_every_host_known(client_.store(), "be sure to show every host", /*ordered=*/false);
    if (!absl::IsFailedPrecondition(known)) RETURN_IF_ERROR(known);
    overview.gaps = message_of(known);
    ASSIGN_OR_RETURN(overview.hosts, list_hosts(client_));
    ASSIGN_OR_RETURN(overview.migrations,
                     list_migrations(client_, {.limit = Overview::kMostEnded, .all_open = true}));
    ASSIGN_OR_RETURN(overview.rolls, rolls_to_show(client_));
    return overview;
  }

  const Client client_;
  // Many browsers cost the fleet no more than one.
  Cached<Result<Overview>> overview_{{400ms, 1, 5s}, [this] { return read_overview(); }};
  Cached<Result<std::vector<api::Event>>> events_{
      {1s, 10, 5s}, [this] { return EventReader(client_.store(), {.limit = kMostEvents}).next(); }};
};

Result<HttpReply> metrics(const Client& client) {
  const Result<Rolls> rolls = rolls_to_show(client);
  const Result<std::vector<api::Host>> hosts =
      rolls.ok() ? published_hosts(client) : rolls.status();
  Scrape scrape;
  scrape.gauge("fleet_etcd_up", "Whether etcd answered this scrape.", hosts.ok() ? 1 : 0);
  if (hosts.ok()) add_hosts(scrape, *hosts);
  if (rolls.ok()) add_rolls(scrape, *rolls);
  return HttpReply{scrape.text(), Scrape::kContentType};
}

Result<Report> serve(const WebFlags& flags, const Program& program) {
  const sigset_t endings = hold_endings();
  ASSIGN_OR_RETURN(const Client client, program.connect());
  FleetOutlook outlook(client);
  HttpServer server(flags.server_names);
  add_page(server, outlook);
  // Prometheus calls it by whatever name it has for it.
  server.get(
      "/metrics", [&](auto&) { return metrics(client); }, HttpServer::Names::kAny);
  ASSIGN_OR_RETURN(const Endpoint address, server.start(flags.listen));
  const std::string url = url_of(address);
  tell(fmt::format("The page is at {}\n", url));
  while (::sigwaitinfo(&endings, nullptr) < 0) continue;
  return Report{Json{{"page", url}}};
}

}  // namespace

void add_web_command(Program& program) {
  CLI::App& command =
      add_command(program.root(), "web", "Serve a read-only page of the fleet, in the foreground",
                  "caravan web\n"
                  "caravan web --listen 192.0.2.9:80 --server-name caravan.example.org");
  WebFlags& flags =
      program.on<WebFlags>(command, [&](const WebFlags& given) { return serve(given, program); });
  add_parsed(command, "--listen", "IP:PORT", flags.listen, Endpoint::parse,
             "Anyone who reaches this sees the page (default: 127.0.0.1:7480)");
  // This lets browsers reach the page by a DNS name; the gain was not measured. Other names are
  // refused, against DNS rebinding. Give it behind a proxy. No journal entry discusses it.
  command
      .add_option("--server-name", flags.server_names,
                  "A DNS name that browsers may use for it, besides localhost")
      ->type_name("NAME")
      ->check([](const std::string& name) { return message_of(parse_printable(name).status()); });
}

}  // namespace caravan
