#include "registry/recovery/generation.h"

#include "proto/fleet.pb.h"
#include "registry/records/keys.h"
#include "registry/registry_testing.h"

namespace caravan {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using Names = std::vector<std::string>;

class Generations : public RegistryFixture {
 protected:
  static records::Generation numbered(uint64_t id) {
    records::Generation next;
    next.set_id(id);
    return next;
  }
  GenerationId begin(uint64_t id) {
    must(begin_generation(*unruly_, must(read_recovery(*store_)).id(), numbered(id)));
    return GenerationId{id};
  }
  Names awaited() { return must(read_recovery(*store_)).awaited; }
  size_t keys_with(const std::string& text) {
    return std::ranges::count_if(must(store_->read({KeyRange::under(keys::all())})).entries,
                                 [&](auto& each) { return each.first.find(text) != text.npos; });
  }
};

TEST_P(Generations, AwaitEachHostUntilItHasSpokenOrBeenGivenUp) {
  unruly_->repeats = true;
  must(check_nobody_awaited(*store_, "do it"));
  const GenerationId id = begin(7);
  EXPECT_THAT(awaited(), ElementsAre("a", "b", "c"));
  must(note_spoken(*unruly_, id, "a"));
  EXPECT_TRUE(must(give_up_host(*unruly_, "b")));
  EXPECT_FALSE(must(give_up_host(*unruly_, "a")));
  EXPECT_FALSE(must(store_->transact({{nobody_awaited()}})).applied);
  EXPECT_THAT(message_of(check_nobody_awaited(*store_, "do it")), HasSubstr("hear from c;"));
  must(check_nobody_awaited(*store_, "do it", "c"));

  must(note_spoken(*unruly_, id, "c", Names{"a", "b", "d"}));
  EXPECT_THAT(awaited(), ElementsAre("d"));
  must(note_spoken(*unruly_, id, "d"));
  must(note_spoken(*unruly_, id, "d", Names{"made-up"}));
  EXPECT_FALSE(must(hearing_of(*store_, "a")).recovering);
}

TEST_P(Generations, TakeNoWordThatWasMeantForAnother) {
  const GenerationId first = begin(7);
  must(note_spoken(*store_, first, "a"));
  unruly_->delay_next_write();
  EXPECT_FALSE(note_spoken(*unruly_, first, "b").ok());
  begin(8);
  unruly_->deliver();
  must(note_spoken(*store_, first, "c"));
  must(await_hosts(*store_, first, Names{"d"}));
  must(begin_generation(*store_, first, numbered(9)));
  EXPECT_THAT(awaited(), ElementsAre("a", "b", "c"));
  EXPECT_EQ(must(read_recovery(*store_)).generation.id(), 8);
  EXPECT_EQ(keys_with("heard"), 0);
}

TEST_P(Generations, DropOnlyWhatMayHaveGoneOn) {
  const auto vms = group_on(a_, 2);
  must(registry_.add_vms(a_, vms));
  must(registry_.cordon("b", "ann"));
  for (const char* id : {"past", "going", "going.1"})
    must(registry_.open_migration(a_, move_of(vms, id, b_)));
  for (const char* id : {"past", "going.1"})
    must(registry_.close_migration(move_of(vms, id, b_).status(), true));
  api::Roll done;
  done.set_state(api::Roll::DONE);
  must(store_->transact({.writes = {{"/caravan/roll/heads/past", done.SerializeAsString()},
                                    {"/caravan/roll/heads/going", ""},
                                    {"/caravan/roll/hosts/going/a", ""}}}));
  const size_t past = keys_with("past");
  const size_t going = keys_with("going");

  records::Generation upgrade = numbered(6);
  upgrade.set_cause(records::Generation::UPGRADED);
  must(begin_generation(*store_, GenerationId::kNone, upgrade));
  EXPECT_EQ(keys_with("going"), going);

  begin(7);
  EXPECT_EQ(keys_with("going"), 0);
  EXPECT_EQ(keys_with("past"), past);
  EXPECT_EQ(must(registry_.vms_on("a")).size(), 2);
  EXPECT_TRUE(must(registry_.host("b")).cordoned);
}

TEST_P(Generations, OfTenThousandHostsBeginThoughTheFirstTryIsCutShort) {
  for (int batch = 0; batch < 100; ++batch) {
    Transaction hosts;
    for (int i = 0; i < 100; ++i)
      hosts.writes.push_back({keys::host_record(fmt::format("h{}-{}", batch, i)), ""});
    must(store_->transact(hosts));
  }
  unruly_->delay_next_write();
  EXPECT_FALSE(begin_generation(*unruly_, GenerationId::kNone, numbered(7)).ok());
  unruly_->deliver();
  EXPECT_THAT(awaited(), IsEmpty());
  EXPECT_FALSE(check_nobody_awaited(*store_, "do it").ok());

  must(begin_generation(*store_, GenerationId::kNone, numbered(8)));
  EXPECT_EQ(must(read_recovery(*store_)).generation.id(), 7);
  EXPECT_EQ(awaited().size(), 10'003);
}

ON_BOTH_STORES(Generations);

}  // namespace
}  // namespace caravan
