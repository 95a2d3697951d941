#include "agent/daemon/reports/prospects.h"

#include "agent/saves/save_writer.h"

namespace caravan {

// A disk may hang, and a heartbeat must not wait for it.
void Prospects::start() {
  host_.platform.spawn("prospects", [this] {
    for (;; host_.platform.sleep(5s)) measure();
  });
}

// The largest migration says most of the link, since the time of a small one goes to its commit.
void Prospects::measure() {
  uint64_t largest = 0;
  for (const api::Migration& each : migrations_.history().latest) {
    if (each.state() != api::Migration::COMMITTED || each.seconds() <= 0 ||
        each.wire_bytes() <= largest)
      continue;
    largest = each.wire_bytes();
    link_bytes_per_s_ = static_cast<uint64_t>(static_cast<double>(largest) / each.seconds());
  }
  free_disk_bytes_ = folder_.free_bytes().value_or(0);
}

void Prospects::describe(api::Host& host) const {
  host.set_save_fits(SaveWriter::bytes_for(host_.store().used()) <= free_disk_bytes_);
  host.set_link_bytes_per_s(link_bytes_per_s_);
  drains_.describe(host);
}

}  // namespace caravan
