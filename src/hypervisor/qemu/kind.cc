#include "hypervisor/qemu/kind.h"

#include <net/if.h>
#include <unistd.h>

#include "base/process.h"
#include "hypervisor/process/instance.h"
#include "hypervisor/qemu/memory.h"

namespace caravan::qemu {
namespace {

class QemuExecution final : public ProcessExecution {
 public:
  QemuExecution(const Environment& environment, const GuestRegion& region)
      : ProcessExecution(environment, region), annex_(region) {}

  // The keeper exits as soon as it finds that QEMU has. One that it has replaced does not count.
  bool dying() const override {
    if (!alive()) return false;
    const int qemu = pid();
    const bool ended = is_dying(qemu) || ::getpgid(qemu) < 0;
    return (ended && qemu == pid()) || ProcessExecution::dying();
  }
  int pid() const override { return booted() ? annex_->qemu_pid.load() : ProcessExecution::pid(); }
  std::string last_words() const override { return annex_->last_words.str(); }
  bool memory_outlives_process() const override { return false; }

  void abandon() override {
    annex_->abandoned = true;
    ring();
  }
  void pause() override {
    if (run_state() != RunState::kRunning) return;
    ProcessExecution::pause();
    ring();  // It stays inside the gate for as long as QEMU runs.
  }

  void resume() override {
    annex_->abandoned = false;
    const bool was_held = annex_->held.exchange(false);
    ProcessExecution::resume();
    if (was_held || annex_->untried) ring();
  }
  void try_state() override {
    annex_->held = true;
    ProcessExecution::resume();
    ring();
  }
  bool state_loaded() const override { return !annex_->untried; }

  std::string save_state() const override { return std::string(annex_.state()); }
  Status check_state(std::string_view state) const override { return qemu::check_state(state); }
  CpuState store_state(std::string_view state) override {
    annex_->untried = true;
    return annex_.store(state);
  }
  Status inherit(const Execution& parent) override {
    const std::string state = parent.save_state();
    return state.empty() ? ok() : load_state(state);
  }

 private:
  const Annex annex_;
};

class QemuLending final : public RedoLending {
 public:
  using RedoLending::RedoLending;

  bool heavy() const override { return true; }
};

class QemuGuest final : public ProcessGuest, Console {
 public:
  QemuGuest(Hypervisor& host, GuestRegion region)
      : ProcessGuest(std::move(region)),
        execution_(host.environment(), *region_),
        memory_(host.store(), region_, execution_, region_->pages() - kOverheadPages),
        output_(*region_, execution_),
        lending_(host.store(), *region_, execution_, memory_) {}

  ProcessExecution& execution() override { return execution_; }
  Memory& memory() override { return memory_; }
  Output& output() override { return output_; }
  RedoLending* lending() override { return has_disk_ ? nullptr : &lending_; }
  Console* console() override { return this; }
  std::optional<Endpoint> own_address() const override { return Endpoint::unpack(annex_->address); }

 private:
  std::string read(uint64_t& position) const override { return annex_->printed.read(position); }
  bool type(std::string_view keys) override {
    if (keys_waiting() + keys.size() > Ring::kBytes) return false;
    annex_->typed.append(keys);
    execution_.ring();
    return true;
  }
  bool busy() const override { return keys_waiting() > 0; }
  uint64_t keys_waiting() const { return annex_->typed.end() - annex_->keys_taken; }

  const Annex annex_{*region_};
  // What it writes there cannot be rolled back.
  const bool has_disk_ = Boot::parse(region_->boot()).value_or(Boot{}).disk_pages > 0;
  QemuExecution execution_;
  Memory memory_;
  ProcessOutput output_;
  QemuLending lending_;
};

Status refuse(std::string_view why) {
  return error(Code::kFailedPrecondition, "this host cannot run that QEMU guest: {}", why);
}

}  // namespace

bool Kind::made(PageView last_page) const { return Label::in(last_page).has_value(); }

bool Kind::runs(std::string_view boot) const { return boot.starts_with(Boot::kPrefix); }

Result<std::string> Kind::boot_for(PageView last_page, const GuestWishes& wishes) const {
  if (wishes.workload_is_required)
    return invalid(
        "a workload's flags are for simulated VMs; give a QEMU guest its work by --init");
  const Label label = Label::in(last_page).value_or(Label{});
  return Boot{label.machine, label.disk_pages, wishes.id, wishes.init}.to_string();
}

Status Kind::check_host(const Arena& arena, const Machine& machine) const {
  if (!find_program(kProgram)) return refuse("install the package qemu-system-x86");
  if (machine.accelerator == Accelerator::kKvm && !may_use_kvm())
    return refuse(
        "it was booted under KVM, and the agent cannot open /dev/kvm or /dev/userfaultfd");
  if (DiskSpace::needed_by(arena)) return refuse("its --store-file is not in memory");
  if (!bridge_.empty() && (bridge_.starts_with('/') ? ::access(bridge_.c_str(), W_OK) != 0
                                                    : ::if_nametoindex(bridge_.c_str()) == 0))
    return refuse(fmt::format("it has no bridge named {}", bridge_));
  return ok();
}

Status Kind::check(const FrameStore& store, std::string_view text, uint32_t pages) const {
  ASSIGN_OR_RETURN(const Boot boot, Boot::parse(text));
  RETURN_IF_ERROR(boot.check(pages));
  return check_host(store.arena(), boot.machine);
}

// A state loads only into the type of machine that saved it.
Status Kind::check_qemu() const {
  std::error_code ignored;
  const auto installed =
      std::filesystem::last_write_time(find_program(kProgram).value_or(kProgram), ignored);
  if (installed == fit_qemu_.load()) return ok();
  const Result<std::string> types = output_of({kProgram, "-machine", "help"});
  if (!types.ok()) return refuse(message_of(types.status()));
  if (types->find(kMachineType) == std::string::npos)
    return refuse(fmt::format("its QEMU lacks the machine type {}", kMachineType));
  fit_qemu_ = installed;
  return ok();
}

Status Kind::check_arrival(Hypervisor& host, const std::string& boot) const {
  ASSIGN_OR_RETURN(const Boot guest, Boot::parse(boot));
  Status fit;
  host.environment().unlocked([&] {
    fit = check_qemu();
    if (fit.ok()) fit = disks_.check_shared(guest);
  });
  return fit;
}

Result<std::unique_ptr<ProcessGuest>> Kind::create(Hypervisor& host, const GuestSpec& spec) const {
  const uint32_t pages = spec.pages + kOverheadPages;
  ASSIGN_OR_RETURN(GuestRegion region,
                   GuestRegion::create(pages, spec.boot, Annex::bytes_for(pages)));
  auto guest = std::make_unique<QemuGuest>(host, std::move(region));
  Reservation unreserved(host.store());
  if (guest->memory().take_overhead(spec.reservation ? *spec.reservation : unreserved).ok())
    return guest;
  return error(Code::kResourceExhausted, "this host has no room for the {} that QEMU needs for {}",
               format_frames(kOverheadPages), spec.name);
}

std::unique_ptr<ProcessGuest> Kind::reopen(Hypervisor& host, GuestRegion region) const {
  return std::make_unique<QemuGuest>(host, std::move(region));
}

std::vector<std::string> Kind::command() const {
  std::vector<std::string> command = {keeper_program()};
  if (!bridge_.empty()) command.insert(command.end(), {"--bridge", bridge_});
  if (!disks_.folder().empty()) command.insert(command.end(), {"--disks", disks_.folder()});
  return command;
}

}  // namespace caravan::qemu
