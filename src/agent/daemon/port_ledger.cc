#include "agent/daemon/port_ledger.h"

#include "hypervisor/process/orphans.h"

namespace caravan {

PortLedger::PortLedger(Host& host, GuestPorts& ports, LocalMoves& moves, std::string ip)
    : host_(host), ports_(ports), moves_(moves), ip_(std::move(ip)) {
  ports.open(std::bind_front(&PortLedger::record, this));
}

bool PortLedger::registry_away() const {
  const Locked locked(host_.lock);
  return host_.registry_away;
}

Status PortLedger::record(const PortBlocks::Choice& choose) {
  // Nobody adopts the addresses that an earlier agent left redirecting.
  const Duration cooldown = kRedirectFor + GuestPorts::kCooldown;
  const bool local = moves_.under_way();
  Status held = error(Code::kUnavailable, "the agent is starting");
  if (registered_ && !(local && registry_away()))
    held = host_.registry.hold_ports(ip_, cooldown, moves_.site().remembering(choose));
  if (!local || !absl::IsUnavailable(held)) return held;
  moves_.site().choose_alone(choose);
  behind_ = true;
  return ok();
}

void PortLedger::catch_up() {
  if (behind_ && !registry_away() && behind_.exchange(false)) ports_.doubt_ledger();
}

}  // namespace caravan
