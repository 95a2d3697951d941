#include "hypervisor/qemu/kind.h"

#include <net/if.h>
#include <unistd.h>

#include <mutex>
#include <set>

#include "base/process.h"
#include "hypervisor/process/instance.h"
#include "hypervisor/process/output.h"
#include "hypervisor/qemu/abi/machine.h"
#include "hypervisor/qemu/abi/mappings.h"
#include "hypervisor/qemu/anchor.h"
#include "hypervisor/qemu/lending.h"
#include "hypervisor/qemu/memory.h"
#include "hypervisor/qemu/memory_with_disk.h"

namespace caravan::qemu {
namespace {

class QemuExecution final : public ProcessExecution {
 public:
  QemuExecution(const Environment& environment, const GuestRegion& region)
      : ProcessExecution(environment, region), annex_(region) {
    annex_->anchor = 0;  // An earlier agent's has gone with it.
  }

  // The keeper exits as soon as it finds that QEMU has. One that it has replaced does not count,
  // and nor does one that it holds.
  bool dying() const override {
    if (!alive() || annex_->held) return ProcessExecution::dying();
    const int qemu = pid();
    const bool ended = is_dying(qemu) || ::getpgid(qemu) < 0;
    return (ended && qemu == pid()) || ProcessExecution::dying();
  }
  int pid() const override {
    const int qemu = annex_->qemu_pid;
    return booted() && qemu != 0 ? qemu : ProcessExecution::pid();
  }
  std::string last_words() const override { return annex_->last_words.str(); }
  bool memory_outlives_process() const override { return false; }
  void lay_up() override {
    if (annex_->anchor == 0) anchor_.emplace(annex_);
  }
  bool restartable() const override {
    return annex_->anchor != 0 && run_state() == RunState::kPaused;
  }
  void retire() override {
    anchor_.reset();
    ProcessExecution::retire();
  }

  // The keeper stays inside the gate for as long as QEMU runs, and does not wait at it.
  void pause() override {
    const bool running = run_state() == RunState::kRunning;
    ProcessExecution::pause();
    if (running) ring();
  }
  void resume() override {
    const bool running = run_state() == RunState::kRunning;
    ProcessExecution::resume();
    if (!running) ring();
  }

  std::string save_state() const override { return std::string(annex_.state()); }
  Status load_state(std::string_view state) override {
    RETURN_IF_ERROR(check_state(state));
    if (state == state_when_off()) annex_->drive.stays_off = true;
    annex_->to_load = 0;
    set_cpu(annex_.store(state));
    annex_->to_load = annex_.state_number();
    ring();
    return ok();
  }
  bool state_loaded() const override {
    return annex_->to_load != 0 && annex_->loaded == annex_->to_load;
  }
  bool ready() const override {
    return annex_->ready_for > annex_->loans_abandoned && (annex_->to_load == 0 || state_loaded());
  }
  Status inherit(const Execution& parent) override {
    const std::string state = parent.save_state();
    return state.empty() ? ok() : load_state(state);
  }

 private:
  const Annex annex_;
  std::optional<Anchor> anchor_;
};

class QemuGuest final : public ProcessGuest, Console, GuestDisk {
 public:
  QemuGuest(Hypervisor& host, GuestRegion region)
      : ProcessGuest(std::move(region)),
        store_(host.store()),
        execution_(host.environment(), *region_),
        memory_(host.store(), host.environment(), region_, execution_),
        output_(*region_, execution_),
        lending_(host.store(), *region_, execution_, memory_, disk_.get()) {
    if (disk_) memory_with_disk_.emplace(memory_, *disk_);
  }

  ProcessExecution& execution() override { return execution_; }
  Memory& memory() override { return memory_; }
  GuestMemory& memory_and_disk() override {
    if (memory_with_disk_) return *memory_with_disk_;
    return memory_;
  }
  Output& output() override { return output_; }
  Lending* lending() override { return &lending_; }
  Console* console() override { return this; }
  GuestDisk* disk() override { return disk_ ? this : nullptr; }
  std::optional<Endpoint> own_address() const override { return Endpoint::unpack(annex_->address); }

  Status take_overhead(Reservation* reservation, const std::string& name) {
    Reservation unreserved(store_);
    if (memory_.take_overhead(reservation ? *reservation : unreserved).ok()) return ok();
    return error(Code::kResourceExhausted,
                 "this host has no room for the {} that QEMU needs for {}",
                 format_frames(kOverheadPages), name);
  }

 private:
  std::string base_digest() const override { return boot_.machine.disk_digest.str(); }
  Status insert(const std::filesystem::path& folder) override {
    if (folder.native().size() > PATH_MAX) return invalid("the state folder's path is too long");
    annex_->drive.folder = folder.native();
    annex_->drive.name = metadata().name;
    annex_->drive.id = metadata().id;
    annex_->drive.reinserted = annex_->drive.inserted.exchange(true);
    execution_.ring();
    return ok();
  }
  Trouble trouble() const override { return annex_->drive.trouble; }
  void defer_flushes() override { annex_->drive.provisional = true; }
  Status flush() override {
    annex_->drive.provisional = false;
    return disk_->flush();
  }
  Status recover() override { return disk_->recover(); }
  Status power_on() override {
    annex_->drive.boots = true;
    return take_overhead(nullptr, metadata().name.str());
  }
  void stay_off() override { execution_.load_state(state_when_off()).IgnoreError(); }
  bool stays_off() const override { return annex_->drive.stays_off; }
  void press_power_button(Instant until) override { annex_->drive.button_until = until; }

  std::string read(uint64_t& position) const override { return annex_->printed.read(position); }
  bool type(std::string_view keys) override {
    if (keys_waiting() + keys.size() > Scrollback::kBytes) return false;
    annex_->typed.append(keys);
    execution_.ring();
    return true;
  }
  bool busy() const override { return keys_waiting() > 0; }
  uint64_t keys_waiting() const { return annex_->typed.end() - annex_->keys_taken; }

  FrameStore& store_;
  const Annex annex_{*region_};
  const Boot boot_ = Boot::parse(region_->boot()).value_or(Boot{});
  const std::shared_ptr<DiskPages> disk_ =
      boot_.machine.has_disk() ? std::make_shared<DiskPages>(region_, boot_) : nullptr;
  QemuExecution execution_;
  Memory memory_;
  std::optional<MemoryWithDisk> memory_with_disk_;
  ProcessOutput output_;
  Lending lending_;
};

Status refuse(std::string_view why) {
  return error(Code::kFailedPrecondition, "this host cannot run that QEMU guest: {}", why);
}

class Kind final : public GuestKind {
 public:
  explicit Kind(std::string bridge) : bridge_(std::move(bridge)) {}

  bool made(PageView last_page) const override { return Label::in(last_page).has_value(); }
  bool runs(std::string_view boot) const override { return boot.starts_with(Boot::kPrefix); }

  Result<std::string> boot_for(PageView last_page, const GuestWishes& wishes) const override {
    if (!wishes.workload_is_default)
      return invalid(
          "workloads and scenarios are for simulated VMs; give a QEMU guest its work by --init");
    const Label label = Label::in(last_page).value_or(Label{});
    RETURN_IF_ERROR(label.machine.check(kMaxGuestPages));
    Boot boot{label.machine, !bridge_.empty(), wishes.init};
    if (label.machine.has_disk()) {
      boot.disk_pages = label.disk_bytes / kPageBytes;
      boot.disk_mark = fresh_seed() | 1;
    }
    return boot.to_string();
  }

  Status check_arrival(Hypervisor& host, const Arrival& guest) const override {
    ASSIGN_OR_RETURN(const Boot boot, check(host, guest.boot, guest.pages));
    Status fit;
    host.environment().unlocked([&] {
      fit = check_mappings(guest.mappings);
      if (fit.ok()) fit = probe(boot.machine);
    });
    return fit.ok() ? ok() : refuse(message_of(fit));
  }

  Result<std::unique_ptr<ProcessGuest>> create(Hypervisor& host,
                                               const GuestSpec& spec) const override {
    // One that is powered off must stay listed, whatever the host has come to lack.
    if (!spec.powered_off) RETURN_IF_ERROR(check(host, spec.boot, spec.pages).status());
    const uint32_t pages = spec.pages + kOverheadPages;
    const uint32_t disk_pages = Boot::parse(spec.boot).value_or(Boot{}).disk_pages;
    ASSIGN_OR_RETURN(GuestRegion region,
                     GuestRegion::create(pages, spec.boot, Annex::bytes_for(pages, disk_pages)));
    auto guest = std::make_unique<QemuGuest>(host, std::move(region));
    if (spec.standing != Standing::kSaved && !spec.powered_off)  // Those have no QEMU.
      RETURN_IF_ERROR(guest->take_overhead(spec.reservation, spec.name));
    return guest;
  }

  std::unique_ptr<ProcessGuest> reopen(Hypervisor& host, GuestRegion region) const override {
    return std::make_unique<QemuGuest>(host, std::move(region));
  }

  std::vector<std::string> command() const override {
    if (bridge_.empty()) return {keeper_program()};
    return {keeper_program(), "--bridge", bridge_};
  }

  // The guests get half of the host's room between them, since it may shrink before the next tick.
  void tick(Hypervisor& host) const override {
    constexpr Duration kAgentGoneAfter = 3 * Hypervisor::kTickInterval;
    const auto vms = host.select([](const Vm& vm) { return vm.memory().mapped_by_kernel(); });
    if (vms.empty()) return;
    const auto pages = static_cast<uint32_t>(host.store().room() / 2 / vms.size());
    for (const auto& vm : vms) {
      const Annex annex(ProcessGuest::of(*vm).region());
      annex->overdraft_from = host.environment().now() + kAgentGoneAfter;
      annex->overdraft_pages = pages;
    }
  }

 private:
  Result<Boot> check(Hypervisor& host, std::string_view text, uint32_t pages) const {
    ASSIGN_OR_RETURN(Boot boot, Boot::parse(text));
    RETURN_IF_ERROR(boot.machine.check(pages));
    if (const Status found = find_qemu().status(); !found.ok()) return refuse(message_of(found));
    if (boot.machine.accelerator == Accelerator::kKvm && !may_use_kvm())
      return refuse(
          "it was booted under KVM, and the agent cannot open /dev/kvm or /dev/userfaultfd");
    if (DiskSpace::needed_by(host.store().arena()))
      return refuse("its --store-file is not in memory");
    if (bridge_.empty() && boot.networked)
      return refuse("it is on a network, and the agent has no --bridge");
    if (!bridge_.empty() && ::if_nametoindex(bridge_.c_str()) == 0)
      return refuse(fmt::format("it has no bridge named {}", bridge_));
    return boot;
  }

  // Only QEMU knows which machines and processors it can be here. A group's guests are mostly
  // alike, so a success is remembered until QEMU is installed anew.
  Status probe(const Machine& machine) const {
    ASSIGN_OR_RETURN(const std::filesystem::path program, find_qemu());
    std::error_code ignored;
    const std::pair trial(std::filesystem::last_write_time(program, ignored),
                          Boot{machine}.to_string());
    const std::lock_guard lock(mutex_);
    if (passed_.contains(trial)) return ok();
    if (const Status ran = run_keeper({"--probe", trial.second}); !ran.ok()) {
      return error(Code::kFailedPrecondition, "it needs a {} with the processor {} ({})",
                   kMachineType, machine.cpu(), message_of(ran));
    }
    passed_.insert(trial);
    return ok();
  }

  const std::string bridge_;
  mutable std::mutex mutex_;
  mutable std::set<std::pair<std::filesystem::file_time_type, std::string>> passed_;
};

}  // namespace

std::shared_ptr<const GuestKind> kind(std::string bridge) {
  return std::make_shared<Kind>(std::move(bridge));
}

std::optional<disk::Base> base_named_by(PageView last_page) {
  const Label label = Label::in(last_page).value_or(Label{});
  if (!label.machine.has_disk()) return std::nullopt;
  return disk::Base{label.machine.disk_digest.str(), label.disk_bytes};
}

}  // namespace caravan::qemu
