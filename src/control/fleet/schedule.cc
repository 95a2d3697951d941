#include "control/fleet/schedule.h"

#include <algorithm>
#include <optional>
#include <set>

#include "control/client/hosts.h"
#include "control/fleet/placement.h"

namespace caravan {
namespace {

using api::RollHost;

// If a site's emptiest few hosts fit nowhere, its fuller ones will not either.
constexpr size_t kLookAhead = 8;

class Site {
 public:
  // `member` is null for a host that is not in the roll.
  void add(const api::Host& host, const RollHost* member, bool receiving, int64_t now_ms) {
    const RollHost::Step step = member != nullptr ? member->step() : RollHost::DONE;
    if (member != nullptr && is_under_way(*member)) {
      return note_under_way(step == RollHost::DRAINING, member->destination());
    }
    if (receiving || host.state() == api::Host::UNREACHABLE) return;
    if (host.state() == api::Host::READY) open_.push_back({&host, step == RollHost::DONE});
    if (step == RollHost::PENDING && member->retry_unix_ms() <= now_ms) {
      due_.push_back({&host, member->failed_attempts() > 0 ? member->destination() : ""});
    }
  }

  size_t hosts_due() const { return due_.size(); }
  uint32_t drains() const { return drains_; }

  std::optional<Turn> take_turn() {
    std::optional<Turn> turn = find_turn();
    if (!turn) return turn;
    const auto taken = [&](const auto& each) {
      return each.host->name() == turn->host || each.host->name() == turn->destination;
    };
    std::erase_if(due_, taken);
    std::erase_if(open_, taken);
    note_under_way(true, turn->destination);
    return turn;
  }

 private:
  struct Due {
    const api::Host* host;
    std::string failed_destination;
  };
  struct Open {
    const api::Host* host;
    bool serviced;  // VMs that go there will not have to move again.
  };

  void note_under_way(bool draining, const std::string& destination) {
    idle_ = false;
    drains_ += draining ? 1 : 0;
    spare_coming_ |= !draining || destination.empty();
  }

  std::optional<Turn> find_turn() {
    const auto last = due_.begin() + static_cast<ptrdiff_t>(std::min(due_.size(), kLookAhead));
    std::ranges::partial_sort(due_, last, {}, [](const Due& due) {
      return std::tuple(due.host->vms() > 0, due.host->frames_used(),
                        std::string_view(due.host->name()));
    });
    for (auto due = due_.begin(); due != last; ++due) {
      if (due->host->vms() == 0) return Turn{due->host->name()};
      if (const api::Host* to = destination_for(*due)) return Turn{due->host->name(), to->name()};
    }
    if (idle_ && !due_.empty()) return Turn{due_.front().host->name()};
    return std::nullopt;
  }

  const api::Host* destination_for(const Due& due) const {
    const api::Census group = estimate_footprint(*due.host);
    const api::Host* best = nullptr;
    std::pair<bool, Rating> best_rating;
    for (const auto& [host, serviced] : open_) {
      if (host == due.host || host->name() == due.failed_destination ||
          (!serviced && spare_coming_) || need_bytes(group, *host) > free_bytes(*host)) {
        continue;
      }
      const std::pair rating(!serviced, rate(group, *host, due.host->name()));
      if (best == nullptr || rating < best_rating)
        std::tie(best, best_rating) = std::tie(host, rating);
    }
    return best;
  }

  std::vector<Due> due_;
  std::vector<Open> open_;  // Those that may take VMs.
  uint32_t drains_ = 0;
  bool idle_ = true;
  bool spare_coming_ = false;
};

std::vector<Site> sites_of(const api::Roll& roll, const Fleet& fleet, int64_t now_ms) {
  std::map<std::string_view, const RollHost*> members;
  std::set<std::string_view> receiving;
  for (const RollHost& member : roll.hosts()) {
    members[member.name()] = &member;
    if (member.step() == RollHost::DRAINING) receiving.insert(member.destination());
  }
  std::map<std::string_view, size_t> numbers;
  std::vector<Site> sites;
  for (const auto& [name, host] : fleet) {
    const auto [number, fresh] = numbers.try_emplace(site_of(host), sites.size());
    if (fresh) sites.emplace_back();
    sites[number->second].add(host, members[name], receiving.contains(name), now_ms);
  }
  return sites;
}

}  // namespace

std::vector<Turn> next_turns(const api::Roll& roll, const Fleet& fleet, int64_t now_ms) {
  const api::RollOptions& limits = roll.options();
  const int64_t slots =
      std::min(int64_t{limits.max_parallel()} - count_hosts(roll, RollHost::DRAINING),
               limits.max_unavailable() - std::ranges::count_if(roll.hosts(), is_under_way));
  std::vector<Turn> turns;
  if (slots <= 0) return turns;

  // The site with the most left to do goes first, or it would still be at it when the rest are
  // done.
  std::vector<Site> sites = sites_of(roll, fleet, now_ms);
  while (std::ssize(turns) < slots && !sites.empty()) {
    const auto site = std::ranges::max_element(sites, {}, &Site::hosts_due);
    const bool full = limits.max_per_site() > 0 && site->drains() >= limits.max_per_site();
    if (std::optional<Turn> turn = full ? std::nullopt : site->take_turn()) {
      turns.push_back(*std::move(turn));
    } else {
      sites.erase(site);
    }
  }
  return turns;
}

}  // namespace caravan
