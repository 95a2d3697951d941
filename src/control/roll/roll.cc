#include "control/roll/roll.h"

#include <fmt/format.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include <algorithm>
#include <array>
#include <optional>
#include <set>
#include <utility>

#include "control/client/hosts.h"
#include "control/placement/verdict.h"
#include "control/roll/schedule.h"
#include "control/roll/window.h"
#include "plan/placement.h"

namespace caravan {
namespace {

using api::Roll;
using api::RollHost;

bool too_many_failed(const Roll& roll) {
  const uint32_t allowed = roll.options().max_failures() + roll.failures_forgiven();
  return std::cmp_less(allowed, roll.hosts_size()) && count_hosts(roll, RollHost::FAILED) > allowed;
}

// The host goes back into service until its next attempt, unless an earlier turn has touched it.
void release(RollHost& host) { host.set_cordoned(host.half_serviced()); }

void fail_attempt(const api::RollOptions& options, RollHost& host, const std::string& reason,
                  int64_t now_ms) {
  const uint32_t earlier = host.failed_attempts();
  host.set_failed_attempts(earlier + 1);
  release(host);
  if (earlier >= options.retries()) return end_turn(host, RollHost::FAILED, reason, now_ms);
  host.set_step(RollHost::PENDING);
  host.set_reason(reason);
  host.set_retry_unix_ms(now_ms + backoff_ms(options, earlier));
}

void end_drain(const Roll& roll, RollHost& host, const Status& result, int64_t now_ms) {
  if (roll.state() == Roll::CANCELLING || (result.ok() && too_many_failed(roll))) {
    host.set_step(RollHost::PENDING);
    release(host);
  } else if (absl::IsDataLoss(result)) {
    // Another attempt might find the host empty, and nobody would hear of this.
    release(host);
    end_turn(host, RollHost::FAILED, message_of(result), now_ms);
  } else if (absl::IsResourceExhausted(result) && host.destination().empty()) {
    release(host);  // No retry would help, and the other sites need not halt for it.
    end_turn(host, RollHost::SKIPPED, message_of(result), now_ms);
  } else if (!result.ok()) {
    fail_attempt(roll.options(), host, message_of(result), now_ms);
  } else if (roll.options().exec().empty()) {
    host.set_step(RollHost::RETURNING);
    host.set_hook_ended_unix_ms(now_ms);  // A restart that is expected counts from here.
  } else {
    host.set_step(RollHost::SERVICING);
  }
}

// Those of earlier attempts stay, since the hook of one may have lost them. A copy that its name
// may not stand for is noted as NAME@DIGEST. One that cannot be read may be back before the hook
// ends.
void note_templates(RollHost& member, const api::Host& host) {
  for (const api::Template& image : host.templates()) {
    if (!image.held() && !image.on_disk() && !image.unreadable()) continue;
    const bool disputed = image.untagged() || image.conflicted();
    if (!disputed) (*member.mutable_template_digests())[image.name()] = image.digest();
    const std::string noted = image.name() + (disputed ? "@" + image.digest() : "");
    if (std::ranges::count(member.templates(), noted) == 0) member.add_templates(noted);
  }
}

// Other hosts have them, or this one would have failed. But no VM can be made from them here.
std::string templates_missing(const RollHost& before, const api::Host& now) {
  if (now.state() == api::Host::UNREACHABLE) return "";
  std::vector<std::string> missing(before.templates().begin(), before.templates().end());
  for (const api::Template& image : now.templates()) {
    if (image.held()) std::erase(missing, image.name());
    if (image.on_disk()) std::erase(missing, image.name() + "@" + image.digest());
  }
  if (missing.empty()) return "";
  return fmt::format("it no longer holds these templates: {}", fmt::join(missing, ", "));
}

// Lost VMs fail a host only if the roll was moving them, but no report passes over them.
std::string remarks_on(const RollHost& before, const api::Host& now) {
  std::string remarks = templates_missing(before, now);
  if (now.vms_lost() == 0) return remarks;
  return fmt::format("{}{}it has lost {} of its VMs; see `caravan vm list --host {}`", remarks,
                     remarks.empty() ? "" : "; ", now.vms_lost(), now.name());
}

// The host has been serviced whatever came of this.
void end_refill(RollHost& host, const Status& result) {
  host.set_step(RollHost::DONE);
  if (result.ok()) return;
  host.set_reason(fmt::format("the VMs that {} had stay doubled up with others: {}",
                              host.refill_from(), message_of(result)));
  host.add_failed_refills(host.refill_source());
}

// Its other VMs stay too, since moving them would not let the hook run.
void skip_the_held(Roll& roll, const RuleMap& rules, int64_t now_ms) {
  for (RollHost& host : *roll.mutable_hosts()) {
    if (host.step() != RollHost::PENDING) continue;
    if (const std::string held = why_held(rules.on(host.name())); !held.empty())
      end_turn(host, RollHost::SKIPPED, held, now_ms);
  }
}

// Or may have, while its mixes are not known.
bool has_work_to_begin(const Roll& roll, const MixFinder& find_mixes) {
  if (count_hosts(roll, RollHost::PENDING) > 0) return true;
  const Mixes* const mixes = find_mixes();
  const std::set<std::string> failed = failed_refills(roll);
  return mixes == nullptr || std::ranges::any_of(*mixes, [&](const Mix& mix) {
           return is_owed_a_refill(roll, mix) && !failed.contains(mix.host);
         });
}

// Returns whether it is open.
bool note_window(Roll& roll, int64_t now_ms, const MixFinder& find_mixes) {
  const Result<Window> window = Window::parse(roll.options().window());
  if (!window.ok()) {
    roll.set_state(Roll::PAUSED);
    roll.set_reason(message_of(window.status()));
    return false;
  }
  const int64_t opens_ms = window->opens_at(now_ms);
  if (opens_ms > now_ms && has_work_to_begin(roll, find_mixes)) roll.set_opens_unix_ms(opens_ms);
  return opens_ms == now_ms;
}

void note_absences(Roll& roll, const Fleet& fleet, int64_t now_ms) {
  for (RollHost& host : *roll.mutable_hosts()) {
    if (host.step() != RollHost::PENDING) continue;
    if (fleet.at(host.name()).state() != api::Host::UNREACHABLE) {
      host.clear_absent_since_unix_ms();
    } else if (host.absent_since_unix_ms() == 0) {
      host.set_absent_since_unix_ms(now_ms);
    }
  }
}

// Hosts that are down come last, so they have the whole roll's length in which to return. The waits
// before their retries count from when they went, or every such roll would end by sitting them out.
// One that awaits a second turn keeps its place from the others for as long as a return may take.
void give_up_on_the_absent(Roll& roll, int64_t now_ms) {
  const auto holds_the_roll = [](const RollHost& host) {
    return host.step() == RollHost::DRAINING ||
           (host.step() == RollHost::PENDING && host.absent_since_unix_ms() == 0);
  };
  const bool held = std::ranges::any_of(roll.hosts(), holds_the_roll);
  const bool full = count_unavailable(roll) >= most_unavailable(roll.options());
  for (RollHost& host : *roll.mutable_hosts()) {
    if (host.step() != RollHost::PENDING || host.absent_since_unix_ms() == 0) continue;
    if (held && !(full && awaits_second_turn(host))) continue;
    if (held &&
        std::cmp_less(now_ms - host.absent_since_unix_ms(), roll.options().return_timeout_ms())) {
      host.set_reason("it is unreachable, and counts towards --max-unavailable");
      continue;
    }
    int64_t attempt_ms = std::max(host.retry_unix_ms(), host.absent_since_unix_ms());
    for (; host.step() == RollHost::PENDING && attempt_ms <= now_ms;
         attempt_ms = host.retry_unix_ms()) {
      fail_attempt(roll.options(), host, "it is unreachable", attempt_ms);
    }
  }
}

// Why VMs stay together. Empty if none do.
std::string why_not_refilled(const Roll& roll, const Mixes& mixes) {
  const std::set<std::string> failed = failed_refills(roll);
  std::string why;
  for (const Mix& mix : mixes) {
    if (!is_owed_a_refill(roll, mix)) continue;
    if (failed.contains(mix.host)) return "a refill has failed";
    why = "no empty host is ready for a refill";
  }
  return why;
}

// If the roll `may_begin` hosts and has begun no refill, there is no spare for one.
void end_if_over(Roll& roll, bool may_begin, int64_t now_ms, const MixFinder& find_mixes) {
  if (std::ranges::any_of(roll.hosts(), is_under_way)) return;
  const uint32_t failed = count_hosts(roll, RollHost::FAILED);
  const uint32_t interrupted = count_hosts(roll, RollHost::INTERRUPTED);
  const bool through = count_hosts(roll, RollHost::PENDING) == 0;
  if (roll.state() == Roll::CANCELLING) {
    roll.set_state(Roll::CANCELLED);
  } else if (through && find_mixes() == nullptr) {
    return;
  } else if (through && (may_begin || !has_work_to_begin(roll, find_mixes))) {
    const std::string why = why_not_refilled(roll, *find_mixes());
    const bool done = why.empty() && std::ranges::none_of(roll.hosts(), is_stuck);
    roll.set_state(done ? Roll::DONE : Roll::INCOMPLETE);
    if (!why.empty()) roll.set_reason(why);
  } else if (too_many_failed(roll)) {
    roll.set_state(Roll::HALTED);
    roll.set_reason(fmt::format("failed hosts: {}, and --max-failures is {}", failed,
                                roll.options().max_failures()));
  } else if (may_begin && interrupted >= most_unavailable(roll.options())) {
    roll.set_state(Roll::HALTED);
    roll.set_reason(fmt::format("interrupted hosts: {}, and --max-unavailable is {}", interrupted,
                                most_unavailable(roll.options())));
  } else if (may_begin && count_unavailable(roll) >= most_unavailable(roll.options()) &&
             std::ranges::none_of(roll.hosts(), awaits_second_turn)) {
    roll.set_state(Roll::HALTED);
    roll.set_reason(
        fmt::format("failed hosts that are out of service: {}, and --max-unavailable is {}",
                    count_unavailable(roll), most_unavailable(roll.options())));
  } else {
    return;
  }
  roll.set_ended_unix_ms(now_ms);
}

void begin(Roll& roll, const Turn& turn, int64_t now_ms) {
  RollHost& host = *find_host(roll, turn.host);
  if (turn.kind == Turn::Kind::kRefill) {
    host.set_step(RollHost::REFILLING);
    host.set_refill_from(turn.home);
    host.set_refill_source(turn.source);
    return;
  }
  if (host.started_unix_ms() == 0) host.set_started_unix_ms(now_ms);
  host.clear_hook_ended_unix_ms();
  host.set_step(RollHost::DRAINING);
  host.set_destination(turn.destination);
  host.set_tight(turn.tight);
  host.set_cordoned(true);
  host.clear_reason();
}

}  // namespace

void end_turn(RollHost& host, RollHost::Step step, const std::string& reason, int64_t now_ms) {
  host.set_step(step);
  host.set_reason(reason);
  host.set_ended_unix_ms(now_ms);
  host.clear_hook_output();
  if (step == RollHost::DONE) host.clear_half_serviced();
}

uint32_t count_hosts(const Roll& roll, RollHost::Step step) {
  return std::ranges::count(roll.hosts(), step, &RollHost::step);
}

int64_t count_in_hand(const Roll& roll) {
  return std::ranges::count_if(roll.hosts(), is_under_way) +
         count_hosts(roll, RollHost::INTERRUPTED);
}

int64_t count_unavailable(const Roll& roll) {
  return count_in_hand(roll) + std::ranges::count_if(roll.hosts(), awaits_second_turn) +
         std::ranges::count_if(roll.hosts(), is_left_out);
}

bool is_owed_a_refill(const Roll& roll, const Mix& mix) {
  return std::ranges::none_of(std::array{&mix.brought, &mix.found}, [&](const Mix::Part* part) {
    const RollHost* const home = find_host(roll, part->home);
    return home != nullptr && home->deleted();
  });
}

std::set<std::string> failed_refills(const Roll& roll) {
  std::set<std::string> hosts;
  for (const RollHost& host : roll.hosts())
    hosts.insert(host.failed_refills().begin(), host.failed_refills().end());
  return hosts;
}

int64_t backoff_ms(const api::RollOptions& options, uint32_t earlier) {
  constexpr uint32_t kMostDoublings = 6;
  return static_cast<int64_t>(options.backoff_ms()) << std::min(earlier, kMostDoublings);
}

const RollHost* find_host(const Roll& roll, const std::string& name) {
  const auto found = std::ranges::lower_bound(roll.hosts(), name, {}, &RollHost::name);
  return found == roll.hosts().end() || found->name() != name ? nullptr : &*found;
}

RollHost* find_host(Roll& roll, const std::string& name) {
  return const_cast<RollHost*>(find_host(std::as_const(roll), name));
}

Result<Roll> make_roll(const std::string& id, const api::RollOptions& options, const Fleet& fleet,
                       int64_t now_ms) {
  Roll roll;
  roll.set_id(id);
  *roll.mutable_options() = options;
  roll.set_started_unix_ms(now_ms);
  const Selector selector = selector_of(options);
  std::set<std::string> sites;
  for (const auto& [name, host] : fleet) {
    if (!matches(host, selector)) continue;
    roll.add_hosts()->set_name(name);
    sites.insert(site_of(host));
  }
  roll.mutable_sites()->Assign(sites.begin(), sites.end());
  if (!roll.hosts().empty()) return roll;
  return error(Code::kNotFound, "no host matches the selector; see `caravan host list`");
}

void take_over(Roll& roll, const std::string& runner) {
  for (RollHost& host : *roll.mutable_hosts()) {
    if (host.step() != RollHost::SERVICING) continue;
    host.set_step(RollHost::INTERRUPTED);
    host.set_reason(
        fmt::format("its hook may have been cut short, or may still run, on {}", roll.runner()));
  }
  roll.set_runner(runner);
}

void end_step(Roll& roll, const api::Host& host, const Status& result, int64_t now_ms) {
  RollHost* const member = find_host(roll, host.name());
  if (member == nullptr || !is_under_way(*member)) return;
  // Of a drain that is not cancelled, the next attempt sees to that.
  const bool last_look = roll.state() == Roll::CANCELLING || member->step() == RollHost::REFILLING;
  if (last_look && is_moving(*member) && may_have_harmed_vms(result)) {
    release(*member);
    end_turn(*member, RollHost::FAILED, message_of(result), now_ms);
  } else if (member->step() == RollHost::DRAINING) {
    member->set_incarnation(host.incarnation());
    end_drain(roll, *member, result, now_ms);
    if (is_under_way(*member)) note_templates(*member, host);
  } else if (member->step() == RollHost::REFILLING) {
    end_refill(*member, result);
  } else if (member->step() == RollHost::SERVICING && absl::IsDeadlineExceeded(result)) {
    end_turn(*member, RollHost::INTERRUPTED, message_of(result), now_ms);
  } else if (!result.ok()) {
    end_turn(*member, RollHost::FAILED, message_of(result), now_ms);  // It stays cordoned.
  } else if (member->step() == RollHost::SERVICING) {
    member->set_step(RollHost::RETURNING);
  } else {
    member->set_cordoned(false);
    end_turn(*member, RollHost::DONE, remarks_on(*member, host), now_ms);
  }
}

void put_off(Roll& roll, const std::string& host) {
  RollHost& member = *find_host(roll, host);
  if (!is_moving(member)) return;
  member.set_step(member.step() == RollHost::REFILLING ? RollHost::DONE : RollHost::PENDING);
  release(member);
}

void note_earlier_hook(Roll& roll, const std::string& host, const std::string& why) {
  RollHost& member = *find_host(roll, host);
  if (member.step() != RollHost::SERVICING) return;
  member.set_step(RollHost::INTERRUPTED);
  member.set_reason("no hook was run: " + why);
}

void excuse_deleted(Roll& roll, const std::string& host, int64_t now_ms) {
  RollHost& member = *find_host(roll, host);
  member.set_deleted(true);
  if (member.step() != RollHost::PENDING && !is_stuck(member)) return;
  member.set_cordoned(false);
  end_turn(member, RollHost::DONE, "it has been deleted", now_ms);
  roll.set_failures_forgiven(
      std::min(roll.failures_forgiven(), count_hosts(roll, RollHost::FAILED)));
}

void excuse_absences(Roll& roll, const Fleet& fleet, int64_t until_ms, int64_t now_ms) {
  for (RollHost& host : *roll.mutable_hosts()) {
    if (host.step() != RollHost::PENDING || fleet.at(host.name()).state() != api::Host::UNREACHABLE)
      continue;
    const int64_t since_ms = host.absent_since_unix_ms();
    if ((since_ms != 0 ? since_ms : now_ms) < until_ms) host.set_absent_since_unix_ms(until_ms);
  }
}

std::vector<std::string> advance(Roll& roll, const Fleet& fleet, const RuleMap& rules,
                                 int64_t now_ms, const Surveys* surveys,
                                 const MixFinder& find_mixes) {
  if (is_over(roll)) return {};
  // The schedule and the ending must go by one answer.
  static const Mixes kNone;
  std::optional<const Mixes*> answer;
  const MixFinder mixes = [&] {
    if (!answer) answer = find_mixes ? find_mixes() : &kNone;
    return *answer;
  };
  roll.clear_opens_unix_ms();
  const bool may_begin =
      roll.state() == Roll::RUNNING && !too_many_failed(roll) && note_window(roll, now_ms, mixes);
  if (may_begin) {
    note_absences(roll, fleet, now_ms);
    skip_the_held(roll, rules, now_ms);
    const Turns next = next_turns(roll, fleet, rules, now_ms, surveys, mixes);
    for (const Turn& turn : next.turns) begin(roll, turn, now_ms);
    if (!next.to_survey.empty()) return next.to_survey;
    give_up_on_the_absent(roll, now_ms);
  }
  end_if_over(roll, may_begin, now_ms, mixes);
  return {};
}

bool is_same(const google::protobuf::MessageLite& one, const google::protobuf::MessageLite& other) {
  const auto bytes_of = [](const google::protobuf::MessageLite& message) {
    std::string bytes(message.GetCachedSize(), '\0');
    google::protobuf::io::ArrayOutputStream array(bytes.data(), static_cast<int>(bytes.size()));
    google::protobuf::io::CodedOutputStream stream(&array);
    stream.SetSerializationDeterministic(true);
    message.SerializeWithCachedSizes(&stream);
    stream.Trim();
    return bytes;
  };
  return one.ByteSizeLong() == other.ByteSizeLong() && bytes_of(one) == bytes_of(other);
}

void defer_surplus(const Roll& before, Roll& after) {
  size_t changes = 0;
  for (int i = 0; i < after.hosts_size(); ++i) {
    const RollHost& was = before.hosts(i);
    RollHost& host = *after.mutable_hosts(i);
    if (is_under_way(was) || is_under_way(host) || is_same(was, host)) continue;
    if (++changes > kMostIdleChanges) host = was;
  }
  if (changes <= kMostIdleChanges || !is_over(after)) return;
  after.set_state(before.state());
  after.set_reason(before.reason());
  after.clear_ended_unix_ms();
}

}  // namespace caravan
