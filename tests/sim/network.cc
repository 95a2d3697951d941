#include "sim/network.h"

#include <algorithm>
#include <bitset>

#include "migration/protocol/timing.h"

namespace caravan::sim {
namespace {

constexpr Duration kKeepAliveInterval = 500ms;
constexpr Duration kRecheck = 5ms;  // For the end of a cut or a hold, which nothing announces.
constexpr size_t kWindowMessages = 32;

// These follow the transport. See Link, Outflow and WindowLimiter.
constexpr size_t kQueuedWindowMessages = 1024;
constexpr Duration kLinger = 1ms;
Duration time_for(double bytes, double bits_per_s) { return from_seconds(bytes * 8 / bits_per_s); }
Duration socket_queue(double bits_per_s) {
  return std::max<Duration>(4ms, time_for(32e3, bits_per_s));
}
Duration bottleneck_queue(double bits_per_s) {
  return std::max<Duration>(700us, time_for(24e3, bits_per_s));
}

Time stretched(Time time, Time now, double factor) {
  return time > now ? now + std::chrono::duration_cast<Duration>((time - now) * factor) : time;
}

Status silence() { return error(Code::kDeadlineExceeded, "nothing moved for too long"); }
Status closed() { return error(Code::kUnavailable, "the connection was closed"); }

// The network owns its circuits, so that the oracle can look at those that have ended.
std::shared_ptr<Carrier> lend(Carrier& end) { return {std::shared_ptr<void>(), &end}; }

}  // namespace

Circuit::Circuit(Scheduler& scheduler, const std::list<Tap*>& taps, const wire::Hello& hello,
                 Side source, Side destination, size_t bulk_streams)
    : scheduler_(scheduler),
      taps_(taps),
      migration_(hello.migration()),
      bandwidth_bits_per_s_(hello.bandwidth_bits_per_s()),
      source_(*this, std::move(source)),
      destination_(*this, std::move(destination)) {
  const auto add = [&](End& from, End& to, Lane lane) {
    pipes_.push_back({from, to, lane, WaitList(scheduler)});
  };
  add(source_, destination_, Lane::kControl);
  add(destination_, source_, Lane::kControl);
  add(destination_, source_, Lane::kBulk);
  for (size_t i = 0; i < bulk_streams; ++i) add(source_, destination_, Lane::kBulk);
}

bool Circuit::touches(const std::string& host) const {
  return source_.side.host == host || destination_.side.host == host;
}

uint32_t Circuit::faults() const {
  std::bitset<32> faults;
  size_t next = 0;
  for (const End* end : {&source_, &destination_}) faults[next++] = !end->side.agent->running();
  for (const Pipe& pipe : pipes_) faults[next++] = cut(pipe);
  return faults.to_ulong();
}

Duration Circuit::round_trip() const {
  const auto delay = [](const Wire& wire) { return wire.latency + wire.jitter; };
  return delay(*source_.side.outgoing) + delay(*destination_.side.outgoing);
}

void Circuit::reset() {
  for (End* end : {&source_, &destination_}) shut_down(*end);
}

void Circuit::hang_up(const Process& agent) {
  for (End* end : {&source_, &destination_}) {
    if (end->side.agent == &agent) shut_down(*end);
  }
}

void Circuit::retime(const Wire& wire, double factor) {
  ++retimings_;
  for (Pipe& pipe : pipes_) {
    if (pipe.from.side.outgoing != &wire) continue;
    for (InFlight& each : pipe.queue)
      each.arrival = stretched(each.arrival, scheduler_.now() + wire.latency, factor);
    pipe.changed.wake_all();
  }
}

void Circuit::End::start(Ports given) {
  ports = std::move(given);
  for (Pipe& pipe : circuit.pipes_) {
    const bool sends = &pipe.from == this;
    const bool bulk = pipe.lane == Lane::kBulk;
    const char* const name =
        sends ? (bulk ? "bulk-out" : "control-out") : (bulk ? "bulk-in" : "control-in");
    ++pumps;
    circuit.scheduler_.spawn(*side.agent, name, [this, &pipe, sends] {
      ports.failed(sends ? circuit.send(pipe) : circuit.receive(pipe));
      --pumps;
      pump_ended.wake_all();
    });
  }
}

void Circuit::End::wake(Lane lane) {
  if (!std::exchange(wanted[raw(lane)], true)) senders[raw(lane)].wake_one();
}

Carrier::Bottleneck Circuit::End::bottleneck() const {
  const Wire& wire = *side.outgoing;
  const auto full = [&](const Pipe& pipe) {
    return &pipe.from == this && (cut(pipe) || pipe.queue.size() >= kQueuedWindowMessages);
  };
  const bool idle = wire.queues && wire.busy_until <= circuit.scheduler_.now() &&
                    std::ranges::none_of(circuit.pipes_, full);
  return idle ? Bottleneck::kSender : Bottleneck::kPath;
}

bool Circuit::End::cut_off() const {
  const Time now = circuit.scheduler_.now();
  if (circuit.source_.side.outgoing->cuts + circuit.destination_.side.outgoing->cuts == 0) {
    cut_since.reset();
    return false;
  }
  if (!cut_since) cut_since = now;
  return now - *cut_since > kCutOffAfter + 4 * circuit.round_trip();
}

void Circuit::End::close() {
  circuit.shut_down(*this);
  pump_ended.wait_until([&] { return pumps == 0; });
}

void Circuit::shut_down(End& end) {
  if (std::exchange(end.closed, true)) return;
  for (WaitList& senders : end.senders) senders.wake_all();
  for (Pipe& pipe : pipes_) {
    // A socket that is closed with input unread is reset, and what it had yet to send is lost.
    while (&pipe.from == &end && !pipe.queue.empty() &&
           pipe.queue.back().arrival > scheduler_.now() && scheduler_.dice().chance(0.5)) {
      pipe.queue.pop_back();
    }
    if (&pipe.from == &end) put(pipe, nullptr);
    pipe.changed.wake_all();
  }
}

Status Circuit::send(Pipe& pipe) {
  End& end = pipe.from;
  bool& wanted = end.wanted[raw(pipe.lane)];
  auto message = std::make_unique<Message>();
  for (Time last_sent = scheduler_.now();;) {
    RETURN_IF_ERROR(wait_for_room(pipe));
    if (end.ports.produce(pipe.lane, *message)) {
      if (end.closed) return closed();
      for (Tap* tap : taps_) tap->sent(crossing(pipe, *message));
      if (pipe.lane == Lane::kBulk) end.wake(Lane::kBulk);
    } else {
      end.senders[raw(pipe.lane)].wait_until([&] { return wanted || end.closed; },
                                             kKeepAliveInterval);
      wanted = false;
      if (end.closed || scheduler_.now() - last_sent < kKeepAliveInterval) continue;
      message->clear();
    }
    last_sent = scheduler_.now();
    const bool linger = message->can_gather && end.side.outgoing->queues;
    put(pipe, std::exchange(message, std::make_unique<Message>()));
    if (linger) scheduler_.sleep(kLinger);
  }
}

Status Circuit::wait_for_room(Pipe& pipe) {
  const auto ended = [&] { return pipe.from.closed; };
  if (pipe.lane == Lane::kControl) return ended() ? closed() : ok();

  const Wire& wire = *pipe.from.side.outgoing;
  for (int seen = -1; std::exchange(seen, retimings_) != retimings_;) {
    const double rate = limited(wire.bits_per_s);
    const Duration queued = wire.queues ? socket_queue(rate) + bottleneck_queue(rate) : 0s;
    pipe.changed.wait_until([&] { return ended() || seen != retimings_; },
                            wire.busy_until - queued - scheduler_.now());
  }
  const auto room = [&] {
    if (ended() || pipe.queue.empty()) return true;
    if (held(pipe)) return false;
    if (!wire.queues) return pipe.queue.size() < kWindowMessages;
    return pipe.queue.size() < kQueuedWindowMessages && !cut(pipe);
  };
  if (!pipe.changed.wait_until(room, kSilenceLimit)) return silence();
  return ended() ? closed() : ok();
}

double Circuit::limited(double bits_per_s) const {
  const auto limit = static_cast<double>(bandwidth_bits_per_s_);
  return limit > 0 ? std::min(limit, bits_per_s) : bits_per_s;
}

void Circuit::put(Pipe& pipe, std::unique_ptr<Message> message) {
  Wire& wire = *pipe.from.side.outgoing;
  const Time now = scheduler_.now();
  const double rate = limited(wire.bits_per_s);
  const Duration sending = time_for(message ? static_cast<double>(message->wire_bytes()) : 0, rate);
  const Time free_at = std::max(wire.busy_until, now);
  wire.busy_until = free_at + sending;

  // What is urgent overtakes the bulk that has not reached the bottleneck.
  Time left = pipe.lane == Lane::kBulk ? wire.busy_until : now + sending;
  if (pipe.lane == Lane::kControl && wire.queues) {
    const Time turn = std::min(free_at, now + bottleneck_queue(rate));
    left = wire.urgent_until = std::max(wire.urgent_until, turn) + sending;
  }
  const Duration jitter = from_seconds(scheduler_.dice().real(0, to_seconds(wire.jitter)));
  pipe.queue.push_back({left + wire.latency + jitter, std::move(message)});
  if (pipe.queue.size() == 1) pipe.changed.wake_all();
}

Status Circuit::receive(Pipe& pipe) {
  while (true) {
    RETURN_IF_ERROR(wait_for_message(pipe));
    const std::unique_ptr<Message> message = std::move(pipe.queue.front().message);
    pipe.queue.pop_front();
    pipe.changed.wake_all();
    if (!message) return closed();
    if (message->header.kind_case() == wire::Header::KIND_NOT_SET) continue;
    for (Tap* tap : taps_) tap->delivered(crossing(pipe, *message));
    pipe.to.ports.consume(pipe.lane, *message);
    for (Tap* tap : taps_) tap->consumed(crossing(pipe, *message));
  }
}

Status Circuit::wait_for_message(Pipe& pipe) {
  const DriftingClock& clock = pipe.to.side.agent->clock;
  Instant deadline = clock.at(scheduler_.now()) + kSilenceLimit;
  Time part_at = scheduler_.now();
  while (!pipe.to.closed) {
    const Time now = scheduler_.now();
    deadline = std::max(deadline, pipe.to.part_came_at + kSilenceLimit);
    Duration wait = deadline - clock.at(now);
    const bool empty = pipe.queue.empty();
    if (!empty) {
      const bool blocked = cut(pipe) || held(pipe);
      if (!blocked && pipe.queue.front().arrival <= now) return ok();
      const Time next_part_at =
          blocked ? now + kRecheck
                  : std::max(part_at, begins_to_arrive(pipe)) + Carrier::kPartInterval;
      if (next_part_at <= now) {
        part_at = now;
        deadline = clock.at(now) + kSilenceLimit;
        if (pipe.lane == Lane::kBulk) continue;
        pipe.to.part_came_at = clock.at(now);
        pipe.to.ports.consume_part();
        continue;
      }
      wait = std::min(
          wait, blocked ? kRecheck : std::min(next_part_at, pipe.queue.front().arrival) - now);
    }
    if (clock.at(now) >= deadline) return silence();
    const auto news = [&, seen = retimings_] {
      return pipe.to.closed || pipe.queue.empty() != empty || seen != retimings_;
    };
    pipe.changed.wait_until(news, wait + 1us);
  }
  return closed();
}

// When the first packet of the next message does. One that fits in a packet comes all at once.
Time Circuit::begins_to_arrive(const Pipe& pipe) const {
  constexpr double kPacketBytes = 1448;
  const auto& [arrival, message] = pipe.queue.front();
  const double rest = message ? static_cast<double>(message->wire_bytes()) - kPacketBytes : 0;
  return arrival - time_for(std::max(rest, 0.0), limited(pipe.from.side.outgoing->bits_per_s));
}

bool Circuit::cut(const Pipe& pipe) {
  const Wire& wire = *pipe.from.side.outgoing;
  const Message* const first = pipe.queue.empty() ? nullptr : pipe.queue.front().message.get();
  return pipe.cuts + wire.cuts > 0 || (first != nullptr && wire.largest_packet != SIZE_MAX &&
                                       first->wire_bytes() > wire.largest_packet);
}

bool Circuit::held(const Pipe& pipe) const {
  if (pipe.queue.empty() || !pipe.queue.front().message) return false;
  const Crossing first = crossing(pipe, *pipe.queue.front().message);
  return std::ranges::any_of(taps_, [&](Tap* tap) { return tap->holds(first); });
}

Crossing Circuit::crossing(const Pipe& pipe, const Message& message) const {
  return {migration_, &pipe.from == &source_, pipe.lane, message.header};
}

Circuit* Network::circuit_of(const std::string& migration) {
  const auto newest =
      std::ranges::find(circuits_.rbegin(), circuits_.rend(), migration, &Circuit::migration);
  return newest == circuits_.rend() ? nullptr : &*newest;
}

void Network::set_rate(Wire& wire, double bits_per_s) {
  const double factor = std::exchange(wire.bits_per_s, bits_per_s) / bits_per_s;
  for (Time* const time : {&wire.busy_until, &wire.urgent_until})
    *time = stretched(*time, scheduler_.now(), factor);
  for (Circuit& circuit : circuits_) circuit.retime(wire, factor);
}

void Network::listen(const std::string& host, Process& agent, Accept accept) {
  listeners_[host] = {&agent, std::move(accept)};
}

Result<std::shared_ptr<Carrier>> Network::dial(Process& agent, const std::string& host,
                                               const wire::Hello& hello) {
  Wire& there = wire(hello.source(), host);
  Wire& back = wire(host, hello.source());
  Dice& dice = scheduler_.dice();
  const auto mishap = [&](double chance) { return there.flaps > 0 && dice.chance(chance); };
  const auto dawdle = [&] {
    if (mishap(0.5)) scheduler_.sleep(dice.scale(10ms, kLongestMishap));
  };
  dawdle();
  const Listener listener = listeners_[host];
  if (listener.agent == nullptr || listener.agent->dead) return closed();

  const Time deadline = scheduler_.now() + kSilenceLimit;
  const auto cross = [&](const Wire& wire) {
    scheduler_.sleep(wire.latency);
    while (wire.cuts > 0 || !listener.agent->running()) {
      if (scheduler_.now() > deadline) return false;
      scheduler_.sleep(kRecheck);
    }
    return true;
  };
  if (!cross(there)) return silence();
  Circuit& circuit =
      circuits_.emplace_back(scheduler_, taps, hello, Circuit::Side{hello.source(), &agent, &there},
                             Circuit::Side{host, listener.agent, &back}, bulk_streams);
  if (mishap(0.1)) {  // The dial fails, and its Hello arrives later.
    circuit.source_end().close();
    scheduler_.spawn(*listener.agent, "greeter", [this, &circuit, listener, hello] {
      scheduler_.sleep(scheduler_.dice().scale(10ms, kLongestMishap));
      listener.accept(hello, lend(circuit.destination_end()));
    });
    return silence();
  }
  listener.accept(hello, lend(circuit.destination_end()));
  dawdle();
  if (mishap(0.1) || !cross(back)) {
    circuit.source_end().close();
    return silence();
  }
  on_dialled(hello);
  if (mishap(0.5)) cut_briefly(there, back);
  return lend(circuit.source_end());
}

void Network::cut_briefly(Wire& there, Wire& back) {
  for (Wire* const wire : {&there, &back}) ++wire->cuts;
  scheduler_.spawn([this, &there, &back] {
    scheduler_.sleep(scheduler_.dice().scale(100ms, kLongestMishap));
    for (Wire* const wire : {&there, &back}) --wire->cuts;
  });
}

}  // namespace caravan::sim
