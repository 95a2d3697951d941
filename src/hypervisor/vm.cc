#include "hypervisor/vm.h"

#include <algorithm>

#include "base/check.h"

namespace caravan {

Vm::Stop::Stop(Vm& vm) : vm_(vm) {
  ++vm_.stops_;
  vm_.update_gate();
}

Vm::Stop::~Stop() {
  --vm_.stops_;
  vm_.update_gate();
}

Vm::Vm(FrameStore& store, GuestRegion region)
    : region_(std::move(region)), name_(notes().name.str()), memory_(store, region_.page_table()) {}

Notes& Vm::notes_of(const GuestRegion& region) {
  return *reinterpret_cast<Notes*>(region.notes().data());
}

void Vm::attach(std::unique_ptr<GuestProcess> process) {
  notes().address = process->address().pack();
  process_ = std::move(process);
  exited_ = false;
}

void Vm::start() {
  started_ = true;
  update_gate();
}

void Vm::ring() const {
  if (alive()) process_->ring();
}

void Vm::kill() {
  if (alive()) process_->kill();
}

void Vm::call_roll() {
  control().roll_call = true;
  ring();
}

void Vm::answer_if_frozen() {
  if (answer_pending() && process_->frozen()) control().roll_call = false;
}

void Vm::set_paused(bool paused) {
  notes().paused = paused;
  update_gate();
}

void Vm::update_gate() {
  // A copy that is lent or gone stays stopped whoever lets go of it, an agent that exits included.
  const Standing standing = notes().standing;
  if (stops_ > 0 || paused() || standing == Standing::kLent || standing == Standing::kGone) {
    control().gate.close();
  } else if (started_) {
    if (control().gate.open_and_ring()) ring();
    if (on_resume) on_resume(*this);
  }
}

bool Vm::serve_faults(absl::FunctionRef<bool(PageNumber, Access)> resolve) {
  if (control().gate.closing()) return true;
  waiting_for_memory_ = false;
  bool all_served = true;
  bool any_served = false;
  for (FaultLine* line : {&control().client_faults, &control().workload_faults}) {
    const uint32_t count = std::min(line->count.load(), FaultLine::kMaxPages);
    if (count == 0) continue;
    const bool served =
        std::all_of(line->pages.begin(), line->pages.begin() + count, [&](PageNumber page) {
          return raw(page) >= memory_.pages() || resolve(page, line->access);
        });
    if (served) line->count = 0;
    all_served &= served;
    any_served |= served;
  }
  if (any_served) ring();
  return all_served;
}

bool Vm::allow_write(PageNumber page, Access access, Reservation& reservation) {
  const AddressSpace::Grant grant = memory_.allow_write(page, access, reservation);
  if (grant == AddressSpace::Grant::kNoFrame) {
    waiting_for_memory_ = true;
    return false;
  }
  // The page leaves its share now, even if the guest is stopped before it writes. A migration
  // learns of that from the dirty log, as it does of any other change.
  if (region_.dirty_log().mark(page)) ++control().pages_dirtied;
  if (grant == AddressSpace::Grant::kSplit && control().prepared) ++splits_;
  return true;
}

void Vm::take_residence() {
  ControlBlock& block = control();
  if (notes().standing == Standing::kLent) {
    // They are from before the handover, and serving them now could split a page for nothing.
    block.workload_faults.count = 0;
    block.client_faults.count = 0;
  }
  block.exit_at = kNever;
  block.moved_to = 0;
  block.dirty_limit = ControlBlock::kUnlimited;
  block.checkpoints_acknowledged = ControlBlock::kUnlimited;
  block.tracks_reads = false;
  block.lease_end = kNever;
  notes().committed = false;
  notes().standing = Standing::kResident;
  start();
  ring();
}

void Vm::set_dirty_limit(uint64_t limit) {
  const uint64_t before = control().dirty_limit.exchange(limit);
  const uint64_t dirtied = control().pages_dirtied;
  if (dirtied >= before && dirtied < limit) ring();
}

void Vm::set_cpu(const CpuState& cpu) {
  CHECK(stopped());
  control().cpu = cpu;
  control().steps = cpu.steps;
}

void Vm::apply_checkpoint(const CpuState& cpu, std::span<const Notes::Redo::Page> pages) {
  CHECK(pages.size() <= kMaxCheckpointPages);
  Notes::Redo& redo = notes().redo;
  redo.cpu = cpu;
  redo.count = static_cast<uint32_t>(pages.size());
  std::ranges::copy(pages, redo.pages.begin());
  redo.pending = true;

  for (const auto& [page, frame] : pages) memory_.map(page, {frame, true});
  set_cpu(cpu);
  redo.pending = false;
}

void Vm::redo_checkpoint(const GuestRegion& region) {
  Notes::Redo& redo = notes_of(region).redo;
  if (!redo.pending) return;
  for (const auto& [page, frame] : std::span(redo.pages).first(redo.count)) {
    region.page_table().set(page, {frame, true});
  }
  region.control().cpu = redo.cpu;
  region.control().steps = redo.cpu.steps;
  redo.pending = false;
}

}  // namespace caravan
