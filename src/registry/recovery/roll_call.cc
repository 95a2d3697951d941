#include "registry/recovery/roll_call.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "registry/records/access.h"
#include "registry/records/keys.h"
#include "registry/recovery/stamps.h"

namespace caravan {
namespace {

// A generation's id, and the hosts that can confirm its data.
constexpr const char* kUnconfirmed = "/caravan/generation/unconfirmed";

std::set<std::string> those_alive(const Snapshot& hosts) {
  std::set<std::string> names;
  for (const std::string& name : names_under(hosts, keys::hosts())) {
    if (hosts.has(keys::alive(name))) names.insert(name);
  }
  return names;
}

// A later generation has asked every host.
std::vector<std::string> witnesses_in(const Snapshot& now) {
  const std::vector<std::string> words = absl::StrSplit(now.value_of(kUnconfirmed), ' ');
  if (words.front() != std::to_string(generation_in(now).id())) return {};
  return {words.begin() + 1, words.end()};
}

Status note_unconfirmed(Store& store) {
  ASSIGN_OR_RETURN(const Snapshot now, store.glance({KeyRange::under(keys::hosts()),
                                                     KeyRange::only(keys::generation())}));
  const uint64_t generation = generation_in(now).id();
  std::set<std::string> witnesses = those_alive(now);
  if (witnesses.empty())
    std::ranges::copy(names_under(now, keys::hosts()), std::inserter(witnesses, witnesses.end()));
  if (generation == 0 || witnesses.empty()) return ok();
  const Write note{kUnconfirmed, fmt::format("{} {}", generation, fmt::join(witnesses, " "))};
  return store.transact({.writes = {note}}).status();
}

}  // namespace

void RollCall::begin(Duration length) {
  note_unconfirmed(store_).IgnoreError();  // An etcd that is full must start all the same.
  confirmed_until_ = Instant();
  end_ = Clock::now() + length;
}

Status RollCall::wait() {
  if (!is_on()) return ok();
  RETURN_IF_ERROR(look());
  MutexLock lock(mutex_);
  ended_.wait_for(lock, end_.load() - Clock::now(), [&] { return !is_on(); });
  return ok();
}

Status RollCall::hear(const std::string& host, const calls::Request& request) {
  if (request.has_rejoin()) return ok();
  confirm(host, request).IgnoreError();  // The next call tries again.
  if (!is_on()) return ok();
  ASSIGN_OR_RETURN(const Snapshot now, store_.glance(stamp_keys()));
  if (must_rejoin(request, now)) return ok();
  MutexLock lock(mutex_);
  heard_.insert(host);
  lock.unlock();
  return request.has_sync() ? look() : wait();
}

Status RollCall::look() {
  ASSIGN_OR_RETURN(const Store::Reply whole, store_.transact({.conditions = {nobody_awaited()}}));
  const MutexLock lock(mutex_);
  if (!expected_) {
    ASSIGN_OR_RETURN(const Snapshot hosts, store_.glance({KeyRange::under(keys::hosts())}));
    expected_ = those_alive(hosts);
  }
  if (!whole.applied || (!heard_.empty() && std::ranges::includes(heard_, *expected_))) {
    end_ = Instant();
    ended_.notify_all();
  }
  return ok();
}

Status RollCall::confirm(const std::string& host, const calls::Request& request) {
  if (Clock::now() < confirmed_until_.load()) return ok();
  std::vector<KeyRange> ranges = stamp_keys();
  ranges.push_back(KeyRange::only(kUnconfirmed));
  ASSIGN_OR_RETURN(const Snapshot now, store_.glance(ranges));
  const std::vector<std::string> witnesses = witnesses_in(now);
  if (witnesses.empty()) confirmed_until_ = Clock::now() + 1s;
  if (must_rejoin(request, now) || std::ranges::count(witnesses, host) == 0) return ok();
  return store_.transact({.writes = {Write::erase(kUnconfirmed)}}).status();
}

Status check_confirmed(Store& store, std::string_view what) {
  ASSIGN_OR_RETURN(const Snapshot now, store.glance({KeyRange::only(kUnconfirmed),
                                                     KeyRange::only(keys::generation())}));
  for (const std::string& host : witnesses_in(now)) {
    ASSIGN_OR_RETURN(const Snapshot record,
                     store.glance({KeyRange::only(keys::host_record(host))}));
    if (record.entries.empty()) continue;
    return error(Code::kFailedPrecondition,
                 "cannot {}: etcd's members have all started anew, and no host has yet confirmed "
                 "that their disks are current; start the agent of one that ran before, such as {}",
                 what, host);
  }
  return ok();
}

}  // namespace caravan
