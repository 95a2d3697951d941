#include "agent/daemon/rivals.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <set>
#include <thread>

#include "agent/host/quarantine.h"
#include "agent/host/trails.h"
#include "base/threads.h"
#include "migration/protocol/timing.h"
#include "registry/access.h"
#include "registry/signatures.h"

namespace caravan {
namespace {

constexpr Duration kPause = 2s;
constexpr size_t kMostCallsAtOnce = 16;
constexpr int kMostLeads = 1000;

// Those of the named VMs that run here.
records::Migration claim_to(const Host& host, const auto& names) {
  const Locked locked(host.lock);
  records::Migration claim;
  for (const std::string& name : names) {
    const std::shared_ptr<Vm> vm = host.hypervisor.find(name);
    if (!vm || !runs_as_own(*vm)) continue;
    *claim.add_vms() = host.record_of(*vm);
    claim.add_proofs(Signatures::proof(host.name(), vm->provenance().secret.str()));
  }
  return claim;
}

bool last_moved(const Vm& vm, const std::string& source, const std::string& destination) {
  return vm.metadata().route == route_of(source, destination);
}

bool last_moved_between(const Vm& vm, const std::string& one, const std::string& other) {
  return last_moved(vm, one, other) || last_moved(vm, other, one);
}

// The epoch in which `peer` says that it runs the VM, if it may be believed. A host that has been
// `asked` always is, since a true copy may have lost its secret on the way.
std::optional<uint64_t> claimed_epoch(const Host& host, const std::string& peer,
                                      const records::Migration& claim, const Vm& vm, bool asked) {
  const auto theirs = std::ranges::find(claim.vms(), raw(vm.metadata().id), &records::Vm::uid);
  if (theirs == claim.vms().end()) return std::nullopt;
  const int index = static_cast<int>(theirs - claim.vms().begin());
  const std::string secret = vm.provenance().secret.str();
  const bool proven = !secret.empty() && index < claim.proofs_size() &&
                      claim.proofs(index) == Signatures::proof(peer, secret);
  if (!asked && !proven && !last_moved_between(vm, host.name(), peer)) return std::nullopt;
  return theirs->epoch();
}

// Returns whether that has settled it. A copy that is busy may yet run.
bool give_way(Host& host, const std::string& peer, const records::Migration& claim, bool asked) {
  Locked locked(host.lock);
  bool settled = true;
  std::vector<records::Vm> unproven;
  for (const records::Vm& theirs : claim.vms()) {
    const std::shared_ptr<Vm> vm = host.hypervisor.find(theirs.name());
    if (!vm || is_quarantined(*vm) || !may_have_rival(*vm)) continue;
    const std::optional<uint64_t> epoch = claimed_epoch(host, peer, claim, *vm, asked);
    // Copies that have both moved on can reach the same epoch.
    if (epoch && std::pair(*epoch, peer) > std::pair(raw(vm->metadata().epoch), host.name()))
      settled &= put_aside(*vm, peer + " runs it too, and got it later");
    if (!epoch && runs_as_own(*vm)) unproven.push_back(host.record_of(*vm));
  }
  locked.unlock();
  // If such a claim is true, the trails lead to its host, which is then asked.
  for (const records::Vm& vm : unproven) host.trails->retrace(vm);
  return settled;
}

void add_leads(const Host& host, const Peers& peers, const std::string& caller,
               const records::Migration& claim, records::Migration& answer) {
  std::map<std::string, std::vector<std::string>> by_host;
  for (const records::Vm& vm : claim.vms()) {
    for (const std::string& other : host.trails->unanswered(vm))
      by_host[other].push_back(vm.name());
  }
  by_host.erase(caller);
  for (const auto& [other, names] : by_host) {
    if (answer.leads_size() == kMostLeads) break;
    records::Migration::Lead& lead = *answer.add_leads();
    lead.set_host(other);
    lead.set_address(peers.address_of(other));
    lead.mutable_vms()->Assign(names.begin(), names.end());
  }
}

void follow_leads(Host& host, Peers& peers, const records::Migration& claim,
                  const records::Migration& answer) {
  for (const records::Migration::Lead& lead : answer.leads()) {
    if (lead.host() == host.name() || !check_name("host", lead.host()).ok()) continue;
    const std::set<std::string> names(lead.vms().begin(), lead.vms().end());
    for (const records::Vm& vm : claim.vms()) {
      if (names.contains(vm.name()) && host.trails->follow(lead.host(), vm))
        peers.introduce(lead.host(), lead.address());
    }
  }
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
  if (claim.leads_size() > kMostLeads) return protocol_error("too many leads");
  return claim;
}

Result<std::unique_ptr<Stream>> call(Host& host, const Peers& peers, const std::string& peer,
                                     const TlsContext& tls) {
  wire::Hello hello;
  hello.set_source(host.name());
  hello.set_migration("comparison");
  hello.set_stream(wire::Hello::TEMPLATE);
  hello.set_comparison_address(peers.own_address());
  if (const Result<Endpoint> known = Endpoint::parse(peers.address_of(peer)); known.ok()) {
    Result<std::unique_ptr<Stream>> stream = greet({peer, *known}, hello, tls, kSilenceLimit);
    if (stream.ok()) return stream;
  }
  ASSIGN_OR_RETURN(const HostEntry entry, host.registry.host(peer));
  ASSIGN_OR_RETURN(const Endpoint recorded, Endpoint::parse(entry.record.data_address()));
  return greet({peer, recorded}, hello, tls, kSilenceLimit);
}

struct Claims {
  records::Migration ours;
  records::Migration theirs;
};

Result<Claims> exchange_claims(Host& host, const Peers& peers, const std::string& peer,
                               std::span<const std::string> names, const TlsContext& tls) {
  ASSIGN_OR_RETURN(const std::unique_ptr<Stream> stream, call(host, peers, peer, tls));
  Claims claims{.ours = claim_to(host, names)};
  RETURN_IF_ERROR(say(*stream, claims.ours));
  ASSIGN_OR_RETURN(claims.theirs, hear(*stream));
  return claims;
}

// Returns whether there is no need to ask again. Any VM may have been the peer's, since a later
// migration of it leaves no trace of the last.
Result<bool> compare(Host& host, Peers& peers, const std::string& peer, const TlsContext& tls) {
  std::vector<std::string> names;
  bool settled = true;
  bool any_of_peer = false;
  {
    const Locked locked(host.lock);
    for (const auto& vm : host.hypervisor.select(may_have_rival)) {
      if (runs_as_own(*vm)) names.push_back(vm->name());
      any_of_peer |= last_moved_between(*vm, host.name(), peer);
    }
  }
  // The call also tells a source without etcd where to dial a destination that has rebooted.
  if (names.empty()) RETURN_IF_ERROR(exchange_claims(host, peers, peer, {}, tls).status());
  for (const auto some : batches_of<std::string>(names, Registry::kMaxGroup)) {
    ASSIGN_OR_RETURN(const Claims claims, exchange_claims(host, peers, peer, some, tls));
    const auto& [ours, theirs] = claims;
    settled &= give_way(host, peer, theirs, /*asked=*/true) && !theirs.status().in_doubt();
    follow_leads(host, peers, ours, theirs);
    if (settled) host.trails->note_answer(peer, ours);
  }
  if (settled && !any_of_peer) peers.forget(peer);
  return settled;
}

// etcd gives `recorded` to `owner`. A host that cannot be asked is taken to run a VM if the VM's
// last migration was to it, or if it shows signs of life. The reconciler brings up the others
// again.
void challenge(Host& host, const Peers& peers, const std::string& owner,
               const std::vector<records::Vm>& recorded, const TlsContext& tls) {
  std::vector<std::string> names;
  for (const records::Vm& vm : recorded) names.push_back(vm.name());
  const Result<Claims> claims = exchange_claims(host, peers, owner, names, tls);
  const bool alive = !claims.ok() && host.registry.host(owner).value_or(HostEntry()).alive;
  const Locked locked(host.lock);
  for (const records::Vm& record : recorded) {
    const std::shared_ptr<Vm> vm = host.hypervisor.find(record.name());
    if (!vm || !runs_as_own(*vm) || raw(vm->metadata().id) != record.uid()) continue;
    const uint64_t epoch = raw(vm->metadata().epoch);
    if (record.epoch() < epoch) continue;
    if (claims.ok() && claimed_epoch(host, owner, claims->theirs, *vm, /*asked=*/true) >= epoch) {
      put_aside(*vm, owner + " runs it too, and etcd gives it to that host");
    } else if (!claims.ok() && (alive || last_moved(*vm, host.name(), owner))) {
      put_aside(*vm, owner + " does not answer, and etcd gives it to that host");
    } else {
      spdlog::warn("VM {} runs on: etcd gives it to {}, which has not shown that it runs it",
                   vm->name(), owner);
    }
  }
}

// Finds the peers with which there is something new to compare.
class Occasions {
 public:
  std::set<std::string> since_last_look(const Host& host, const Migrations& migrations,
                                        const Peers& peers) {
    std::set<std::string> found;
    const std::set<std::string> ended = std::exchange(ended_, {});
    for (const api::Migration& status : migrations.history().latest) {
      if (status.destination() != host.name() || !is_final(status)) continue;
      ended_.insert(status.id());
      if (!ended.contains(status.id())) found.insert(status.source());
    }
    const std::set<std::string> names = peers.names();
    if (std::exchange(first_, false)) found.insert(names.begin(), names.end());
    std::set<uint32_t> routes;
    for (const auto& [vm, route] : newcomers(host)) {
      routes.insert(route);
      for (const std::string& other : host.trails->unanswered(vm)) found.insert(other);
    }
    if (routes.empty()) return found;
    for (const std::string& peer : names) {
      if (routes.contains(route_of(host.name(), peer)) ||
          routes.contains(route_of(peer, host.name())))
        found.insert(peer);
    }
    return found;
  }

 private:
  // The VMs that have come to rest here in a new epoch, and their routes.
  std::vector<std::pair<records::Vm, uint32_t>> newcomers(const Host& host) {
    const Locked locked(host.lock);
    std::vector<std::pair<records::Vm, uint32_t>> found;
    const auto before = std::exchange(residents_, {});
    for (const auto& vm : host.hypervisor.select(may_have_rival)) {
      const std::pair copy{vm->metadata().id, vm->metadata().epoch};
      if (!vm->idle() && !before.contains(copy)) continue;
      residents_.insert(copy);
      if (!before.contains(copy)) found.emplace_back(host.record_of(*vm), vm->metadata().route);
    }
    return found;
  }

  bool first_ = true;
  std::set<std::string> ended_;
  std::set<std::pair<VmId, Epoch>> residents_;
};

}  // namespace

void compare_with_peers(Host& host, const Migrations& migrations, Peers& peers,
                        const TlsContext& tls) {
  struct Due {
    Instant since;
    Instant next;
    bool settled = false;
  };
  ::pthread_setname_np(::pthread_self(), "rivals");
  std::map<std::string, Due> due;
  for (Occasions occasions;; std::this_thread::sleep_for(kPause)) {
    for (const std::string& peer : occasions.since_last_look(host, migrations, peers))
      due[peer] = {Clock::now(), {}};
    for (const std::string& peer : host.trails->take_due())
      due.try_emplace(peer, Due{Clock::now(), {}});
    std::vector<Task> calls;
    for (auto& each : due) {
      if (Clock::now() < each.second.next) continue;
      // A source is often switched off after its drain, perhaps for good.
      each.second.next =
          Clock::now() + std::min<Duration>((Clock::now() - each.second.since) / 16, 5min);
      if (calls.size() == kMostCallsAtOnce) calls.clear();
      calls.emplace_back([&host, &peers, &tls, &each] {
        each.second.settled = compare(host, peers, each.first, tls).value_or(false);
      });
    }
    calls.clear();
    std::erase_if(due, [](const auto& each) { return each.second.settled; });
  }
}

Reconciler::Challenge challenger(Host& host, const Peers& peers, const TlsContext& tls) {
  const auto busy = std::make_shared<std::atomic<bool>>(false);
  return [&host, &peers, &tls, busy](const std::vector<records::Vm>& records) {
    if (busy->exchange(true)) return;
    std::map<std::string, std::vector<records::Vm>> by_owner;
    for (const records::Vm& record : records) {
      std::vector<records::Vm>& group = by_owner[record.host()];
      if (group.size() < Registry::kMaxGroup) group.push_back(record);
    }
    host.platform.spawn("challenge", [&host, &peers, &tls, busy, by_owner] {
      for (const auto& [owner, recorded] : by_owner) challenge(host, peers, owner, recorded, tls);
      *busy = false;
    });
  };
}

Status answer_comparison(Host& host, const Peers& peers, Caller& caller) {
  ASSIGN_OR_RETURN(const records::Migration theirs, hear(*caller.stream));
  const bool settled = give_way(host, caller.hello.source(), theirs, /*asked=*/false);
  std::vector<std::string> names;
  for (const records::Vm& vm : theirs.vms()) names.push_back(vm.name());
  records::Migration ours = claim_to(host, names);
  add_leads(host, peers, caller.hello.source(), theirs, ours);
  ours.mutable_status()->set_in_doubt(!settled);
  return say(*caller.stream, ours);
}

}  // namespace caravan
