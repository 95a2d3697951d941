#include "hypervisor/process/guest_ports.h"

#include <utility>

#include "base/random.h"
#include "base/units.h"

namespace caravan {

GuestPorts::GuestPorts(Endpoint host, PortRange range, Duration cooldown)
    : host_(host),
      first_port_(first_of_block(range.first + kBlockPorts - 1)),
      blocks_in_range_(std::max(0, (range.last + 1 - first_port_) / kBlockPorts)),
      cooldown_(cooldown),
      ledger_([](const auto&) { return error(Code::kUnavailable, "the agent is starting"); }) {}

GuestPorts::Lease GuestPorts::lease(uint16_t port) {
  const MutexLock lock(mutex_);
  return lease_of(keep(first_of_block(port)));
}

Result<GuestPorts::Listener> GuestPorts::listen_again(uint16_t port) {
  const MutexLock lock(mutex_);
  return listen_at(port);
}

void GuestPorts::open(Ledger ledger) {
  const MutexLock reserving(reserving_);
  ledger_ = std::move(ledger);
}

Result<GuestPorts::Listener> GuestPorts::listen(VmId vm, int copies) {
  const MutexLock reserving(reserving_);
  // A port for each copy lets a client tell them apart, but retries of a large group would use up
  // the range. So once half of it is taken, a VM gets its own port again.
  if (scarce()) {
    if (Result<Listener> own = listen_at_own(vm); own.ok()) return own;
  }
  Result<Listener> next = listen_at_next(scarce() ? 1 : copies);
  if (next.ok()) {
    latest_ports_[vm] = Endpoint::of_socket(next->socket).port();
    return next;
  }
  if (Result<Listener> own = listen_at_own(vm); own.ok()) return own;
  return error(next.status().code(), "no port for a VM can be opened on {}: {}", host_.ip(),
               message_of(next.status()));
}

Status GuestPorts::tend() {
  const MutexLock reserving(reserving_);
  if (doubted_.exchange(false)) recorded_.reset();
  const bool well_stocked = 2 * std::ssize(spares_) >= blocks_ahead() * (kBlockPorts - 1);
  {
    const MutexLock lock(mutex_);
    end_cooldowns();
    if (well_stocked && recorded_ == held()) return ok();
  }
  return reserve(/*least=*/0);
}

GuestPorts::Lease GuestPorts::lease_of(const std::shared_ptr<Block>& block) {
  ++block->leases;
  return {block.get(), [block](void*) {
            block->last_used = Clock::now();
            --block->leases;
          }};
}

// Records the blocks that are held, and fresh ones to refill the spares: at least so many, if that
// many are free.
Status GuestPorts::reserve(int least) {
  std::vector<int> fresh;
  std::set<int> chosen;
  const auto drop_fresh = [&]() REQUIRES(mutex_) {
    for (const int first_port : std::exchange(fresh, {})) blocks_.erase(first_port);
  };
  recorded_.reset();  // A write that fails may still have happened.
  const Status written = ledger_([&](const PortBlocks& others) REQUIRES(reserving_) {
    const MutexLock lock(mutex_);
    drop_fresh();  // Of an attempt that lost to another agent's.
    end_cooldowns();
    taken_ = static_cast<int>(others.first_ports.size() + blocks_.size());
    const int spare_blocks = static_cast<int>(spares_.size()) / (kBlockPorts - 1);
    fresh = claim_blocks(std::max(least, blocks_ahead() - spare_blocks), others);
    chosen = held();
    return PortBlocks{chosen, fresh.empty() ? others.latest : fresh.back()};
  });

  const MutexLock lock(mutex_);
  if (!written.ok()) {
    drop_fresh();
    return written;
  }
  recorded_ = std::move(chosen);
  taken_ += static_cast<int>(fresh.size());
  for (const int first_port : fresh) {
    for (int port = first_port + 1; port < first_port + kBlockPorts; ++port)
      spares_.push_back({port, lease_of(keep(first_port))});
  }
  return ok();
}

Result<GuestPorts::Listener> GuestPorts::listen_at_next(int copies) {
  for (int wanted = std::max(copies, 1);; wanted = 1) {
    if (const int lacking = wanted - static_cast<int>(spares_.size()); lacking > 0) {
      const Status reserved = reserve(/*least=*/(lacking - 1) / (kBlockPorts - 1) + 1);
      if (spares_.empty()) RETURN_IF_ERROR(reserved);
    }
    if (spares_.empty()) {
      return error(Code::kResourceExhausted,
                   "each is in use, or was another VM's less than {} ago; wait, or widen "
                   "--guest-ports",
                   format_duration(cooldown_));
    }
    const Spare spare = std::move(spares_.front());
    spares_.pop_front();
    const MutexLock lock(mutex_);
    if (Result<Listener> listener = listen_at(spare.port); listener.ok()) return listener;
  }
}

Result<GuestPorts::Listener> GuestPorts::listen_at_own(VmId vm) {
  const auto own = latest_ports_.find(vm);
  if (own == latest_ports_.end()) return error(Code::kNotFound, "it has had no port here");
  const MutexLock lock(mutex_);
  return listen_at(own->second);
}

// If somebody else has bound its first port, that keeps other agents out just as well.
const std::shared_ptr<GuestPorts::Block>& GuestPorts::keep(int first_port) {
  std::shared_ptr<Block>& block = blocks_[first_port];
  if (block) return block;
  block = std::make_shared<Block>();
  if (Result<Fd> claim = reserve_port(host_.with_port(first_port)); claim.ok())
    block->claim = *std::move(claim);
  return block;
}

Result<GuestPorts::Listener> GuestPorts::listen_at(int port) {
  ASSIGN_OR_RETURN(Fd socket, listen_on(host_.with_port(port)));
  return Listener{std::move(socket), lease_of(keep(first_of_block(port)))};
}

// The free blocks that come next after the latest. If that is not known, chance stands in for it.
std::vector<int> GuestPorts::claim_blocks(int count, const PortBlocks& others) {
  const int latest = others.latest >= first_port_
                         ? (others.latest - first_port_) / kBlockPorts
                         : static_cast<int>(to_range(fresh_seed(), blocks_in_range_));
  std::vector<int> claimed;
  for (int step = 1; step <= blocks_in_range_ && std::ssize(claimed) < count; ++step) {
    const int first_port = first_port_ + (latest + step) % blocks_in_range_ * kBlockPorts;
    if (blocks_.contains(first_port) || others.first_ports.contains(first_port)) continue;
    if (keep(first_port)->claim) {
      claimed.push_back(first_port);
    } else {
      blocks_.erase(first_port);
    }
  }
  return claimed;
}

std::set<int> GuestPorts::held() const {
  std::set<int> first_ports;
  for (const auto& [first_port, block] : blocks_) first_ports.insert(first_port);
  return first_ports;
}

void GuestPorts::end_cooldowns() {
  const Instant limit = Clock::now() - cooldown_;
  const auto over = [&](const auto& entry) {
    return entry.second->leases == 0 && entry.second->last_used.load() <= limit;
  };
  if (std::erase_if(blocks_, over) == 0) return;
  std::erase_if(latest_ports_, [&](const auto& entry) REQUIRES(mutex_) {
    return !blocks_.contains(first_of_block(entry.second));
  });
}

}  // namespace caravan
