#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/meters.h"
#include "hypervisor/backend.h"
#include "hypervisor/copy_state.h"

namespace caravan {

// A migration, as seen by the VMs that are in it.
class GuestObserver {
 public:
  virtual ~GuestObserver() = default;

  // It may have booted, faulted, paused, or have output waiting.
  virtual void guest_signalled(Vm& vm) = 0;
  virtual void guest_exited(Vm& vm) = 0;
  // One of them must not move, so the migration is to end if it still can.
  virtual void give_up(const std::string& /*reason*/) {}
};

// What has a VM just now, so that no operator's command may change it.
enum class Activity {
  kNone,
  kCreating,
  kCloning,
  kDumping,
  kDeleting,
  kMigrating,
  kQuarantined,
  kReviving,
  kSaving,
  kResuming,
  kStarting,
};

// What is known of a VM whose memory is in a file.
struct SaveNote {
  enum class Condition {
    kSound,
    kSpent,  // The VM may have run since.
    kDamaged,
  };

  Condition condition = Condition::kSound;
  std::string why;   // It has not resumed.
  Epoch epoch;       // In which it was saved.
  Endpoint address;  // Its next process listens there, if it can.
  uint64_t steps = 0;
};

// This host's copy of a VM: a guest of any kind, and the host's rules for when that may run.
class Vm {
 public:
  // Keeps the guest stopped for as long as it exists. It takes effect when stopped() says so.
  class Stop {
   public:
    explicit Stop(Vm& vm);
    Stop(const Stop&) = delete;
    Stop& operator=(const Stop&) = delete;
    ~Stop();

   private:
    Vm& vm_;
  };

  // It leaves the guest running or paused, as it finds it, until `start`.
  explicit Vm(std::unique_ptr<GuestInstance> instance);
  Vm(const Vm&) = delete;
  Vm& operator=(const Vm&) = delete;

  const std::string& name() const { return name_; }

  // The guest. Pause it with a Stop, and not through its Execution, since others may want that too.

  GuestInstance& instance() const { return *instance_; }
  Metadata& metadata() const { return metadata_; }
  Provenance& provenance() const { return instance_->provenance(); }
  Execution& execution() const { return execution_; }
  GuestMemory& memory() const { return *memory_; }
  // Whether that has its GuestMemory::disk_pages, as at first and in any migration. A save leaves
  // the disk where it is.
  void show_disk(bool shown) {
    memory_ = shown ? &instance_->memory_and_disk() : &instance_->memory();
  }
  FrameAccount& frames() const { return instance_->frames(); }
  Output& output() const { return output_; }
  Lending* lending() const { return instance_->lending(); }
  bool heavy() const { return lending() != nullptr && lending()->heavy(); }
  GuestDisk* disk() const { return instance_->disk(); }  // Null if it has none.

  // Where this copy stands. `become` only notes a change; the methods below also act on theirs.

  copy_state::State state() const { return copy_state::of(metadata_); }
  template <typename... States>
  bool is() const {
    const copy_state::State now = state();
    return (std::holds_alternative<States>(now) || ...);
  }
  void become(const copy_state::State& next) { copy_state::change(metadata_, next); }
  // If it is lent, then from now on it may have had leave.
  void note_leave();
  void note_commit();

  // Running and stopping.

  // Lets it run whenever nothing stops it.
  void start();
  // Makes this the copy that runs, free of whatever a migration had imposed on it.
  void take_residence();
  // Lets a lent copy run before its round is settled, since no other copy ever can.
  void run_ahead();
  // Keeps it stopped for an operator's decision, also under a later agent.
  void quarantine();
  bool alive() const { return execution_.alive(); }
  // What an operator sees as `stopped`: only its disk is left, and it can be started from that.
  bool powered_off() const {
    return disk() != nullptr && !saved && (alive() ? disk()->stays_off() : !outlives_process());
  }
  // It has a process that nothing has killed, or is whole without one and can be given another.
  bool runnable() const { return (alive() && !execution_.dying()) || outlives_process(); }
  // A copy that was not executing when its process died is whole, however long it takes to start
  // another.
  bool outlives_process() const {
    return (is_away() || awaits_process) && execution_.restartable() && !saved;
  }
  bool mortal() const { return !execution_.memory_outlives_process(); }
  bool whole() const {
    return alive() || outlives_process() || is<copy_state::Saved>() || powered_off() ||
           is_only_in_a_file();
  }
  bool is_only_in_a_file() const {
    return saved && !alive() && is<copy_state::Saved, copy_state::Quarantined>();
  }
  int pid() const { return alive() ? execution_.pid() : 0; }
  bool stopped() const { return execution_.run_state() == Execution::RunState::kPaused; }
  // It cannot touch memory, though if it was killed, it may have left a page half written.
  bool inert() const { return !alive() || stopped(); }
  // By an operator.
  bool paused() const { return metadata_.paused; }
  void set_paused(bool paused);
  // How often it has been let run. While that stays the same, so does a stopped guest's memory.
  uint64_t resumptions() const { return resumptions_; }

  // Faults.

  // Offers the guest's faults to `resolve`, which says whether the access can go ahead now. Returns
  // whether all could. A stopped guest's faults wait, so that its memory holds still.
  bool serve_faults(absl::FunctionRef<bool(PageNumber, Access)> resolve);
  // Grants a write to a page that is present. False if there is no frame for it.
  bool allow_write(PageNumber page, Access access, Reservation& reservation);
  bool waiting_for_memory() const { return waiting_for_memory_; }
  // How many new frames its writes have taken under this agent, and how fast.
  uint64_t splits() const { return splits_; }
  double splits_per_s() const { return split_rate_.per_second(); }
  void sample(Instant now) { split_rate_.sample(splits_, now); }

  Activity activity = Activity::kNone;
  bool idle() const { return activity == Activity::kNone; }
  bool is_idle_resident() const { return idle() && metadata_.standing == Standing::kResident; }
  // For an operator, to follow "the VM is".
  std::string describe_activity() const;

  // From the end of a save until the VM runs again. It has a process only while it is resuming.
  std::optional<SaveNote> saved;

  // The guest that stands for the VM here since this one was powered off, or saved in quarantine.
  std::shared_ptr<const Vm> successor;

  // The migration that it is in, while that is under way.
  GuestObserver* observer = nullptr;
  void leave_migration();
  uint32_t relaunches = 0;  // Since one of its processes last died that had booted.
  Instant relaunch_at{};
  bool awaits_process = false;  // It has come home, and no process has run it since.
  uint32_t pages_merged = 0;    // None below this has a frame that is only claimed for a template.
  std::optional<uint64_t> unprotected_as_of;  // See Unprotector.
  // Called when nothing stops it any longer, since its faults may have been waiting.
  std::function<void(Vm&)> on_resume;

 private:
  bool is_away() const { return metadata_.standing == Standing::kLent && !metadata_.runs_ahead; }
  void end_loan(bool was_away);
  void pause_or_resume();

  const std::unique_ptr<GuestInstance> instance_;
  Metadata& metadata_ = instance_->metadata();
  Execution& execution_ = instance_->execution();
  std::atomic<GuestMemory*> memory_ = &instance_->memory_and_disk();
  Output& output_ = instance_->output();
  const std::string name_ = metadata_.name.str();

  bool started_ = false;
  bool waiting_for_memory_ = false;
  int stops_ = 0;
  uint64_t resumptions_ = 0;
  uint64_t splits_ = 0;
  RateMeter split_rate_{2s};
};

}  // namespace caravan
