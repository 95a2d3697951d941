#include "agent/daemon/rivals.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <set>
#include <thread>

#include "agent/host/quarantine.h"
#include "migration/protocol/timing.h"

namespace caravan {
namespace {

constexpr Duration kPause = 2s;

// Those of the named VMs that run here.
records::Migration claim_to(const Host& host, const auto& names) {
  const Locked locked(host.lock);
  records::Migration claim;
  for (const std::string& name : names) {
    const std::shared_ptr<Vm> vm = host.hypervisor.find(name);
    if (vm && vm->metadata().standing == Standing::kResident && vm->alive())
      *claim.add_vms() = host.record_of(*vm);
  }
  return claim;
}

void stop_for(const std::string& peer, std::string_view why, Vm& vm) REQUIRES(host_lock) {
  quarantine_resident(vm);
  spdlog::warn(
      "VM {0} is stopped and put in quarantine, because {1} {2}; see `caravan vm show {0}`, and "
      "then `caravan vm discard` or `caravan vm revive`",
      vm.name(), peer, why);
}

bool last_moved(const Vm& vm, const std::string& source, const std::string& destination) {
  return vm.metadata().route == route_of(source, destination);
}

// Returns whether that has settled it. A copy that is busy may yet run.
bool give_way(Host& host, const std::string& peer, const records::Migration& claim) {
  const Locked locked(host.lock);
  bool settled = true;
  for (const records::Vm& theirs : claim.vms()) {
    const std::shared_ptr<Vm> vm = host.hypervisor.find(theirs.name());
    if (!vm || raw(vm->metadata().id) != theirs.uid() ||
        raw(vm->metadata().epoch) >= theirs.epoch() || is_quarantined(*vm))
      continue;
    if (!last_moved(*vm, host.name(), peer) && !last_moved(*vm, peer, host.name())) continue;
    if (!vm->idle()) {
      settled = false;
    } else if (vm->alive()) {
      stop_for(peer, "runs it too, and got it later", *vm);
    }
  }
  return settled;
}

Status say(Stream& stream, const records::Migration& claim) {
  RETURN_IF_ERROR(stream.write(claim));
  return stream.flush();
}

Result<records::Migration> hear(Stream& stream) {
  records::Migration claim;
  Payload unused;  // Without one, only a short message would be read.
  RETURN_IF_ERROR(stream.read(claim, &unused));
  if (claim.vms_size() > static_cast<int>(Registry::kMaxGroup))
    return protocol_error("a claim to more VMs than a group has");
  return claim;
}

Result<records::Migration> exchange_claims(Host& host, const HostEntry& peer,
                                           const std::string& occasion,
                                           const records::Migration& ours, const TlsContext& tls) {
  ASSIGN_OR_RETURN(const Endpoint address, Endpoint::parse(peer.record.data_address()));
  wire::Hello hello;
  hello.set_source(host.name());
  hello.set_migration(occasion);
  hello.set_stream(wire::Hello::TEMPLATE);
  ASSIGN_OR_RETURN(const std::unique_ptr<Stream> stream,
                   greet({peer.record.name(), address}, hello, tls, kSilenceLimit));
  RETURN_IF_ERROR(say(*stream, ours));
  return hear(*stream);
}

// Returns whether there is no need to ask again.
Result<bool> compare(Host& host, const api::Migration& status, const TlsContext& tls) {
  const records::Migration ours = claim_to(host, status.vms());
  if (ours.vms().empty()) return true;
  ASSIGN_OR_RETURN(const HostEntry source, host.registry.host(status.source()));
  ASSIGN_OR_RETURN(const records::Migration theirs,
                   exchange_claims(host, source, status.id(), ours, tls));
  return give_way(host, status.source(), theirs) && !theirs.status().in_doubt();
}

// etcd gives `recorded` to `owner`. A host that cannot be asked is taken to run a VM if it shows
// signs of life, or if the VM's last migration was to it. The reconciler brings up the others
// again.
void challenge(Host& host, const std::string& owner, const std::vector<records::Vm>& recorded,
               const TlsContext& tls) {
  const Result<HostEntry> peer = host.registry.host(owner);
  std::vector<std::string> names;
  for (const records::Vm& vm : recorded) names.push_back(vm.name());
  const Result<records::Migration> theirs =
      peer.ok() ? exchange_claims(host, *peer, "challenge", claim_to(host, names), tls)
                : peer.status();
  const Locked locked(host.lock);
  for (const records::Vm& record : recorded) {
    const std::shared_ptr<Vm> vm = host.hypervisor.find(record.name());
    if (!vm || !vm->idle() || !vm->alive()) continue;
    const auto outranks = [&](const records::Vm& other) {
      return other.uid() == raw(vm->metadata().id) && other.epoch() >= raw(vm->metadata().epoch);
    };
    if (!outranks(record)) continue;
    if (theirs.ok() && std::ranges::any_of(theirs->vms(), outranks)) {
      stop_for(owner, "runs it too, and etcd gives it to that host", *vm);
    } else if (!theirs.ok() &&
               ((peer.ok() && peer->alive) || last_moved(*vm, host.name(), owner))) {
      stop_for(owner, "does not answer, and etcd gives it to that host", *vm);
    } else {
      spdlog::warn("VM {} runs on: etcd gives it to {}, which has not said that it runs it",
                   vm->name(), owner);
    }
  }
}

}  // namespace

void compare_with_sources(Host& host, const Migrations& migrations, const TlsContext& tls) {
  struct Due {
    api::Migration status;
    Instant since;
    Instant next;
  };
  ::pthread_setname_np(::pthread_self(), "rivals");
  std::map<std::string, Due> due;
  for (std::set<std::string> seen;; std::this_thread::sleep_for(kPause)) {
    const std::set<std::string> before = std::exchange(seen, {});
    for (const api::Migration& status : migrations.history().latest) {
      if (status.destination() != host.name() || !is_final(status)) continue;
      seen.insert(status.id());
      if (!before.contains(status.id())) due[status.id()] = {status, Clock::now(), {}};
    }
    for (auto each = due.begin(); each != due.end();) {
      auto& [status, since, next] = each->second;
      const bool asks = Clock::now() >= next;
      // A source is often switched off after its drain, perhaps for good.
      if (asks) next = Clock::now() + std::min<Duration>((Clock::now() - since) / 16, 5min);
      each = asks && compare(host, status, tls).value_or(false) ? due.erase(each) : std::next(each);
    }
  }
}

Reconciler::Challenge challenger(Host& host, const TlsContext& tls) {
  const auto busy = std::make_shared<std::atomic<bool>>(false);
  return [&host, &tls, busy](const std::vector<records::Vm>& records) {
    if (busy->exchange(true)) return;
    std::map<std::string, std::vector<records::Vm>> by_owner;
    for (const records::Vm& record : records) {
      std::vector<records::Vm>& group = by_owner[record.host()];
      if (group.size() < Registry::kMaxGroup) group.push_back(record);
    }
    host.platform.spawn("challenge", [&host, &tls, busy, by_owner] {
      for (const auto& [owner, recorded] : by_owner) challenge(host, owner, recorded, tls);
      *busy = false;
    });
  };
}

Status answer_comparison(Host& host, Caller& caller) {
  ASSIGN_OR_RETURN(const records::Migration theirs, hear(*caller.stream));
  const bool settled = give_way(host, caller.hello.source(), theirs);
  std::vector<std::string> names;
  for (const records::Vm& vm : theirs.vms()) names.push_back(vm.name());
  records::Migration ours = claim_to(host, names);
  ours.mutable_status()->set_in_doubt(!settled);
  return say(*caller.stream, ours);
}

}  // namespace caravan
