#include <gtest/gtest.h>

#include "migration/protocol/testing.h"

namespace caravan::protocol::word {
namespace {

// clang-format off

const Round kBoth{0, {kA, kB}};
const Settled kTookBoth{kBoth, {kA, kB}};

TEST(Word, IsWorkedOutAfreshEachTimeThatItIsGiven) {
  const std::string owed = describe(State{kTookBoth, true});
  EXPECT_EQ("", failures<State>({
      {State{}, kTookBoth, owed + ", Send(Word(0 [0 1] []))"},
      {State{}, kTookBoth, owed + ", Send(Word(0 [0] []))", {}, {kB}},
      {State{kTookBoth}, kTookBoth, ""},
      {State{kTookBoth}, Reconnected{}, "Send(Word(0 [1] []))", {}, {kA}},
      {State{}, Reconnected{}, ""},
      {State{kTookBoth, true}, Vouched{0}, describe(State{kTookBoth})},
      {State{kTookBoth, true}, Vouched{1}, ""},
  }));
  EXPECT_EQ(describe(request({kTookBoth, true}, all_but({kB}))), "Vouch(Round(0 [0 1]) Word(0 [0] []))");
  EXPECT_EQ(describe(request({kTookBoth}, all_but({}))), "-");
}

TEST(Word, TheLastOneNamesTheRoundThatWon) {
  EXPECT_EQ("", failures<State>({
      {State{}, Ended{Conclusion::kAborted}, "Send(Abort(- no []))"},
      {State{kTookBoth}, Ended{Conclusion::kAborted}, "Send(Abort(0 no []))"},
      {State{kTookBoth}, Ended{Conclusion::kCommitted}, ""},
  }));
}

// clang-format on

TEST(Word, EndsAQuarantine) {
  const State state{Settled{kBoth}};
  const auto look = [](GuestIndex) { return Holding::kQuarantined; };
  const auto orders_on = [&](const Event& event) {
    const Terms terms;
    Reaction reaction{terms, kAlone, at(10s), look};
    react(state, event, reaction);
    return describe(reaction.effects);
  };
  EXPECT_EQ(describe(request(state, look)), "Read(Round(0 [0 1]))");
  EXPECT_EQ(orders_on(Listed{}), "[]");
  EXPECT_EQ(orders_on(Listed{.peers_word = Word{0, {kA}, {kB}}}), "[Discard(0)]");
  EXPECT_EQ(orders_on(Listed{.gone = {kB}}), "[Discard(1)]");
  EXPECT_EQ(orders_on(Word{0, {kB}}), "[Discard(1)]");
  EXPECT_EQ(orders_on(Word{1, {kB}}), "[]");
}

TEST(Word, ThatRefusesAGuestLetsItsCopyOutOfQuarantine) {
  const auto look = [](GuestIndex) { return Holding::kQuarantined; };
  const Terms terms;
  Reaction reaction{terms, kAlone, at(10s), look};
  State state = react({Settled{kBoth}}, Listed{.peers_word = Word{0, {}, {kB}}}, reaction).value();
  EXPECT_EQ(describe(request(state, look)), "TakeBack(Round(0 [0 1]) [1] [])");
  EXPECT_EQ(describe(request(state, all_but({kA, kB}))), "-");

  // An operator has deleted it, or revived it elsewhere.
  EXPECT_EQ(describe(request(react(state, TakenBack{0, {kB}}, reaction).value(), look)),
            "Read(Round(0 [0 1]))");
  EXPECT_EQ(describe(reaction.effects), "[]");
  state = react(state, TakenBack{0, {kB}, {{kB, Epoch{3}}}}, reaction).value();
  EXPECT_EQ(describe(reaction.effects), "[Reinstate(1 3)]");
}

}  // namespace
}  // namespace caravan::protocol::word
