#include "hypervisor/qemu/keeper/keeper.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>

#include <iostream>

#include "base/random.h"
#include "hypervisor/qemu/keeper/pager.h"
#include "hypervisor/qemu/keeper/port.h"
#include "hypervisor/qemu/keeper/prompt.h"
#include "hypervisor/qemu/keeper/shell.h"

namespace caravan::qemu {
namespace {

// It has one thread. Its story is told from top to bottom, and whenever that has to wait, `attend`
// does everything else meanwhile.
class Keeper {
 public:
  Keeper(const GuestRegion& region, const Arena& arena, Boot boot, Fd uplink,
         const std::string& disks)
      : boot_(std::move(boot)),
        overlay_(Overlay::path_of(disks, boot_.vm)),
        control_(region.control()),
        annex_(region),
        pager_(region, arena, agent_, boot_.machine.ram_pages),
        port_(control_, annex_->address, agent_, std::move(uplink)) {}

  Status live() {
    if (boot_.disk_pages > 0) {
      ASSIGN_OR_RETURN(mark_, Overlay::mark(overlay_));
    }
    ASSIGN_OR_RETURN(Ram ram, start_qemu());
    annex_->qemu_pid = qemu_->pid();
    control_.booted = true;
    agent_.ring();
    // Frames arrive without a ring. They are mapped as soon as they can be, to keep that out of the
    // handover.
    while (!pager_.has_frames(/*due=*/may_run())) RETURN_IF_ERROR(attend(Clock::now() + 5ms));
    RETURN_IF_ERROR(pager_.move_to(std::move(ram)));
    while (true) {
      Instant again_at = kNever;
      if (control_.gate.try_enter()) {
        if (!may_run() && annex_->untried) RETURN_IF_ERROR(try_state());
        if (may_run()) {
          ASSIGN_OR_RETURN(const bool taken, take_disk());
          if (taken) RETURN_IF_ERROR(run());
          if (!taken) again_at = Clock::now() + 100ms;
        }
        if (control_.gate.leave_and_ring()) agent_.ring();
        if (may_run() && again_at == kNever) continue;
      }
      RETURN_IF_ERROR(attend(again_at));
    }
  }

  // Frames that came for the guest during its move may still have to follow it.
  void linger() {
    qemu_.reset();
    disk_.let_go();
    mark_ = {};
    inside_ = running_ = false;
    for (const Instant until = Clock::now() + 2s; control_.retired && Clock::now() < until;)
      attend(until).IgnoreError();
  }

 private:
  bool may_run() const {
    return !control_.gate.closing() && !annex_->held && Clock::now() < control_.lease_end.load();
  }

  Result<Ram> start_qemu() {
    ASSIGN_OR_RETURN(const Fd frames,
                     open_file(fmt::format("/proc/self/fd/{}", int{kFramesFd}), O_RDONLY));
    if (boot_.disk_pages > 0) {
      ASSIGN_OR_RETURN(disk_server_, DiskServer::start(disk_));
    }
    ASSIGN_OR_RETURN(qemu_,
                     Qemu::stand_by(boot_.machine, frames, disk_server_.get(), [this](int fd) {
                       for (bool ready = false; !ready;)
                         RETURN_IF_ERROR(attend(kNever, fd, &ready));
                       return ok();
                     }));
    loaded_.reset();
    return Ram::of(*qemu_, boot_.machine.ram_pages);
  }

  // False if the guest must wait for it. This may be its only copy, so only a new VM gives up.
  Result<bool> take_disk() {
    const Stamp stamp = stamp_in(annex_.state());
    if (boot_.disk_pages == 0 || stamp == Stamp::kBroken) return true;
    Result<Overlay> overlay = Overlay::hold(overlay_, stamp);
    if (!overlay.ok() && !control_.prepared) return overlay.status();
    if (std::exchange(disk_trouble_, overlay.status()) != overlay.status() && !overlay.ok())
      std::cerr << fmt::format("A VM stands still: {}\n", message_of(overlay.status()));
    if (!overlay.ok()) return false;
    disk_.take(*std::move(overlay));
    return true;
  }

  // Brings QEMU up to date with the guest's memory and state.
  Status enter() {
    // A QEMU that has run is never trusted with frames again, so after a fork it is replaced.
    if (annex_->remapped) {
      const std::unique_ptr<Qemu> old = std::move(qemu_);
      ASSIGN_OR_RETURN(Ram ram, start_qemu());
      RETURN_IF_ERROR(pager_.move_to(std::move(ram)));
    }
    RETURN_IF_ERROR(pager_.catch_up());
    inside_ = true;
    if (loaded_ != annex_.state_number()) RETURN_IF_ERROR(load());
    if (annex_->untried.exchange(false)) agent_.ring();
    return ok();
  }

  // For a guest that may not run yet. Loading reads its memory, and may write it.
  Status try_state() {
    RETURN_IF_ERROR(enter());
    inside_ = false;
    return pager_.leave();
  }

  // One stay inside the gate. It lets go of the disk before any other host can hear of the stop.
  Status run() {
    RETURN_IF_ERROR(enter());
    RETURN_IF_ERROR(qemu_->call("cont").status());
    running_ = true;
    counted_until_ = Clock::now();
    if (!control_.prepared) RETURN_IF_ERROR(introduce());
    while (may_run()) RETURN_IF_ERROR(attend(control_.lease_end));

    running_ = false;
    serve_at_ = Clock::now();  // It cannot stop while a write waits at the throttle.
    ASSIGN_OR_RETURN(const std::string devices, qemu_->stop());
    inside_ = false;
    port_.take_from_guest(qemu_->network());
    RETURN_IF_ERROR(pager_.leave());
    return save(devices);
  }

  Status load() {
    std::string_view devices = annex_.state();
    if (!devices.empty()) {
      annex_->address = header_of(devices).address;
      const Mac mac{header_of(devices).mac};
      may_run() ? port_.arrive(mac) : port_.expect(mac);
      devices.remove_prefix(sizeof(StateHeader));
    }
    if (std::exchange(loaded_, annex_.state_number())) return qemu_->roll_back_to(devices);

    const std::string trailer = pager_.trailer(boot_.trailer_page());
    label_ = Label::in(std::as_bytes(std::span(trailer)).last<kPageBytes>()).value_or(Label{});
    if (uint64_t{label_.rom_bytes} + label_.state_bytes > trailer.size())
      return invalid("the template is damaged");
    const std::string_view bytes = trailer;
    if (devices.empty()) devices = bytes.substr(label_.rom_bytes, label_.state_bytes);
    return qemu_->resume_from(bytes.substr(0, label_.rom_bytes), devices);
  }

  Status save(std::string_view devices) {
    const StateHeader header{.steps = control_.steps,
                             .mac = raw(port_.mac()),
                             .address = annex_->address,
                             .disk = disk_.let_go()};
    std::string state(reinterpret_cast<const char*>(&header), sizeof header);
    RETURN_IF_ERROR(check_state(state.append(devices)));
    control_.cpu = annex_.store(state);
    loaded_ = annex_.state_number();
    return ok();
  }

  // A new VM wakes up with its origin's address, clock and secrets. It is given its own through its
  // console, and stays off the network until then.
  Status introduce() {
    constexpr Duration kShellLimit = 20s;
    constexpr Duration kQueryLimit = 5s;
    constexpr Duration kInitLimit = 10min;
    ASSIGN_OR_RETURN(const std::string inherited, mac_of_card());
    ASSIGN_OR_RETURN(const std::string answer, ask(renewal(fresh_mac()), kShellLimit));
    if (!renewed(answer))
      return invalid("the VM's randomness cannot be renewed: it needs root, and a writable /tmp");
    if (!boot_.init.empty()) RETURN_IF_ERROR(tell(boot_.init, label_.ready_on.data(), kInitLimit));

    ASSIGN_OR_RETURN(const std::string own, mac_of_card());
    if (own == inherited)
      return invalid("the VM still has its origin's MAC, {}; it needs `ip`", own);
    // --init may have left the console to another program. The address then shows once it is used.
    annex_->address = address_in(ask(kAddressQuery, kQueryLimit).value_or("")).pack();
    port_.arrive(parse_mac(own));
    control_.prepared = true;
    agent_.ring();
    return ok();
  }

  Result<std::string> mac_of_card() {
    ASSIGN_OR_RETURN(const Qemu::Json cards, qemu_->call("query-rx-filter"));
    const Qemu::Json mac = cards.flatten()["/0/main-mac"];
    if (!mac.is_string()) return error(Code::kInternal, "QEMU's network card has no MAC");
    return to_string(parse_mac(mac));  // It may be quoted in the log.
  }

  // Gives what the console has printed by the time that the shell has run the command.
  Result<std::string> ask(std::string_view command, Duration limit) {
    uint64_t position = annex_->printed.end();
    const std::string done = fmt::format("{:x}", fresh_seed());
    RETURN_IF_ERROR(tell(fmt::format("{}; echo is''-{}", command, done), "is-" + done, limit));
    return annex_->printed.read(position);
  }

  Status tell(const std::string& command, std::string_view answer, Duration limit) {
    Prompt prompt(answer, command);
    uint64_t position = annex_->printed.end();
    to_type_ += command + "\n";
    for (const Instant until = Clock::now() + limit;
         !prompt.hear(annex_->printed.read(position));) {
      if (Clock::now() > until) {
        return invalid("the console has not printed '{}' after {}; it must be a shell of root's",
                       answer, format_duration(limit));
      }
      RETURN_IF_ERROR(attend(until));
    }
    return ok();
  }

  // Sends what may go, waits until something happens, and deals with that. It fails once the guest
  // has ended. It also says whether the descriptor `awaited` is `ready`.
  Status attend(Instant until, int awaited = -1, bool* ready = nullptr) {
    const Instant now = Clock::now();
    until = std::min({until, serve_at_, control_.exit_at.load(),
                      port_.send(running_ ? &qemu_->network() : nullptr, now)});
    if (running_) until = std::min(until, type(now));

    enum { kBell, kAgent, kUplink, kAwaited, kFaults, kCard, kConsole, kProcess };
    std::array<pollfd, 8> watched{};
    const auto qemu = [&](auto end) { return qemu_ ? std::invoke(end, *qemu_).get() : -1; };
    std::ranges::transform(
        std::array{bell_.fd(), agent_process_.get(), port_.uplink(), awaited,
                   inside_ ? pager_.faults() : -1, inside_ ? qemu(&Qemu::network) : -1,
                   qemu(&Qemu::console), qemu(&Qemu::process)},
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
    if (stirred(kCard)) port_.take_from_guest(qemu_->network());
    if (stirred(kConsole)) listen();
    if (stirred(kAgent)) {
      control_.hasten_exit(Clock::now());
      agent_process_ = {};
    }
    // One that has hung up would keep this from ever waiting again.
    if (stirred(kProcess) || ((watched[kCard].revents | watched[kConsole].revents) & POLLHUP) != 0)
      return error(Code::kInternal, "QEMU has exited");
    if (control_.retired || Clock::now() >= control_.exit_at.load())
      return error(Code::kCancelled, "the guest has gone");
    return serve_faults();
  }

  Status serve_faults() {
    serve_at_ = kNever;
    if (!inside_) return ok();
    const Instant now = Clock::now();
    const int64_t steps = running_ ? (now - counted_until_) / 1ms : 0;
    counted_until_ += steps * 1ms;
    if (!pager_.blocked()) control_.steps += steps;
    ASSIGN_OR_RETURN(serve_at_, pager_.serve(now, /*stopping=*/!running_));
    return ok();
  }

  void listen() {
    std::array<char, 4096> buffer;
    const ssize_t bytes =
        ::recv(qemu_->console().get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (bytes > 0) annex_->printed.append({buffer.data(), static_cast<size_t>(bytes)});
  }

  // Gives the time at which to go on.
  Instant type(Instant now) {
    if (to_type_.empty()) {
      uint64_t position = annex_->keys_taken;
      to_type_ = annex_->typed.read(position);
      annex_->keys_taken = position;
    }
    if (to_type_.empty()) return kNever;
    const ssize_t bytes = ::send(qemu_->console().get(), to_type_.data(), to_type_.size(),
                                 MSG_DONTWAIT | MSG_NOSIGNAL);
    to_type_.erase(0, std::max<ssize_t>(bytes, 0));
    return now + 10ms;
  }

  const Boot boot_;
  const std::filesystem::path overlay_;
  ControlBlock& control_;
  const Annex annex_;
  const Doorbell bell_{Fd(kGuestDoorbellFd)};
  const Doorbell agent_{Fd(kAgentDoorbellFd)};
  Fd agent_process_{kAgentProcessFd};
  Pager pager_;
  Port port_;
  Disk disk_{boot_.disk_pages, [this](uint32_t page, MutablePageView to) {
               copy_page(pager_.constant_page(boot_.machine.ram_pages + page), to.data());
               return true;
             }};
  Fd mark_;
  Status disk_trouble_;
  std::unique_ptr<DiskServer> disk_server_;
  std::unique_ptr<Qemu> qemu_;

  Label label_;
  std::optional<uint64_t> loaded_;  // The number of the state that QEMU has.
  bool inside_ = false;             // QEMU may touch the guest's memory.
  bool running_ = false;            // And its processors run.
  Instant serve_at_ = kNever;
  Instant counted_until_{};
  std::string to_type_;
};

Status keep(const GuestRegion& region, const std::string& bridge, const std::string& disks) {
  ASSIGN_OR_RETURN(const Arena arena, Arena::map(Fd(kFramesFd), Fd(kLedgerFd)));
  ASSIGN_OR_RETURN(Boot boot, Boot::parse(region.boot()));
  ASSIGN_OR_RETURN(Fd uplink, bridge.empty() ? Fd() : plug_into(bridge));
  Keeper keeper(region, arena, std::move(boot), std::move(uplink), disks);
  const Status ending = keeper.live();
  keeper.linger();
  return ending.code() == Code::kCancelled ? ok() : ending;
}

}  // namespace

Status keep_guest(const std::string& bridge, const std::string& disks) {
  ::close(kListenerFd);  // The guest has a network of its own.
  ASSIGN_OR_RETURN(const GuestRegion region, GuestRegion::map(Fd(kRegionFd)));
  Status ending = keep(region, bridge, disks);
  const Annex annex(region);
  annex->last_words = message_of(ending).substr(0, Annex::kMaxLastWordsBytes);
  return ending;
}

}  // namespace caravan::qemu
