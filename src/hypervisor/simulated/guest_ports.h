#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/clock.h"
#include "base/ids.h"
#include "base/socket.h"

namespace caravan {

// Gives guests their ports, so that an address which a client may still hold never comes to mean
// another guest. Thread-safe.
//
// Ports go round a range in order, from a random start. The range should be one that the kernel
// does not choose from. It is taken in blocks, and a block is given up only when the last guest
// that listened in it has been gone for a cooldown period. Until then its first port stays bound,
// which keeps other agents on this IP out of it, and a file tells the next agent to do the same.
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

  // The port of `host` is ignored. A `file` that cannot be read or written is done without.
  GuestPorts(Endpoint host, PortRange range, std::filesystem::path file,
             Duration cooldown = kCooldown);

  // For a new copy of `vm`. It writes the file, so do not call it with the host's lock.
  Result<Listener> listen(VmId vm);
  // For a copy whose process is being replaced.
  Result<Listener> listen_again(uint16_t port);
  // For a copy that an earlier agent started.
  Lease lease(uint16_t port);

 private:
  struct Block {
    Fd claim;
    std::atomic<int> leases = 0;
    std::atomic<int64_t> used_unix_ms = 0;  // When the last lease ended.
  };

  static int first_of_block(int port) { return port - port % kBlockPorts; }
  static Lease lease_of(const std::shared_ptr<Block>& block);
  const std::shared_ptr<Block>& keep(int first_port);
  Result<Listener> listen_at(int port);
  Result<Listener> listen_at_own(VmId vm);
  Result<Listener> listen_at_next();
  bool claim_next_block();
  void end_cooldowns();
  void load();
  void save();

  const Endpoint host_;
  const int first_port_;  // Of the range's whole blocks.
  const int blocks_in_range_;
  const std::filesystem::path file_;
  const Duration cooldown_;

  std::mutex mutex_;                              // Guards the rest.
  std::map<int, std::shared_ptr<Block>> blocks_;  // In use or in cooldown, by first port.
  std::map<VmId, int> latest_ports_;              // As long as they are in those blocks.
  int cursor_;                                    // The port that was given last.
  Lease open_block_;  // That of the cursor, while it has ports that nobody has had.
  std::string saved_;
  bool warned_ = false;
};

}  // namespace caravan
