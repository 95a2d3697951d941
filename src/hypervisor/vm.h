#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <span>
#include <string>

#include "base/meters.h"
#include "hypervisor/guest_process.h"
#include "hypervisor/memory/address_space.h"
#include "hypervisor/notes.h"
#include "hypervisor/simulated/abi/guest_region.h"

namespace caravan {

// A migration, as seen by the VMs that are in it.
class Supervisor {
 public:
  virtual ~Supervisor() = default;

  // It may have faulted, left its gate, or asked for a checkpoint.
  virtual void guest_rang(Vm& vm) = 0;
  virtual void guest_exited(Vm& vm) = 0;
};

// The agent's handle on one copy of a guest, and all that a migration may know of it: a page table,
// a dirty log, a read set, opaque CPU state, and ways to stop, throttle and hold output. A real
// hypervisor would plug in here.
class Vm {
 public:
  // Keeps the guest stopped for as long as it exists. It takes effect when stopped() says so, which
  // is at once unless the guest is in the middle of a batch.
  class Stop {
   public:
    explicit Stop(Vm& vm);
    Stop(const Stop&) = delete;
    Stop& operator=(const Stop&) = delete;
    ~Stop();

   private:
    Vm& vm_;
  };

  // Takes over the references in the region's page table, and leaves its gate as it finds it until
  // `start`.
  Vm(FrameStore& store, GuestRegion region);
  Vm(const Vm&) = delete;
  Vm& operator=(const Vm&) = delete;

  const std::string& name() const { return name_; }
  const GuestRegion& region() const { return region_; }
  ControlBlock& control() const { return region_.control(); }
  Notes& notes() const { return notes_of(region_); }
  static Notes& notes_of(const GuestRegion& region);
  AddressSpace& memory() { return memory_; }
  const AddressSpace& memory() const { return memory_; }

  // The process.

  void attach(std::unique_ptr<GuestProcess> process);
  // Lets it run whenever nothing stops it.
  void start();
  void mark_exited() { exited_ = true; }
  bool alive() const { return process_ != nullptr && !exited_; }
  int pid() const { return alive() ? process_->pid() : 0; }
  Endpoint address() const { return Endpoint::unpack(notes().address); }
  void ring() const;
  void kill();

  // The roll call. A process that was killed can take seconds to exit, and looks alive meanwhile.

  void call_roll();
  bool answer_pending() const { return alive() && control().roll_call; }
  // One that is frozen cannot answer, but the system vouches for it. This costs a few system calls.
  void answer_if_frozen();
  // It has shown life since the call, and has not exited.
  bool answered() const { return alive() && !control().roll_call && !process_->exited(); }

  // Stopping.

  // It is between two steps, and will stay there.
  bool stopped() const { return control().gate.stopped(); }
  // It cannot touch memory, though if it was killed, it may have left a page half written.
  bool inert() const { return !alive() || stopped(); }
  bool paused() const { return notes().paused; }
  void set_paused(bool paused);

  // Faults.

  // Offers the guest's faults to `resolve`, which says whether the access can go ahead now. Returns
  // whether all could. A stopped guest's faults wait, so that its page table holds still.
  bool serve_faults(absl::FunctionRef<bool(PageNumber, Access)> resolve);
  // Grants a write to a page that is present. False if there is no frame for it.
  bool allow_write(PageNumber page, Access access, Reservation& reservation);
  bool waiting_for_memory() const { return waiting_for_memory_; }
  // How many new frames its writes have taken under this agent, and how fast.
  uint64_t splits() const { return splits_; }
  double splits_per_s() const { return split_rate_.per_second(); }
  void sample(Instant now) { split_rate_.sample(splits_, now); }

  // Migration.

  // Makes this the copy that runs, free of whatever a migration had imposed on it.
  void take_residence();
  // Lets it dirty pages until its count of them reaches `limit`.
  void set_dirty_limit(uint64_t limit);
  void set_cpu(const CpuState& cpu);
  // Replaces pages and CPU state: all of them or none, even if the agent is killed meanwhile. The
  // guest must be stopped, and the frames must have no other user.
  void apply_checkpoint(const CpuState& cpu, std::span<const Notes::Redo::Page> pages);
  // Completes a checkpoint that was cut short. This comes before references are counted.
  static void redo_checkpoint(const GuestRegion& region);

  // The migration that it is in, while that is under way.
  Supervisor* supervisor = nullptr;
  // Why an operator cannot change it just now, such as "in migration m-1f3a". Empty if they can.
  std::string busy;
  uint32_t failed_boots = 0;  // In a row.
  // Called when nothing stops it any longer, since its faults may have been waiting.
  std::function<void(Vm&)> on_resume;

 private:
  void update_gate();

  GuestRegion region_;
  std::string name_;
  AddressSpace memory_;
  std::unique_ptr<GuestProcess> process_;
  bool started_ = false;
  bool exited_ = false;
  bool waiting_for_memory_ = false;
  int stops_ = 0;
  uint64_t splits_ = 0;
  RateMeter split_rate_{2s};
};

}  // namespace caravan
