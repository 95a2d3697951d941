#include "control/roll/doubling_store.h"

#include "control/roll/launch.h"
#include "control/roll/roll_store.h"
#include "registry/registry_testing.h"
#include "registry/store/memory_store.h"

namespace caravan {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;

class DoublingStore : public testing::Test {
 protected:
  DoublingStore() { roll_.set_id("r1"); }

  Incarnation join(const std::string& host) {
    return must(client_.registry().register_host(host_at(host, "127.0.0.1:1")));
  }
  void create(const Incarnation& host, size_t count) {
    must(client_.registry().add_vms(host, group_on(host, count, host.host)));
  }
  Snapshot stored() { return must(store_->read({KeyRange::under(doublings_prefix("r1"))})); }

  std::shared_ptr<MemoryStore> store_ = std::make_shared<MemoryStore>();
  Client client_{store_, nullptr};
  Incarnation a_ = join("a");
  Incarnation b_ = join("b");
  api::Roll roll_;
};

TEST_F(DoublingStore, NotesNothingOfADrainOntoAnEmptyHost) {
  create(a_, 2);
  must(note_doubling(client_, "r1", "a", "b"));
  EXPECT_THAT(stored().entries, IsEmpty());
}

TEST_F(DoublingStore, FindsNoMixWhileTheVmsHaveNotMoved) {
  create(a_, 1);
  create(b_, 1);
  must(note_doubling(client_, "r1", "a", "b"));
  const Doublings doublings = must(read_doublings(client_, roll_));
  ASSERT_THAT(doublings, SizeIs(1));
  EXPECT_THAT(doublings[0].brought.hosts, ElementsAre(Pair("a0", "a")));
  EXPECT_THAT(doublings[0].found.hosts, ElementsAre(Pair("b0", "b")));
  EXPECT_THAT(mixes_of(doublings), IsEmpty());
}

TEST_F(DoublingStore, KeepsTheLargestGroupsInOneSmallWriteAndErasesThemWithTheirRoll) {
  for (const Incarnation& host : {a_, b_})
    must(client_.registry().add_vms(
        host, group_on(host, Registry::kMaxGroup, std::string(59, host.host[0]))));
  roll_.set_state(api::Roll::DONE);
  must(start_roll(client_, roll_));
  must(note_doubling(client_, "r1", "a", "b"));
  const Snapshot notes = stored();
  ASSERT_THAT(notes.entries, SizeIs(1));
  EXPECT_LT(notes.entries.begin()->second.value.size(), 200'000);
  must(forget_old_rolls(*store_, 0));
  EXPECT_THAT(stored().entries, IsEmpty());
}

}  // namespace
}  // namespace caravan
