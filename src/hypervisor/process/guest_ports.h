#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "base/mutex.h"
#include "base/port_blocks.h"
#include "base/socket.h"

namespace caravan {

// Gives guests their ports, so that an address which a client may still hold never comes to mean
// another guest. Thread-safe.
//
// Ports go round a range in order. The range should be one that the kernel does not choose from. It
// is taken in blocks, and no port is given out before its block is in a ledger that outlives the
// host. A block is given up only when the last guest that listened in it has been gone for a
// cooldown period. Until then its first port stays bound, which keeps out the agents of other
// clusters on this IP.
class GuestPorts {
 public:
  static constexpr int kBlockPorts = 16;
  static constexpr Duration kCooldown = 10min;

  // Puts off a port's cooldown, for as long as a process listens on it.
  using Lease = std::shared_ptr<void>;
  struct Listener {
    Fd socket;
    Lease lease;
  };

  // Durably replaces this agent's blocks with those that the choice gives.
  using Ledger = std::function<Status(const PortBlocks::Choice&)>;

  // The port of `host` is ignored.
  GuestPorts(Endpoint host, PortRange range, Duration cooldown = kCooldown);

  // For a copy that an earlier agent started.
  Lease lease(uint16_t port);
  Endpoint address(uint16_t port) const { return host_.with_port(port); }
  // For a copy whose process is being replaced. This never needs the ledger.
  Result<Listener> listen_again(uint16_t port);

  // Call it once the ports of earlier agents are either leased or closed.
  void open(Ledger ledger);
  // For a new copy of `vm`. It may wait for the ledger, so do not call it with the host's lock.
  // If so many `copies` are about to ask, one write to the ledger serves them all.
  Result<Listener> listen(VmId vm, int copies = 1);
  // Reserves ports ahead, so that `listen` seldom waits, and gives up the blocks that have cooled
  // down. Call it often: it goes to the ledger only if there is something to change.
  Status tend();
  void doubt_ledger() { doubted_ = true; }  // It has lost data, so the next `tend` writes to it.

 private:
  struct Block {
    Fd claim;
    std::atomic<int> leases = 0;
    std::atomic<Instant> last_used;  // When the last lease ended.
  };
  // A port that is reserved, and that nobody has had.
  struct Spare {
    int port;
    Lease lease;
  };

  static int first_of_block(int port) { return port - port % kBlockPorts; }
  static Lease lease_of(const std::shared_ptr<Block>& block);

  Status reserve(int least) REQUIRES(reserving_);
  Result<Listener> listen_at_next(int copies) REQUIRES(reserving_);
  Result<Listener> listen_at_own(VmId vm) REQUIRES(reserving_);
  bool scarce() const REQUIRES(reserving_) { return 2 * taken_ > blocks_in_range_; }
  // A restart wastes them, so an agent that keeps restarting must stop short of the whole range.
  int blocks_ahead() const REQUIRES(reserving_) { return scarce() ? 0 : blocks_in_range_ / 128; }

  const std::shared_ptr<Block>& keep(int first_port) REQUIRES(mutex_);
  Result<Listener> listen_at(int port) REQUIRES(mutex_);
  std::vector<int> claim_blocks(int count, const PortBlocks& others) REQUIRES(reserving_, mutex_);
  std::set<int> held() const REQUIRES(mutex_);
  void end_cooldowns() REQUIRES(reserving_, mutex_);

  const Endpoint host_;
  const int first_port_;  // Of the range's whole blocks.
  const int blocks_in_range_;
  const Duration cooldown_;
  std::atomic<bool> doubted_ = false;

  Mutex reserving_;  // It is held while the ledger is called, and taken first.
  Ledger ledger_ GUARDED_BY(reserving_);
  std::optional<std::set<int>> recorded_
      GUARDED_BY(reserving_);             // What the ledger has for this agent, if that is known.
  int taken_ GUARDED_BY(reserving_) = 0;  // How many blocks it had then, for all agents.
  std::deque<Spare> spares_ GUARDED_BY(reserving_);
  std::map<VmId, int> latest_ports_ GUARDED_BY(reserving_);  // As long as they are in `blocks_`.

  Mutex mutex_;
  std::map<int, std::shared_ptr<Block>> blocks_
      GUARDED_BY(mutex_);  // In use or in cooldown, by first port.
};

}  // namespace caravan
