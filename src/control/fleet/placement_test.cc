#include "control/fleet/placement.h"

#include <set>

#include "base/testing.h"
#include "control/fleet/split.h"
#include "control/fleet/testing.h"

namespace caravan {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

// Guests 0 and 2 are of template "web", and 1, 3 and 4 of "db", where 4 is a clone of 1. Each has
// 50 frames of its own, each template has 200, and the clones share 100: 750 in all.
api::Census herd() {
  api::Census group;
  for (const char* name : {"web-0", "db-0", "web-1", "db-1", "replica"}) {
    api::Census::Guest& guest = *group.add_guests();
    guest.set_name(name);
    guest.set_private_pages(50);
  }
  const auto add_pool = [&](const std::string& name, uint64_t frames,
                            const std::vector<int>& guests) {
    for (const int guest : guests)
      group.mutable_guests(guest)->add_shares()->set_pool(group.pools_size());
    api::Census::Pool& pool = *group.add_pools();
    pool.set_name(name);
    pool.set_is_template(!name.empty());
    pool.set_frames(frames);
  };
  add_pool("web", 200, {0, 2});
  add_pool("db", 200, {1, 3, 4});
  add_pool("", 100, {1, 4});
  return group;
}

api::Host with_template(api::Host host, const std::string& name, uint64_t frames, bool held) {
  api::Template& image = *host.add_templates();
  image.set_name(name);
  image.set_pages(250);
  image.set_frames(frames);
  image.set_held(held);
  return host;
}

std::vector<std::string> ranked(std::vector<api::Host> hosts, const std::string& source = "s") {
  rank(hosts, herd(), source);
  std::vector<std::string> names(hosts.size());
  std::ranges::transform(hosts, names.begin(), &api::Host::name);
  return names;
}

TEST(Placement, CountsOnlyWhatAHostLacks) {
  EXPECT_TRUE(assess(herd(), host_with("a", 250)).fits());
  EXPECT_EQ(assess(herd(), host_with("a", 251)).reason(), "4.00 KiB short");

  api::Host holder = with_template(host_with("a", 450), "web", 250, true);
  EXPECT_TRUE(assess(herd(), holder).fits());
  EXPECT_EQ(assess(herd(), holder).linked_bytes(), 200 * kPageBytes);
  holder.mutable_templates(0)->set_digest("other bytes");
  EXPECT_FALSE(assess(herd(), holder).fits());
}

TEST(Placement, PrefersTemplatesThenAnIdleLinkThenRoom) {
  api::Host busy = host_with("busy", 0);
  busy.set_frames_reserved(1);
  api::Host closed = host_with("closed", 0);
  closed.set_state(api::Host::CORDONED);
  EXPECT_THAT(
      ranked({closed, host_with("full", 900), busy, host_with("tight", 240), host_with("roomy", 10),
              with_template(host_with("holder", 400), "db", 250, true)}),
      ElementsAre("holder", "roomy", "tight", "busy", "full", "closed"));
}

// Each of the five has 300 pages, so together they can grow by 750 frames.
api::Census growing_herd() {
  api::Census group = herd();
  for (api::Census::Guest& guest : *group.mutable_guests()) guest.set_pages(300);
  return group;
}

TEST(Placement, RoomForGrowthComesBeforeWhatNeedNotBeSent) {
  std::vector hosts = {with_template(growing_host("holder", 400, 450), "db", 250, true),
                       host_with("empty", 0), host_with("nearly", 100)};
  rank(hosts, growing_herd(), "s");
  EXPECT_EQ(hosts[0].name(), "empty");
  EXPECT_FALSE(assess(growing_herd(), hosts[0]).tight());
  EXPECT_EQ(hosts[1].name(), "nearly");
  const api::Placement::Candidate holder = assess(growing_herd(), hosts[2]);
  EXPECT_TRUE(holder.fits() && holder.tight());
  EXPECT_THAT(holder.reason(), testing::HasSubstr("expected to grow by 1.63 MiB"));
}

// The holder has room for 35% of the growth, and the other for 64%.
TEST(Placement, ATemplateDoesNotMakeUpForHalfTheRoom) {
  std::vector hosts = {with_template(host_with("holder", 250), "db", 250, true),
                       host_with("large", 0)};
  hosts[0].set_memory_cap_bytes(1133 * kPageBytes);
  hosts[1].set_memory_cap_bytes(1230 * kPageBytes);
  rank(hosts, growing_herd(), "s");
  EXPECT_EQ(hosts[0].name(), "large");
  EXPECT_FALSE(assess(growing_herd(), hosts[1]).tight());
}

TEST(Split, TakesTheHostsThatAllOfTheGrowthNeedsAndSharesOutTheirRoom) {
  api::Census group;
  group.add_pools()->set_is_template(true);
  group.mutable_pools(0)->set_frames(100);
  for (int i = 0; i < 20; ++i) {
    api::Census::Guest& guest = *group.add_guests();
    guest.set_private_pages(20);
    guest.set_pages(120);
    guest.add_shares();
  }
  std::vector hosts = {host_with("a", 0), host_with("b", 0)};
  const auto split = propose_split(group, hosts);
  ASSERT_THAT(split, SizeIs(2));
  EXPECT_EQ(split[0].vms_size(), 10);

  // They can come to 2,400 frames.
  for (const char* name : {"c", "d"}) hosts.push_back(host_with(name, 0));
  EXPECT_THAT(propose_split(group, hosts), SizeIs(3));
}

TEST(Placement, CountsTheGrowthOfTheHostsOwnVms) {
  api::Host host = growing_host("a", 100, 100);
  EXPECT_FALSE(assess(herd(), host).tight());
  host.set_vm_pages(600);
  EXPECT_TRUE(assess(herd(), host).tight());
}

TEST(Split, LeavesRoomForGrowthWhereThereIsAny) {
  const auto split = propose_split(growing_herd(), {host_with("a", 240), host_with("b", 500)});
  ASSERT_THAT(split, SizeIs(2));
  EXPECT_FALSE(split[0].tight() || split[1].tight());

  const auto tight = propose_split(growing_herd(), {host_with("a", 500), host_with("b", 600)});
  ASSERT_THAT(tight, SizeIs(2));
  EXPECT_TRUE(tight[0].tight());
}

TEST(Placement, SpreadsDrainsThatStartTogether) {
  std::vector<api::Host> spares;
  for (uint64_t i = 0; i < 10; ++i) spares.push_back(host_with("spare" + std::to_string(i), i));
  std::set<std::string> firsts;
  for (int i = 0; i < 10; ++i) firsts.insert(ranked(spares, "s" + std::to_string(i)).front());
  EXPECT_GE(firsts.size(), 5);
}

TEST(Split, FollowsTemplates) {
  const auto split = propose_split(herd(), {host_with("a", 600), host_with("b", 500)});
  ASSERT_THAT(split, SizeIs(2));
  EXPECT_EQ(split[0].destination(), "b");
  EXPECT_THAT(split[0].vms(), ElementsAre("db-0", "db-1", "replica"));
  EXPECT_EQ(split[0].need_bytes(), 450 * kPageBytes);
  EXPECT_THAT(split[1].vms(), ElementsAre("web-0", "web-1"));
}

TEST(Split, PartsATemplatesGuestsBeforeItPartsClones) {
  const auto split =
      propose_split(herd(), {host_with("a", 580), host_with("b", 580), host_with("c", 580)});
  ASSERT_THAT(split, SizeIs(3));
  EXPECT_THAT(split[1].vms(), ElementsAre("db-0", "replica"));
  EXPECT_THAT(split[2].vms(), ElementsAre("db-1"));
}

TEST(Split, KeepsVmsApartThatARuleDoes) {
  RuleMap rules;
  rules.add("b", {{"db-9", "databases"}});
  const auto split = propose_split(herd(), {host_with("a", 540), host_with("b", 500)},
                                   {{"db-0", "databases"}}, rules);
  ASSERT_THAT(split, SizeIs(2));
  EXPECT_THAT(split[0].vms(), ElementsAre("web-0", "web-1"));
  EXPECT_EQ(split[1].destination(), "a");
}

TEST(Split, CountsOnlyOnTheTemplateFramesThatMustBeThere) {
  // Of 250 pages, the group maps 200 and the host has 100, so at least 50 are common.
  const auto with_room = [](uint64_t frames) {
    return propose_split(herd(), {with_template(host_with("a", 1000 - frames), "db", 100, false)});
  };
  EXPECT_THAT(with_room(700), SizeIs(1));
  EXPECT_THAT(with_room(699), IsEmpty());
}

}  // namespace
}  // namespace caravan
