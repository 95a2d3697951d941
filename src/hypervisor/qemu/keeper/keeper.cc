#include "hypervisor/qemu/keeper/keeper.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>

#include <csignal>
#include <iostream>

#include "hypervisor/qemu/keeper/drive.h"
#include "hypervisor/qemu/keeper/identity.h"
#include "hypervisor/qemu/keeper/pager.h"
#include "hypervisor/qemu/keeper/port.h"
#include "hypervisor/qemu/keeper/shell.h"
#include "hypervisor/qemu/keeper/terminal.h"
#include "hypervisor/qemu/keeper/watch.h"

namespace caravan::qemu {
namespace {

constexpr Duration kLongPatience = 10min;  // With a new QEMU, if the old one is dead.

bool is_orphaned() { return wait_for(kAgentProcessFd, POLLIN, 0s); }

// A QEMU, and what serves its faults.
struct Engine {
  std::unique_ptr<Qemu> qemu;
  std::unique_ptr<Pager> pager;
  std::optional<uint64_t> state;  // The number of the one that it was given, or has saved since.
  uint64_t loans_abandoned = 0;   // When it was started.
  uint64_t warm_at_step = 0;
};

// It has one thread. Its story is told from top to bottom, and whenever that has to wait, `attend`
// does everything else meanwhile.
class Keeper {
 public:
  Keeper(const GuestRegion& region, const Arena& arena, Boot boot, Fd uplink,
         const std::string& badge)
      : region_(region),
        arena_(arena),
        boot_(std::move(boot)),
        watch_(region, agent_, badge),
        port_(control_, *region.queue(), annex_->address, agent_, std::move(uplink)) {}

  Status live() {
    if (boot_.machine.has_disk()) {
      RETURN_IF_ERROR(await_disk());
      ASSIGN_OR_RETURN(drive_, Drive::open(region_, agent_, boot_));
    }
    if (annex_->drive.stays_off) return stay_off();
    RETURN_IF_ERROR(annex_->anchor != 0 ? stand_in() : start_afresh());
    show_booted();
    while (!annex_->drive.stays_off) {
      if (!engine_.state) engine_.loans_abandoned = annex_->loans_abandoned;
      show_readiness();
      // Frames arrive without a ring. They are mapped as soon as they can be, to keep that out of
      // the handover.
      if (!engine_.pager->mapped()) {
        RETURN_IF_ERROR(engine_.pager->has_frames() ? map(nullptr) : attend(Clock::now() + 5ms));
      } else if (is_outdated()) {
        RETURN_IF_ERROR(start_afresh());
      } else if (!engine_.state && annex_->to_load != 0) {
        RETURN_IF_ERROR(try_state());
      } else if (may_run() && control_.gate.try_enter()) {
        RETURN_IF_ERROR(run_unless_abandoned());
        if (control_.gate.leave_and_ring()) agent_.ring();
      } else {
        RETURN_IF_ERROR(attend(kNever));
        // Checkpoints replace the pages of a guest that is away.
        if (engine_.pager->on_trial() || is_outdated() || engine_.qemu->has_died()) continue;
        const Status caught_up = engine_.pager->catch_up();
        if (absl::IsCancelled(caught_up) || !engine_.qemu->has_died()) RETURN_IF_ERROR(caught_up);
      }
    }
    return stay_off();
  }

  // Frames that came for the guest during its move may still have to follow it.
  void linger() {
    serving_ = running_ = false;
    annex_->anchor = 0;
    engine_ = {};
    for (const Instant until = Clock::now() + 2s; control_.retired && Clock::now() < until;)
      attend(until).IgnoreError();
  }

 private:
  // The pages of a guest that is arriving can land before its base has, so its group need not wait.
  Status await_disk() {
    while (!annex_->drive.inserted) RETURN_IF_ERROR(attend(kNever));
    while (annex_->drive.provisional && !Drive::has_base(annex_->drive)) {
      annex_->qemu_pid = ::getpid();
      show_booted();
      RETURN_IF_ERROR(attend(Clock::now() + 20ms));
    }
    return ok();
  }

  void show_booted() {
    if (!control_.booted.exchange(true)) agent_.ring();
  }

  // The last keeper died while the guest was away. This one is the guest's network, and starts a
  // QEMU only if the guest comes home.
  Status stand_in() {
    const ProcessMemory remains(annex_->anchor, annex_->ram_address);
    take_header(annex_.state());
    annex_->held = true;
    annex_->qemu_pid = 0;
    show_booted();
    while (!may_run() || !control_.gate.try_enter()) {
      if (is_orphaned()) return error(Code::kDataLoss, "its memory has died with its agent");
      RETURN_IF_ERROR(attend(kNever));
    }
    RETURN_IF_ERROR(replace_qemu(remains, kLongPatience));
    if (control_.gate.leave_and_ring()) agent_.ring();
    return ok();
  }

  // It only answers the agent, so that a VM which is stopped can move like any other.
  Status stay_off() {
    annex_->qemu_pid = ::getpid();
    engine_ = {};
    drive_.reset();
    control_.prepared = control_.booted = true;
    while (true) {
      annex_->ready_for = annex_->loans_abandoned + 1;
      if (const uint64_t number = annex_->to_load; annex_->loaded.exchange(number) != number)
        agent_.ring();
      RETURN_IF_ERROR(attend(kNever));
    }
  }

  bool may_run() const {
    return !control_.gate.closing() && Clock::now() < control_.lease_end.load() &&
           !annex_->drive.stays_off;
  }

  // By its firmware, so that there is no state to load.
  bool boots() const { return annex_->drive.boots && annex_.state().empty(); }

  Status start(Engine& engine) {
    engine.loans_abandoned = annex_->loans_abandoned;
    ASSIGN_OR_RETURN(const Fd frames,
                     open_file(fmt::format("/proc/self/fd/{}", int{kFramesFd}), O_RDONLY));
    const auto await = [this](int fd) {
      for (bool ready = false; !ready;) {
        // Nothing stirs when a QEMU dies that is held.
        const Qemu* const held =
            engine_.qemu && engine_.qemu->held() ? engine_.qemu.get() : nullptr;
        RETURN_IF_ERROR(attend(held != nullptr ? Clock::now() + 20ms : kNever, fd, &ready));
        if (!ready && held != nullptr && held->has_died()) return engine_.qemu->exited();
      }
      return ok();
    };
    const Fittings fittings = drive_ ? drive_->fittings() : Fittings{};
    ASSIGN_OR_RETURN(engine.qemu, boots() ? Qemu::boot(boot_.machine, frames, await, fittings)
                                          : Qemu::stand_by(boot_.machine, frames, await, fittings));
    ASSIGN_OR_RETURN(Ram ram, Ram::of(*engine.qemu, boot_.machine.ram_pages));
    engine.pager =
        std::make_unique<Pager>(region_, arena_, agent_, std::move(ram), boot_.machine.ram_pages);
    return ok();
  }

  // The agent reads private pages from this one, and takes its death for the guest's.
  void publish(const Engine& engine) {
    annex_->ram_address = engine.pager->ram().address();
    annex_->qemu_pid = engine.qemu->pid();
    annex_->held = false;
    annex_->anchor = 0;
  }

  // A guest that has just arrived takes a whole processor to fault its pages in, and under TCG to
  // translate its code again. Others wait for their turns meanwhile.
  void show_readiness() {
    const bool warm = !annex_->on_loan || control_.steps >= engine_.warm_at_step;
    annex_->ready_for = engine_.pager->mapped() && warm ? engine_.loans_abandoned + 1 : 0;
  }

  Status map(const ProcessMemory* predecessor) {
    annex_->forked = false;
    return engine_.pager->map(predecessor, [&] { watch_.show_life(); });
  }

  // A state that arrives is tried before the commit, and with the gate in any position.

  // The guest has run on elsewhere since. A QEMU on trial loads only one state.
  bool is_outdated() const {
    return engine_.state &&
           (is_abandoned() || (engine_.pager->on_trial() && *engine_.state != annex_->to_load));
  }
  bool is_abandoned() const { return engine_.loans_abandoned != annex_->loans_abandoned; }

  // The old one is killed only once the agent has been told of the new.
  Status start_afresh() {
    const Engine old = std::exchange(engine_, {});
    RETURN_IF_ERROR(start(engine_));
    publish(engine_);
    return ok();
  }

  Status try_state() {
    const uint64_t number = annex_->to_load;
    const std::string state(annex_.state());
    if (number == 0 || number != annex_->to_load || annex_->drive.stays_off) return ok();
    trying_ = number;
    const Status loaded = load(number, state);
    trying_.reset();
    if (!loaded.ok()) return is_outdated() && !absl::IsCancelled(loaded) ? ok() : loaded;
    annex_->loaded = number;
    agent_.ring();
    return ok();
  }

  // Gives what is left for QEMU.
  std::string_view take_header(std::string_view state) {
    const StateHeader header = header_of(state);
    annex_->address = header.address;
    epoch_ = Duration(header.epoch_ns);
    port_.expect(Mac{header.mac});
    return state.substr(sizeof header);
  }

  // The guest has come back from a loan, as its last checkpoint left it.
  Status follow_checkpoints() {
    RETURN_IF_ERROR(engine_.pager->catch_up());
    engine_.state = annex_.state_number();
    serving_ = true;
    RETURN_IF_ERROR(engine_.qemu->replace_state(take_header(annex_.state())));
    serving_ = false;
    return engine_.pager->leave();
  }

  // An empty state stands for the template's.
  Status load(uint64_t number, std::string_view devices) {
    engine_.state = number;
    if (!devices.empty()) devices = take_header(devices);
    std::optional<std::string> trailer;
    while (!(trailer = engine_.pager->trailer())) RETURN_IF_ERROR(attend(Clock::now() + 1ms));
    label_ = Label::in(std::as_bytes(std::span(*trailer)).last<kPageBytes>()).value_or(Label{});
    if (label_.state_bytes == 0 ||
        uint64_t{label_.rom_bytes} + label_.state_bytes > trailer->size())
      return invalid("the template is damaged");
    const std::string_view bytes = *trailer;
    if (devices.empty()) devices = bytes.substr(label_.rom_bytes, label_.state_bytes);

    RETURN_IF_ERROR(engine_.pager->catch_up());
    serving_ = true;
    Status resumed = engine_.qemu->resume_from(bytes.substr(0, label_.rom_bytes), devices);
    serving_ = false;
    return resumed;
  }

  // A QEMU that has been sealed is never given frames again. So after a fork the guest moves to a
  // new one, which shares the pages with the clone. If anything fails, it stays with the old one,
  // which still has them all.
  Status follow_fork() {
    const Status moved = replace_qemu(engine_.pager->ram().bytes(), /*patience=*/10s);
    if (moved.ok() || absl::IsCancelled(moved)) return moved;
    std::cerr << fmt::format("A VM keeps its own copies of what it shared with its clone: {}\n",
                             message_of(moved));
    annex_->forked = false;
    engine_.pager->take_copies();
    return ok();
  }

  // With the guest's private pages and its last state. If it fails, the old one stays.
  Status replace_qemu(const ProcessMemory& pages, Duration patience) {
    Engine old = std::exchange(engine_, {});
    give_up_at_ = Clock::now() + patience;
    Status moved = start(engine_);
    if (moved.ok()) moved = map(&pages);
    give_up_at_ = Clock::now() + patience;
    if (moved.ok()) moved = load(annex_.state_number(), annex_.state());
    give_up_at_ = kNever;
    if (!moved.ok()) {
      engine_ = std::move(old);
      return moved;
    }
    publish(engine_);
    retired_ = std::move(old);
    engine_.pager->take_copies();
    return ok();
  }

  // One stay inside the gate.
  Status run_unless_abandoned() {
    // A state may have come just before the gate opened.
    if (is_outdated() || (!engine_.state && annex_->to_load != 0)) return ok();
    Status ran = run();
    if (!is_abandoned() || absl::IsCancelled(ran)) return ran;
    serving_ = running_ = false;
    engine_.qemu->freeze();
    if (drive_) drive_->enter(DiskGate::Phase::kStopped);
    return ok();
  }

  Status run() {
    if (!engine_.qemu->let_go())
      RETURN_IF_ERROR(replace_qemu(engine_.pager->ram().bytes(), kLongPatience));
    publish(engine_);
    if (!boots()) {
      if (!engine_.state) RETURN_IF_ERROR(load(annex_.state_number(), annex_.state()));
      if (engine_.state != annex_.state_number()) RETURN_IF_ERROR(follow_checkpoints());
    }
    if (annex_->forked) RETURN_IF_ERROR(follow_fork());
    if (engine_.pager->on_trial()) {
      constexpr uint64_t kWarmUpSteps = 100;
      engine_.warm_at_step = control_.steps + kWarmUpSteps;
      engine_.pager->take_copies();
    }
    serving_ = true;
    if (drive_) RETURN_IF_ERROR(drive_->resume());
    if (boot_.machine.accelerator == Accelerator::kTcg)  // KVM has a clock of its own.
      RETURN_IF_ERROR(engine_.qemu->make_up_for_stop(epoch_, /*is_new=*/!control_.prepared));
    RETURN_IF_ERROR(engine_.qemu->call("cont").status());
    running_ = true;
    counted_until_ = Clock::now();
    retired_ = {};
    if (!control_.prepared) {
      RETURN_IF_ERROR(drive_ ? introduce_by_agent() : introduce_by_console());
      control_.prepared = true;
      agent_.ring();
    }
    constexpr Duration kCountStepsEvery = 100ms;
    while (may_run()) {
      RETURN_IF_ERROR(attend(std::min(Clock::now() + kCountStepsEvery, control_.lease_end.load())));
      if (drive_) RETURN_IF_ERROR(drive_->tend(*engine_.qemu, Clock::now()));
    }

    running_ = false;
    serve_at_ = Clock::now();  // It cannot stop while a write waits at the throttle.
    if (drive_) drive_->enter(DiskGate::Phase::kStopping);
    ASSIGN_OR_RETURN(const std::string devices, engine_.qemu->stop());
    if (drive_) drive_->enter(DiskGate::Phase::kStopped);
    serving_ = false;
    port_.take_from_guest(engine_.qemu->network());
    RETURN_IF_ERROR(engine_.pager->leave());
    RETURN_IF_ERROR(save(devices));
    // One that is on loan here has a copy at home.
    if (!annex_->on_loan) annex_->held = engine_.qemu->hold();
    return ok();
  }

  Status save(std::string_view devices) {
    const StateHeader header{.steps = control_.steps,
                             .mac = raw(port_.mac()),
                             .address = annex_->address,
                             .epoch_ns = epoch_.count()};
    std::string state(reinterpret_cast<const char*>(&header), sizeof header);
    RETURN_IF_ERROR(check_state(state.append(devices)));
    control_.cpu = annex_.store(state);
    engine_.state = annex_.state_number();
    return ok();
  }

  // A new VM wakes up with its origin's address, clock and secrets. It stays off the network until
  // it has been given its own.
  Status introduce_by_agent() {
    if (!boots()) {
      GuestAgent guest(engine_.qemu->guest_agent(), [this](int fd, Instant until) -> Result<bool> {
        bool ready = false;
        RETURN_IF_ERROR(attend(std::min(until, Clock::now() + 100ms), fd, &ready));
        RETURN_IF_ERROR(drive_->check_room());
        return ready;
      });
      ASSIGN_OR_RETURN(const Endpoint address,
                       give_identity(guest, annex_->drive.name.str(), drive_->mac(), boot_.init));
      annex_->address = address.pack();
    }
    port_.expect(drive_->mac());
    return ok();
  }

  Status introduce_by_console() {
    Shell shell(annex_->printed, terminal_.keys(), [this](Instant until) { return attend(until); });
    ASSIGN_OR_RETURN(const Mac mac,
                     give_identity(shell, *engine_.qemu, /*is_fork=*/!annex_.state().empty(),
                                   boot_.init, label_.ready_on.data()));
    annex_->address = shell.address().pack();
    port_.expect(mac);
    return ok();
  }

  // Waits until something happens, and deals with that. It fails once the guest has ended, or what
  // it waits for is of no more use. It also says whether the descriptor `awaited` is `ready`.
  Status attend(Instant until, int awaited = -1, bool* ready = nullptr) {
    const Instant now = Clock::now();
    Qemu* const qemu = engine_.qemu.get();
    until = std::min({until, serve_at_, give_up_at_, watch_.look(now)});
    if (running_)
      until = std::min(
          {until, port_.deliver(qemu->network(), now), terminal_.type(qemu->console(), now)});

    enum { kBell, kAgent, kUplink, kAwaited, kFaults, kCard, kConsole, kProcess };
    std::array<pollfd, 8> watched{};
    const auto end = [&](auto which) { return qemu ? std::invoke(which, *qemu).get() : -1; };
    std::ranges::transform(std::array{bell_.fd(), watch_.agent_process(), port_.uplink(), awaited,
                                      serving_ ? engine_.pager->ram().faults().get() : -1,
                                      running_ && port_.hears_guest() ? end(&Qemu::network) : -1,
                                      end(&Qemu::console), end(&Qemu::process)},
                           watched.begin(), [](int fd) {
                             return pollfd{fd, POLLIN};
                           });
    const Duration wait = std::clamp<Duration>(until - now, 0s, 1h);
    const timespec timeout{wait / 1s, (wait % 1s).count()};
    ::ppoll(watched.data(), watched.size(), &timeout, nullptr);
    const auto stirred = [&](int which) { return watched[which].revents != 0; };

    if (ready != nullptr) *ready = stirred(kAwaited);
    if (stirred(kBell)) bell_.reset();
    if (stirred(kUplink)) port_.take_from_uplink();
    port_.serve_loan(Clock::now());
    if (stirred(kCard)) port_.take_from_guest(qemu->network());
    if (stirred(kConsole)) terminal_.listen(qemu->console());
    if (stirred(kAgent)) watch_.agent_died(Clock::now());
    if (control_.retired || Clock::now() >= control_.exit_at.load())
      return error(Code::kCancelled, "the guest has gone");
    // One that has hung up would keep this from ever waiting again.
    if (stirred(kProcess) || ((watched[kCard].revents | watched[kConsole].revents) & POLLHUP) != 0)
      return qemu->exited();
    if (trying_ && *trying_ != annex_->to_load) return error(Code::kAborted, "the state is old");
    if (serving_ && is_abandoned()) return error(Code::kAborted, "the loan is over");
    if (Clock::now() >= give_up_at_) return error(Code::kInternal, "QEMU does not answer");
    return serve_faults();
  }

  Status serve_faults() {
    serve_at_ = kNever;
    if (!serving_) return ok();
    const Instant now = Clock::now();
    const int64_t steps = running_ ? (now - counted_until_) / 1ms : 0;
    counted_until_ += steps * 1ms;
    if (!engine_.pager->blocked()) control_.steps += steps;
    show_readiness();
    ASSIGN_OR_RETURN(serve_at_, engine_.pager->serve(now, /*stopping=*/!running_));
    return ok();
  }

  const GuestRegion& region_;
  const Arena& arena_;
  const Boot boot_;
  ControlBlock& control_ = region_.control();
  const Annex annex_{region_};
  const Doorbell bell_{Fd(kGuestDoorbellFd)};
  const Doorbell agent_{Fd(kAgentDoorbellFd)};
  Watch watch_;
  Port port_;
  Terminal terminal_{annex_};
  std::unique_ptr<Drive> drive_;  // Null if it has no disk.
  Engine engine_;
  Engine retired_;  // It takes a while to die, so the guest runs first.

  Label label_;
  Duration epoch_{};                // See StateHeader.
  std::optional<uint64_t> trying_;  // The number of the state that is on trial just now.
  bool serving_ = false;            // QEMU may touch the guest's memory.
  bool running_ = false;            // And its processors run.
  Instant serve_at_ = kNever;
  Instant give_up_at_ = kNever;
  Instant counted_until_{};
};

Status keep(const GuestRegion& region, const Arena& arena, const std::string& badge,
            const std::string& bridge) {
  ASSIGN_OR_RETURN(Boot boot, Boot::parse(region.boot()));
  ASSIGN_OR_RETURN(Fd uplink, bridge.empty() ? Fd() : plug_into(bridge));
  Keeper keeper(region, arena, std::move(boot), std::move(uplink), badge);
  const Status ending = keeper.live();
  keeper.linger();
  return ending.code() == Code::kCancelled ? ok() : ending;
}

}  // namespace

Status keep_guest(const std::string& badge, const std::string& bridge) {
  // A terminal sends these to the agent's whole group, and they are meant for the agent.
  for (const int signal : {SIGHUP, SIGINT, SIGQUIT, SIGTSTP, SIGTTIN, SIGTTOU})
    std::signal(signal, SIG_IGN);
  ::close(kListenerFd);  // The guest has a network of its own.
  ASSIGN_OR_RETURN(const GuestRegion region, GuestRegion::map(Fd(kRegionFd)));
  ASSIGN_OR_RETURN(const Arena arena, Arena::map(Fd(kFramesFd), Fd(kLedgerFd)));
  Status ending = keep(region, arena, badge, bridge);
  Annex(region)->last_words = message_of(ending).substr(0, Annex::kMaxLastWordsBytes);
  if (!region.control().retired && is_orphaned()) ending.Update(start_sweeper(badge));
  return ending;
}

}  // namespace caravan::qemu
