#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <vector>

#include "sim/client.h"
#include "sim/commands.h"
#include "sim/ending.h"

// The interleaving that a test is about must come to pass, or the test has shown nothing.
#define AWAIT(condition) ASSERT_TRUE(world.await([&] { return condition; }, 2s)) << #condition

namespace caravan::sim {

// For scripted tests: two hosts, and guests that touch only what their clients ask for. A test
// forces its interleaving by holding messages on the wire and threads in their gaps. The oracle
// watches as it does any seed, and has the last word.
class Stage : public testing::Test, Tap {
 protected:
  using Options = api::MigrationOptions;
  using Kind = wire::Header::KindCase;
  using Filter = std::function<bool(const Crossing&)>;

  static constexpr uint32_t kRoomy = 1000;
  static constexpr Duration kPatience = 500ms;
  // A client that waits longer for a lent guest may be answered at home.
  static constexpr Duration kWithinLease = kShortestLease * 3 / 4;

  Stage() { world.network.taps.push_back(this); }

  void TearDown() override {
    release();
    if (!violation_expected) check_ending(world);
  }

  Names make_guests(uint32_t count, double private_fraction = 0) {
    CHECK(create_template(source, image).ok());
    const WorkloadSpec idle{.set = fmt::format("set{}", world.oracle.lives().size()),
                            .private_fraction = private_fraction,
                            .writes_per_s = 0,
                            .reads_per_s = 0};
    return create_set(source, image, idle, count).value();
  }

  // The bandwidth and the stall are low, so that a message is a few pages, and none are negligible.
  void start(const Names& group, Options::Mode mode, Machine* to = nullptr) {
    options.set_mode(mode);
    options.set_bandwidth_bits_per_s(bandwidth_bits_per_s);
    options.set_max_stall_us(5'000);
    sent_.clear();
    move = migrate(source, to != nullptr ? *to : destination, group, options).value();
  }

  void release() {
    held = nothing;
    for (Machine& machine : world.machines) machine.holds_thread = [](auto, Gap) { return false; };
  }

  api::Migration::State finish() {
    release();
    CHECK(world.await([&] { return move->ending.has_value(); }, 1min, 1ms));
    return move->ending->state();
  }

  // For a cancel that leaves the migration unconfirmed.
  bool await_operator() {
    release();
    const auto waits = [&] { return !move->outbounds().empty() && awaits_operator(report()); };
    return world.await(waits, 1min, 1ms);
  }

  // Returns as the commit wins, before either host has heard.
  bool await_commit() {
    return world.await([&] { return !move->committed.empty(); }, 2s, 10us);
  }
  bool live_on(Machine& machine, const Names& vms, Duration within) {
    const auto there = [&](const std::string& vm) {
      return copy(vm, machine).is(Standing::kResident);
    };
    return world.await([&] { return std::ranges::all_of(vms, there); }, within, 10ms);
  }
  // What the source says.
  api::Migration report() { return move->outbounds().at(0)->status(); }

  int& etcd_cuts(const Machine& machine) { return world.etcd.trouble(machine.name()).cuts; }
  void cut_etcd(int cuts) {
    for (const Machine& machine : world.machines) etcd_cuts(machine) = cuts;
  }
  void cut_link(int cuts) {
    world.network.wire(source.name(), move->destination->name()).cuts = cuts;
    world.network.wire(move->destination->name(), source.name()).cuts = cuts;
  }

  static bool nothing(const Crossing&) { return false; }
  static Filter every(Kind kind) {
    return [=](const Crossing& crossing) { return crossing.header.kind_case() == kind; };
  }
  static bool bulk_frames(const Crossing& crossing) {
    return crossing.lane == Lane::kBulk && crossing.header.has_frames();
  }
  // The image is the group's only template, so a page's share has its number.
  static Filter share(uint32_t page) {
    return [=](const Crossing& crossing) {
      return std::ranges::count(crossing.header.frames().shares(), page) > 0;
    };
  }
  static Filter private_page(uint32_t page) {
    return [=](const Crossing& crossing) {
      return std::ranges::any_of(crossing.header.frames().private_pages(), [&](const auto& list) {
        return std::ranges::count(list.pages(), page) > 0;
      });
    };
  }
  // How many messages of the move that match have been sent.
  int count(const Filter& filter) const {
    return static_cast<int>(std::ranges::count_if(sent_, [&](const Sent& message) {
      return filter({move->id, message.forward, message.lane, message.header});
    }));
  }
  int count(Kind kind) const { return count(every(kind)); }

  // Stops the source's next copy of frames in a gap, and says so in `paused`.
  void pause_copying(Gap where) {
    source.holds_thread = [=, this](std::string_view thread, Gap gap) {
      const bool here = thread == "bulk-out" && gap == where && count(Kind::kReady) > 0;
      paused |= here;
      return here;
    };
  }

  Copy& copy(const std::string& vm, Machine& machine) {
    return world.oracle.lives().at(vm).latest_on(machine);
  }
  FrameId frame(const std::string& vm, Machine& machine, uint32_t page) {
    return copy(vm, machine).frame(page);
  }
  bool landed(const std::string& vm, uint32_t page) {
    return !copy(vm, destination).arena().absent(frame(vm, destination, page));
  }
  bool write(const std::string& vm, uint32_t page) { return client(vm).write(page, kPatience); }
  bool read(const std::string& vm, uint32_t page, Duration patience = kPatience) {
    return client(vm).read(page, patience);
  }
  // It starts at the guest's home, and is sent on from there.
  Client client(const std::string& vm) {
    Client client(world, vm);
    client.connect([&](const Copy& copy) { return &copy.machine() == &source; });
    return client;
  }

  bool violation_expected = false;
  World world{1, {.on_violation = [this](const std::string& violation) {
                EXPECT_TRUE(violation_expected) << violation;
              }}};
  Machine& source = world.add_machine(kRoomy);
  Machine& destination = world.add_machine(kRoomy);
  Image image{"base", 32, 7};
  Options options;
  uint64_t bandwidth_bits_per_s = 8'000'000;
  Move* move = nullptr;
  Filter held = nothing;
  bool paused = false;

 private:
  struct Sent {
    bool forward;
    Lane lane;
    wire::Header header;
  };

  void sent(const Crossing& crossing) override {
    sent_.push_back({crossing.forward, crossing.lane, crossing.header});
  }
  bool holds(const Crossing& crossing) override { return held(crossing); }

  std::vector<Sent> sent_;
};

}  // namespace caravan::sim
