// Ports: which blocks of an IP address's ports may still be in a client's hands.

#include "base/file.h"
#include "base/random.h"
#include "registry/access.h"
#include "registry/keys.h"
#include "registry/registry.h"

namespace caravan {
namespace {

// Names the clock that `Clock` reads. If the kernel does not, it is taken to end with the process.
const std::string& this_boot() {
  constexpr size_t kIdBytes = 36;  // Without the end of the line.
  static const std::string kBoot =
      read_file("/proc/sys/kernel/random/boot_id", kIdBytes).value_or(std::to_string(fresh_seed()));
  return kBoot;
}

// The blocks that `self` must leave alone. An earlier agent of its host cannot say when it last
// used its own, so their cooldown starts now, and starts again if the host has rebooted since.
records::Ports of_others(const records::Ports& all, const Incarnation& self, Duration cooldown) {
  const int64_t now = Clock::now().time_since_epoch() / 1ms;
  records::Ports others;
  for (records::Ports::Holding holding : all.holdings()) {
    if (holding.host() == self.host && holding.boot() != this_boot()) {
      if (holding.incarnation() == self.number && holding.free_at_unix_ms() == 0) continue;
      holding.set_boot(this_boot());
      holding.set_free_at_ms(now + cooldown / 1ms);
      holding.set_free_at_unix_ms(unix_ms() + cooldown / 1ms);
    }
    if (holding.boot() != this_boot() || holding.free_at_ms() > now)
      *others.add_holdings() = std::move(holding);
  }
  return others;
}

PortBlocks blocks_in(const records::Ports& ports) {
  PortBlocks blocks{.latest = ports.latest()};
  for (const records::Ports::Holding& holding : ports.holdings())
    blocks.first_ports.insert(holding.first_ports().begin(), holding.first_ports().end());
  return blocks;
}

}  // namespace

Status Registry::hold_ports(const Incarnation& self, const std::string& ip, Duration cooldown,
                            const PortBlocks::Choice& choose) {
  const std::string key = keys::ports(ip);
  return until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const Snapshot before, read_as(*store_, self, {KeyRange::only(key)}));
    // A damaged record says no more than a missing one, and this write repairs it.
    const auto all = decode<records::Ports>(before, key).value_or(records::Ports());
    records::Ports ports = of_others(all, self, cooldown);
    ports.set_latest(all.latest());

    const PortBlocks chosen = choose(blocks_in(ports));
    ports.set_latest(chosen.latest);
    if (!chosen.first_ports.empty()) {
      records::Ports::Holding& own = *ports.add_holdings();
      own.set_host(self.host);
      own.set_incarnation(self.number);
      own.mutable_first_ports()->Add(chosen.first_ports.begin(), chosen.first_ports.end());
    }

    const std::string value = ports.SerializeAsString();
    const Transaction write{
        .conditions = {is_current(self),
                       Condition::not_written_since(KeyRange::only(key), before.revision)},
        .writes = {{key, value}},
        .reads = {{KeyRange::only(key)}}};
    ASSIGN_OR_RETURN(const auto after, store_->transact(write));
    return after.has(key, value);
  });
}

}  // namespace caravan
