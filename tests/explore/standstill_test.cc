// P10 is the source's promise, whatever its policy wants and whatever its peer, the link and etcd
// do. So this has the source's protocol alone, and tries every order of all that it can be told.
// Time passes in equal steps, and between two of them anything may happen, or nothing.

#include <absl/container/flat_hash_set.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "base/random.h"
#include "explore/walk.h"

namespace caravan::explore {
namespace {

constexpr Duration kLongestStop = 5s;
constexpr Duration kLongestWithoutProgress = 1min;

struct Scope {
  uint32_t guests = 1;
  bool commit_each = false;
  Duration step;
  Duration max_stall{};
  uint32_t loans = 2;  // For each guest.
  Duration resume_within = 1s;
  // With this it is the end that is judged, and etcd always answers. Without, it is the stops.
  std::optional<int64_t> work;
};

struct Guest {
  enum class Runs { kAtHome, kNowhere, kOnLoan, kWithLeave };

  Runs runs = Runs::kAtHome;
  Duration still_for{};
};

// The protocol, and what the judge has seen of its effects.
class Source {
 public:
  Source(const Scope& scope, const Terms& terms)
      : scope_(&scope), protocol_(terms), guests_(scope.guests), work_(scope.work.value_or(0)) {
    for (const Event& event :
         {Event(StallLimit{scope.max_stall}), Event(Offered{}), Event(Admitted{}), Event(Built{})})
      tell(event);
  }

  // All that may happen now. A Tick stands for a step of time.
  std::vector<Event> choices() const;
  Source after(const Event& event) const;

  uint64_t fingerprint() const;
  const char* wrong() const;
  // Empty while there is more to judge.
  std::string ending() const;
  bool stop_ran_out() const;

 private:
  void add_choices_for(GuestIndex guest, std::vector<Event>& events) const;
  std::optional<Event> answer_of_etcd() const;
  void tell(const Event& event);
  void pass_time();
  bool linked() const { return protocol_.state().facts.peer_present(); }

  const Scope* scope_;
  SourceProtocol protocol_;
  Instant now_{1h};
  Instant lease_end_{};  // As granted.
  std::vector<Guest> guests_;
  int64_t work_;
  Duration without_progress_{};  // With a link.
  // Since a link was lost, if none has carried anything since.
  std::optional<Duration> unproven_for_;
};

Holding runnable(GuestIndex) { return Holding::kRunnable; }

std::optional<Event> Source::answer_of_etcd() const {
  const std::optional<Request> request = protocol_.registry_request(runnable);
  if (!request) return std::nullopt;
  if (is<Probe>(*request)) return Reachable{};
  if (const auto* record = std::get_if<Record>(&*request)) return Recorded{record->round.number};
  if (const auto* abandon = std::get_if<Abandon>(&*request))
    return Decided{abandon->round.number, Outcome::kAbort};
  return std::nullopt;
}

std::vector<Event> Source::choices() const {
  std::vector<Event> events;
  const std::optional<Event> answer = answer_of_etcd();
  if (answer) events.push_back(*answer);
  if (!(answer && scope_->work) &&
      std::ranges::none_of(protocol_.state().loans,
                           [](const auto& loan) { return is<source_loan::Pausing>(loan); }))
    events.emplace_back(Tick{});
  if (work_ > 0) events.emplace_back(Remaining{work_ - 1});
  if (linked()) {
    events.insert(events.end(),
                  {LinkLost{}, Renew{now_, kShortestLease}, Renew{now_, kLongestLease}});
    if (unproven_for_) events.emplace_back(Proven{});
  } else if (protocol_.suspended()) {
    events.emplace_back(Reconnected{});
  }
  for (const GuestIndex guest : protocol_.terms().all_guests()) add_choices_for(guest, events);
  return events;
}

void Source::add_choices_for(GuestIndex guest, std::vector<Event>& events) const {
  std::visit(
      [&]<typename S>(const S& state) {
        if constexpr (std::same_as<S, source_loan::Home>) {
          if (state.loans < scope_->loans && linked() &&
              readiness_for_handover(protocol_, now_) != Readiness::kNone)
            events.insert(events.end(), {Due{guest, true}, Due{guest, false}});
        } else if constexpr (std::same_as<S, source_loan::Pausing>) {
          events.insert(events.end(), {Paused{guest}, Wanted{guest}});
        } else if constexpr (!std::same_as<S, source_loan::Gone>) {
          if (!linked()) return;
          events.insert(events.end(), {Wanted{guest}, Returned{guest, state.loan}});
          if (checkpointing(state)) events.emplace_back(Rejected{guest});
          if (std::same_as<S, source_loan::Lent>) events.emplace_back(Audited{guest});
        }
      },
      protocol_.loan(guest));
}

Source Source::after(const Event& event) const {
  Source next = *this;
  if (is<Tick>(event)) next.pass_time();
  if (is<Remaining>(event)) {
    --next.work_;
    next.without_progress_ = 0s;
  }
  if (is<LinkLost>(event)) next.unproven_for_ = unproven_for_.value_or(0s);
  if (is<Proven>(event)) next.unproven_for_.reset();
  // Its checkpoints are no longer applied, so it soon stops.
  if (const auto* rejected = std::get_if<Rejected>(&event);
      rejected != nullptr && guests_[raw(rejected->guest)].runs == Guest::Runs::kOnLoan)
    next.guests_[raw(rejected->guest)].runs = Guest::Runs::kNowhere;
  next.tell(event);
  if (is<Tick>(event) && scope_->work) next.tell(Remaining{next.work_});
  return next;
}

void Source::pass_time() {
  const Instant before = std::exchange(now_, now_ + scope_->step);
  for (Guest& guest : guests_) {
    const bool on_loan = guest.runs == Guest::Runs::kOnLoan;
    if (scope_->work || !(on_loan || guest.runs == Guest::Runs::kNowhere)) {
      guest.still_for = 0s;
    } else if (on_loan && linked() && lease_end_ > before) {
      guest.still_for = std::max<Duration>(now_ - lease_end_, 0s);
    } else {
      guest.still_for += scope_->step;
    }
  }
  if (linked() && scope_->work) without_progress_ += scope_->step;
  if (unproven_for_) unproven_for_ = std::min(*unproven_for_, scope_->resume_within) + scope_->step;
}

void Source::tell(const Event& event) {
  using enum Guest::Runs;
  for (const Effect& effect : protocol_.step(event, now_, runnable)) {
    const auto runs = [&](GuestIndex guest) -> Guest::Runs& { return guests_[raw(guest)].runs; };
    if (const auto* pause = std::get_if<Pause>(&effect)) runs(pause->guest) = kNowhere;
    if (const auto* resume = std::get_if<Resume>(&effect)) runs(resume->guest) = kAtHome;
    if (const auto* handover = std::get_if<HandOver>(&effect))
      runs(handover->guest) = handover->on_loan ? kOnLoan : kNowhere;

    const auto* const sent = std::get_if<Send>(&effect);
    if (sent == nullptr) continue;
    if (const auto* grant = std::get_if<Grant>(&sent->message)) lease_end_ = grant->until;
    if (const auto* recall = std::get_if<Recall>(&sent->message);
        recall != nullptr && runs(recall->guest) == kOnLoan)
      runs(recall->guest) = kNowhere;
    if (const auto* leave = std::get_if<Leave>(&sent->message)) {
      for (const GuestIndex guest : leave->round.guests) runs(guest) = kWithLeave;
    }
  }
}

const char* Source::wrong() const {
  for (const Guest& guest : guests_) {
    if (guest.still_for > std::max(kLongestStop, scope_->max_stall))
      return "a guest stands still for too long before it has leave";
  }
  if (protocol_.state().facts.trouble) return nullptr;
  // It may make up for cuts, for as long as it would wait for one.
  if (without_progress_ > kLongestWithoutProgress + scope_->resume_within + 2 * scope_->step)
    return "it goes on without progress";
  if (unproven_for_ > scope_->resume_within && !linked() &&
      std::get<link::Suspended>(protocol_.state().facts.link).give_up_at > now_)
    return "a link that carried nothing has put the end off";
  return nullptr;
}

// What follows a leave is for the exploration of both hosts.
std::string Source::ending() const {
  const auto all = [&](Guest::Runs runs) {
    return std::ranges::count(guests_, runs, &Guest::runs) == std::ssize(guests_);
  };
  if (all(Guest::Runs::kWithLeave)) return "leave";
  const std::optional<GiveUp>& trouble = protocol_.state().facts.trouble;
  const auto away = [](const Guest& guest) {
    return guest.runs == Guest::Runs::kNowhere || guest.runs == Guest::Runs::kOnLoan;
  };
  if (!trouble || std::ranges::any_of(guests_, away)) return "";
  return trouble->reason.find("no nearer") != std::string::npos ? "no progress" : "given up";
}

bool Source::stop_ran_out() const {
  return std::ranges::any_of(guests_, [&](const Guest& guest) {
    return guest.runs == Guest::Runs::kAtHome && guest.still_for >= longest_stop(scope_->max_stall);
  });
}

uint64_t Source::fingerprint() const {
  uint64_t hash = 0;
  const auto number = [&](uint64_t value) { hash = mix(hash + value + 1); };
  const auto deadline = [&](Instant at) { number(at <= now_ ? 0 : (at - now_).count()); };
  walk(protocol_.state(), number, deadline);
  deadline(lease_end_);
  for (const Guest& guest : guests_) {
    number(static_cast<uint64_t>(guest.runs));
    number(guest.still_for.count());
  }
  if (const auto* copying = std::get_if<source_copy::Copying>(&protocol_.state().copy);
      copying != nullptr && copying->headway)
    number(copying->headway->for_making_up.count());
  number(work_);
  number(without_progress_.count());
  number(unproven_for_.value_or(-1ns).count());
  return hash;
}

// Breadth first, so the story of a failure is a shortest one. It returns what it has seen happen.
std::set<std::string> explore(const Scope& scope) {
  struct Step {
    size_t before;
    Event event;
  };
  const Terms terms{.source = "h1",
                    .destination = "h2",
                    .vms = std::vector<std::string>(scope.guests, "vm"),
                    .commit_each = scope.commit_each,
                    .resume_within = scope.resume_within};
  std::deque<std::pair<Source, size_t>> open = {{Source(scope, terms), 0}};
  std::deque<Step> steps(1);
  absl::flat_hash_set<uint64_t> seen;
  std::set<std::string> found;
  for (; !open.empty(); open.pop_front()) {
    const auto& [source, step] = open.front();
    if (const char* const wrong = source.wrong()) {
      std::string story;
      for (size_t i = step; i > 0; i = steps[i].before)
        story.insert(0, describe(steps[i].event) + " ");
      ADD_FAILURE() << wrong << ", after " << story;
      break;
    }
    if (source.stop_ran_out()) found.insert("a stop ran out");
    if (const std::string ending = source.ending(); !ending.empty()) {
      found.insert(ending);
      continue;
    }
    for (const Event& event : source.choices()) {
      Source next = source.after(event);
      if (!seen.insert(next.fingerprint()).second) continue;
      open.emplace_back(std::move(next), steps.size());
      steps.push_back({step, event});
    }
  }
  std::cout << seen.size() << " states\n";
  return found;
}

using testing::IsSupersetOf;

TEST(AnyPolicy, StopsNoGuestForTooLong) {
  EXPECT_THAT(explore({.step = 200ms}), IsSupersetOf({"leave", "given up", "a stop ran out"}));
}

TEST(AnyPolicy, KeepsToALongerMaxStall) {
  EXPECT_THAT(explore({.step = 600ms, .max_stall = 8s}), IsSupersetOf({"a stop ran out"}));
}

TEST(AnyPolicy, StopsNeitherOfTwoGuestsForTooLong) {
  EXPECT_THAT(explore({.guests = 2, .step = 800ms, .loans = 1}),
              IsSupersetOf({"leave", "given up", "a stop ran out"}));
}

// The first round is never settled here, so the other guest has to wait for it.
TEST(AnyPolicy, StopsNoGuestForTooLongBehindARoundInDoubt) {
  EXPECT_THAT(explore({.guests = 2, .commit_each = true, .step = 1200ms, .loans = 1}),
              IsSupersetOf({"given up", "a stop ran out"}));
}

TEST(AnyPolicy, GetsNearerItsEndOrGivesUp) {
  EXPECT_THAT(explore({.step = 5s, .loans = 3, .resume_within = 15s, .work = 2}),
              IsSupersetOf({"leave", "given up", "no progress"}));
}

}  // namespace
}  // namespace caravan::explore
