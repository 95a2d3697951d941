#include "hypervisor/process/backend.h"

#include <algorithm>
#include <functional>

#include "hypervisor/process/instance.h"

namespace caravan {
namespace {

void recover_frames(FrameStore& store, const PageTable& table, bool audited) {
  const FramesLocked locked(store);
  for (uint32_t page = 0; page < table.pages(); ++page)
    store.recover(table.get(PageNumber{page}).frame, audited);
}

const GuestKind& first_or_default(const std::vector<const GuestKind*>& kinds, auto fits) {
  return **std::find_if(kinds.begin(), kinds.end() - 1, fits);
}

}  // namespace

const GuestKind& ProcessBackend::kind_of(std::string_view boot) const {
  return first_or_default(kinds_, [&](const GuestKind* kind) { return kind->runs(boot); });
}

Result<std::string> ProcessBackend::boot_for(PageView last_page, const GuestWishes& wishes) const {
  const GuestKind& kind =
      first_or_default(kinds_, [&](const GuestKind* each) { return each->made(last_page); });
  ASSIGN_OR_RETURN(std::string boot, kind.boot_for(last_page, wishes));
  if (&kind_of(boot) != &kind) return invalid("that is no workload for this kind of VM");
  return boot;
}

const Storage* ProcessBackend::storage() const {
  return first_or_default(kinds_, std::mem_fn(&GuestKind::storage)).storage();
}

Result<std::unique_ptr<GuestInstance>> ProcessBackend::create(Hypervisor& host,
                                                              const GuestSpec& spec) {
  RETURN_IF_ERROR(check(host.store(), spec.boot, spec.pages));
  ASSIGN_OR_RETURN(std::unique_ptr<ProcessGuest> guest, kind_of(spec.boot).create(host, spec));
  if (spec.standing == Standing::kArriving) {
    ControlBlock& control = guest->region().control();
    control.started = true;
    control.prepared = true;
    control.lease_end = Instant{};
  }
  return guest;
}

std::shared_ptr<Vm> ProcessBackend::take_over(Hypervisor& host, GuestRegion region) const {
  const Metadata& metadata = AgentArea::of(region).metadata;
  if (metadata.standing == Standing::kGone || host.find(metadata.name.str())) return nullptr;
  const GuestKind& kind = kind_of(region.boot());
  std::unique_ptr<ProcessGuest> guest = kind.reopen(host, std::move(region));
  if (guest->lending() != nullptr) guest->lending()->redo_checkpoint();
  recover_frames(host.store(), guest->region().page_table(),
                 metadata.standing != Standing::kArriving);
  return host.adopt(std::move(guest));
}

Status ProcessBackend::launch(const std::shared_ptr<Vm>& vm) {
  ProcessGuest& guest = ProcessGuest::of(*vm);
  guest.region().control().booted = false;
  ASSIGN_OR_RETURN(std::unique_ptr<GuestProcess> process, start_process(vm));
  guest.attach(std::move(process));
  guest.execution().ring();  // It may be running already, and nobody could ring it until now.
  return ok();
}

void ProcessBackend::report_exit(Hypervisor& host, Vm& vm) {
  ProcessGuest::of(vm).execution().detach();
  host.guest_exited(vm);
}

}  // namespace caravan
