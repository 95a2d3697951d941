#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "base/clock.h"
#include "base/status.h"
#include "hypervisor/memory/arena.h"
#include "hypervisor/process/abi/guest_region.h"
#include "hypervisor/simulated/guest/clients.h"
#include "hypervisor/simulated/guest/connection.h"
#include "hypervisor/simulated/guest/mmu.h"
#include "hypervisor/simulated/guest/step_pacer.h"
#include "hypervisor/simulated/guest/waiting_room.h"
#include "hypervisor/simulated/guest/workload.h"
#include "hypervisor/simulated/guest/write_order.h"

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
    bool turned_away = false;  // Every connection is finished, even an idle one.
    bool exit = false;
  };

  // The region must outlive the guest, and so must the arena unless the guest retires.
  // `address` is what it tells the clients that ask where it is.
  static Result<std::unique_ptr<Guest>> boot(const GuestRegion& region, const Arena& arena,
                                             Endpoint address = {});

  // The client that the caller knows as `id`. It connects on first mention. One that was at rest in
  // the last `run` must be mentioned again before it is told anything.
  Connection& connection(int id) { return connection(id, moment_); }
  // The same for one that may have waited to be accepted, and have hung up, since that instant.
  Connection& connection(int id, Instant unseen_since);
  void disconnect(int id) { clients_.remove(id); }

  // Does one short batch of whatever can be done. Call it after booting, at `wake_at`, when the
  // agent rings, and after moving a connection's bytes. The lease is checked against `now`, so take
  // that after the last Connection::receive. Each connection counts as open until then, unless it
  // has been told otherwise.
  Effects run(Instant now);
  // The agent that started it has exited, and is not merely frozen. Call `run` next.
  void agent_died(Instant now);
  void set_address(Endpoint address) { address_ = address; }

 private:
  Guest(const GuestRegion& region, const Arena& arena, const WorkloadSpec& spec, Endpoint address);

  void note_arrivals();
  bool may_have_moved();
  std::optional<Endpoint> moved_to();
  void hand_out_replies(std::optional<Endpoint> moved_to);
  void turn_away_if_due();
  // Whether the instant has come. If not, the guest will wake for it.
  bool has_come(Instant instant);

  // These run inside the gate.
  void execute_batch(bool serve);
  void prepare();
  void take_steps();
  std::optional<Reply> try_to_execute(const Request& request);  // Empty if it faults.
  void execute_queued();                                        // If it is borrowed.
  bool execute_queued(const Ring::Record& record);
  bool throttled();
  void post(FaultLine& line, Access access, std::span<const PageNumber> pages);
  void post_pages_to_prepare(Access access);
  void post_due_writes(PageNumber first);

  // These execute requests inside the gate, or else queue them for a guest that is `lent`.
  void serve_clients(bool lent);
  bool keeps_place(const Client& client, size_t unsent_in_all);
  bool serve(Client& client, bool lent);  // False if it must wait, as for the next two.
  bool execute_for(Client& client);
  bool queue_for(Client& client);
  void seek_proof(Client& client);
  Reply tell_to_reconnect(Client& client);

  // Offers one batch of requests to `take`, which returns false if a client's must wait. Returns
  // how many were taken.
  template <typename Take>
  int take_requests(Take take);
  size_t unsent_bytes() const;

  Endpoint address_;
  ControlBlock& control_;
  ClientQueue* const queue_;
  std::optional<WaitingRoom> waiting_room_;  // If it has a queue.
  Mmu memory_;
  Workload workload_;
  StepPacer pacer_;
  Clients clients_;
  WriteOrder order_;
  std::optional<uint64_t> waiting_at_limit_;  // The dirty limit that the agent was rung about.
  uint64_t owed_until_ = 0;  // The step of the last write that it has asked for ahead.

  // Of the current run().
  Instant now_;
  Instant moment_{};  // The same, except that no two runs have the same.
  bool serving_ = false;
  bool held_back_ = false;           // A write waits for another connection.
  Instant kept_out_since_ = kNever;  // The earliest of any client's.
  Effects effects_;
};

}  // namespace caravan
