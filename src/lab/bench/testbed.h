#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/socket.h"
#include "lab/bench/network.h"
#include "lab/bench/options.h"
#include "lab/cluster/cluster.h"

namespace caravan {

struct BenchHost {
  AgentClient agent;
  pid_t pid;
  uint64_t cap_bytes;
  std::string store_path;

  const std::string& name() const { return agent.host(); }
  Result<uint64_t> store_bytes() const;  // The arena's real size.
};

struct BenchGuest {
  const GuestSet* set;
  uint32_t index;  // In its set.
  WorkloadSpec workload;
  Endpoint first_address;

  const std::string& name() const { return workload.name; }
};

// A scenario brought to life: the network, etcd, two hosts, and their templates and guests.
// Destroying it ends them all. Its const methods are thread-safe.
class Testbed {
 public:
  static constexpr size_t kSource = 0;
  static constexpr size_t kDestination = 1;

  // The guests are paused, and have not taken a step. The calling thread moves to where the clients
  // are, so it should not have started any other. `options` must outlive the testbed.
  static Result<std::unique_ptr<Testbed>> start(const BenchOptions& options);
  ~Testbed();

  const BenchOptions& options() const { return options_; }
  const Client& client() const { return cluster_->client(); }
  // Null without the privilege for namespaces: then everything is on loopback.
  const Network* network() const { return network_.get(); }
  const std::vector<BenchHost>& hosts() const { return hosts_; }
  const BenchHost& source() const { return hosts_[kSource]; }
  const BenchHost& destination() const { return hosts_[kDestination]; }
  const std::vector<BenchGuest>& guests() const { return guests_; }
  const BenchHost& first_host_of(const BenchGuest& guest) const {
    return guest.set->on_destination ? destination() : source();
  }

  // Calls `work` on a thread that is where the guests' clients are.
  Status among_clients(const std::function<Status()>& work) const;

  // These act on every VM of both hosts.
  using Vms = std::map<std::string, api::Vm>;
  Result<Vms> list_vms() const;
  Result<Vms> pause_vms() const;
  Status resume_vms() const;

  // Fails with the last words of an agent that has ended.
  Status check_agents_live() const;

 private:
  using Command = Result<AgentClient::Vms> (AgentClient::*)(const AgentClient::Names&) const;

  explicit Testbed(const BenchOptions& options) : options_(options) {}

  Status build_network();
  Status start_hosts(uint64_t source_cap_bytes);
  Status make_guests();
  Status restart_with_source_free(uint64_t bytes);
  Status on_each_host(Command command) const;

  const BenchOptions& options_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<Cluster> cluster_;
  std::vector<BenchHost> hosts_;
  std::vector<BenchGuest> guests_;
};

LinkShape shape_of(const Scenario::Link& link);

}  // namespace caravan
