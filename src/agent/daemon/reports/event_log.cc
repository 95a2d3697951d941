#include "agent/daemon/reports/event_log.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include "base/json/json.h"
#include "base/threads.h"
#include "base/units.h"
#include "migration/evidence/evidence.h"
#include "registry/records/account.h"
#include "registry/records/entries.h"
#include "registry/store/backoff.h"

namespace caravan {
namespace {

constexpr size_t kMostKept = 1000;
constexpr Duration kFlushPatience = 200ms;
constexpr Duration kSweepInterval = 1h;

// A commit has no reason, but it has not succeeded if the destination does not run its VMs.
std::string trouble_of(const api::Migration& status) {
  std::vector<std::string> parts;
  if (!status.reason().empty()) parts.push_back(status.reason());
  const auto tell = [&](const auto& vms, const std::string& fate) {
    if (vms.empty()) return;
    parts.push_back(fmt::format("{} was not heard to run {}, whose copies {}", status.destination(),
                                absl::StrJoin(vms, ", "), fate));
  };
  tell(status.quarantined_vms(), "are in quarantine on " + status.source());
  tell(status.resolved_vms(), "in quarantine have been revived or discarded");
  if (!status.missing_vms().empty()) {
    parts.push_back(fmt::format("{} has said that it does not have {}", status.destination(),
                                absl::StrJoin(status.missing_vms(), ", ")));
  }
  return absl::StrJoin(parts, "; ");
}

}  // namespace

EventLog::EventLog(HostRegistry& registry, std::string host)
    : registry_(registry), host_(std::move(host)), courier_(own_thread([this] { deliver(); })) {}

EventLog::~EventLog() {
  const MutexLock lock(mutex_);
  ending_ = true;
  changed_.notify_all();
}

void EventLog::note(Deed deed, const std::string& who) {
  deed.hosts.insert(deed.hosts.begin(), host_);
  api::Event event = event_of(who.empty() ? host_ : who, deed);
  const MutexLock lock(mutex_);
  events_.push_back(std::move(event));
  ++noted_;
  if (events_.size() > kMostKept) events_.pop_front();
  changed_.notify_all();
}

// The source has the full account. But one that has died tells nobody of an abort.
void EventLog::note_ending(const api::Migration& status) {
  const bool is_source = status.source() == host_;
  if (!is_source && status.state() == api::Migration::COMMITTED) return;
  const int moved = with_only_arrived(status).committed_vms_size();
  if (is_source && !is_news(status, moved)) return;
  std::string what = is_source
                         ? fmt::format("{} of {} VMs moved from {} to {}", moved, status.vms_size(),
                                       status.source(), status.destination())
                         : fmt::format("{} VMs from {}", status.vms_size(), status.source());
  if (is_source && has_figures(status))
    what += ", in " + format_duration(from_seconds(status.seconds()));
  note({.action = (is_source ? "migration-" : "arrival-") + enum_name(status.state()),
        .what = what,
        .migration = status.id(),
        .hosts = {is_source ? status.destination() : status.source()},
        .error = trouble_of(status)});
}

bool EventLog::is_news(const api::Migration& status, int moved) {
  const MutexLock lock(mutex_);
  if (status.quarantined_vms().empty() && !as_told_.contains(status.id())) return true;
  const std::pair news(is_final(status), moved);
  const auto [told, first] = as_told_.try_emplace(status.id(), news);
  if (!first && news <= told->second) return false;
  told->second = news;
  return true;
}

void EventLog::flush() {
  MutexLock lock(mutex_);
  changed_.wait_for(lock, kFlushPatience, [&]() REQUIRES(mutex_) { return delivered_ == noted_; });
}

std::vector<api::Event> EventLog::latest() const {
  const MutexLock lock(mutex_);
  return {events_.begin(), events_.end()};
}

void EventLog::deliver() {
  ::pthread_setname_np(::pthread_self(), "events");
  Instant next_sweep{};
  Backoff pauses(1s, 4s);
  MutexLock lock(mutex_);
  while (true) {
    changed_.wait(lock, [&]() REQUIRES(mutex_) { return ending_ || delivered_ < noted_; });
    if (ending_) return;
    const size_t waiting = std::min(noted_ - delivered_, events_.size());
    const auto first = events_.end() - static_cast<ptrdiff_t>(waiting);
    const std::vector<api::Event> batch(
        first, first + static_cast<ptrdiff_t>(std::min(waiting, kMostEventsAtOnce)));
    const uint64_t reached = noted_ - waiting + batch.size();

    lock.unlock();
    Status recorded = registry_.record_events(batch);
    if (!recorded.ok() && !absl::IsUnavailable(recorded))  // It would hold up all the others.
      spdlog::warn("{} events are lost: {}", batch.size(),
                   message_of(std::exchange(recorded, ok())));
    // Whoever adds to the record also clears it out.
    if (recorded.ok() && Clock::now() >= next_sweep && registry_.expire_events().ok()) {
      next_sweep = Clock::now() + kSweepInterval;
    }
    lock.lock();

    if (recorded.ok()) {
      delivered_ = reached;
      pauses.reset();
    }
    changed_.notify_all();
    if (!recorded.ok())
      changed_.wait_for(lock, pauses.next(), [&]() REQUIRES(mutex_) { return ending_; });
  }
}

}  // namespace caravan
