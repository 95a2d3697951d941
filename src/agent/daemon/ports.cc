#include "agent/daemon/ports.h"

#include <grpcpp/ext/proto_server_reflection_plugin.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "agent/daemon/data_port.h"
#include "agent/daemon/rivals.h"

namespace caravan {

Status Ports::listen() {
  RETURN_IF_ERROR(listen_for_api());
  if (options_.http) RETURN_IF_ERROR(listen_for_http(*options_.http));
  ASSIGN_OR_RETURN(comparison_listener_, peers_.listen(options_.listen));
  ASSIGN_OR_RETURN(data_listener_, listen_on(options_.listen.with_port(0)));
  return ok();
}

Status Ports::listen_for_api() {
  grpc::reflection::InitProtoReflectionServerBuilderPlugin();
  ASSIGN_OR_RETURN(api_, ApiServer::start(options_.listen, options_.security, service_,
                                          Service::calls_for_viewers()));
  return ok();
}

Status Ports::listen_for_http(Endpoint address) {
  http_ = std::make_unique<HttpServer>(std::vector{options_.name});
  monitor_.add_routes(*http_);
  ASSIGN_OR_RETURN(const Endpoint bound, http_->start(address));
  spdlog::info("metrics, health and the page are at {}", url_of(bound));
  return ok();
}

void Ports::open(Host& host, Templates& templates, Migrations& migrations,
                 Cached<api::Census>& census) {
  TemplateExchange& exchange = exchange_.emplace(host, templates, tls_);
  peers_.save();
  const auto data_port = std::make_shared<DataPort>(host, migrations, exchange, peers_, tls_);
  for (const Fd* const listener : {&data_listener_, &comparison_listener_})
    std::thread([data_port, listener] { data_port->serve(*listener); }).detach();
  std::thread([this, &host, &migrations] {
    compare_with_peers(host, migrations, peers_, tls_);
  }).detach();
  monitor_.open(host, migrations, census);
  service_.open(host, templates, exchange, migrations, census);
}

}  // namespace caravan
