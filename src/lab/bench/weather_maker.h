#pragma once

#include <thread>

#include "base/notifier.h"
#include "lab/bench/pinger.h"
#include "lab/bench/tenant.h"
#include "lab/bench/weather.h"

namespace caravan {

// What the link's other users went through.
struct Neighbours {
  // Means over the drain. A tenant is due nothing while the link is cut.
  struct Flow {
    double due_bits_per_s = 0;
    double achieved_bits_per_s = 0;
  };

  Flow tenants_there;
  Flow tenants_back;
  Pings pings;
};

// Plays a Weather on a Network, in real time, and pings across the link meanwhile.
class WeatherMaker {
 public:
  // The weather's time starts as this returns. Both arguments must outlive it.
  static Result<std::unique_ptr<WeatherMaker>> start(const Network& network,
                                                     const Weather& weather);
  ~WeatherMaker() { finished_.close(); }

  // Leaves the network clear. Fails if some change could not be made.
  Result<Neighbours> finish();

 private:
  WeatherMaker(const Network& network, const Weather& weather)
      : network_(network), weather_(weather), current_(weather.clear()) {}

  Status play();
  Status change_to(const Conditions& next);
  Neighbours::Flow flow_of(const Tenant& tenant, double Conditions::*rate) const;

  const Network& network_;
  const Weather& weather_;
  std::unique_ptr<Tenant> tenant_there_;
  std::unique_ptr<Tenant> tenant_back_;
  std::unique_ptr<Pinger> pinger_;
  Instant started_at_;
  Notifier finished_;
  Conditions current_;  // These two belong to the thread until it ends.
  Status played_;
  std::jthread thread_;
};

}  // namespace caravan
