// Ports: which blocks of an IP address's ports may still be in a client's hands. Each host keeps
// its own holdings in the address's record, and reads the others' by its own machine's clock.

#include "registry/records/ports.h"

#include <spdlog/spdlog.h>

#include "base/file.h"
#include "base/random.h"
#include "base/units.h"
#include "proto/calls.pb.h"
#include "registry/calls/host_registry.h"
#include "registry/records/access.h"
#include "registry/records/keys.h"
#include "registry/recovery/generation.h"
#include "registry/registry.h"

namespace caravan {
namespace {

// An address rests for ten minutes once its redirects have ended.
constexpr Duration kLongestRest = 12min;

// Names the clock that `Clock` reads. If the kernel does not, it is taken to end with the process.
const std::string& this_boot() {
  constexpr size_t kIdBytes = 36;  // Without the end of the line.
  static const std::string kBoot =
      read_file("/proc/sys/kernel/random/boot_id", kIdBytes).value_or(std::to_string(fresh_seed()));
  return kBoot;
}

PortBlocks blocks_in(const records::Ports& ports) {
  PortBlocks blocks{.latest = ports.latest()};
  for (const records::Ports::Holding& holding : ports.holdings())
    blocks.first_ports.insert(holding.first_ports().begin(), holding.first_ports().end());
  return blocks;
}

std::string holdings_of(const std::string& host, const records::Ports& all) {
  records::Ports own;
  for (const records::Ports::Holding& holding : all.holdings()) {
    if (holding.host() == host) *own.add_holdings() = holding;
  }
  return own.SerializeAsString();
}

// Adds the blocks that `all` lacks, or would free sooner.
void add_lost(records::Ports& all, const records::Ports& remembered) {
  for (records::Ports::Holding lost : remembered.holdings()) {
    std::set<int> ports(lost.first_ports().begin(), lost.first_ports().end());
    for (const records::Ports::Holding& kept : all.holdings()) {
      if (kept.host() != lost.host() || kept.free_at_ms() < lost.free_at_ms()) continue;
      for (const int port : kept.first_ports()) ports.erase(port);
    }
    lost.mutable_first_ports()->Assign(ports.begin(), ports.end());
    if (!ports.empty()) *all.add_holdings() = std::move(lost);
  }
}

// A damaged record says no more than a missing one, and the next write repairs it.
records::Ports ports_in(const Snapshot& snapshot, const std::string& ip) {
  return decode<records::Ports>(snapshot, keys::ports(ip)).value_or(records::Ports());
}

}  // namespace

records::Ports ports_of_others(const records::Ports& all, const Incarnation& self,
                               Duration cooldown) {
  const int64_t now = Clock::now().time_since_epoch() / 1ms;
  records::Ports others;
  others.set_latest(all.latest());
  for (records::Ports::Holding holding : all.holdings()) {
    if (holding.host() == self.host && holding.first_ports().empty()) continue;
    if (holding.host() == self.host && holding.boot() != this_boot()) {
      if (holding.incarnation() == self.number && holding.boot().empty()) continue;
      holding.set_boot(this_boot());
      holding.set_free_at_ms(now + cooldown / 1ms);
    }
    if (holding.boot() != this_boot() || holding.free_at_ms() > now)
      *others.add_holdings() = std::move(holding);
  }
  return others;
}

Result<std::vector<std::string>> unheard_among(Store& store, const records::Ports& ports,
                                               const std::string& asker) {
  std::set<std::string> others;
  for (const records::Ports::Holding& holding : ports.holdings()) others.insert(holding.host());
  others.erase(asker);
  std::vector<std::string> unheard;
  if (others.empty()) return unheard;
  ASSIGN_OR_RETURN(const Snapshot now, store.read({KeyRange::only(keys::generation())}));
  const records::Generation generation = generation_in(now);
  if (generation.cause() > records::Generation::ROLLED_BACK ||
      unix_ms() - generation.began_unix_ms() > kLongestRest / 1ms)
    return unheard;
  for (const std::string& host : others) {
    ASSIGN_OR_RETURN(const Hearing hearing, hearing_of(store, host));
    if (!hearing.spoken && (hearing.awaited || hearing.given_up)) unheard.push_back(host);
  }
  return unheard;
}

Status HostRegistry::hold_ports(const std::string& ip, Duration cooldown,
                                const PortBlocks::Choice& choose,
                                const records::Ports& remembered) {
  const Incarnation self{host_, incarnation_};
  std::optional<std::string> sent;
  return until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const calls::Answer read,
                     call([&](calls::Request& r) { r.set_read_ports(ip); }));
    // A call that was overtaken may have been the second run of one that was not.
    if (sent == holdings_of(host_, read.ports())) return true;
    records::Ports others = ports_of_others(read.ports(), self, cooldown);
    add_lost(others, remembered);
    PortBlocks taken = blocks_in(others);
    if (!read.names().empty()) {
      spdlog::warn("VMs get no new ports for up to {}, until host {} has said which it used on {}",
                   format_duration(kLongestRest), read.names(0), ip);
      for (int port = 0; port <= UINT16_MAX; ++port) taken.first_ports.insert(port);
    }
    const PortBlocks chosen = choose(taken);

    calls::Request request;
    request.mutable_hold_ports()->set_ip(ip);
    records::Ports& own = *request.mutable_hold_ports()->mutable_own();
    own.set_latest(chosen.latest);
    for (const records::Ports::Holding& holding : others.holdings()) {
      if (holding.host() == host_) *own.add_holdings() = holding;
    }
    // Even with no ports, it shows that this host is on the address.
    records::Ports::Holding& held = *own.add_holdings();
    held.set_host(host_);
    held.set_incarnation(self.number);
    held.mutable_first_ports()->Add(chosen.first_ports.begin(), chosen.first_ports.end());
    sent = holdings_of(host_, own);
    ASSIGN_OR_RETURN(const calls::Answer written, call_once(request, read.revision()));
    return !written.overtaken();
  });
}

Result<records::Ports> Registry::ports(const std::string& ip) {
  ASSIGN_OR_RETURN(const Snapshot found, store_->read({KeyRange::only(keys::ports(ip))}));
  return ports_in(found, ip);
}

Status Registry::hold_ports(const Incarnation& self, const std::string& ip,
                            const records::Ports& own) {
  const KeyRange key = KeyRange::only(keys::ports(ip));
  return until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const Snapshot before, read_as(*store_, self, {key}));
    const records::Ports all = ports_in(before, ip);
    records::Ports ports = own;
    for (const records::Ports::Holding& holding : all.holdings()) {
      if (holding.host() != self.host) *ports.add_holdings() = holding;
    }
    return try_write(*store_, {.conditions = {is_current(self),
                                              Condition::not_written_since(key, before.revision)},
                               .writes = {{key.begin, ports.SerializeAsString()}}});
  });
}

}  // namespace caravan
