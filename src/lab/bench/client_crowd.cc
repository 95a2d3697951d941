#include "lab/bench/client_crowd.h"

#include <sys/epoll.h>

#include <algorithm>

#include "base/check.h"
#include "base/resources.h"
#include "base/threads.h"
#include "base/units.h"
#include "lab/bench/statistics.h"

#include "base/trace.h"
namespace caravan {
namespace {

// Few enough that a thread is mostly idle, and adds little to the waits that it measures.
constexpr size_t kClientsPerThread = 10;
constexpr int kStopCheckIntervalMs = 10;

size_t threads_for(size_t clients) {
  const size_t most = std::max(usable_processors() / 4, 1U);
  return std::clamp<size_t>(clients / kClientsPerThread, 1, most);
}

}  // namespace

Duration ClientCrowd::think_time(size_t clients) {
  constexpr double kMaxRequestsPerS = 20'000;
  return std::max<Duration>(5ms, from_seconds(static_cast<double>(clients) / kMaxRequestsPerS));
}

ClientCrowd::ClientCrowd(const std::vector<Target>& targets, uint64_t seed)
    : teams_(threads_for(targets.size())), cold_(targets.size()) {
  for (Team& team : teams_) team.epoll = Fd(::epoll_create1(EPOLL_CLOEXEC));
  for (size_t i = 0; i < targets.size(); ++i) {
    Team& team = teams_[i % teams_.size()];
    team.members.emplace_back(targets[i].name, targets[i].address, think_time(targets.size()), seed,
                              team.epoll);
  }
  for (Team& team : teams_) {
    threads_.push_back(
        own_thread([this, &team](const std::stop_token& stop) { serve(team, stop); }));
  }
}

void ClientCrowd::serve(Team& team, const std::stop_token& stop) {
  const auto finished = [&] {
    const Instant limit = give_up_at_;
    return limit != kNever &&
           (Clock::now() > limit || std::ranges::none_of(team.members, &Member::waiting));
  };
  std::array<epoll_event, 64> events{};
  while (!stop.stop_requested() && !finished()) {
    const int ready =
        ::epoll_wait(team.epoll.get(), events.data(), events.size(), kStopCheckIntervalMs);
    for (int i = 0; i < ready; ++i) {
      advance(static_cast<Member&>(*static_cast<GuestClient*>(events[i].data.ptr)));
    }
  }
}

void ClientCrowd::advance(Member& member) {
  const bool was_warm = member.wrote_every_page();
  const auto reply = member.advance(give_up_at_.load() == kNever);
  if (!reply.ok() || member.wrote_every_page() != was_warm) {
    const absl::MutexLock lock(&mutex_);
    failure_.Update(reply.status());
    if (reply.ok()) --cold_;
  }
  if (!reply.ok() || !*reply) return;

  member.replies.push_back(**reply);
  const Duration wait = (*reply)->answered - (*reply)->asked;
  if (wait > 20ms) trace('c', member.name(), wait.count());
  Duration longest = longest_wait_;
  while (longest < wait && !longest_wait_.compare_exchange_weak(longest, wait)) {
  }
}

Status ClientCrowd::warm_up(Duration timeout) {
  const auto settled = [this]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return cold_ == 0 || !failure_.ok();
  };
  const absl::MutexLock lock(&mutex_);
  if (mutex_.AwaitWithTimeout(absl::Condition(&settled), absl::FromChrono(timeout)))
    return failure_;
  return error(Code::kDeadlineExceeded, "{} VMs did not take their clients' first writes in {}",
               cold_, format_duration(timeout));
}

Status ClientCrowd::finish(Duration timeout) {
  give_up_at_ = Clock::now() + timeout;
  for (std::jthread& thread : threads_) thread.join();

  const absl::MutexLock lock(&mutex_);
  RETURN_IF_ERROR(failure_);
  for (const Team& team : teams_) {
    const auto stuck = std::ranges::find_if(team.members, &Member::waiting);
    if (stuck == team.members.end()) continue;
    return error(Code::kDeadlineExceeded, "{} left a request unanswered for over {}", stuck->name(),
                 format_duration(timeout));
  }
  return ok();
}

Waits ClientCrowd::waits_between(Instant begin, Instant end) const {
  std::vector<float> waits_ms;
  std::vector<std::pair<double, std::string>> stalls;
  for (const Team& team : teams_) {
    for (const Member& member : team.members) {
      double longest_ms = 0;
      for (const auto& [asked, answered] : member.replies) {
        if (answered < begin || asked > end) continue;
        waits_ms.push_back(static_cast<float>(to_milliseconds(answered - asked)));
        longest_ms = std::max<double>(longest_ms, waits_ms.back());
      }
      stalls.emplace_back(longest_ms, member.name());
    }
  }
  if (stalls.empty()) return {};
  std::ranges::sort(stalls);
  return {.replies = waits_ms.size(),
          .p50_ms = quantile(waits_ms, 0.5),
          .p99_ms = quantile(waits_ms, 0.99),
          .median_stall_ms = stalls[stalls.size() / 2].first,
          .max_stall_ms = stalls.back().first,
          .worst_guest = stalls.back().second};
}

const ClientValues& ClientCrowd::values_of(const std::string& guest) const {
  for (const Team& team : teams_) {
    const auto member = std::ranges::find(team.members, guest, &Member::name);
    if (member != team.members.end()) return member->values();
  }
  die(__FILE__, __LINE__, "every guest has a client");
}

}  // namespace caravan
