#pragma once

#include <deque>
#include <string>

#include "base/file.h"
#include "hypervisor/process/abi/control_block.h"
#include "hypervisor/process/abi/doorbell.h"

namespace caravan::qemu {

// An Ethernet address, in the order of the wire from the lowest byte.
enum class Mac : uint64_t {};
Mac mac_from(uint64_t seed);
Mac fresh_mac();
std::string to_string(Mac mac);
Mac parse_mac(const std::string& text);  // Zero if it is none.

// A new tap on that bridge. It lasts as long as the descriptor.
Result<Fd> plug_into(const std::string& bridge);

// Stands between a guest's network card and its uplink. Each is read and written a frame at a time.
//
// What a lent guest sends is held here for its checkpoint, so if the keeper dies, nothing leaks.
// What comes for a guest that is stopped waits, and follows it if it turns up on another host.
// So does what a lent guest was given in vain, since TCP waits twice as long after each such try.
class Port {
 public:
  // It keeps `address` at the IP that the guest last claimed by ARP, as a packed Endpoint.
  Port(ControlBlock& control, std::atomic<uint64_t>& address, const Doorbell& agent, Fd uplink)
      : control_(control), address_(address), agent_(agent), uplink_(std::move(uplink)) {}

  int uplink() const { return uplink_.get(); }
  Mac mac() const { return mac_; }

  // The guest is to run here from now on, and the network must be told.
  void arrive(Mac mac);
  // It arrives once it runs. Until then it may go back to its last host at any moment.
  void expect(Mac mac) {
    mac_ = mac;
    here_ = false;
  }
  // Call it before the guest leaves the gate too, so that each frame goes with its own checkpoint.
  void take_from_guest(const Fd& card);
  // Sends the frames whose checkpoints the source has.
  void release();
  void take_from_uplink();
  // For a guest that runs. Gives the time at which to call it again.
  Instant deliver(const Fd& card, Instant now);

 private:
  struct Held {
    uint64_t checkpoint;
    std::string frame;
  };

  bool has_lease() const { return Clock::now() < control_.lease_end.load(); }
  void transmit(std::string_view frame) const;
  void transmit_as_stranger(std::string frame) const;
  void take_back_delivered();
  void pass_on_waiting();
  Instant announce(Instant now);

  ControlBlock& control_;
  std::atomic<uint64_t>& address_;
  const Doorbell& agent_;
  Fd uplink_;
  const Mac stranger_ = fresh_mac();
  Mac mac_{};
  bool here_ = false;  // Nobody else has announced it since this did.
  size_t announcements_ = 0;
  Instant announced_at_{};
  uint64_t discards_ = 0;
  std::deque<Held> held_;
  std::deque<Held> delivered_;  // Since the last checkpoint that the source has.
  std::deque<std::string> waiting_;
};

}  // namespace caravan::qemu
