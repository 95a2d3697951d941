#include "plan/placement.h"

#include <random>
#include <set>

#include "base/testing.h"
#include "plan/split.h"
#include "plan/testing.h"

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

// Up to four families of up to three guests, of two templates.
class RandomSplit {
 public:
  explicit RandomSplit(uint32_t seed) : random_(seed) {
    for (const char* name : {"t", "u"}) add_pool(name, draw(0, 100));
    for (int family = 0, families = draw(2, 4); family < families; ++family) {
      const int image = draw(0, 1);
      const int size = group.guests_size() < 5 ? draw(1, 3) : 1;
      if (size > 1) add_pool("", draw(1, 200));
      for (int i = 0; i < size; ++i) {
        api::Census::Guest& guest = *group.add_guests();
        guest.set_name(std::to_string(family_of_.size()));
        guest.set_private_pages(draw(10, 150));
        guest.set_pages(draw(450, 600));
        guest.add_shares()->set_pool(image);
        if (size > 1) guest.add_shares()->set_pool(group.pools_size() - 1);
        family_of_.push_back(family);
      }
    }
    for (int i = draw(2, 3); i > 0; --i)
      hosts.push_back(host_with(std::to_string(hosts.size()), draw(300, 850)));
  }

  bool fits(const std::vector<int>& host_of) const {
    std::vector<uint64_t> frames(hosts.size());
    std::set<std::pair<int, uint32_t>> sent;
    for (int guest = 0; guest < group.guests_size(); ++guest) {
      const int host = host_of[guest];
      frames.at(host) += group.guests(guest).private_pages();
      for (const auto& share : group.guests(guest).shares()) {
        if (sent.emplace(host, share.pool()).second)
          frames[host] += group.pools(share.pool()).frames();
      }
      if (hosts[host].frames_used() + frames[host] > 1000) return false;
    }
    return true;
  }

  bool keeps_clones(const std::vector<int>& host_of) const {
    for (size_t i = 1; i < host_of.size(); ++i) {
      if (family_of_[i] == family_of_[i - 1] && host_of[i] != host_of[i - 1]) return false;
    }
    return true;
  }

  // Tries every host for each guest after those of `host_of`.
  bool has_a_way(bool with_clones, std::vector<int> host_of = {}) const {
    if (host_of.size() == family_of_.size())
      return fits(host_of) && (!with_clones || keeps_clones(host_of));
    for (host_of.push_back(0); host_of.back() < std::ssize(hosts); ++host_of.back()) {
      if (has_a_way(with_clones, host_of)) return true;
    }
    return false;
  }

  api::Census group;
  std::vector<api::Host> hosts;

 private:
  int draw(int least, int most) { return least + static_cast<int>(random_() % (most - least + 1)); }

  void add_pool(const std::string& name, uint64_t frames) {
    api::Census::Pool& pool = *group.add_pools();
    pool.set_name(name);
    pool.set_is_template(!name.empty());
    pool.set_frames(frames);
  }

  std::mt19937 random_;
  std::vector<int> family_of_;
};

TEST(Split, IsFoundIfAnyFitsAndKeepsClonesTogetherIfAnyDoes) {
  std::map<std::pair<bool, bool>, int> cases;
  for (uint32_t seed = 1; seed <= 2000; ++seed) {
    const RandomSplit drain(seed);
    const bool any = drain.has_a_way(/*with_clones=*/false);
    const bool whole = drain.has_a_way(/*with_clones=*/true);
    ++cases[{any, whole}];
    const Split split = propose_split(drain.group, drain.hosts);
    EXPECT_EQ(!split.empty(), any) << "seed " << seed;
    if (split.empty()) continue;
    std::vector host_of(drain.group.guests_size(), -1);
    for (const auto& part : split) {
      for (const std::string& vm : part.vms())
        EXPECT_EQ(std::exchange(host_of[std::stoi(vm)], std::stoi(part.destination())), -1);
    }
    EXPECT_TRUE(drain.fits(host_of)) << "seed " << seed;
    EXPECT_EQ(drain.keeps_clones(host_of), whole) << "seed " << seed;
  }
  EXPECT_THAT(cases,
              testing::AllOf(SizeIs(3), testing::Each(testing::Pair(testing::_, testing::Gt(50)))));
}

TEST(Split, ASearchThatCanFindNothingEnds) {
  EXPECT_THAT(propose_split(family_of("vm", 1000, 10), std::vector(9, host_with("a", 0))),
              IsEmpty());
}

api::Host giving_way(api::Host host, uint64_t frames) {
  host.set_frames_idle(frames);
  return host;
}

TEST(Placement, CountsWhatWouldGiveWayButPrefersWhatIsFree) {
  EXPECT_FALSE(assess(herd(), giving_way(host_with("a", 900), 649)).fits());
  const api::Host idle = giving_way(host_with("idle", 900), 900);
  EXPECT_TRUE(assess(herd(), idle).fits());
  EXPECT_THAT(ranked({idle, host_with("free", 250)}), ElementsAre("free", "idle"));
  EXPECT_THAT(propose_split(herd(), {idle, host_with("a", 500), host_with("b", 500)}), SizeIs(2));
  EXPECT_THAT(propose_split(herd(), {idle, host_with("a", 500)}), SizeIs(1));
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
