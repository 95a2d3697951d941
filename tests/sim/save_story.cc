#include "sim/save_story.h"

#include <algorithm>

#include "agent/saves/saving.h"
#include "sim/client.h"
#include "sim/commands.h"
#include "sim/ending.h"

namespace caravan::sim {
namespace {

using api::Migration;
using Condition = SaveNote::Condition;

class SaveStory {
 public:
  explicit SaveStory(World& world) : world_(world) {}

  void play() {
    world_.etcd.latency = dice_.scale(200us, 30ms);
    world_.scheduler.set_hiccup_chance(dice_.one_of({0.0, 0.002, 0.02}));
    host_.save_disk.on_step = [this] { return step(), disk_error(); };
    host_.on_unlock = [this] {
      if (std::string_view(world_.scheduler.thread_name()).starts_with("save")) step();
    };
    for (uint32_t rounds = dice_.between(1, 4); rounds > 0; --rounds) {
      if (running().empty() || dice_.chance(0.3)) add_family();
      under_faults([this] { save_some(); });
      if (dice_.chance(0.3)) under_faults([this] { save_some(); });
      if (dice_.chance(0.2)) delete_one();
      if (dice_.chance(0.4)) old_disks_.push_back(host_.save_disk.image());
      under_faults([this] { bring_back(); });
      see_to_the_saved();
      if (dice_.chance(0.3)) move_one();
      if (!old_disks_.empty() && dice_.chance(0.4)) boot_from_an_old_disk();
    }
    over_ = true;
    CHECK(world_.await([&] { return clients_ == 0; }, kForever, 20ms));
    check_ending(world_);
    if (!world_.await([&] { return host_.save_disk.image().empty(); }, 10s, 100ms))
      world_.chronicle.violation("a save outlives its VMs");
  }

 private:
  Life& life(const std::string& vm) { return world_.oracle.lives().at(vm); }
  std::shared_ptr<Vm> find(const std::string& vm) { return host_.agent().hypervisor().find(vm); }

  Names running() {
    Names names;
    for (const auto& [name, vm] : host_.agent().hypervisor().vms()) {
      if (vm->is_idle_resident() && vm->alive()) names.push_back(name);
    }
    return names;
  }

  void add_family() {
    WorkloadSpec spec{.seed = dice_.bits(),
                      .set = fmt::format("set{}", ++sets_),
                      .private_fraction = dice_.real(0, 0.5),
                      .merged_fraction = dice_.one_of({0.0, 0.2}),
                      .writes_per_s = dice_.chance(0.1) ? 0 : dice_.scale(5, 300),
                      .reads_per_s = 0,
                      .cow_fraction = dice_.scale(0.01, 1)};
    create_template(host_, image_).IgnoreError();
    Names names = create_set(host_, image_, spec, dice_.between(1, 3)).value_or(Names());
    spec.set += "-clone";
    if (!names.empty() && dice_.chance(0.5)) {
      for (const std::string& clone : clone_set(host_, names[0], spec, 1).value_or(Names()))
        names.push_back(clone);
    }
    if (dice_.chance(0.3)) drop_template(host_, image_.name).IgnoreError();
    for (const std::string& name : names) {
      life(name).may_be_saved = true;
      if (dice_.chance(0.1)) pause(host_, name, true).IgnoreError();
      if (dice_.chance(0.7)) add_client(name);
    }
  }

  void add_client(const std::string& vm) {
    ++clients_;
    world_.scheduler.spawn([this, vm] {
      const Duration pace = dice_.scale(10ms, 1s);
      for (Client client(world_, vm); !over_; world_.scheduler.sleep(dice_.scale(pace / 4, pace)))
        client.pipeline(dice_.between(0, kClientPages - 1), dice_.chance(0.6) ? "w" : "r", 300ms);
      --clients_;
    });
  }

  // What an operator does.

  void save_some() {
    if (!host_.agent().serving()) return;
    Names vms = running();
    if (dice_.chance(0.15)) return shut_down(vms);
    if (dice_.chance(0.3)) return drain(vms);
    std::erase_if(vms, [&](const auto&) { return dice_.chance(0.15); });
    const bool dry_run = dice_.chance(0.05);
    int reports_left = dice_.chance(0.1) ? static_cast<int>(dice_.between(0, 3)) : INT_MAX;
    const Migration status = save(host_, vms, dry_run, [&](const Migration&) {
      return reports_left-- > 0 ? ok() : absl::CancelledError("cancelled");
    });
    if (status.state() == Migration::COMMITTED) note_saved(vms);
    if (status.state() != Migration::ABORTED) return;
    world_.chronicle.reach("a save was aborted");
    for (const std::string& vm : vms) {
      if (const auto left = find(vm); left && left->is<copy_state::Saved>() && !struck_)
        world_.chronicle.violation("P9: {} is said not to be saved, and does not run", vm);
    }
  }

  void drain(const Names& vms) {
    api::DrainOrder order;
    order.set_to_disk(true);
    order.set_split(dice_.chance(0.3));
    if (dice_.chance(0.3)) order.set_destination(neighbour_.name());
    if (dice_.chance(0.4)) order.set_deadline_ms(dice_.scale(10ms, 10s) / 1ms);
    if (!vms.empty() && dice_.chance(0.3)) order.add_held(dice_.pick(vms));
    order.mutable_options()->set_bandwidth_bits_per_s(dice_.scale(2e6, 50e6));
    Agent& agent = host_.agent();
    Result<api::Drain> status = order_drain(host_, order, dice_.between(20, 200));
    if (!status.ok()) return;
    const auto is_over = [&] {
      return agent.process().dead ||
             (status = agent.drains().status(status->id()))->last_leg_started();
    };
    if (!world_.await(is_over, 10min, 10ms))
      world_.chronicle.violation("P10: a drain does not end");
    for (const std::string& vm : vms) {
      const auto fate = status->fates().find(vm);
      const api::Drain::Fate its = fate != status->fates().end() ? fate->second : api::Drain::LOST;
      if (its == api::Drain::SAVED) note_saved({vm});
      if (its != api::Drain::SAVED && its != api::Drain::MOVED && !struck_)
        world_.chronicle.violation("a drain to disk leaves {} out", vm);
    }
    if (!status->legs().empty() && !saved_at_.empty())
      world_.chronicle.reach("a drain moved and saved");
  }

  void shut_down(const Names& vms) {
    if (!host_.call([](Agent& agent) { return save_all_that_can_be(agent.saves()), ok(); }).ok())
      return;
    world_.chronicle.reach("a host was shut down");
    Names saved = vms;
    std::erase_if(saved, [&](const std::string& vm) { return !find(vm) || !find(vm)->saved; });
    if (saved.size() < vms.size() && !struck_)
      world_.chronicle.violation("an orderly shutdown leaves a VM out");
    note_saved(saved);
  }

  void note_saved(const Names& vms) {
    for (const std::string& vm : vms) saved_at_[vm] = world_.scheduler.now();
  }

  void bring_back() {
    if (dice_.chance(0.6)) return reboot();
    if (dice_.chance(0.3)) return host_.kill_agent(), restart();
    if (!saved_at_.empty()) resume(host_, saved_at_.begin()->first, /*force=*/false).IgnoreError();
  }

  void delete_one() {
    if (saved_at_.empty()) return;
    const std::string vm = saved_at_.begin()->first;
    dice_.chance(0.5) ? remove(host_, vm).IgnoreError() : remove_by_force(world_, vm);
  }

  void move_one() {
    const Names vms = running();
    if (vms.empty()) return;
    const Result<Move*> move = migrate(host_, neighbour_, {dice_.pick(vms)}, {});
    if (move.ok()) CHECK(world_.await([&] { return (*move)->ending.has_value(); }, 5min, 10ms));
  }

  void boot_from_an_old_disk() {
    world_.chronicle.reach("a host came back with an old disk");
    host_.crash();
    host_.save_disk.put_back(dice_.pick(old_disks_));
    restart();
    see_to_the_saved();
  }

  // Every VM that was said to be saved must have run since, or must do so now. Only a fault may
  // have cost it an operator's word. The saves that are out of date go.
  void see_to_the_saved() {
    const auto all_read = [&] {
      api::Host said;
      Saves& saves = host_.agent().saves();
      saves.describe(said);
      return said.save_warnings().empty() && !saves.is_resuming(0s);
    };
    world_.await(
        [&] {
          return host_.call([&](Agent&) { return all_read() ? ok() : absl::UnavailableError(""); })
              .ok();
        },
        1min, 100ms);
    for (const auto& [vm, at] : std::exchange(saved_at_, {})) {
      const auto is_back = [&] {
        const Copy& last = *life(vm).copies.back();
        return life(vm).free_since(at) || (last.metadata().standing == Standing::kResident &&
                                           last.metadata().paused && last.ran_at > at);
      };
      if (!life(vm).promised || is_back()) continue;
      const bool spent = find(vm) && find(vm)->saved && resume(host_, vm, false) != ok();
      if (spent && !struck_) world_.chronicle.violation("P13: {} does not resume", vm);
      if (spent) world_.chronicle.reach("a save had to be forced");
      if (spent) force(vm);
      if (!world_.await(is_back, 5s, 10ms))
        world_.chronicle.violation("P13: {} was saved, and is lost", vm);
    }
    world_.scheduler.sleep(1s);  // A file that was found late may still be being read.
    const auto saved = [&] {
      return host_.agent().hypervisor().select([](const Vm& vm) { return vm.saved.has_value(); });
    };
    for (int tries = 0; tries < 100 && !saved().empty(); ++tries, world_.scheduler.sleep(200ms)) {
      const std::string name = saved().front()->name();
      resume(host_, name, /*force=*/false).IgnoreError();
      if (!find(name) || !find(name)->saved) continue;
      // An operator's deletion goes to the owner. Elsewhere the copy awaits its quarantine.
      const auto& record = life(name).record;
      if (find(name)->idle() && record && record->host() != host_.name()) continue;
      (find(name)->idle() ? remove(host_, name) : discard(host_, name)).IgnoreError();
    }
  }

  // A save resumes as a whole, and the others in it may have run since.
  void force(const std::string& vm) {
    for (auto& [name, each] : world_.oracle.lives()) each.epoch_may_lead = true;
    for (const auto& other : host_.agent().hypervisor().select(&Vm::is<copy_state::Saved>)) {
      if (other->name() != vm && other->saved && other->saved->condition != Condition::kSound &&
          life(other->name()).last_free_at > life(other->name()).saved_at)
        remove(host_, other->name()).IgnoreError();
    }
    old_disks_.clear();  // The registry may never hear of this resume, as P13 allows.
    for (int tries = 0; tries < 10 && !resume(host_, vm, /*force=*/true).ok(); ++tries)
      world_.scheduler.sleep(1s);
  }

  void reboot() {
    host_.crash();
    restart();
  }
  void restart() {
    host_.restart();
    world_.await([&] { return host_.healthy() || host_.agent().process().dead; }, 2min, 10ms);
  }

  // Faults. Each strikes at a step: a side of an operation of the disk, or a release of the lock.

  void under_faults(const std::function<void()>& act) {
    for (uint32_t faults = dice_.one_of({0, 1, 1, 2, 3}); faults > 0; --faults)
      cues_.insert(steps_ + static_cast<uint64_t>(dice_.scale(1.0, 400.0)));
    act();
    cues_.clear();
    CHECK(world_.await([&] { return faults_ == 0; }, kForever, 20ms));
    disk_errors_ = 0;
    while (!host_.healthy()) restart();
    world_.scheduler.sleep(dice_.scale(1ms, 3s));
  }

  void step() {
    if (cues_.erase(++steps_) == 0) return;
    struck_ = true;
    ++faults_;
    world_.scheduler.spawn([this] {
      strike();
      --faults_;
    });
    world_.scheduler.sleep(dice_.scale(1us, 5ms));
  }

  Status disk_error() {
    while (disk_hangs_ > 0) world_.scheduler.sleep(50ms);
    if (disk_errors_ == 0) return ok();
    --disk_errors_;
    return error(Code::kInternal, "an I/O error");
  }

  void strike() {
    const uint32_t fault = dice_.between(0, 8);
    world_.chronicle.trace("FAULT {}", fault);
    const Duration length = dice_.one_of({dice_.scale(1ms, 1s), dice_.scale(1s, 12s)});
    const auto impose = [&](int& count, Duration time) {
      ++count;
      world_.scheduler.sleep(time);
      --count;
    };
    Process& agent = host_.agent().process();
    if (fault == 0) {
      host_.crash();
    } else if (fault <= 2) {  // Guests that run on without their agent take writes.
      host_.kill_agent();
      world_.scheduler.sleep(length);
      if (fault == 2) host_.crash();
    } else if (fault == 3) {
      ++agent.freezes;
      world_.scheduler.sleep(length);
      world_.scheduler.thaw(agent);
    } else if (fault == 4) {
      for (auto& [name, each] : world_.oracle.lives()) each.epoch_may_lead = true;
      disk_errors_ += dice_.one_of({1, 1, 4, 50});
    } else if (fault == 5) {
      impose(disk_hangs_, dice_.chance(0.1) ? 70s : length);
    } else if (fault == 6) {
      auto& trouble = world_.etcd.trouble(host_.name());
      impose(*dice_.one_of({&trouble.cuts, &trouble.timeouts, &trouble.stale_reads}), length);
    } else if (const auto copies = host_.copies(&Copy::alive); !copies.empty()) {
      Copy& copy = *dice_.pick(copies);
      // A paused guest leaves no other trace of having resumed.
      if (fault == 7 && copy.is(Standing::kResident) && copy.metadata().paused)
        saved_at_.erase(copy.name());
      if (fault == 7) return world_.kill_slowly(copy, dice_.scale(1us, 200ms));
      ++copy.process().freezes;
      world_.scheduler.sleep(length);
      world_.scheduler.thaw(copy.process());
    }
  }

  World& world_;
  Dice& dice_ = world_.dice;
  Machine& host_ = world_.add_machine(2000);
  Machine& neighbour_ = world_.add_machine(2000);
  const Image image_{"base", dice_.between(20, 64), dice_.bits(), dice_.one_of({0.0, 0.3})};
  uint32_t sets_ = 0;
  int clients_ = 0;
  bool over_ = false;
  std::map<std::string, Time> saved_at_;  // When an operator was told so.
  std::vector<SaveDisk::Image> old_disks_;

  uint64_t steps_ = 0;
  std::set<uint64_t> cues_;
  int faults_ = 0;
  bool struck_ = false;
  int disk_errors_ = 0;
  int disk_hangs_ = 0;
};

}  // namespace

void play_save_story(World& world) { SaveStory(world).play(); }

}  // namespace caravan::sim
