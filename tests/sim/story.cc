#include "sim/story.h"

#include <algorithm>

#include "sim/chaos.h"
#include "sim/client.h"
#include "sim/commands.h"
#include "sim/ending.h"
#include "sim/liar.h"

namespace caravan::sim {
namespace {

class Story {
 public:
  explicit Story(World& world) : world_(world) {}

  void play() {
    build_cluster();
    if (crowded_) add_crowd(world_.machines.front());
    for (uint32_t sets = dice_.between(1, 3); sets > 0; --sets) add_set(world_.machines.front());
    for (uint32_t sets = dice_.between(0, 2); sets > 0; --sets) add_set(any_machine());
    if (dice_.chance(0.4)) create_template(any_machine(), dice_.pick(images_)).IgnoreError();

    if (dice_.chance(0.5)) keep_doing([this] { meddle(); });
    if (dice_.chance(0.15)) keep_doing([this] { lie(); });
    const uint32_t most_faults = dice_.one_of({0, 1, 2, 4});
    for (uint32_t moves = dice_.between(1, 5); moves > 0; --moves) {
      chaos_.ambush(most_faults);
      start_move();
      if (dice_.chance(0.6)) await_moves();
      world_.scheduler.sleep(dice_.scale(100us, 500ms));
    }
    await_moves();
    chaos_.stop();

    over_ = true;
    CHECK(world_.await([&] { return actors_ == 0; }, kForever, 20ms));
    liar_.clean_up();
    check_ending(world_);
    if (!chaos_.struck() && world_.chronicle.paths().contains("a lost link ended a migration")) {
      world_.chronicle.violation("a link was given up with no fault");
    }
  }

 private:
  Machine& any_machine() { return dice_.pick(world_.machines); }

  void build_cluster() {
    for (uint32_t count = dice_.between(1, 2); count > 0; --count) {
      images_.push_back({fmt::format("image-{}", count), dice_.between(20, 64), dice_.bits(),
                         dice_.one_of({0.0, 0.2, 0.8})});
    }
    // Large enough for every walk to yield, and mostly zeros so that it costs little.
    if (!crowded_ && dice_.chance(0.005))
      images_.front() = {"vast", kSliceEntries + 100, dice_.bits(), 0.995};

    world_.scheduler.set_hiccup_chance(dice_.one_of({0.0, 0.002, 0.02}));
    world_.etcd.latency = dice_.scale(200us, 30ms);
    world_.network.bulk_streams = dice_.between(1, 4);
    for (uint32_t count = dice_.between(2, 4); count > 0; --count) {
      const uint32_t capacity =
          dice_.one_of({dice_.between(40, 160), dice_.between(160, 320), 600U}) +
          (crowded_ ? 500 : 0);
      world_.add_machine(world_.machines.empty() ? capacity + 100 : capacity,
                         dice_.real(0.97, 1.03));
    }
    for (const Machine& from : world_.machines) {
      for (const Machine& to : world_.machines) {
        world_.network.wire(from.name(), to.name()) = {.bits_per_s = dice_.scale(3e6, 300e6),
                                                       .latency = dice_.scale(50us, 25ms),
                                                       .jitter = dice_.scale(10us, 40ms)};
      }
    }
  }

  WorkloadSpec make_up_workload(uint32_t pages) {
    const double small = std::min(1.0, 64.0 / pages);
    return {.seed = dice_.bits(),
            .set = fmt::format("set{}", ++sets_),
            .private_fraction = small * dice_.real(0, 0.4),
            .private_overlap = dice_.real(0, 1),
            .merged_fraction = small * dice_.one_of({0.0, 0.0, 0.2}),
            .writes_per_s = dice_.chance(0.1) ? 0 : dice_.scale(5, 500),
            .reads_per_s = dice_.chance(0.1) ? 0 : dice_.scale(5, 300),
            .write_bytes = dice_.one_of<uint64_t>({8, 100}),
            .cow_fraction = dice_.scale(0.01, 1),
            .split_limit = small * dice_.real(0, 1),
            .zipf = dice_.one_of({0.0, 0.99}),
            .lockstep_reads = dice_.chance(0.4)};
  }

  void add_set(Machine& machine) {
    const Names parents = idle_vms(machine);
    const uint32_t count = dice_.between(1, 3);
    Result<Names> names;
    if (!parents.empty() && dice_.chance(0.3)) {
      const Life& parent = world_.oracle.lives().at(dice_.pick(parents));
      names = clone_set(machine, parent.spec.name, make_up_workload(parent.origin->pages), count);
      if (names.ok()) world_.chronicle.reach("a running guest was cloned");
    } else {
      const Image& image = dice_.pick(images_);
      create_template(machine, image).IgnoreError();
      names = create_set(machine, image, make_up_workload(image.pages), count);
      if (dice_.chance(0.4)) drop_template(machine, image.name).IgnoreError();
    }
    for (const std::string& name : names.value_or(Names())) {
      for (uint32_t client = dice_.between(0, 2); client > 0; --client)
        add_client(name, client - 1);
    }
  }

  // They are quiet, so that they cost little more than a few busy guests.
  void add_crowd(Machine& machine) {
    const Image& image = images_.front();
    WorkloadSpec spec = make_up_workload(image.pages);
    spec.private_fraction /= 4;
    spec.split_limit /= 8;
    spec.writes_per_s /= kCrowd;
    spec.reads_per_s = 3;
    create_template(machine, image).IgnoreError();
    for (const std::string& name : create_set(machine, image, spec, kCrowd).value_or(Names())) {
      if (dice_.chance(0.1)) add_client(name, 0);
    }
  }

  // One of a VM's two clients has the even pages, and the other the odd ones.
  void add_client(const std::string& vm, uint32_t parity) {
    const Life& life = world_.oracle.lives().at(vm);
    const Duration pace = dice_.scale(2ms, 100ms);
    keep_doing([=, this, &life, client = Client(world_, vm)]() mutable {
      const uint32_t page = 2 * dice_.between(0, kClientPages / 2 - 1) + parity;
      const Duration patience = dice_.scale(20ms, 3s);
      std::string requests(dice_.chance(0.3) ? dice_.between(2, 8) : 1, 'r');
      for (char& request : requests) request = dice_.chance(0.6) ? 'w' : 'r';
      client.pipeline(page, requests, patience, dice_.chance(0.5) ? dice_.scale(50us, pace) : 0s);
      // Requests at rest cost time and show little.
      const bool moving = life.move != nullptr && !life.move->ending;
      world_.scheduler.sleep(dice_.scale(100us, moving ? pace : 10 * pace) + pace / 2);
    });
  }

  void keep_doing(std::function<void()> act) {
    ++actors_;
    world_.scheduler.spawn([this, act = std::move(act)] {
      while (!over_) act();
      --actors_;
    });
  }

  // It is busiest while there is a migration to spoil.
  void lie() {
    const auto moving = [](const Move& move) { return !move.ending; };
    const bool busy = std::ranges::any_of(world_.oracle.moves(), moving) && ++lies_ < 300;
    world_.scheduler.sleep(busy ? dice_.scale(100us, 30ms) : dice_.scale(20ms, 500ms));
    liar_.lie();
  }

  // What else an operator does while migrations run.
  void meddle() {
    constexpr uint32_t kMostSets = 7;
    world_.scheduler.sleep(dice_.scale(10ms, 1s));
    Machine& machine = any_machine();
    const Names vms = idle_vms(machine);
    const uint32_t whim = dice_.between(0, 9);
    if (whim < 2 && sets_ < kMostSets) {
      add_set(machine);
    } else if (whim == 2 && !vms.empty()) {
      remove(machine, dice_.pick(vms)).IgnoreError();
    } else if (whim == 3 && !vms.empty()) {
      const bool paused = dice_.chance(0.5);
      pause(machine, dice_.pick(vms), paused).IgnoreError();
    } else if (whim == 4) {
      drop_template(machine, dice_.pick(images_).name).IgnoreError();
    } else if (whim == 8 && dice_.chance(0.3) && !world_.oracle.moves().empty()) {
      remove_by_force(world_, dice_.pick(world_.oracle.moves().back().members).life->spec.name);
    } else if (whim == 9 && dice_.chance(0.2)) {
      fill(machine, 0);
    }
  }

  static Names idle_vms(Machine& machine) {
    Names names;
    if (!machine.agent().serving()) return names;
    for (const auto& [name, vm] : machine.agent().hypervisor().vms()) {
      if (vm->idle() && vm->alive()) names.push_back(name);
    }
    return names;
  }

  api::MigrationOptions make_up_options() {
    const google::protobuf::EnumDescriptor& modes = *api::MigrationOptions::Mode_descriptor();
    api::MigrationOptions options;
    const int mode = modes.value(dice_.between(0, modes.value_count() - 1))->number();
    options.set_mode(static_cast<policy::Mode>(mode));
    options.set_commit_each(dice_.chance(0.25));
    if (dice_.chance(0.6)) options.set_bandwidth_bits_per_s(dice_.scale(2e6, 50e6));
    if (dice_.chance(0.5)) options.set_max_stall_us(dice_.scale(1ms, 300ms) / 1us);
    if (dice_.chance(0.12)) options.set_timeout_ms(dice_.scale(5ms, 8s) / 1ms);
    if (dice_.chance(0.5))
      options.set_resume_within_ms(dice_.one_of({Duration(), dice_.scale(100ms, 8s)}) / 1ms);
    options.set_no_sharing(dice_.chance(0.04) && images_.front().pages < kSliceEntries);
    options.set_no_compression(dice_.chance(0.5));
    options.set_dry_run(dice_.chance(0.03));
    return options;
  }

  static uint32_t footprint(Machine& machine) {
    std::set<FrameId> frames;
    for (const Copy* const copy :
         machine.copies([](const Copy& each) { return each.is(Standing::kResident); })) {
      for (uint32_t page = 0; page < copy->region().pages(); ++page)
        frames.insert(copy->frame(page));
    }
    return frames.size();
  }

  void start_move() {
    std::vector<Machine*> sources;
    for (Machine& machine : world_.machines) {
      sources.insert(sources.end(), idle_vms(machine).size(), &machine);
    }
    if (sources.empty()) return;
    Machine& source = *dice_.pick(sources);
    Machine* destination = &source;
    while (destination == &source) destination = &any_machine();
    if (dice_.chance(0.95))
      CHECK(world_.etcd.truth().uncordon(destination->name()).ok() || world_.etcd.restored());

    const bool drain = dice_.chance(0.5);
    Names named = idle_vms(source);
    const double staying = crowded_ ? 0.02 : 0.22;
    std::erase_if(named, [&](const auto&) { return dice_.chance(drain ? 1 - staying : staying); });
    if (dice_.chance(0.25)) fill(*destination, footprint(source) + dice_.between(0, 30));
    if (dice_.chance(0.05)) fill(source, dice_.one_of({0U, dice_.between(128, 132)}));
    const auto is_rival = [&](const Move& move) {
      return !move.ending && move.destination == destination;
    };
    const bool has_rival = std::ranges::any_of(world_.oracle.moves(), is_rival);
    if (!migrate(source, *destination, named, make_up_options(), drain).ok()) return;
    if (drain && !named.empty()) world_.chronicle.reach("a drain left guests behind");
    if (has_rival) world_.chronicle.reach("two migrations made for one host");
  }

  // One that takes longer is left running. Whether it ends is for check_ending to say.
  void await_moves() {
    const auto ended = [](const Move& move) { return move.ending.has_value(); };
    world_.await([&] { return std::ranges::all_of(world_.oracle.moves(), ended); }, 20s, 20ms);
  }

  World& world_;
  Dice& dice_ = world_.dice;
  Chaos chaos_{world_};
  Liar liar_{world_};
  uint32_t lies_ = 0;
  const bool crowded_ = dice_.chance(0.02);
  std::vector<Image> images_;
  uint32_t sets_ = 0;
  int actors_ = 0;
  bool over_ = false;
};

}  // namespace

void play_story(World& world) { Story(world).play(); }

}  // namespace caravan::sim
