#include "member/pace.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/threads.h"
#include "base/units.h"
#include "member/client.h"

namespace caravan::member {
namespace {

constexpr uint32_t kSlowSyncMs = 50;
constexpr uint32_t kSlowWriteMs = 250;
constexpr uint32_t kFarQuicker = 4;  // So many times.
constexpr int kStepsToBeSure = 3;    // A single stall is over before anybody could act on it.
constexpr int kStepsToGiveWay = 2;   // Another leader costs little, even if it was not needed.

bool has_slow_disk(const Pace& own, const std::vector<Pace>& others) {
  // No sync takes longer than the write that it is part of.
  const auto is_far_quicker = [&](const Pace& other) {
    return (other.has_sync_ms() ? other.sync_ms() : other.write_ms()) * kFarQuicker <=
           own.sync_ms();
  };
  return own.sync_ms() >= kSlowSyncMs && std::ranges::any_of(others, is_far_quicker);
}

}  // namespace

std::string fault_in(const Pace& own, const std::vector<Pace>& others) {
  if (has_slow_disk(own, others)) {
    return fmt::format("its disk is slow, and takes {} to sync",
                       format_duration(own.sync_ms() * 1ms));
  }
  const auto is_far_quicker = [&](const Pace& other) {
    return other.write_ms() * kFarQuicker <= own.write_ms();
  };
  if (own.write_ms() < kSlowWriteMs || std::ranges::none_of(others, is_far_quicker)) return "";
  return fmt::format(
      "it is slow, and takes {} or more for a write; check its link to the other members, its "
      "disk and its processors",
      format_duration(own.write_ms() * 1ms));
}

// While the leader's link or processors are slow, so is every member's write. Only another leader
// can show whose fault that is.
std::optional<size_t> successor_of(const Pace& own, const std::vector<Pace>& others) {
  const bool is_unexplained = own.write_ms() >= kSlowWriteMs && own.has_sync_ms() &&
                              own.sync_ms() * kFarQuicker <= own.write_ms();
  if (!own.leads() || !(is_unexplained || has_slow_disk(own, others))) return std::nullopt;
  const auto rank = [](const Pace& pace) {
    return std::tuple(!pace.fault().empty(), pace.sync_ms() / kSlowSyncMs, pace.write_ms());
  };
  const auto best = std::ranges::min_element(others, {}, rank);
  if (best == others.end() || !best->fault().empty()) return std::nullopt;
  return best - others.begin();
}

Pace PaceKeeper::pace() const {
  const MutexLock lock(mutex_);
  return pace_;
}

Pace PaceKeeper::measure() {
  Pace own;
  own.set_write_ms(std::max<int64_t>(etcd_.time_a_write() / 1ms, 1));
  if (own.write_ms() < kSlowSyncMs) {
    syncs_.reset();
    return own;
  }
  const Result<LocalEtcd::Syncs> now = etcd_.syncs();
  if (!now.ok()) return own;
  if (syncs_ && now->count > syncs_->count) {
    own.set_sync_ms((now->time - syncs_->time) / (now->count - syncs_->count) / 1ms);
  } else if (const Pace last = pace(); last.has_sync_ms()) {
    own.set_sync_ms(last.sync_ms());
  }
  syncs_ = *now;
  return own;
}

void PaceKeeper::step() {
  Pace own = measure();
  std::vector<Seat> seats;
  std::vector<Pace> others;
  // An etcd that is frozen cannot say who the others are.
  company_.leads = false;
  company_ = etcd_.company().value_or(company_);
  if (own.write_ms() >= kSlowSyncMs) {
    own.set_leads(company_.leads);
    std::vector<Result<Pace>> answers(company_.others.size());
    std::vector<Task> askers;
    for (size_t i = 0; i < answers.size(); ++i) {
      askers.emplace_back([&, i] {
        answers[i] = MemberClient(company_.others[i].client_urls(0), security_).pace();
      });
    }
    askers.clear();
    for (size_t i = 0; i < answers.size(); ++i) {
      if (!answers[i].ok() || answers[i]->write_ms() == 0) continue;
      seats.push_back(company_.others[i]);
      others.push_back(*answers[i]);
    }
  }

  const std::string fault = fault_in(own, others);
  steps_at_fault_ = fault.empty() ? 0 : steps_at_fault_ + 1;
  if (steps_at_fault_ >= kStepsToBeSure) own.set_fault(fault);
  if (steps_at_fault_ == kStepsToBeSure) spdlog::warn("callers are sent elsewhere: {}", fault);
  {
    const MutexLock lock(mutex_);
    pace_ = own;
  }
  const std::optional<size_t> successor = successor_of(own, others);
  steps_in_the_way_ = successor ? steps_in_the_way_ + 1 : 0;
  if (successor && steps_in_the_way_ >= kStepsToGiveWay) hand_over(seats[*successor], own);
}

void PaceKeeper::hand_over(const Seat& successor, const Pace& own) {
  constexpr Duration kCalm = 30min;
  if (Clock::now() < may_hand_over_at_) return;
  if (Clock::now() > may_hand_over_at_ + kCalm) pauses_.reset();
  spdlog::warn("handing the lead to {}, since a write takes {} or more", successor.name(),
               format_duration(own.write_ms() * 1ms));
  if (const Status moved = etcd_.move_lead_to(successor); !moved.ok())
    return spdlog::warn("cannot hand the lead over yet: {}", message_of(moved));
  may_hand_over_at_ = Clock::now() + pauses_.next();
}

}  // namespace caravan::member
