#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "hypervisor/simulated/guest/guest.h"
#include "hypervisor/simulated/guest/testing/fake_agent.h"

namespace caravan {

// For tests: a Guest on a FakeAgent, in simulated time. It starts booted, and no further.
class Rig : public FakeAgent {
 public:
  explicit Rig(std::string_view boot, uint32_t pages = 1000)
      : FakeAgent(pages, boot), guest(Guest::boot(region, arena).value()) {}

  Guest::Effects run() { return guest->run(now); }

  // Answers faults at once, and wakes the guest only when it asks. Returns how often it slept.
  int run_for(Duration duration) {
    const Instant end = now + duration;
    for (int sleeps = 0;;) {
      const Instant wake_at = run().wake_at;
      if (answer_faults() || wake_at == now) continue;
      if (now == end) return sleeps;
      now = std::min(wake_at, end);
      ++sleeps;
    }
  }

  void start() {
    run_for(0s);
    harvest();
    control.started = true;
  }

  void send(std::string_view bytes, int client = 0) { guest->connection(client).receive(bytes); }

  std::string take_output(int client = 0) {
    std::string bytes;
    for (Connection& connection = guest->connection(client); !connection.output().empty();) {
      bytes += connection.output();
      connection.sent(connection.output().size());
    }
    return bytes;
  }

  // Sends one inline command, and returns what comes back without time passing.
  std::string ask(const std::string& command) {
    send(command + "\r\n");
    run_for(0s);
    return take_output();
  }

  const std::unique_ptr<Guest> guest;
  Instant now{};
};

}  // namespace caravan
