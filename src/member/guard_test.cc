#include "member/guard.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>
#include <set>

namespace caravan::member {
namespace {

using State = Sighting::State;
using Step = Guidance::Step;
using testing::HasSubstr;

constexpr uint64_t kOurs = 7;
constexpr uint64_t kTheirs = 8;

Disk disk_with(Disk::Holds holds, uint64_t cluster = 0, const std::string& snapshot = "") {
  Disk disk;
  disk.set_holds(holds);
  disk.set_cluster_id(cluster);
  disk.set_snapshot(snapshot);
  return disk;
}

Disk log_to(uint64_t term, uint64_t index, uint64_t cluster = kOurs) {
  Disk disk = disk_with(Disk::LOG, cluster);
  disk.set_term(term);
  disk.set_index(index);
  return disk;
}

const Disk kEmpty;
const Disk kRuin = disk_with(Disk::RUIN);
const Disk kRestored = disk_with(Disk::NOTHING, 0, "digest");
const Sighting kSilent{"", State::kSilent};
const Sighting kRuns{"", State::kRunning, log_to(0, 0)};
const Sighting kWorks{"", State::kWorking, log_to(0, 0), "url"};
const Sighting kWorksApart{"", State::kWorking, log_to(0, 0, kTheirs), "url"};
Sighting waits(const Disk& disk) { return {"", State::kWaiting, disk}; }

// It is "m", and the others are "a", "b" and so on.
Guidance verdict_on(const Disk& disk, std::vector<Sighting> others) {
  char name = 'a';
  for (Sighting& other : others) other.name = name++;
  return judge("m", disk, others);
}

TEST(GuardTest, Judges) {
  const Disk own = log_to(2, 50);
  const struct {
    const char* when;
    Disk disk;
    std::vector<Sighting> others;
    Step step;
    const char* text = "";
  } cases[] = {
      {"alone", own, {}, Step::kLead},
      {"alone and new", kEmpty, {}, Step::kPledge},
      {"both work", own, {kWorks, kWorks}, Step::kFollow},
      {"one is down", own, {kRuns, kSilent}, Step::kWait, "no answer from b"},
      {"one says that it works", own, {kWorks, kSilent}, Step::kWait, "no answer from b"},
      {"an election", own, {kRuns, kRuns}, Step::kWait, "agree on a leader"},
      {"the latest log", own, {waits(log_to(2, 49)), waits(log_to(1, 99))}, Step::kLead},
      {"a later term", own, {waits(log_to(3, 1)), waits(own)}, Step::kWait, "a goes first"},
      {"a tie", own, {waits(own), waits(own)}, Step::kLead},
      {"second in line", own, {kRuns, waits(log_to(2, 49))}, Step::kLead},
      {"third in line", own, {kRuns, waits(log_to(2, 51))}, Step::kWait, "b goes first"},
      {"another lost its disk", own, {waits(kEmpty), waits(own)}, Step::kLead},
      {"two lost their disks", own, {waits(kEmpty), waits(kRuin)}, Step::kWait, "restore"},
      {"empty, behind two", kEmpty, {kWorks, kWorks}, Step::kRejoin, "url"},
      {"ruined, behind two", kRuin, {kWorks, kWorks}, Step::kRejoin, "url"},
      {"empty, with one down", kEmpty, {kRuns, kSilent}, Step::kWait, "no answer"},
      {"empty, after a power cut", kEmpty, {kRuns, waits(own)}, Step::kWait, "must work first"},
      {"two are empty", kEmpty, {waits(kEmpty), kRuns}, Step::kWait, "restore"},
      {"two are empty, one ruined", kEmpty, {waits(kEmpty), waits(kRuin)}, Step::kWait, "restore"},
      {"two are empty, one down", kEmpty, {waits(kEmpty), kSilent}, Step::kWait, "no answer"},
      {"all are empty", kEmpty, {waits(kEmpty), waits(kEmpty)}, Step::kPledge},
      {"all are restored", kRestored, {waits(kRestored), waits(kRestored)}, Step::kPledge},
      {"one is not restored", kRestored, {waits(kRestored), waits(kEmpty)}, Step::kWait, "and b"},
      {"one kept its log", kRestored, {waits(kRestored), waits(own)}, Step::kWait, "restore"},
      {"restored alone", kRestored, {kWorks, kWorks}, Step::kWait, "still work"},
      {"left out of a restore", own, {kWorksApart, kWorksApart}, Step::kWait, "another cluster"},
      {"two from before a restore", own, {waits(own), kWorksApart}, Step::kWait, "the later one"},
      {"the same, after a power cut",
       own,
       {waits(own), waits(log_to(1, 9, kTheirs))},
       Step::kWait,
       "the later one"},
      {"two clusters", kEmpty, {kWorks, kWorksApart}, Step::kWait, "restore"},
      {"three of five", kEmpty, {kWorks, kSilent, kWorks, kWorks}, Step::kRejoin},
      {"two of five", own, {kWorks, kSilent, kRuns, kWorks}, Step::kWait, "no answer"},
  };
  for (const auto& each : cases) {
    const Guidance verdict = verdict_on(each.disk, each.others);
    EXPECT_EQ(verdict.step, each.step) << each.when << ": " << verdict.text;
    EXPECT_THAT(verdict.text, HasSubstr(each.text)) << each.when;
  }
}

// Members take steps in a random order, until all run. Gives the cluster's id.
uint64_t form_a_cluster(uint64_t seed) {
  std::mt19937_64 random(seed);
  const Peers peers = *Peers::parse("a=h:1,b=h:2,c=h:3", "a", true);
  std::vector<Sighting> all = {{"a"}, {"b"}, {"c"}};
  for (Sighting& member : all) member.disk.set_nonce(random());
  for (int step = 0; step < 500; ++step) {
    std::shuffle(all.begin(), all.end(), random);
    Sighting& member = all.back();
    if (member.state == State::kSilent) member.state = State::kWaiting;
    if (member.state == State::kRunning &&
        std::ranges::count(all, State::kWaiting, &Sighting::state) < 2)
      member.state = State::kWorking;
    if (member.state != State::kWaiting) continue;
    const Guidance verdict = judge(member.name, member.disk, {all[0], all[1]});
    EXPECT_NE(verdict.step, Step::kRejoin);
    if (verdict.step == Step::kPledge) {
      member.disk.set_holds(Disk::PLEDGE);
      member.disk.set_token(verdict.text);
      member.disk.set_cluster_id(peers.cluster_id(verdict.text));
    } else if (verdict.step != Step::kWait) {
      member.state = State::kRunning;
      for (const Sighting& other : all) EXPECT_EQ(other.disk.token(), member.disk.token());
    }
  }
  EXPECT_EQ(std::ranges::count(all, State::kWorking, &Sighting::state), 3) << seed;
  return all[0].disk.cluster_id();
}

TEST(GuardTest, EmptyMembersAgreeOnAFreshClusterInAnyOrder) {
  std::set<uint64_t> ids;
  for (uint64_t seed = 0; seed < 200; ++seed) ids.insert(form_a_cluster(seed));
  EXPECT_EQ(ids.size(), 200U);
}

TEST(GuardTest, KnowsItsSeatByAddressOrNameAndJoinsNoStrangers) {
  const Peers peers = *Peers::parse("a=h:1,b=h:2,c=h:3", "c", true);
  const auto seat_among =
      [&](std::vector<std::pair<std::string, std::string>> more) -> std::string {
    View view;
    more.insert(more.begin(), {{"a", "https://h:1"}, {"b", "https://h:2"}});
    for (const auto& [name, url] : more) {
      Seat& seat = *view.add_seats();
      seat.set_name(name);
      seat.add_peer_urls(url);
    }
    const Result<const Seat*> seat = seat_of(peers, view);
    return !seat.ok() ? "error" : *seat == nullptr ? "none" : (*seat)->peer_urls(0);
  };
  EXPECT_EQ(seat_among({}), "none");
  EXPECT_EQ(seat_among({{"c", "https://h:3"}}), "https://h:3");
  EXPECT_EQ(seat_among({{"", "https://h:3"}}), "https://h:3");
  EXPECT_EQ(seat_among({{"c", "https://old:3"}}), "https://old:3");
  EXPECT_EQ(seat_among({{"d", "https://h:4"}}), "error");
}

TEST(PeersTest, TakesAddressesAsPeopleWriteThem) {
  const Result<Peers> peers = Peers::parse(
      "two=https://192.0.2.2:2380/, one = etcd-1.example:2380,three=[2001:db8::3]:2380,", "one",
      true);
  ASSERT_TRUE(peers.ok()) << peers.status();
  EXPECT_EQ(peers->to_string(),
            "one=https://etcd-1.example:2380,three=https://[2001:db8::3]:2380,"
            "two=https://192.0.2.2:2380");
  for (const char* bad : {"", "one", "one=h", "one=h:0", "one=h:65536", "one=h:1,one=h:2", "=h:1"})
    EXPECT_FALSE(Peers::parse(bad, "one", true).ok()) << bad;
}

TEST(PeersTest, GivesTheIdThatEtcdGivesItsDefaultCluster) {
  EXPECT_EQ(Peers::parse("default=localhost:2380", "default", false)->cluster_id("etcd-cluster"),
            0xcdf818194e3a8c32);
}

}  // namespace
}  // namespace caravan::member
