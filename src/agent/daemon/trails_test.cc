#include "agent/host/trails.h"

#include <fstream>

#include "base/file.h"
#include "base/testing.h"

namespace caravan {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

records::Migration move_of(const std::string& name, const std::string& source,
                           const std::string& destination, uint64_t epoch = 1) {
  records::Migration move;
  move.mutable_status()->set_source(source);
  move.mutable_status()->set_destination(destination);
  records::Vm& vm = *move.add_vms();
  vm.set_name(name);
  vm.set_uid(7);
  vm.set_epoch(epoch);
  return move;
}

std::vector<std::string> hosts_of(const Trails& trails, const std::string& name) {
  std::vector<std::string> hosts;
  for (const api::VmList::Lead& lead : trails.leads(name)) hosts.push_back(lead.host());
  return hosts;
}

class TrailsTest : public testing::Test {
 protected:
  const ScratchFolder folder_;
  const std::filesystem::path file_ = folder_.path() / "b.trails";
  const records::Migration arrival_ = move_of("x", "a", "b");
  const records::Migration departure_ = move_of("x", "b", "c", 2);
  const records::Vm& vm_ = departure_.vms(0);
};

TEST_F(TrailsTest, ADepartureIsUnendedUntilItsOwnMigrationEnds) {
  records::Migration first = departure_;
  first.mutable_status()->set_id("m-1");
  records::Migration second = move_of("x", "b", "d", 2);
  second.mutable_status()->set_id("m-2");
  Trails trails(file_);
  trails.note_departure(first);
  trails.note_departure(second);
  trails.note_end(first);
  trails.flush(1min);
  const std::vector<records::Migration> unended = Trails(file_).unended();
  ASSERT_EQ(unended.size(), 1);
  EXPECT_EQ(unended[0].status().destination(), "d");
  trails.note_end(unended[0]);
  trails.flush(1min);
  EXPECT_THAT(Trails(file_).unended(), IsEmpty());
}

TEST_F(TrailsTest, AHostThatMayYetGetTheVmHasNotAnsweredForIt) {
  Trails trails(file_);
  trails.note_arrival(arrival_);
  trails.note_departure(departure_);
  for (const char* host : {"a", "c"}) trails.note_answer(host, departure_);
  trails.flush(1min);
  EXPECT_THAT(Trails(file_).unanswered(vm_), ElementsAre("c"));
  EXPECT_THAT(hosts_of(Trails(file_), "x"), ElementsAre("a", "c"));
}

TEST_F(TrailsTest, AGreetingHandsOnEachVmsOwnLeads) {
  records::Migration move = move_of("first", "b", "c", 2);
  for (int index = 0; index < 14; ++index) move.add_vms()->set_name(fmt::format("v{}", index));
  *move.add_vms() = vm_;
  Trails source(file_);
  source.note_arrival(arrival_);
  source.note_departure(move);
  wire::Hello hello;
  source.hand_on(move, hello);
  Trails(folder_.path() / "c.trails").take_over(move, hello);
  const Trails destination(folder_.path() / "c.trails");
  EXPECT_THAT(destination.unanswered(vm_), ElementsAre("a"));
  EXPECT_THAT(destination.unanswered(move.vms(0)), IsEmpty());
}

TEST_F(TrailsTest, ALeadIsFollowedOnceInAnEpoch) {
  Trails trails(file_);
  EXPECT_TRUE(trails.follow("d", vm_));
  EXPECT_THAT(trails.take_due(), ElementsAre("d"));
  trails.note_answer("d", departure_);
  EXPECT_FALSE(trails.follow("d", vm_));
  EXPECT_THAT(trails.take_due(), IsEmpty());
  EXPECT_TRUE(trails.follow("d", move_of("x", "b", "c", 9).vms(0)));
}

TEST_F(TrailsTest, TheLastDepartureIsThatOfTheLatestCommit) {
  api::Migration status;
  status.add_committed_vms("x");
  Trails trails(file_, /*most=*/3);
  trails.note_departure(move_of("x", "b", "e", 6));
  for (const auto& move : {move_of("x", "b", "a", 4), departure_, move_of("x", "b", "a", 1)})
    trails.note_commit(move, status);
  const auto expect_it_in_the_file = [&] {
    const std::vector<api::VmList::Departure> found = Trails(file_).departures("x");
    ASSERT_EQ(found.size(), 1);
    EXPECT_EQ(found[0].destination(), "a");
    EXPECT_EQ(found[0].epoch(), 4);
  };
  trails.flush(1min);
  expect_it_in_the_file();
  trails.note_departure(move_of("x", "b", "e", 6));
  trails.flush(1min);
  trails.make_durable();  // It is written anew.
  expect_it_in_the_file();
}

TEST_F(TrailsTest, TheLatestDeletionsAreKeptAndCrowdOutNoTrail) {
  Trails trails(file_, /*most=*/1);
  trails.note_arrival(arrival_);
  for (const char* name : {"z", "y"}) {
    records::Vm vm = move_of(name, "b", "c").vms(0);
    vm.set_host("b");
    trails.note_deletions({vm});
  }
  trails.flush(1min);
  EXPECT_THAT(Trails(file_).deleted("z"), ElementsAre(7));
  trails.make_durable();  // It is written anew.
  const Trails next(file_);
  EXPECT_THAT(next.deleted("z"), IsEmpty());
  EXPECT_THAT(next.deleted("y"), ElementsAre(7));
  EXPECT_THAT(next.remembered("x"), ElementsAre(7));
  EXPECT_THAT(next.hosts(), ElementsAre("a"));
}

TEST_F(TrailsTest, ALineThatWasCutShortSpoilsNoOther) {
  std::ofstream(file_) << "x 7 z 1 op";
  Trails(file_).note_arrival(arrival_);
  EXPECT_THAT(hosts_of(Trails(file_), "x"), ElementsAre("a"));
}

TEST_F(TrailsTest, WhatCouldNotBeWrittenIsWrittenLater) {
  const std::filesystem::path file = folder_.path() / "missing" / "b.trails";
  Trails trails(file);
  trails.note_arrival(arrival_);
  trails.flush(1min);
  must(make_folder(file.parent_path()));
  trails.make_durable();
  EXPECT_THAT(hosts_of(Trails(file), "x"), ElementsAre("a"));
}

TEST_F(TrailsTest, TheHostOfAnEntryThatIsDroppedMayHaveHadAnyVm) {
  Trails trails(file_, /*most=*/1);
  trails.note_departure(departure_);
  trails.note_departure(move_of("later", "b", "d"));
  trails.flush(1min);
  trails.make_durable();
  EXPECT_THAT(hosts_of(Trails(file_), "x"), ElementsAre("c"));
  EXPECT_THAT(hosts_of(Trails(file_), "later"), ElementsAre("d", "c"));
}

}  // namespace
}  // namespace caravan
