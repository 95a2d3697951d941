#pragma once

#include <cstdint>
#include <limits>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/status.h"

namespace caravan {

// A guest's processors and devices, and the process that runs them.
//
// No method waits for the guest. Whatever takes time is asked for here and shows later, and the
// guest's Backend then calls Hypervisor::guest_signalled.
class Execution {
 public:
  static constexpr uint64_t kUnlimited = std::numeric_limits<uint64_t>::max();

  virtual ~Execution() = default;

  // The process.

  // What another host needs to make a guest like this one.
  virtual std::string_view boot() const = 0;
  // From its launch until its exit has been reported.
  virtual bool alive() const = 0;
  // One that was killed can take seconds to exit, and is alive meanwhile. This asks the system.
  virtual bool dying() const = 0;
  virtual bool booted() const = 0;  // Its latest process got that far.
  virtual int pid() const = 0;      // While it is alive.
  virtual void kill() = 0;
  // Why its process gave up, if that has said.
  virtual std::string last_words() const { return {}; }
  // If not, the guest is *mortal*: its private pages are in its process, and die with that.
  virtual bool memory_outlives_process() const { return true; }
  // For a guest that stands still until another host is done with it. A mortal one is then made
  // restartable, if it can be, until it next runs.
  virtual void lay_up() {}
  // Whether a new process could take it up, if this one died while it stands still.
  virtual bool restartable() const { return true; }
  // Whether its process has run at all since it was last asked, paused or not. One that is woken
  // for that does so at once, and signals.
  virtual void ask_for_life(bool wake) = 0;
  virtual bool has_shown_life() const = 0;

  // A new VM fills its memory first, and serves no client until `enter_service`. A guest that
  // arrives from another host is past both.
  virtual bool prepared() const = 0;
  virtual void enter_service() = 0;
  // It will never run again, and should let go of its memory. It may stay to redirect clients.
  virtual void retire() = 0;

  // Pausing. A guest starts paused. Pausing may take milliseconds, or for ever if its process is
  // frozen. Once it is paused it touches no memory, and its state can be saved without waiting.

  enum class RunState { kRunning, kPausing, kPaused };
  virtual RunState run_state() const = 0;
  virtual void pause() = 0;
  virtual void resume() = 0;
  // A guest that is paused resumes by itself at this instant, unless `pause` is called again first.
  virtual void end_pause_at(Instant at) = 0;

  // All of a paused guest that changes, apart from its memory, as a blob of any size. Loading
  // fails, and changes nothing, if the blob is not one that this kind of guest saves.
  virtual std::string save_state() const = 0;
  virtual Status load_state(std::string_view state) = 0;
  // Whether its process has accepted the state that was loaded last. It tries that at once, without
  // changing the guest's memory, and signals when it has. If it cannot, it exits.
  virtual bool state_loaded() const { return true; }
  // For a guest that is arriving: its process has nothing left to map, to load or to warm up.
  virtual bool ready() const { return true; }
  // It is a new clone of this paused guest, and takes over whatever state goes with the memory.
  virtual Status inherit(const Execution& /*parent*/) { return ok(); }
  // A count of the work that it has done in its life. It may be read while the guest runs.
  virtual uint64_t steps() const = 0;

  // Limits. The guest must keep the first two by itself, since it can outlive its agent.

  // It executes only before this instant. Unless that is kNever, it is not where clients are
  // served, and closes the connections of any that it does not redirect.
  virtual void set_lease(Instant until) = 0;
  // Its process exits at this instant. If the agent dies, nobody is left to put that off, so it
  // exits within seconds, unless the instant is kNever or it has retired. To put it off by less
  // than the grain may have no effect.
  static constexpr Duration kExpiryGrain = 100ms;
  virtual void set_expiry(Instant at) = 0;
  // The throttle: it waits while GuestMemory::pages_dirtied has reached the limit, and signals when
  // it starts to. The limit of a guest that needs no lease lapses, unless it is set again in time.
  virtual void set_dirty_limit(uint64_t limit) = 0;
  virtual uint64_t dirty_limit() const = 0;
};

}  // namespace caravan
