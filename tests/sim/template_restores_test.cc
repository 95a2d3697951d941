// One name is given to other bytes again and again, while etcd and the hosts' disks go back in
// time. A new VM gets the operator's latest bytes or none, for as long as some host has those
// tagged.

#include "agent/templates/template_file.h"
#include "registry/recovery/generation.h"
#include "sim/stage.h"

namespace caravan::sim {
namespace {

class TemplateRestores : public Stage, public testing::WithParamInterface<int> {
 protected:
  using Files = std::map<std::string, std::vector<std::byte>>;

  TemplateRestores() {
    world.add_machine(kRoomy);
    for (Machine& machine : world.machines) boot(machine);
  }

  void boot(Machine& machine) {
    machine.crash();
    machine.restart();
    CHECK(world.await([&] { return machine.healthy(); }, 1min));
  }

  static std::multiset<std::string> digests_on(const Machine& machine) {
    std::multiset<std::string> digests;
    for (const auto& [file, bytes] : machine.disk.files)
      digests.insert(file.substr(file.find('@') + 1, TemplateIdentity::kDigestBytes));
    return digests;
  }

  static Result<TemplateIdentity> resolve(Machine& machine) {
    Result<TemplateIdentity> meant;
    RETURN_IF_ERROR(machine.call([&](Agent& agent) {
      return (meant = agent.templates().resolve("web", TemplateUse::kNewVm)).status();
    }));
    return meant;
  }

  void create(Machine& machine) {
    if (create_template(machine, {"web", 1, dice_.between(1U, 3U)}).ok())
      latest_ = world.etcd.truth().find_template("web").value().digest();
  }

  void pick(const std::string& digest) {
    if (world.etcd.truth().pick_template("web", digest).ok()) latest_ = digest;
  }

  // Only this may add or take a file.
  void change_files(Machine& machine) {
    if (dice_.chance(0.45)) {
      create(machine);
    } else if (dice_.chance(0.7)) {
      drop_template(machine, "web").IgnoreError();
    } else {
      machine.crash();
      machine.disk.files = dice_.pick(backups_);
      boot(machine);
    }
    backups_.push_back(machine.disk.files);
    kept_[machine.name()] = digests_on(machine);
  }

  void step(Machine& machine) {
    if (!machine.healthy()) return boot(machine);
    if (dice_.chance(0.55)) return change_files(machine);
    if (dice_.chance(0.3)) return world.restores.take_snapshot();
    if (dice_.chance(0.5)) return world.restores.restore_any();
    if (dice_.chance(0.6) || machine.disk.files.empty()) return machine.crash();
    pick(*digests_on(machine).begin());
  }

  void check(Machine& machine) {
    const bool latest_is_left = std::ranges::any_of(world.machines, [&](const Machine& each) {
      return each.disk.files.contains("web@" + latest_);
    });
    if (const auto meant = resolve(machine); meant.ok() && latest_is_left) {
      EXPECT_EQ(meant->digest, latest_);
    }
    for (const Machine& each : world.machines) EXPECT_EQ(digests_on(each), kept_[each.name()]);
  }

  Dice dice_{static_cast<uint64_t>(GetParam())};
  std::string latest_;
  std::vector<Files> backups_{1};
  std::map<std::string, std::multiset<std::string>> kept_;  // By host.
};

TEST_P(TemplateRestores, NoVmGetsReplacedBytesAndNoFileIsLost) {
  for (int i = 0; i < 60 && !HasFailure(); ++i) {
    step(dice_.pick(world.machines));
    if (dice_.chance(0.6)) world.scheduler.sleep(dice_.between(1, 4000) * 1ms);
    check(dice_.pick(world.machines));
  }

  // The recovery ends by itself, and then a pick can give the name to any file that is left.
  for (Machine& machine : world.machines) {
    if (!machine.healthy()) boot(machine);
  }
  ASSERT_TRUE(
      world.await([&] { return check_nobody_awaited(world.etcd.store(), "").ok(); }, 15s, 10ms));
  for (Machine& machine : world.machines) {
    for (const std::string& digest : digests_on(machine)) {
      pick(digest);
      EXPECT_EQ(resolve(machine).value_or(TemplateIdentity()).digest, digest);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, TemplateRestores, testing::Range(0, 100));

}  // namespace
}  // namespace caravan::sim
