#pragma once

#include <list>
#include <memory>
#include <string>

#include "base/clock.h"
#include "base/status.h"
#include "lab/bench/delay_line.h"
#include "lab/bench/network_namespace.h"

namespace caravan {

struct LinkShape {
  double bits_per_s = 0;  // Each way. 0 is unshaped.
  Impairment impairment;

  // What is left for TCP's payload on a clean link with an MTU of 1500, as iperf3 measures it.
  double goodput_bits_per_s() const { return 0.954 * bits_per_s; }
};

// An address on the network.
struct Node {
  std::string name;  // Short, for the names of devices.
  std::string ip;
  const NetworkNamespace* space = nullptr;
  std::string routing_table = "main";
};

// The benchmark's network: three namespaces, and a cable for each line. Only the double one is
// shaped. etcd has cables of its own so that it can be far away while the clients are near.
//
//               ┌─── clients ───┐
//             source ═══════ destination
//               └──── etcd ─────┘
//
// Nothing is added to the machine's own namespace, so any number of these can exist at once.
class Network {
 public:
  // PERMISSION_DENIED without the privilege. `etcd_round_trip` is from either host.
  static Result<std::unique_ptr<Network>> build(const LinkShape& link, Duration etcd_round_trip);

  const Node& source() const { return source_; }
  const Node& destination() const { return destination_; }
  // These two are in one namespace.
  const Node& clients() const { return clients_; }
  const Node& etcd() const { return etcd_; }

  // Over the link between the hosts, as the source sees it.
  Result<Traffic> link_traffic() const;

 private:
  Network() = default;

  Status add_nodes();
  Status connect(const Node& one, const Node& other, const LinkShape& shape);
  Status lay_cable(const Node& one, const Node& other, Impairment impairment);

  std::list<NetworkNamespace> spaces_;
  std::list<DelayLine> delay_lines_;
  Node source_{"src", "10.0.0.1"};
  Node destination_{"dst", "10.0.0.2"};
  Node clients_{"clients", "10.0.0.3"};
  Node etcd_{"etcd", "10.0.0.4", nullptr, "4"};
};

}  // namespace caravan
