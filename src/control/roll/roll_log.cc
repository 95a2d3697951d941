#include "control/roll/roll_log.h"

#include <fmt/format.h>

#include "base/json/json.h"
#include "base/threads.h"
#include "base/units.h"
#include "control/roll/roll.h"

namespace caravan {
namespace {

using api::RollHost;

std::string describe(const RollHost& host, RollHost::Step before) {
  std::string text = enum_name(host.step());
  if (host.step() == RollHost::DRAINING && !host.destination().empty()) {
    text +=
        fmt::format(" to {}{}", host.destination(), host.tight() ? ", which is a tight fit" : "");
  }
  if (host.step() == RollHost::REFILLING)
    text += fmt::format(" with the VMs that {} had", host.refill_from());
  if (host.step() == RollHost::DONE && before != RollHost::REFILLING && host.started_unix_ms() != 0)
    text += " after " + format_duration((host.ended_unix_ms() - host.started_unix_ms()) * 1ms);
  return host.reason().empty() ? text : fmt::format("{} ({})", text, host.reason());
}

}  // namespace

RollLog::RollLog(Sink sink)
    : sink_(std::move(sink)), writer_(own_thread([this] {
        while (more_.wait(1h)) pass_on();
        pass_on();
      })) {}

void RollLog::count(const api::Roll& roll) {
  done_ = count_hosts(roll, RollHost::DONE) + count_hosts(roll, RollHost::REFILLING);
  hosts_ = roll.hosts_size();
}

void RollLog::say_changes(const api::Roll& before, const api::Roll& after) {
  count(after);
  // What has ended comes before what has begun because of it.
  for (const bool under_way : {false, true}) {
    for (int i = 0; i < after.hosts_size(); ++i) {
      const RollHost& was = before.hosts(i);
      const RollHost& host = after.hosts(i);
      if (is_under_way(host) == under_way &&
          (host.step() != was.step() || host.failed_attempts() != was.failed_attempts())) {
        say(host.name(), describe(host, was.step()));
      }
      if (under_way && !host.waits_for().empty() && host.waits_for() != was.waits_for())
        say(host.name(), host.waits_for());
    }
  }
  if (after.opens_unix_ms() != 0 && after.opens_unix_ms() != before.opens_unix_ms())
    say(after.id(), "waits for its window, until " + format_utc(after.opens_unix_ms()));
}

void RollLog::say(const std::string& subject, const std::string& text) const {
  write(fmt::format("{}: {}", subject, text));
}

void RollLog::quote_hook(const std::string& host, const std::string& line) const {
  await_room();
  write(fmt::format("{}| {}", host, line));
}

std::string RollLog::line_of(const std::string& text) const {
  const std::string hosts = std::to_string(hosts_);
  return fmt::format("{} [{:>{}}/{}] {}", format_utc(unix_ms()), done_.load(), hosts.size(), hosts,
                     text);
}

// A hook can print faster than a sink that is being read takes its lines.
void RollLog::await_room() const {
  constexpr Duration kPatience = 5s;
  MutexLock lock(mutex_);
  if (unread_bytes_ < kMostBytesUnread / 2) return;
  for (const Instant began = Clock::now(); !lags_ && unread_bytes_ > kMostBytesUnread / 4;) {
    lags_ = Clock::now() - began > kPatience;
    lock.unlock();
    std::this_thread::sleep_for(1ms);
    lock.lock();
  }
}

void RollLog::write(const std::string& text) const {
  const MutexLock lock(mutex_);
  unread_bytes_ += unread_.emplace_back(line_of(text)).size();
  for (; unread_bytes_ > kMostBytesUnread; unread_.pop_front(), ++left_out_)
    unread_bytes_ -= unread_.front().size();
  more_.signal();
}

void RollLog::pass_on() {
  MutexLock lock(mutex_);
  while (!unread_.empty()) {
    const size_t left_out = std::exchange(left_out_, 0);
    const std::string line = std::move(unread_.front());
    unread_.pop_front();
    unread_bytes_ -= line.size();
    lock.unlock();
    if (left_out > 0)
      sink_(line_of(fmt::format("{} lines are left out, since nobody read them", left_out)));
    sink_(line);
    lock.lock();
  }
  lags_ = false;
}

std::vector<Deed> endings_between(const api::Roll& before, const api::Roll& after) {
  const std::string what = "roll " + after.id();
  std::vector<Deed> endings;
  for (int i = 0; i < after.hosts_size(); ++i) {
    const RollHost& host = after.hosts(i);
    if (host.step() == before.hosts(i).step() || host.step() == RollHost::PENDING ||
        is_under_way(host)) {
      continue;
    }
    endings.push_back({.action = "roll-host-" + enum_name(host.step()),
                       .what = what,
                       .hosts = {host.name()},
                       .error = host.reason()});
  }
  if (is_over(after) && after.state() != before.state()) {
    Deed& ending = endings.emplace_back(Deed{"roll-" + enum_name(after.state()), what});
    ending.what += fmt::format(": {} of {} hosts done", count_hosts(after, RollHost::DONE),
                               after.hosts_size());
    if (after.state() == api::Roll::HALTED) ending.error = after.reason();
    if (after.state() == api::Roll::INCOMPLETE) {
      ending.error = std::ranges::any_of(after.hosts(), is_stuck) ? "the others were not serviced"
                                                                  : after.reason();
    }
  }
  return endings;
}

}  // namespace caravan
