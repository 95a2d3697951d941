#include "victim.h"

#include <algorithm>
#include <cstring>

#include "base/random.h"
#include "hypervisor/process/instance.h"
#include "hypervisor/recount.h"
#include "hypervisor/simulated/guest/mmu.h"

namespace caravan {
namespace {

constexpr std::string_view kSecret = "a secret";
constexpr PageNumber kSecretPage{Victim::kGuestPages - 1};
constexpr PageNumber kSparePage{Victim::kGuestPages - 2};

ControlBlock& control_of(const Vm& vm) { return ProcessGuest::of(vm).region().control(); }

class Puppet final : public GuestProcess {
 public:
  explicit Puppet(ControlBlock& control) : control_(control) {}

  void ring() override { control_.life_query = ControlBlock::Query::kNone; }
  void kill() override {}
  bool dying() const override { return false; }
  int pid() const override { return 1; }
  Endpoint address() const override { return Endpoint::unpack(1); }

 private:
  ControlBlock& control_;
};

}  // namespace

Victim::Victim(World& world, uint32_t capacity)
    : world_(world), host_(world, *FrameStore::create(capacity), *this), held_(kHeldPages) {
  store_.free_list().assume_all_warm();
  Pins pins(store_);
  const TemplateSlot slot = *store_.templates().open(kHeld);
  for (uint32_t page = 0; page + 1 < kHeldPages; ++page) {
    held_[page] = add_frame(pins, page + 1);
    store_.templates().insert({slot, PageNumber{page}}, held_[page]);
    store_.retain(held_[page]);
  }
  store_.templates().set_held(slot, true);

  resident_ = add_guest("resident");
  const FrameId own = add_frame(pins, 0);
  hide_secret(own);
  ProcessGuest::of(*resident_).frames().map(kSecretPage, {own, true});
  resident_digest_ = digest_of_resident();
  frames_at_rest_ = store_.used();
  hide_secret_in_free_frames();
}

Result<std::unique_ptr<GuestProcess>> Victim::start_process(const std::shared_ptr<Vm>& vm) {
  world_.yield();
  control_of(*vm).booted = true;
  return std::make_unique<Puppet>(control_of(*vm));
}

std::shared_ptr<Vm> Victim::add_guest(const std::string& name) {
  std::shared_ptr<Vm> vm =
      *host_.create({name, VmId{1}, Epoch{1}, kGuestPages, "", Standing::kResident});
  for (uint32_t page = 0; page < kHeldPages; ++page) {
    ProcessGuest::of(*vm).frames().map(PageNumber{page}, {held_[page]});
  }
  CHECK(host_.launch(vm).ok());
  vm->start();
  return vm;
}

FrameId Victim::add_frame(Pins& pins, uint8_t fill) {
  Reservation unreserved(store_);
  const FrameId frame = *pins.add_new(unreserved);
  std::memset(store_.arena().write(frame).data(), fill, kPageBytes);
  return frame;
}

void Victim::touch(Vm& vm, PageNumber page, Access access) {
  ControlBlock& control = control_of(vm);
  if (control.workload_faults.count != 0 || world_.now() >= control.lease_end.load() ||
      !control.gate.try_enter()) {
    return;
  }
  Mmu memory(ProcessGuest::of(vm).region(), store_.arena());
  const bool exists = raw(page) < memory.pages();
  if (exists && access != Access::kRead && memory.writable(page) != nullptr) {
    memory.writable(page)[kPageBytes - 1] ^= std::byte{1};
    memory.mark_written(page);
    Ring& replies = ProcessGuest::of(vm).region().queue()->replies;
    if (!vm.is<copy_state::Resident>() && replies.has_room_for(0)) replies.push(0, "");
  } else {
    control.workload_faults.access = access;
    control.workload_faults.pages[0] = page;
    control.workload_faults.count = 1;
  }
  (void)control.gate.leave_and_ring();
  host_.guest_signalled(vm);
}

void Victim::grow_resident() {
  touch(*resident_, kSparePage, Access::kWrite);
  control_of(*resident_).workload_faults.count = 0;
  ProcessGuest::of(*resident_).frames().map(kSparePage, {kZeroFrame});
}

void Victim::check_intact() {
  CHECK(store_.used() + store_.reserved() <= store_.capacity());
  CHECK(std::ranges::equal(store_.templates().find(kHeld)->frames.slots(), held_));
  CHECK(digest_of_resident() == resident_digest_);
  for (const auto& [name, vm] : host_.vms()) {
    if (vm == resident_) continue;
    for (uint32_t page = 0; page < std::min(vm->memory().pages(), 2 * kGuestPages); ++page) {
      const FrameId frame = ProcessGuest::of(*vm).frames().at(PageNumber{page}).frame;
      if (!store_.arena().absent(frame)) check_not_secret(store_.arena().read(frame));
    }
  }
}

void Victim::check_not_secret(std::span<const std::byte> page) {
  CHECK(std::memcmp(page.data(), kSecret.data(), kSecret.size()) != 0);
}

void Victim::check_no_leaks() {
  for (const auto& vm : host_.select([&](const Vm& each) { return &each != resident_.get(); })) {
    CHECK(vm->idle());
    host_.destroy(*vm);
  }
  while (host_.dismantling()) CHECK(host_.tidy_some());
  const Recount::Findings recount = Recount::of(host_);
  CHECK(recount.leaked == 0 && recount.wrong == 0);
  CHECK(store_.used() == frames_at_rest_ && store_.reserved() == 0 && !host_.has_reclaimables());
  hide_secret_in_free_frames();
}

void Victim::hide_secret(FrameId frame) {
  std::memcpy(store_.arena().write(frame).data(), kSecret.data(), kSecret.size());
}

void Victim::hide_secret_in_free_frames() {
  for (uint32_t number = 1; number <= store_.capacity(); ++number) {
    if (store_.references(FrameId{number}) == 0) hide_secret(FrameId{number});
  }
}

uint64_t Victim::digest_of_resident() const {
  uint64_t digest = 0;
  for (uint32_t page = 0; page < kGuestPages; ++page) {
    const FrameId frame = ProcessGuest::of(*resident_).frames().at(PageNumber{page}).frame;
    CHECK(!store_.arena().absent(frame));
    digest = hash_bytes(store_.arena().read(frame), digest);
  }
  return digest;
}

}  // namespace caravan
