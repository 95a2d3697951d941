#pragma once

#include <deque>
#include <string>

#include "hypervisor/process/abi/client_queue.h"
#include "hypervisor/process/abi/control_block.h"
#include "hypervisor/process/abi/doorbell.h"
#include "hypervisor/qemu/keeper/ethernet.h"

namespace caravan::qemu {

// Stands between a guest's network card and its uplink. Each is read and written a frame at a time.
//
// On loan, a frame for the guest is a request in its ClientQueue, and a frame from it is a reply.
// So the guest's MAC stays with the source until the commit, and nothing leaves before the source
// has the checkpoint that it belongs to.
//
//   uplink ──▶ source's port ──requests──▶ destination's port ──▶ card
//          ◀──               ◀──replies───                    ◀──
//
// What comes for a guest that is stopped waits, and follows it if it turns up on another host.
class Port {
 public:
  // It keeps `address` at the IP that the guest last claimed by ARP, as a packed Endpoint.
  Port(ControlBlock& control, ClientQueue& queue, std::atomic<uint64_t>& address,
       const Doorbell& agent, Fd uplink)
      : control_(control),
        queue_(queue),
        address_(address),
        agent_(agent),
        uplink_(std::move(uplink)) {}

  int uplink() const { return uplink_.get(); }
  Mac mac() const { return mac_; }

  // The guest has this MAC, and is announced once it runs here as a resident.
  void expect(Mac mac) {
    mac_ = mac;
    announcements_ = 0;
  }
  void take_from_uplink();
  // The source's part of a loan. Call it after each ring, and after `take_from_uplink`.
  void serve_loan(Instant now);

  // These are for inside the gate.

  // If not, the guest's frames must stay in its card until the agent has rung.
  bool hears_guest() const;
  // Call it before the guest leaves the gate too, so that each frame goes with its own checkpoint.
  void take_from_guest(const Fd& card);
  // For a guest that runs. Gives the time at which to call it again.
  Instant deliver(const Fd& card, Instant now);

 private:
  using Mode = ClientQueue::Mode;

  bool is_resident() const { return control_.lease_end.load() == kNever; }
  void transmit(std::string_view frame) const;
  Instant announce(Instant now);
  void pass_on_waiting();

  void queue_waiting(Instant now);
  void transmit_replies();
  void take_back_requests();
  Instant deliver_requests(const Fd& card, Instant now);
  void reply(std::string_view frame);

  ControlBlock& control_;
  ClientQueue& queue_;
  std::atomic<uint64_t>& address_;
  const Doorbell& agent_;
  Fd uplink_;
  const Mac stranger_ = fresh_mac();
  Mac mac_{};
  bool has_resided_ = false;
  bool elsewhere_ = false;  // Another host has announced it since it last ran here.
  size_t announcements_ = 0;
  Instant announced_at_{};
  std::deque<std::string> waiting_;

  // On the source.
  bool has_lent_ = false;
  struct Asked {
    uint64_t end;  // Of a request that was addressed to the guest.
    Instant at;
  };
  std::deque<Asked> asked_;
  // On the destination: when to say that the guest has had its requests, if it does not answer.
  Instant answer_at_ = kNever;
};

}  // namespace caravan::qemu
