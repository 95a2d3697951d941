#include "agent/daemon/ports.h"

#include <grpcpp/ext/proto_server_reflection_plugin.h>
#include <spdlog/spdlog.h>
#include "base/threads.h"

namespace caravan {
namespace {

// Another program may have the usual port. The host's VMs need their agent all the same, and the
// other hosts look its port up in the registry.
Result<Fd> listen_for_migrations(const AgentOptions& options) {
  const Endpoint given = options.migration_listen.value_or(options.listen.with_port(0));
  if (given.port() != 0 || options.listen.port() == 0) return listen_on(given);
  const int usual = options.listen.port() + Ports::kMigrationPortOffset;
  if (usual <= UINT16_MAX) {
    if (Result<Fd> listener = listen_on(given.with_port(usual)); listener.ok()) return listener;
  }
  ASSIGN_OR_RETURN(Fd other, listen_on(given));
  spdlog::warn("port {} is not free, so migrations use {} for now; fix one with --migration-listen",
               usual, Endpoint::of_socket(other).to_string());
  return other;
}

}  // namespace

Status Ports::listen() {
  RETURN_IF_ERROR(listen_for_api());
  if (options_.http) RETURN_IF_ERROR(listen_for_http(*options_.http));
  ASSIGN_OR_RETURN(data_listener_, listen_for_migrations(options_));
  return ok();
}

Status Ports::listen_for_api() {
  grpc::reflection::InitProtoReflectionServerBuilderPlugin();
  ASSIGN_OR_RETURN(
      api_, ApiServer::start(options_.listen, options_.security, {&service_, &drain_service_},
                             Service::calls_for_viewers(), Service::calls_for_own_host()));
  return ok();
}

Status Ports::listen_for_http(Endpoint address) {
  http_ = std::make_unique<HttpServer>(std::vector{options_.name});
  monitor_.add_routes(*http_);
  ASSIGN_OR_RETURN(const Endpoint bound, http_->start(address));
  spdlog::info("metrics, health and the page are at {}", url_of(bound));
  return ok();
}

void Ports::open_for(Rivals& rivals) {
  data_port_ = std::make_unique<DataPort>(tls_, &rivals);
  start_thread([this] { data_port_->serve(data_listener_); });
}

void Ports::open(Parts& parts, Cached<api::Census>& census) {
  data_port_->open(parts.migrations, parts.exchange);
  monitor_.open();
  service_.open(census);
}

}  // namespace caravan
