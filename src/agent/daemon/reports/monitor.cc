#include "agent/daemon/reports/monitor.h"

#include <set>

#include "agent/daemon/reports/describe.h"
#include "agent/daemon/reports/metrics.h"
#include "agent/migrations/settlement.h"
#include "agent/vms/quarantine.h"
#include "agent/web/scrape.h"

namespace caravan {
namespace {

// Only the agent that began a migration tells each guest's phase, and only until the end.
uint64_t count_kept_copies(const Host& host, const Migrations::History& history) {
  const Locked locked(host.lock);
  std::set<std::string> kept;
  for (const auto& vm : host.hypervisor.select(is_quarantined)) kept.insert(vm->name());
  for (const api::Migration& status : history.latest) {
    if (status.source() != host.name()) continue;
    for (int i = 0; i < status.guests_size(); ++i) {
      if (status.guests(i).phase() == api::Migration::Guest::KEPT) kept.insert(status.vms(i));
    }
    if (status.state() != api::Migration::UNCONFIRMED || !status.guests().empty()) continue;
    for (const auto& vm : copies_left_by(host, status.id())) kept.insert(vm->name());
  }
  return kept.size();
}

// Those of the last agent are not in the history until the registry has answered.
uint64_t count_migrations_in_doubt(const Host& host, const Migrations::History& history) {
  std::set<std::string> ids;
  for (const api::Migration& status : history.latest) {
    if (status.in_doubt()) ids.insert(status.id());
  }
  const Locked locked(host.lock);
  for (const auto& vm : host.hypervisor.select(awaits_outcome)) {
    if (is_unattended(*vm)) ids.insert(migration_of(vm->metadata().migration.str()));
  }
  return ids.size();
}

}  // namespace

void Monitor::add_routes(HttpServer& server) {
  // Prometheus and probes call a host by whatever name they have for it.
  server.get(
      "/healthz", [this](auto&) { return health(); }, HttpServer::Names::kAny);
  server.get(
      "/readyz", [this](auto&) { return readiness(); }, HttpServer::Names::kAny);
  server.get(
      "/metrics", [this](auto&) { return metrics(); }, HttpServer::Names::kAny);
  add_page(server, *this);
}

void Monitor::watch(Host& host, Migrations& migrations, Cached<api::Census>& census) {
  host_ = &host;
  migrations_ = &migrations;
  census_ = &census;
  watching_ = true;
}

api::Host Monitor::describe() const {
  return state_.add_to(watching_ ? describe_host(*host_)
                                 : describe_identity(options_.name, options_.security));
}

Status Monitor::check_open() const {
  if (open_) return ok();
  return error(Code::kUnavailable, "the agent is starting, and has not caught up with etcd");
}

Result<HttpReply> Monitor::health() const {
  // An agent that is stuck with the lock never answers, which is a prober's sign to restart it.
  if (watching_) const Locked locked(host_->lock);
  return HttpReply{"ok\n"};
}

Result<HttpReply> Monitor::readiness() const {
  RETURN_IF_ERROR(check_open());
  if (const Security& keyring = host_->security) {
    const Status accepted = keyring->vet(keyring->credentials()->certificate).status();
    if (!accepted.ok()) return error(Code::kUnavailable, "{}", message_of(accepted));
  }
  if (state_.registry_answers()) return health();
  return error(Code::kUnavailable, "etcd does not answer: VMs run on, but none can move");
}

Result<HttpReply> Monitor::metrics() const {
  const bool caught_up = open_;
  const bool watching = watching_;
  Readings readings{
      .host = describe(), .registry_answers = state_.registry_answers(), .caught_up = caught_up};
  if (options_.security) readings.certificates = options_.security->certificates();
  if (watching) {
    const Migrations::History history = migrations_->history();
    readings.guests = {.vms = describe_vms(*host_, *migrations_),
                       .census = census_->get(),
                       .migrations = history,
                       .migrations_in_doubt = count_migrations_in_doubt(*host_, history),
                       .kept_copies = count_kept_copies(*host_, history)};
  }
  return HttpReply{to_metrics(readings), Scrape::kContentType};
}

Result<Overview> Monitor::overview() {
  RETURN_IF_ERROR(check_open());
  return Overview{.hosts = {describe()},
                  .migrations = migrations_->history().latest,
                  .only_host = host_->name()};
}

Result<HostDetail> Monitor::host(const std::string& name) {
  RETURN_IF_ERROR(check_open());
  if (name != host_->name()) {
    return error(Code::kNotFound, "this is the agent of {}; for other hosts, run `caravan web`",
                 host_->name());
  }
  const api::VmList list = describe_vms(*host_, *migrations_);
  return HostDetail{describe(), {list.vms().begin(), list.vms().end()}, census_->get()};
}

Result<api::Migration> Monitor::migration(const std::string& id) {
  RETURN_IF_ERROR(check_open());
  for (const api::Migration& status : migrations_->history().latest) {
    if (status.id() == id) return status;
  }
  return error(Code::kNotFound, "host {} remembers no migration '{}'", host_->name(), id);
}

}  // namespace caravan
