#include "lab/bench/weather_maker.h"
#include "base/threads.h"

namespace caravan {

Result<std::unique_ptr<WeatherMaker>> WeatherMaker::start(const Network& network,
                                                          const Weather& weather) {
  std::unique_ptr<WeatherMaker> maker(new WeatherMaker(network, weather));
  ASSIGN_OR_RETURN(maker->tenant_there_, Tenant::start(network.source(), network.destination()));
  ASSIGN_OR_RETURN(maker->tenant_back_, Tenant::start(network.destination(), network.source()));
  ASSIGN_OR_RETURN(maker->pinger_, Pinger::start(network.source(), network.destination()));
  RETURN_IF_ERROR(maker->change_to(weather.at(0s)));
  maker->started_at_ = Clock::now();
  maker->thread_ = own_thread([&self = *maker] { self.played_ = self.play(); });
  return maker;
}

Status WeatherMaker::play() {
  for (auto time = weather_.next_change(0s); time; time = weather_.next_change(*time)) {
    if (!finished_.wait(started_at_ + *time - Clock::now())) break;
    RETURN_IF_ERROR(change_to(weather_.at(*time)));
  }
  return ok();
}

Status WeatherMaker::change_to(const Conditions& next) {
  const Node& source = network_.source();
  const Node& destination = network_.destination();
  const Conditions last = std::exchange(current_, next);
  if (next.link != last.link) RETURN_IF_ERROR(Network::cut(source, destination, next.link));
  if (next.source_etcd != last.source_etcd)
    RETURN_IF_ERROR(Network::cut(source, network_.etcd(), next.source_etcd));
  if (next.destination_etcd != last.destination_etcd)
    RETURN_IF_ERROR(Network::cut(destination, network_.etcd(), next.destination_etcd));
  if (next.there_bits_per_s != last.there_bits_per_s)
    RETURN_IF_ERROR(Network::shape(source, destination, next.there_bits_per_s));
  if (next.back_bits_per_s != last.back_bits_per_s)
    RETURN_IF_ERROR(Network::shape(destination, source, next.back_bits_per_s));
  tenant_there_->set_rate(next.tenants_there_bits_per_s);
  tenant_back_->set_rate(next.tenants_back_bits_per_s);
  return ok();
}

Neighbours::Flow WeatherMaker::flow_of(const Tenant& tenant, double Conditions::*rate) const {
  const Duration elapsed = Clock::now() - started_at_;
  const auto due = [&](const Conditions& now) { return now.link == Cut::kNone ? now.*rate : 0; };
  return {weather_.mean(due, elapsed),
          static_cast<double>(tenant.delivered_bytes()) * 8 / to_seconds(elapsed)};
}

Result<Neighbours> WeatherMaker::finish() {
  const Neighbours neighbours{flow_of(*tenant_there_, &Conditions::tenants_there_bits_per_s),
                              flow_of(*tenant_back_, &Conditions::tenants_back_bits_per_s),
                              pinger_->finish()};
  finished_.close();
  thread_.join();
  RETURN_IF_ERROR(played_);
  RETURN_IF_ERROR(change_to(weather_.clear()));
  return neighbours;
}

}  // namespace caravan
