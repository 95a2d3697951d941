#include "outcomes/costs.h"

#include <algorithm>

namespace caravan::sim {

Costs::Costs(Machine& source, Machine& destination, const Move& move, Prices prices)
    : world_(source.world()),
      move_(move),
      prices_(prices),
      source_{source},
      destination_{destination} {
  world_.network.taps.push_back(this);
  for (Host* const host : {&source_, &destination_}) {
    host->machine.holds_thread = [this, host](std::string_view thread, Gap) {
      return world_.scheduler.now() < host->auditing_until && thread == "work";
    };
  }
  destination.freezes_new_copies = true;
  world_.scheduler.spawn([this] { start_guests(); });
}

void Costs::start_guests() {
  for (size_t started = 0; started < move_.members.size();) {
    world_.scheduler.sleep(1ms);
    for (Copy* const copy : destination_.machine.copies([](const Copy&) { return true; })) {
      if (copy->process().freezes == 0) continue;
      world_.scheduler.sleep(prices_.start * prices_.slowness);
      world_.scheduler.thaw(copy->process());
      ++started;
    }
  }
  destination_.machine.freezes_new_copies = false;
}

void Costs::sent(const Crossing& message) {
  charge(message.forward ? source_ : destination_, message.header);
}

void Costs::consumed(const Crossing& message) {
  charge(message.forward ? destination_ : source_, message.header);
}

void Costs::charge(Host& host, const wire::Header& header) {
  const Time now = world_.scheduler.now();
  Duration cost{};
  if (header.has_returned()) lent_.erase(header.returned().written().guest());
  if (header.has_frames()) cost += prices_.message + header.frames().shares_size() * prices_.page;
  for (const wire::Pages& pages : header.frames().private_pages())
    cost += pages.pages_size() * (prices_.page + std::ssize(lent_) * prices_.loan_drag);
  for (const wire::Handover::Guest& guest : header.handover().guests()) {
    if (guest.on_loan()) lent_.insert(guest.guest());
    cost += prices_.handover;
    host.auditing_until =
        std::max(host.auditing_until, now) +
        move_.members.at(guest.guest()).frames.size() * prices_.audited_page * prices_.slowness;
  }
  for (const wire::Checkpoints::Checkpoint& checkpoint : header.checkpoints().checkpoints())
    cost += prices_.checkpoint + checkpoint.written().pages_size() * prices_.checkpoint_page;
  host.locked_until = std::max(host.locked_until, now) + cost * prices_.slowness;
  if (host.locked_until > now) world_.scheduler.sleep(host.locked_until - now);
}

}  // namespace caravan::sim
