#pragma once

#include <chrono>
#include <cstdint>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <tuple>
#include <utility>

#include "base/clock.h"
#include "base/status.h"
#include "hypervisor/memory/arena.h"
#include "hypervisor/process/abi/guest_region.h"
#include "hypervisor/simulated/guest/connection.h"
#include "hypervisor/simulated/guest/mmu.h"
#include "hypervisor/simulated/guest/step_pacer.h"
#include "hypervisor/simulated/guest/workload.h"

namespace caravan {

// A whole VM without its process: the guest's side of hypervisor/process/abi/control_block.h. It
// does no I/O, reads no clock and never blocks, so the guest program and the simulator run the same
// code.
class Guest {
 public:
  // What the caller must do after run().
  struct Effects {
    bool ring_agent = false;
    Instant wake_at = kNever;  // It is `now` when there is more to do at once.
    bool retired = false;      // The Arena may be destroyed.
    bool exit = false;
  };

  // The region must outlive the guest, and so must the arena unless the guest retires.
  // `address` is what it tells the clients that ask where it is.
  static Result<std::unique_ptr<Guest>> boot(const GuestRegion& region, const Arena& arena,
                                             Endpoint address = {});

  // The client that the caller knows as `id`. It connects on first mention.
  Connection& connection(int id);
  void disconnect(int id) { clients_.erase(id); }

  // Does one short batch of whatever can be done. Call it after booting, at `wake_at`, when the
  // agent rings, and after moving a connection's bytes. The lease is checked against `now`, so take
  // that after the last Connection::receive.
  Effects run(Instant now);
  // The agent that started it has exited, and is not merely frozen. Call `run` next.
  void agent_died(Instant now);
  void set_address(Endpoint address) { address_ = address; }

 private:
  // A client that gives up on a write hangs up, and may then write again by another connection. Its
  // first write must not land on its second, so no write overtakes one to the same page that a
  // client has left behind, or else that one is refused. Apart from that, the request that has
  // waited longest goes first.
  struct Client {
    static constexpr uint64_t kNotYet = std::numeric_limits<uint64_t>::max();
    // A run(), and within that the arrival of its last byte, and then a serial number.
    using Place = std::tuple<uint64_t, std::chrono::nanoseconds, uint64_t>;
    static Place last_in(uint64_t run) { return {run, std::chrono::nanoseconds::max(), kNotYet}; }

    std::pair<uint64_t, uint64_t> turn() const { return {waits_since, serial}; }
    // Its writes wait for those with leftovers whose place is earlier.
    Place place() const {
      return hung_up_in == kNotYet ? last_in(waits_since)
                                   : Place{hung_up_in, connection.last_arrival(), serial};
    }

    Connection connection;
    uint64_t serial = 0;
    uint64_t waits_since = kNotYet;  // The run() that first saw its present request.
    uint64_t hung_up_in = kNotYet;
    Instant reading_until{};  // Unless it takes more of its replies.
  };

  Guest(const GuestRegion& region, const Arena& arena, const WorkloadSpec& spec, Endpoint address);

  void note_arrivals();
  void discard_if_told();
  void turn_away_if_due();
  // Whether the instant has come. If not, the guest will wake for it.
  bool has_come(Instant instant);

  // These run inside the gate.
  void execute_batch(bool serve);
  void prepare();
  void take_steps();
  void serve_clients();
  bool throttled();
  void post(FaultLine& line, Access access, std::span<const PageNumber> pages);
  void post_pages_to_prepare();

  // Offers one batch of requests to `answer`, which returns false if a connection's must wait.
  template <typename Answer>
  void answer_requests(Answer answer);
  static void note_overtaking(std::span<Client* const> others, const Client& writer, uint32_t page);

  Endpoint address_;
  ControlBlock& control_;
  Mmu memory_;
  Workload workload_;
  StepPacer pacer_;
  std::map<int, Client> clients_;
  uint64_t clients_ever_ = 0;
  uint64_t runs_ = 0;
  uint64_t discards_ = control_.discards;     // Those that it has carried out.
  std::optional<uint64_t> waiting_at_limit_;  // The dirty limit that the agent was rung about.

  // Of the current run().
  Instant now_;
  Effects effects_;
};

}  // namespace caravan
