#include "hypervisor/qemu/keeper/watch.h"

#include <algorithm>

namespace caravan::qemu {
namespace {

// The name in brackets may have anything in it, and the state comes next.
bool is_stopped(int pid) {
  const std::string stat = read_file(fmt::format("/proc/{}/stat", pid), kPageBytes).value_or("");
  const size_t state = stat.rfind(") ");
  return state == std::string::npos || stat.find_first_of("TtZX", state) == state + 2;
}

}  // namespace

void Watch::agent_died(Instant now) {
  orphaned_ = true;
  control_.note_agents_death(now);
}

bool Watch::show_life() {
  using enum ControlBlock::Query;
  if (control_.life_query == kNone) return true;
  if (control_.booted && !annex_->held && is_stopped(annex_->qemu_pid)) return false;
  if (control_.life_query.exchange(kNone) == kWoken) agent_.ring();
  return true;
}

Instant Watch::look(Instant now) {
  Instant next = std::min(end_pause_if_due(now), control_.exit_at.load());
  if (!show_life()) next = std::min(next, now + 20ms);
  if (orphaned_ && !control_.retired) next = std::min(next, sweeper_.look(now));
  return next;
}

Instant Watch::end_pause_if_due(Instant now) {
  const Instant due = control_.pause_lapses_at;
  if (!control_.gate.may_lapse() || due == Instant{}) return kNever;
  if (now < due) return due;
  control_.gate.lapse();
  // A fork marks its pages before it looks at the gate, so one of us sees the other.
  for (uint32_t page = 0; page < region_.pages(); ++page)
    step(annex_[PageNumber{page}], Place::kCopying, Place::kInQemu);
  return now;
}

}  // namespace caravan::qemu
