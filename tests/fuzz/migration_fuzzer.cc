// The wire protocol and both state machines. A real Source migrates to a real Destination, and the
// input is the script of a man in the middle, so every phase is a few bytes away.

#include <algorithm>

#include "exchange.h"
#include "tamper.h"

namespace caravan {
namespace {

// To walk a huge page table would take the time of a thousand inputs, and show nothing new.
void shrink_huge_guests(wire::Header& header) {
  if (!header.has_offer()) return;
  for (wire::Offer::Guest& guest : *header.mutable_offer()->mutable_guests()) {
    if (guest.pages() <= kMaxGuestPages) guest.set_pages(guest.pages() % (4 * kSliceEntries));
  }
}

class Script {
 public:
  Script(Exchange::Hosts& hosts, FuzzedDataProvider& input)
      : hosts_(hosts), input_(input), exchange_(hosts, pick_options()) {}

  void play() {
    constexpr int kMostSteps = 64;
    constexpr int kRoundsToFinish = 12;
    hosts_.world.in_gap = [this] { interrupt(); };
    run(input_.ConsumeIntegralInRange(0, kRoundsToFinish));
    for (int steps = 0; steps < kMostSteps && input_.remaining_bytes() > 0; ++steps) step();
    exchange_.round();
    exchange_.end();
  }

 private:
  api::MigrationOptions pick_options() {
    api::MigrationOptions options;
    options.set_mode(static_cast<api::MigrationOptions::Mode>(
        input_.ConsumeIntegralInRange<int>(0, api::MigrationOptions::Mode_MAX)));
    options.set_commit_each(input_.ConsumeBool());
    options.set_no_sharing(input_.ConsumeIntegralInRange(0, 7) == 7);
    options.set_dry_run(input_.ConsumeIntegralInRange(0, 15) == 15);
    if (input_.ConsumeIntegralInRange(0, 7) == 7) options.set_resume_within_ms(0);
    return options;
  }

  // A guest that has come home rests before its next loan, and slow rounds get that far.
  void run(int rounds, Duration delay = {}) {
    for (; rounds > 0; --rounds) {
      hosts_.world.time += delay;
      exchange_.round();
    }
  }

  void step() {
    switch (input_.ConsumeIntegralInRange(0, 12)) {
      case 0:
        return exchange_.round();
      case 1:
        return exchange_.deliver(pick_stream());
      case 2:
        return (void)exchange_.produce(pick_stream());
      case 3:
        return alter(pick_stream().in_flight);
      case 4:
        return misroute(pick_stream().in_flight);
      case 5:
        return forge(pick_stream().in_flight.emplace_front());
      case 6:
        return exchange_.pass(input_.ConsumeIntegralInRange(0, 255) * 16ms);
      case 7:
        return tidy();
      case 8:
        exchange_.cut();
        [[fallthrough]];
      case 9:
        return exchange_.relink();
      case 10:
        return run(input_.ConsumeIntegralInRange(0, 15),
                   input_.ConsumeIntegralInRange(0, 7) * 32ms);
      default:
        return disturb();
    }
  }

  // What other threads can do while one end has released the lock. Only bulk on its way to the
  // destination has several threads to a stream.
  void interrupt() {
    if (std::exchange(interrupted_, true)) return;
    switch (input_.ConsumeIntegralInRange(0, 15)) {
      case 1:
        disturb();
        break;
      case 2:
        exchange_.deliver(exchange_.stream(Exchange::kBulkForward));
        break;
      case 3:
        exchange_.destination().work();
        break;
      case 4:
        exchange_.pass(input_.ConsumeBool() ? 2 * kSilenceLimit : kTickInterval);
        break;
      case 5:
        exchange_.cut();
        break;
      default:
        break;
    }
    interrupted_ = false;
  }

  void alter(std::deque<Message>& messages) {
    if (messages.empty()) return;
    Message& message = messages[input_.ConsumeIntegralInRange<size_t>(0, messages.size() - 1)];
    tamper(message.header, input_);
    shrink_huge_guests(message.header);
    if (input_.ConsumeBool()) pick_payload(message);
  }

  // Drops, delays or repeats a message, on its own stream or another.
  void misroute(std::deque<Message>& messages) {
    if (messages.empty()) return;
    if (input_.ConsumeBool()) {
      Message copy{messages.front().header};
      copy.payload.resize(messages.front().payload.size());
      std::ranges::copy(messages.front().payload.bytes(), copy.payload.bytes().begin());
      pick_stream().in_flight.push_back(std::move(copy));
    }
    if (input_.ConsumeBool()) messages.pop_front();
  }

  void forge(Message& message) {
    if (!message.header.ParseFromString(input_.ConsumeRandomLengthString(64))) message.clear();
    for (int changes = input_.ConsumeIntegralInRange(0, 3); changes > 0; --changes) {
      tamper(message.header, input_);
    }
    shrink_huge_guests(message.header);
    pick_payload(message);
  }

  void pick_payload(Message& message) {
    message.payload.resize(input_.ConsumeIntegralInRange<size_t>(0, 16) * kPageBytes / 2);
    std::ranges::fill(message.payload.bytes(), std::byte{0x66});
  }

  // Frees the frames of guests that have gone, while their migration goes on.
  void tidy() {
    for (Victim* victim : {&hosts_.source, &hosts_.destination}) {
      while (victim->host().dismantling() && victim->host().tidy_some()) continue;
      victim->check_intact();
    }
    exchange_.source().status();
  }

  // What guests and operators do meanwhile.
  void disturb() {
    Victim& victim = input_.ConsumeBool() ? hosts_.source : hosts_.destination;
    const std::shared_ptr<Vm> vm = victim.host().find(input_.ConsumeBool() ? "one" : "two");
    const int what = input_.ConsumeIntegralInRange(0, 17);
    if (what >= 16) return exchange_.source().tell(protocol::Wanted{GuestIndex(what - 16)});
    if (what == 15) return exchange_.source().tell(protocol::GiveUp{"cancelled"});
    if (what == 14) return under_pressure(victim, [&] { victim.grow_resident(); });
    if (!vm) return;
    if (what == 13) return SimulatedBackend::report_exit(victim.host(), *vm);
    const PageNumber page{input_.ConsumeIntegralInRange<uint32_t>(0, Victim::kGuestPages)};
    const auto access = static_cast<Access>(what % 4);
    if (what == 9) return under_pressure(victim, [&] { victim.touch(*vm, page, access); });
    victim.touch(*vm, page, access);
    victim.touch(*vm, page, access);
  }

  static void under_pressure(Victim& victim, absl::FunctionRef<void()> action) {
    Reservation everything(victim.host().store());
    everything.grow_to(victim.host().store().capacity());
    action();
  }

  Exchange::Stream& pick_stream() {
    return exchange_.stream(input_.ConsumeIntegralInRange<size_t>(0, Exchange::kStreams - 1));
  }

  Exchange::Hosts& hosts_;
  FuzzedDataProvider& input_;
  Exchange exchange_;
  bool interrupted_ = false;
};

}  // namespace
}  // namespace caravan

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  // Each input must leave the hosts as it found them, so they can be used again.
  static caravan::Exchange::Hosts hosts;
  const google::protobuf::LogSilencer no_complaints_about_utf8;
  FuzzedDataProvider input(data, size);
  caravan::Script(hosts, input).play();
  return 0;
}
