#pragma once

// The numbers by which the policy measures, sizes its messages, gives credit and admits a group.
// The plan's own are in model.h. None of them can break a promise: those that the promises rest on
// are in protocol/timing.h. The measurements behind them are in the journal (relay.md, credit.md
// and admission.md), and tests/outcomes holds them to their results.

#include <cstddef>
#include <cstdint>

#include "base/clock.h"

namespace caravan::policy {

// The longest that a client should wait for a guest, unless the operator says otherwise. Several
// times below are shares of this *stall budget*.
inline constexpr Duration kDefaultMaxStall = 50ms;

// ---- Measuring the link and the guests

// What is assumed of a link until it has been measured.
inline constexpr double kUsualLinkBitsPerS = 1e9;
// A group is refused only if it would not fit even on a link as fast as this.
inline constexpr double kFastestLinkBitsPerS = 25e9;
// Checkpoints have one stream, and by default Linux lets a stream have a few megabytes under way.
inline constexpr double kStreamWindowPages = 600;
// TCP has gathered speed after this long and this many round trips.
inline constexpr Duration kRampTime = 100ms;
inline constexpr int kRampRoundTrips = 4;
// A dry run loads the link for this long, besides those round trips.
inline constexpr Duration kProbeTime = 600ms;

// How long each rate remembers. The link's must follow a change, but not a single late heartbeat.
inline constexpr Duration kRateWindow = 300ms;
// A message counts when all of it has come, so in either direction a slow link's must remember this
// many pages.
inline constexpr double kWindowPages = 200;
// Guests write in bursts, and a loan lasts, so it is their long-run rate that counts.
inline constexpr Duration kWritesWindow = 10s;
// Resends rise as a wave is copied, and the decision to hand it over goes by their present rate.
inline constexpr Duration kResendsWindow = 300ms;
// The most of a tick that is spent on dirty logs, since it holds the host's lock.
inline constexpr Duration kHarvestTime = 2ms;

// ---- Measuring the way back

// Lent guests suffer for as long as a fall goes unnoticed, so its rate remembers only this long and
// a round trip. It is believed once it covers a few messages' time.
inline constexpr Duration kReturnWindow = 60ms;
inline constexpr Duration kLeastSample = 25ms;
inline constexpr Duration kLongestReturnWindow = 2s;
// A probe offers this many times what could be used. It lasts this long, besides the round trips in
// which TCP gathers speed and those that the window needs, and it disturbs others only so often.
inline constexpr double kProbeGain = 2;
inline constexpr Duration kReturnProbeTime = 80ms;
inline constexpr int kReturnRampRoundTrips = 6;
inline constexpr int kProbeTimesBetweenProbes = 12;
// Two rates are the same to it if one is this share of the other.
inline constexpr double kAboutAsFast = 0.88;
// Checkpoints may wait behind one message of padding, so a tick's worth is cut into this many.
inline constexpr uint32_t kPaddingMessages = 20;
// The cost of a loan is taken to be 1 until well over this many pages have shown it.
inline constexpr Duration kCostWindow = 500ms;
inline constexpr double kCostPriorPages = 300;

// ---- Rations

// A guest may save up its ration for this long, or this many pages, so that a short burst is free.
inline constexpr Duration kRationSavingTime = 50ms;
inline constexpr double kLeastRationSaved = 4;

// ---- Messages of pages

// One holds what the link carries in this time, so that a choice is never far from the wire.
inline constexpr Duration kBatchTime = 1ms;
inline constexpr size_t kLeastBatchPages = 4;
// A larger one would leave the processor's cache between its two copies, and make faults wait.
inline constexpr size_t kMostBatchPages = 64;
// Full ones are chosen this far ahead of the streams, which outlasts most waits for the host's
// lock.
inline constexpr Duration kChosenAhead = 2ms;
inline constexpr size_t kMostMessagesAhead = 127;
// Heartbeats and receipts wait behind the pages that go by the control lane.
inline constexpr size_t kMostControlPages = 24;
// On a longer path the control lane's connection, which is mostly idle, takes many round trips over
// a burst of hot pages, and every lent guest's receipts wait behind it.
inline constexpr Duration kLongestPathForHeadStart = 1500us;
// The destination takes longer to get ready than a link this fast takes to carry the maps, so pages
// fill the gap.
inline constexpr double kMapBoundPagesPerS = 10'000;
// On any link it takes longer to start so many guests, and the first commits wait for that.
inline constexpr size_t kBootBoundGuests = 100;

// ---- The credit of lent guests

// It starts at what the way back carries in this many round trips, since a lost packet costs all
// that is behind it a second one, and in this part of the stall budget.
inline constexpr double kCreditRoundTrips = 2.5;
inline constexpr int kCreditPartOfStall = 4;
// It shrinks while checkpoints stand in line for longer than this part of the stall budget, and
// grows more gently while guests are slowed and there is no such line.
inline constexpr int kLinePartOfStall = 5;
inline constexpr double kCreditDecrease = 0.9;
inline constexpr double kCreditIncrease = 1.05;
// A change has shown its effect after a wait in line, a round trip, and this.
inline constexpr Duration kCreditSettlingTime = 5ms;
// Guests must be able to work at all, so it keeps this share of its first value, and these pages.
inline constexpr double kLeastCreditShare = 0.1;
inline constexpr double kLeastCreditPages = 16;
// One guest may owe this share of what nobody owes, which leaves room for the next that wakes.
inline constexpr double kShareOfFreeCredit = 0.5;
// Pages that a guest can dirty past its limit: its client pages, and a step that is under way.
inline constexpr uint32_t kOvershootPages = 32;
// With less, a heavy guest would be checkpointed in the middle of a request.
inline constexpr uint32_t kHeavyCreditPages = 256;

// ---- Checkpoints

// Writes wait for this part of the stall budget, so that those to one page merge. The next reply
// would have to wait for them all.
inline constexpr int kMergingPartOfStall = 5;
// A guest that only reads is checkpointed too: its owner reports its steps, and may resume it.
inline constexpr Duration kReadersInterval = 100ms;
// A checkpoint that no reply waits for is put off by this, times the square of the lent guests for
// each of its pages. That is nothing among 40, and keeps a thousand to a few thousand a second.
inline constexpr Duration kCrowdWait = 4us;
inline constexpr Duration kLongestCrowdWait = 1s;
// The source hashes every page that was read, so a reply must not wait behind many of those.
inline constexpr uint64_t kMostReadsInCheckpoint = 128;
inline constexpr size_t kMostReadsInMessage = 1024;
// A message is acknowledged whole, so its first checkpoint waits for its last. It holds this share
// of the credit, within these bounds.
inline constexpr double kMessageShareOfCredit = 0.125;
inline constexpr double kLeastMessagePages = 16;
inline constexpr double kMostMessagePages = 128;
// After a message of fewer pages the lane pauses, so that more may come together.
inline constexpr size_t kWorthSendingAtOnce = 64;
// Guests on the source need frames too, so checkpoints are staged in at most this share of those
// that are free. With fewer than this many, a loan would crawl, and there is none.
inline constexpr double kStagingShare = 0.5;
inline constexpr uint32_t kLeastStagingPages = 64;
// When only this share of them is left, the rest is kept for the loans that end the migration.
inline constexpr double kDwindlingShare = 0.75;

// ---- Admission

// A measured rate is noisy, and memory may compress, so only this much of a forecast is counted on.
inline constexpr double kSureShare = 2.0 / 3;
// Much of what a guest shares is code and data that it never writes, and nothing tells how much. So
// it is counted on to split one part in this many in its life, or in this many of what is left.
inline constexpr uint64_t kPartEverSplit = 3;
inline constexpr uint64_t kPartOfRestSplit = 10;
// Only a survey would tell how much a resident shares, so that is taken to be one part in this
// many.
inline constexpr uint64_t kPartSharedByResident = 2;
// A resident that splits fewer frames a second than this is left out of the forecast.
inline constexpr double kLeastSplitsPerS = 0.1;
// Residents keep room to grow for this long after the copy, when the drain can no longer give way.
inline constexpr double kReserveSeconds = 2;
// The group has frames in hand for this much of its growth, and this many more.
inline constexpr double kHeadroomSeconds = 2;
inline constexpr uint64_t kLeastHeadroomFrames = 64;
// The destination reports its room this often. A burst of writes proves nothing, so a drain is
// ended only when this many reports in a row agree.
inline constexpr Duration kRoomInterval = 500ms;
inline constexpr int kWarningsToBelieve = 4;

}  // namespace caravan::policy
