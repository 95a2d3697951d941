#include "agent/daemon/rivals.h"

#include <spdlog/spdlog.h>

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

// Returns whether that has settled it. A copy that is busy may yet run.
bool give_way(Host& host, const std::string& peer, const records::Migration& claim) {
  const Locked locked(host.lock);
  bool settled = true;
  for (const records::Vm& theirs : claim.vms()) {
    const std::shared_ptr<Vm> vm = host.hypervisor.find(theirs.name());
    if (!vm || raw(vm->metadata().id) != theirs.uid() ||
        raw(vm->metadata().epoch) >= theirs.epoch() || is_quarantined(*vm))
      continue;
    if (!vm->idle()) {
      settled = false;
    } else if (vm->alive()) {
      quarantine_resident(*vm);
      spdlog::warn(
          "VM {0} is stopped and put in quarantine, because {1} runs it too, and got it later; see "
          "`caravan vm show {0}`, and then `caravan vm discard` or `caravan vm revive`",
          vm->name(), peer);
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

// Returns whether there is no need to ask again.
Result<bool> compare(Host& host, const api::Migration& status, const TlsContext& tls) {
  const records::Migration ours = claim_to(host, status.vms());
  if (ours.vms().empty()) return true;
  ASSIGN_OR_RETURN(const HostEntry source, host.registry.host(status.source()));
  ASSIGN_OR_RETURN(const Endpoint address, Endpoint::parse(source.record.data_address()));
  wire::Hello hello;
  hello.set_source(host.name());
  hello.set_migration(status.id());
  hello.set_stream(wire::Hello::TEMPLATE);
  ASSIGN_OR_RETURN(const std::unique_ptr<Stream> stream,
                   greet({status.source(), address}, hello, tls, kSilenceLimit));
  RETURN_IF_ERROR(say(*stream, ours));
  ASSIGN_OR_RETURN(const records::Migration theirs, hear(*stream));
  return give_way(host, status.source(), theirs) && !theirs.status().in_doubt();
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
