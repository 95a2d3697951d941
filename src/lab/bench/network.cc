#include "lab/bench/network.h"

#include <algorithm>

#include "base/threads.h"
#include "base/units.h"
#include "base/xx.h"  // XX

namespace caravan {
namespace {

constexpr double kOneProcessorBitsPerS = 2e9;

// A token bucket that stands for a switch port. The burst passes at no cost in time, so it is only
// as deep as the shaper needs to hold its rate through late timers. The queue drops at its tail.
std::string shaper_for(double bits_per_s) {
  constexpr Duration kBurst = 2ms;
  constexpr uint64_t kMinBurstBytes = 72 * kKiB;  // A batch of packets, with their headers.
  constexpr Duration kQueue = 10ms;
  constexpr uint64_t kMinQueueBytes = 128 * kKiB;
  constexpr uint64_t kMaxQueueBytes = 8 * kMiB;

  const auto bytes_in = [&](Duration time) {
    return static_cast<uint64_t>(bits_per_s / 8 * to_seconds(time));
  };
  return fmt::format("tbf rate {:.0f}bit burst {} limit {}", bits_per_s,
                     std::max(bytes_in(kBurst), kMinBurstBytes),
                     std::clamp(bytes_in(kQueue), kMinQueueBytes, kMaxQueueBytes));
}

// A veth receives each packet on whichever processor sent it, and so reorders a stream once the
// shaper keeps several busy. This gives each stream one processor, as a fast network card does.
Status steer_streams(const Node& node, const std::string& device) {
  return node.space->run(fmt::format(
      "unshare --mount sh -ec 'mount -t sysfs sysfs /sys; "
      "grep -w Cpus_allowed /proc/self/status | cut -f2 > /sys/class/net/{}/queues/rx-0/rps_cpus'",
      device));
}

std::string device_of(const Node& node, const Node& peer) { return node.name + "-" + peer.name; }

// Sets up `node`'s end of its cable to `peer`.
Status plug_in(const Node& node, const Node& peer, double bits_per_s) {
  const std::string device = device_of(node, peer);
  // A tap holds packets in this queue while its delay line waits for a processor.
  RETURN_IF_ERROR(node.space->run(
      fmt::format("ip link set dev {} mtu 1500 txqueuelen 10000 addrgenmode none", device)));
  if (X("MTU", 0)) RETURN_IF_ERROR(node.space->run(fmt::format("ip link set dev {} mtu {}", device, X("MTU", 0))));  // XX
  if (bits_per_s > 0) RETURN_IF_ERROR(Network::shape(node, peer, bits_per_s));
  if (bits_per_s > kOneProcessorBitsPerS) RETURN_IF_ERROR(steer_streams(node, device));
  RETURN_IF_ERROR(node.space->run(fmt::format("ip link set dev {} up", device)));
  return node.space->run(fmt::format("ip route add {} dev {} src {} table {}", peer.ip, device,
                                     node.ip, node.routing_table));
}

// Packets are dropped as they arrive. A sender would be told of those dropped as they leave.
Status filter_arrivals(const Node& node, const Node& peer, Cut cut) {
  const char* const rules =
      cut == Cut::kReset ? "tcp flags rst accept; meta l4proto tcp reject with tcp reset;" : "";
  const std::string device = device_of(node, peer);
  return node.space->run(fmt::format(
      "nft 'add table ip {0}; delete table ip {0}; table ip {0} {{ chain cut {{ {1} {2} }}; "
      "chain input {{ type filter hook input priority 0; iifname {0} jump cut; }}; }}'",
      device, rules, cut == Cut::kNone ? "" : "drop;"));
}

Result<Tap> tap_towards(const Node& node, const Node& peer, size_t queues) {
  Result<Tap> tap;
  RETURN_IF_ERROR(node.space->visit(
      [&] { return (tap = create_tap(device_of(node, peer), queues)).status(); }));
  return tap;
}

}  // namespace

Result<std::unique_ptr<Network>> Network::build(const LinkShape& link, Duration etcd_round_trip) {
  std::unique_ptr<Network> network(new Network);
  RETURN_IF_ERROR(network->add_nodes());
  RETURN_IF_ERROR(network->connect(network->source_, network->destination_, link));
  for (const Node& host : {network->source_, network->destination_}) {
    RETURN_IF_ERROR(network->connect(host, network->clients_, {}));
    RETURN_IF_ERROR(network->connect(host, network->etcd_, {.impairment = {etcd_round_trip}}));
  }
  return network;
}

Result<Traffic> Network::link_traffic() const {
  return source_.space->traffic_of(device_of(source_, destination_));
}

Status Network::shape(const Node& from, const Node& to, double bits_per_s) {
  return from.space->run(fmt::format("tc qdisc replace dev {} root {}", device_of(from, to),
                                     bits_per_s > 0 ? shaper_for(bits_per_s) : "pfifo"));
}

Status Network::cut(const Node& one, const Node& other, Cut cut) {
  Status far_end;
  std::jthread cutting = own_thread([&] { far_end = filter_arrivals(other, one, cut); });
  RETURN_IF_ERROR(filter_arrivals(one, other, cut));
  cutting.join();
  return far_end;
}

Status Network::add_nodes() {
  for (Node* node : {&source_, &destination_, &clients_}) {
    ASSIGN_OR_RETURN(NetworkNamespace space, NetworkNamespace::create());
    node->space = &spaces_.emplace_back(std::move(space));
    RETURN_IF_ERROR(node->space->run("ip link set dev lo up"));
    // A node's address is on its loopback device, which these inherited settings could hide.
    RETURN_IF_ERROR(node->space->run(
        "cd /proc/sys/net/ipv4/conf && echo 0 | tee */arp_ignore */rp_filter >/dev/null"));
  }
  etcd_.space = clients_.space;
  for (const Node& node : {source_, destination_, clients_, etcd_}) {
    RETURN_IF_ERROR(node.space->run(fmt::format("ip address add {}/32 dev lo", node.ip)));
  }
  return etcd_.space->run(
      fmt::format("ip rule add from {} table {}", etcd_.ip, etcd_.routing_table));
}

Status Network::connect(const Node& one, const Node& other, const LinkShape& shape) {
  RETURN_IF_ERROR(lay_cable(one, other, shape));
  RETURN_IF_ERROR(plug_in(one, other, shape.bits_per_s));
  return plug_in(other, one, shape.bits_per_s);
}

Status Network::lay_cable(const Node& one, const Node& other, const LinkShape& shape) {
  if (!shape.impairment.any()) {
    return one.space->run(fmt::format("ip link add name {} type veth peer name {} netns {}",
                                      device_of(one, other), device_of(other, one),
                                      other.space->path()));
  }
  const size_t queues = DelayLine::queues_for(shape.bits_per_s);
  ASSIGN_OR_RETURN(Tap one_end, tap_towards(one, other, queues));
  ASSIGN_OR_RETURN(Tap other_end, tap_towards(other, one, queues));
  delay_lines_.emplace_back(std::move(one_end), std::move(other_end), shape.impairment);
  return ok();
}

}  // namespace caravan
