#include "sim/chaos.h"

#include "migration/protocol/timing.h"
#include "sim/commands.h"

namespace caravan::sim {
namespace {

using Kind = wire::Header::KindCase;

std::vector<Copy*> live_copies(Machine& machine) { return machine.copies(&Copy::alive); }

std::vector<Process*> processes_of(Machine& machine) {
  std::vector processes = {&machine.agent().process()};
  for (Copy* const copy : live_copies(machine)) processes.push_back(&copy->process());
  return processes;
}

}  // namespace

Chaos::Chaos(World& world) : world_(world) {
  const NamedFault all[] = {
      {"crash", &Chaos::crash_host},
      {"kill the agent of", &Chaos::kill_agent},
      {"kill both agents, and a guest of", &Chaos::kill_agents_and_guest},
      {"kill, in a checkpoint, the agent of", &Chaos::kill_agent_in_checkpoint},
      {"kill, in a page table, the agent of", &Chaos::kill_agent_in_any_table},
      {"kill a guest of", &Chaos::kill_guest},
      {"freeze", &Chaos::freeze_host},
      {"freeze the agent of", &Chaos::freeze_agent},
      {"freeze a guest of", &Chaos::freeze_guest},
      {"cut the link of", &Chaos::cut_link},
      {"cut the way out of", &Chaos::cut_one_way},
      {"cut a stream of", &Chaos::cut_one_stream},
      {"reset, again and again, the connections of", &Chaos::reset_links},
      {"flap the path of", &Chaos::flap},
      {"slow to a trickle the way out of", &Chaos::trickle},
      {"isolate", &Chaos::isolate},
      {"cut etcd from", &Chaos::cut_etcd},
      {"stop etcd for all, and so for", &Chaos::stop_etcd},
      {"make etcd time out for", &Chaos::slow_etcd},
      {"make etcd stale for", &Chaos::stale_etcd},
      {"cancel the migration of", &Chaos::cancel_move},
      {"take the last frames of", &Chaos::squeeze},
  };
  for (uint32_t kinds = dice_.between(1, 6); kinds > 0; --kinds) faults_.push_back(dice_.pick(all));
  if (restores_) faults_.resize(2 * faults_.size(), {"restore etcd under", &Chaos::restore_etcd});
  world.etcd.let_members_fail();
  world.network.taps.push_back(this);
  world.oracle.on_fate = std::bind_front(&Chaos::decided, this);
  world.etcd.on_step = std::bind_front(&Chaos::step_taken, this);
  if (dice_.chance(0.15)) world.reports.on_committed = std::bind_front(&Chaos::switch_off, this);
}

void Chaos::ambush(uint32_t most) {
  if (restores_) world_.restores.take_snapshot();
  const google::protobuf::OneofDescriptor& kinds =
      *wire::Header::descriptor()->FindOneofByName("kind");
  for (uint32_t count = dice_.between(0, most); count > 0; --count) {
    const int any = kinds.field(dice_.between(0, kinds.field_count() - 1))->number();
    const Kind kind =
        dice_.one_of({static_cast<Kind>(any), static_cast<Kind>(any), Kind::kLeave,
                      dice_.one_of({Kind::kHeartbeat, Kind::kHandover, Kind::kApplied})});
    const bool frequent = kind == Kind::kHeartbeat || kind == Kind::kFrames;
    ambushes_.push_back({kind, dice_.chance(0.5), frequent ? dice_.between(0, 40) : 0});
  }
  if (most == 0) return;
  using Fate = Move::Fate;
  for (const Fate fate : {Fate::kAborted, Fate::kUnlisted, Fate::kListed, Fate::kLeftOut}) {
    if (dice_.chance(fate == Fate::kListed ? 0.1 : 0.3)) ambushed_fates_.insert(fate);
  }
  aftershocks_ = dice_.one_of({0, 0, 1, 2});
}

void Chaos::stop() {
  ambushes_.clear();
  aftershocks_ = 0;
  besieges_ = false;
  world_.oracle.on_fate = [](const Move&, Move::Fate) {};
  world_.reports.on_committed = [](const Move&) {};
  CHECK(world_.await([&] { return faults_under_way_ == 0; }, kForever, 20ms));
  world_.etcd.on_step = [](const std::string&) {};
  world_.network.taps.remove(this);
}

void Chaos::spring(const Crossing& crossing, bool delivered) {
  watch_commit(crossing);
  std::erase_if(ambushes_, [&](Ambush& ambush) {
    if (ambush.kind != crossing.header.kind_case() || ambush.on_delivery != delivered ||
        ambush.passes_left-- > 0) {
      return false;
    }
    volley(world_.oracle.move(crossing.migration));
    return true;
  });
}

void Chaos::decided(const Move& move, Move::Fate fate) {
  if (restores_ && dice_.chance(0.3)) world_.restores.take_snapshot();
  ++decisions_[move.id];
  stepped_.wake_all();
  if (ambushed_fates_.extract(fate).empty()) return;
  if (fate == Move::Fate::kLeftOut) world_.chronicle.reach("a fault was aimed at a take-back");
  volley(move);
}

void Chaos::volley(const Move& move) {
  constexpr int kUsualMost = 3;
  int count = 0;
  do strike(move);
  while (dice_.chance(++count < kUsualMost ? volley_chance_ : 0.3));
}

void Chaos::watch_commit(const Crossing& crossing) {
  if (!is_step_of_commit(crossing)) return;
  const Move& move = world_.oracle.move(crossing.migration);
  step_taken(move.source->name());
  // With several rounds, it may be any of them.
  if (!besieges_ || !crossing.header.has_leave() ||
      (move.options.commit_each() && dice_.chance(0.5)) || !besieged_.insert(move.id).second)
    return;
  ++faults_under_way_;
  struck_ = true;
  world_.scheduler.spawn([this, &move] {
    besiege(move);
    --faults_under_way_;
  });
}

void Chaos::step_taken(const std::string& host) {
  ++steps_[host];
  stepped_.wake_all();
}

// A sound commit has some twenty steps, and the first fault may fall on any. The others follow a
// few steps on, or while the hosts wait, or just after the decision that the wait leads to. Few
// would meet a take-back or a late word by chance, so some sieges open by bringing those about.
void Chaos::besiege(const Move& move) {
  static constexpr NamedFault kFaults[] = {
      {"kill a moving guest on", &Chaos::kill_member},
      {"kill a moving guest on", &Chaos::kill_member},
      {"kill a moving guest on", &Chaos::kill_member},
      {"hold still", &Chaos::stand_still},
      {"hold still", &Chaos::stand_still},
      {"crash", &Chaos::crash_host},
      {"crash", &Chaos::crash_host},
      {"kill the agent of", &Chaos::kill_agent},
      {"stop etcd for all, and so for", &Chaos::stop_etcd},
      {"cut etcd from", &Chaos::cut_etcd},
      {"make etcd time out for", &Chaos::slow_etcd},
      {"cut the link of", &Chaos::cut_link},
      {"flap the path of", &Chaos::flap},
      {"cancel the migration of", &Chaos::cancel_move},
  };
  const auto steps = [&] { return steps_[move.source->name()] + steps_[move.destination->name()]; };
  const auto let_pass = [&](uint32_t most_steps, Duration patience) {
    const uint64_t cue = steps() + dice_.between(0, most_steps);
    stepped_.wait_until([&] { return steps() >= cue; }, patience);
  };
  const auto await_decision = [&] {
    const uint64_t seen = decisions_[move.id];
    stepped_.wait_until([&] { return decisions_[move.id] > seen; }, 5s);
  };
  const auto unleash = [&](NamedFault fault, Machine* victim) {
    ++faults_under_way_;
    world_.scheduler.spawn([=, this, &move] {
      inflict(move, fault, *victim);
      --faults_under_way_;
    });
  };

  if (dice_.chance(0.15)) {
    let_pass(8, 1s);
    unleash({"maroon", &Chaos::maroon_source}, move.source);
    if (dice_.chance(0.5)) return;
  } else if (dice_.chance(0.5)) {
    let_pass(20, 1s);
  } else {
    for (uint32_t decisions = dice_.one_of({1, 1, 2}); decisions > 0; --decisions) await_decision();
    unleash(dice_.one_of<NamedFault>({{"hold still", &Chaos::stand_still},
                                      {"cut etcd from", &Chaos::cut_etcd},
                                      {"kill a moving guest on", &Chaos::kill_member}}),
            move.destination);
    await_decision();
    let_pass(10, 1s);
  }
  for (uint32_t count = dice_.between(1, 5); count > 0; --count) {
    const NamedFault& fault = restores_ && dice_.chance(0.4) ? faults_.back() : dice_.pick(kFaults);
    unleash(fault, dice_.one_of({move.source, move.destination}));
    if (dice_.chance(0.3)) {
      await_decision();
      let_pass(12, 1s);
    } else {
      const uint32_t most_steps = dice_.one_of({3, 12, 40});
      let_pass(most_steps, dice_.one_of({dice_.scale(1ms, 2s), dice_.scale(1s, 12s)}));
    }
  }
}

void Chaos::inflict(const Move& move, const NamedFault& fault, Machine& victim) {
  world_.chronicle.trace("FAULT: {} {}", fault.first, victim.name());
  if (++faults_in_force_ == 3) world_.chronicle.reach("three faults overlapped");
  (this->*fault.second)(move, victim);
  --faults_in_force_;
  world_.chronicle.trace("fault over: {} {}", fault.first, victim.name());
}

// As `caravan drain h1 && reboot` would. No guest that moved has an excuse in this.
void Chaos::switch_off(const Move& move) {
  ++faults_under_way_;
  struck_ = true;
  world_.scheduler.spawn([this, &move] {
    world_.chronicle.reach("a source was switched off as soon as its drain had committed");
    crash_host(move, *move.source);
    --faults_under_way_;
  });
}

void Chaos::strike(const Move& move) {
  ++faults_under_way_;
  struck_ = true;
  world_.scheduler.spawn([this, &move] {
    const Duration etcd = world_.etcd.latency;
    world_.scheduler.sleep(dice_.one_of({Duration(), dice_.scale(10us, 20ms),
                                         dice_.scale(etcd / 4, 4 * etcd), dice_.scale(20ms, 4s)}));
    const NamedFault& fault = dice_.pick(faults_);
    inflict(move, fault, *dice_.one_of({move.source, move.destination}));
    if (aftershocks_ > 0 && !move.ending) {
      world_.chronicle.reach("a fault followed on the heels of another");
      --aftershocks_;
      strike(move);
    }
    --faults_under_way_;
  });
}

// Too short to be noticed, about as long as the protocol's own limits, or past every deadline.
Duration Chaos::any_length() {
  return dice_.one_of(
      {dice_.scale(1ms, 1s), dice_.scale(1s, 5s), dice_.scale(1s, 5s), dice_.scale(5s, 15s)});
}

void Chaos::last() {
  world_.deadlines.patrol();
  world_.scheduler.sleep(any_length());
}

void Chaos::impose(const std::vector<int*>& counts) {
  for (int* const count : counts) ++*count;
  last();
  for (int* const count : counts) --*count;
  world_.deadlines.patrol();
}

void Chaos::freeze(const std::vector<Process*>& processes, Duration length) {
  for (Process* const process : processes) ++process->freezes;
  world_.deadlines.patrol();
  world_.scheduler.sleep(length);
  for (Process* const process : processes) world_.scheduler.thaw(*process);
  world_.deadlines.patrol();
}

void Chaos::crash_host(const Move&, Machine& victim) {
  if (dice_.chance(0.5)) victim.kill_agent();
  victim.crash();
  last();
  victim.restart();
}

void Chaos::kill_agent(const Move&, Machine& victim) {
  victim.kill_agent();
  last();
  victim.restart();
}

// One end is left with a part of the group, and the other cannot say at once what it has.
void Chaos::kill_agents_and_guest(const Move& move, Machine& victim) {
  Machine& other = move.other_end(victim);
  victim.kill_agent();
  other.kill_agent();
  kill_guest(move, victim);
  victim.restart();
  last();
  other.restart();
}

void Chaos::kill_agent_in_checkpoint(const Move& move, Machine&) {
  Machine& source = *move.source;
  doom(source, [&source] {
    return !source.copies([](const Copy& copy) { return copy.applying_checkpoint(); }).empty();
  });
}

void Chaos::kill_agent_in_any_table(const Move&, Machine& victim) {
  doom(victim, [] { return true; });
}

void Chaos::doom(Machine& victim, std::function<bool()> counts) {
  dooms_[victim.name()] = [this, counts = std::move(counts)] {
    return counts() && dice_.chance(0.2);
  };
  const bool died = world_.await([&] { return victim.agent().process().dead; }, 1s, 10ms);
  dooms_.erase(victim.name());
  if (died) last();
  victim.restart();
}

void Chaos::table_changed() {
  for (Machine& machine : world_.machines) {
    if (&machine.agent().process() != &world_.scheduler.process()) continue;
    const auto doom = dooms_.find(machine.name());
    if (doom == dooms_.end() || !doom->second()) return;
    world_.chronicle.trace("the agent of {} dies in a page table", machine.name());
    machine.kill_agent();
    world_.scheduler.sleep(kForever);
  }
}

void Chaos::kill_guest(const Move&, Machine& victim) {
  const std::vector<Copy*> copies = live_copies(victim);
  if (copies.empty()) return;
  Copy& copy = *dice_.pick(copies);
  world_.kill_slowly(copy, dice_.scale(1us, 200ms));
}

void Chaos::kill_member(const Move& move, Machine& victim) {
  const std::string& name = dice_.pick(move.members).life->spec.name;
  const std::vector<Copy*> copies =
      victim.copies([&](const Copy& copy) { return copy.alive() && copy.name() == name; });
  if (!copies.empty()) world_.kill_slowly(*copies.back(), dice_.scale(1us, 2s));
}

// For longer than any one of the timers, or than all.
void Chaos::stand_still(const Move&, Machine& victim) {
  const std::vector agent = {&victim.agent().process()};
  freeze(dice_.chance(0.5) ? agent : processes_of(victim),
         dice_.one_of({any_length(), dice_.scale(kStuckLimit, 15s), dice_.scale(35s, 45s)}));
}

void Chaos::freeze_host(const Move&, Machine& victim) {
  freeze(processes_of(victim), any_length());
}

void Chaos::freeze_agent(const Move&, Machine& victim) {
  freeze({&victim.agent().process()}, any_length());
}

void Chaos::freeze_guest(const Move&, Machine& victim) {
  if (const auto copies = live_copies(victim); !copies.empty()) {
    Process* const process = &dice_.pick(copies)->process();
    freeze({process}, any_length());
  }
}

void Chaos::cut_link(const Move& move, Machine&) {
  const std::string& source = move.source->name();
  const std::string& destination = move.destination->name();
  impose({&world_.network.wire(source, destination).cuts,
          &world_.network.wire(destination, source).cuts});
}

void Chaos::cut_one_way(const Move& move, Machine& victim) {
  impose({&world_.network.wire(victim.name(), move.other_end(victim).name()).cuts});
}

void Chaos::cut_one_stream(const Move& move, Machine&) {
  Circuit& circuit = *world_.network.circuit_of(move.id);
  impose({&circuit.cuts_of_stream(dice_.between(0, circuit.streams() - 1))});
}

void Chaos::reset_links(const Move& move, Machine&) {
  for (uint32_t count = dice_.one_of({1, 2, 8}); count > 0; --count) {
    world_.network.circuit_of(move.id)->reset();
    world_.scheduler.sleep(dice_.scale(1ms, 500ms));
  }
}

// It begins with a reset, so that there are dials to meddle with.
void Chaos::flap(const Move& move, Machine&) {
  int& flaps = world_.network.wire(move.source->name(), move.destination->name()).flaps;
  ++flaps;
  world_.network.circuit_of(move.id)->reset();
  last();
  --flaps;
  world_.scheduler.sleep(kLongestMishap);
}

// The destination has time to end the migration alone. Then the path comes back, badly, before
// etcd.
void Chaos::maroon_source(const Move& move, Machine& source) {
  Wire& there = world_.network.wire(source.name(), move.destination->name());
  Wire& back = world_.network.wire(move.destination->name(), source.name());
  int& etcd_cuts = world_.etcd.trouble(source.name()).cuts;
  ++etcd_cuts;
  ++there.flaps;
  impose({&there.cuts, &back.cuts});
  last();
  --there.flaps;
  --etcd_cuts;
  world_.scheduler.sleep(kLongestMishap);
}

void Chaos::trickle(const Move& move, Machine& victim) {
  Wire& wire = world_.network.wire(victim.name(), move.other_end(victim).name());
  const double factor = dice_.scale(100e3, 1e6) / wire.bits_per_s;
  if (factor > 0.5) return;
  world_.network.set_rate(wire, wire.bits_per_s * factor);
  last();
  world_.network.set_rate(wire, wire.bits_per_s / factor);
}

void Chaos::isolate(const Move&, Machine& victim) {
  std::vector counts = {&world_.etcd.trouble(victim.name()).cuts};
  for (const Machine& other : world_.machines) {
    counts.push_back(&world_.network.wire(victim.name(), other.name()).cuts);
    counts.push_back(&world_.network.wire(other.name(), victim.name()).cuts);
  }
  impose(counts);
}

void Chaos::cut_etcd(const Move&, Machine& victim) {
  impose({&world_.etcd.trouble(victim.name()).cuts});
}

void Chaos::stop_etcd(const Move&, Machine&) {
  std::vector<int*> counts;
  for (const Machine& each : world_.machines)
    counts.push_back(&world_.etcd.trouble(each.name()).cuts);
  impose(counts);
}

void Chaos::slow_etcd(const Move&, Machine& victim) {
  impose({&world_.etcd.trouble(victim.name()).timeouts});
}

void Chaos::stale_etcd(const Move&, Machine& victim) {
  impose({&world_.etcd.trouble(victim.name()).stale_reads});
}

void Chaos::restore_etcd(const Move&, Machine&) { world_.restores.restore_any(); }

void Chaos::cancel_move(const Move& move, Machine&) {
  cancel(world_.oracle.move(move.id)).IgnoreError();
}

// A resident that writes then finds no frame.
void Chaos::squeeze(const Move&, Machine& victim) { fill(victim, 0); }

}  // namespace caravan::sim
