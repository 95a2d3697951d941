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
};

// What is left for TCP's payload on a clean link with an MTU of 1500, as iperf3 measures it.
inline double goodput_of(double bits_per_s) { return 0.954 * bits_per_s; }

// A cut cable loses every packet, out of its sender's sight. One that resets also answers each TCP
// packet with a reset, as a middlebox does that has forgotten its connections.
enum class Cut { kNone, kSilent, kReset };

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

  // These change the cable between two nodes while it is in use. A rate of 0 is unshaped.
  static Status shape(const Node& from, const Node& to, double bits_per_s);
  static Status cut(const Node& one, const Node& other, Cut cut);

 private:
  Network() = default;

  Status add_nodes();
  Status connect(const Node& one, const Node& other, const LinkShape& shape);
  Status lay_cable(const Node& one, const Node& other, const LinkShape& shape);

  std::list<NetworkNamespace> spaces_;
  std::list<DelayLine> delay_lines_;
  Node source_{"src", "10.0.0.1"};
  Node destination_{"dst", "10.0.0.2"};
  Node clients_{"clients", "10.0.0.3"};
  Node etcd_{"etcd", "10.0.0.4", nullptr, "4"};
};

}  // namespace caravan
