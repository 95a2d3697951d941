#include "control/roll/stocking.h"

#include <algorithm>
#include <ranges>

#include "base/ids.h"
#include "base/threads.h"
#include "control/client/hosts.h"
#include "control/roll/forecast.h"
#include "control/roll/schedule.h"
#include "plan/placement.h"

namespace caravan {
namespace {

// An agent makes a template from its seed this fast, or faster: see journal/templates.md.
constexpr double kGeneratedBytesPerS = 400e6;
// What a fetch costs apart from its pages: a connection, a synced file and a write to etcd.
constexpr double kFetchSeconds = 0.25;

// A drain that falls due waits for the fetch under way, so most of that must be its own frames.
bool saves_time(const StockOrder& order, const api::Template& whole, uint64_t frames_spared,
                uint64_t frames_fetched) {
  if (!whole.generated()) return order.spare_waits && 2 * frames_spared >= frames_fetched;
  const double sending_s =
      static_cast<double>(frames_spared * kPageBytes) * 8 / assumed_bits_per_s(order.options);
  const double making_s = static_cast<double>(whole.pages() * kPageBytes) / kGeneratedBytesPerS;
  return sending_s > making_s + (order.spare_waits ? 0 : kFetchSeconds);
}

const api::Template* find_held(const Fleet& fleet, const std::string& name) {
  for (const api::Host& host : fleet | std::views::values) {
    for (const api::Template& image : host.templates()) {
      if (image.held() && image.name() == name) return &image;
    }
  }
  return nullptr;
}

}  // namespace

std::vector<std::string> worth_stocking(const StockOrder& order, const api::Census& group,
                                        const api::Host& spare) {
  std::vector<std::string> names;
  if (order.options.no_sharing()) return names;
  // What the drain would leave free. The spare must seem to fit the group even in mid-fetch, and
  // frames that no VM maps must leave the group room to grow.
  const uint64_t needed = std::min(free_bytes(spare), need_bytes(group, spare));
  uint64_t room = (free_bytes(spare) - needed) / kPageBytes;
  for (const api::Census::Pool& pool : group.pools()) {
    const auto known = order.catalogue.find(pool.name());
    if (known == order.catalogue.end() || known->second.digest() != pool.digest()) continue;
    const api::Template& whole = known->second;
    const auto there = std::ranges::find_if(spare.templates(), [&](const api::Template& each) {
      return each.name() == pool.name() && each.digest() == pool.digest();
    });
    const uint64_t present = there != spare.templates().end() ? there->frames() : 0;
    const uint64_t unmapped = whole.frames() - std::min(whole.frames(), pool.frames());
    const uint64_t spared = pool.frames() - std::min(pool.frames(), present);
    if (spared == 0 || spared + 2 * unmapped > room ||
        !saves_time(order, whole, spared, spared + unmapped))
      continue;
    names.push_back(pool.name());
    room -= unmapped;
  }
  return names;
}

Stocking::Stocking(const Client& client, StockOrder order, const RollLog& log)
    : client_(client),
      order_(std::move(order)),
      log_(log),
      thread_(own_thread([this](const std::stop_token& stop) {
        if (const Status stocked = stock(stop); !stocked.ok() && !stop.stop_requested())
          log_.say(order_.spare, "gets no templates ahead of time: " + message_of(stocked));
        over_ = true;
      })) {}

Status Stocking::stock(const std::stop_token& stop) const {
  ASSIGN_OR_RETURN(const AgentClient source, client_.agent(order_.source));
  ASSIGN_OR_RETURN(const AgentClient spare, client_.agent(order_.spare));
  ASSIGN_OR_RETURN(const api::Census group, source.survey({}));
  ASSIGN_OR_RETURN(const api::Host figures, spare.get_host());
  api::FetchTemplateRequest request;
  request.set_from(order_.source);  // Another holder's link may be carrying a drain.
  request.set_bandwidth_bits_per_s(order_.options.bandwidth_bits_per_s());
  StockOrder urgent = order_;
  urgent.spare_waits = false;
  const std::vector<std::string> worth_a_wait = worth_stocking(urgent, group, figures);
  for (const std::string& name : worth_stocking(order_, group, figures)) {
    if (drain_due_ && std::ranges::count(worth_a_wait, name) == 0) continue;
    log_.say(order_.spare, fmt::format("fetching template {} for {}", name, order_.source));
    request.set_name(name);
    RETURN_IF_ERROR(
        spare.fetch_template(request, order_.catalogue.at(name).pages(), stop).status());
  }
  return ok();
}

// A roll that is paused, or outside its window, leaves the links alone. Which drain comes next
// wavers as the hosts' figures drift, so a stocking that has begun goes on.
void Stocker::stock_waiting_spares(const api::Roll& roll, const RuleMap& rules) {
  if (roll.state() != api::Roll::RUNNING || roll.opens_unix_ms() != 0) return latest_.clear();
  const auto under_way = [](const auto& entry) { return !entry.second->over(); };
  for (const Turn& turn : upcoming_drains(roll, fleet_, rules, unix_ms())) {
    if (std::ranges::count_if(latest_, under_way) >= roll.options().max_parallel()) return;
    const auto last = latest_.find(turn.destination);
    if (last != latest_.end() && (under_way(*last) || last->second->source() == turn.host))
      continue;
    if (auto order = promising({turn.host, turn.destination, true, roll.options().migration()}))
      latest_[turn.destination] = std::make_unique<Stocking>(client_, *std::move(order), log_);
  }
}

std::unique_ptr<Stocking> Stocker::before_drain(const api::Roll& roll, const api::RollHost& host) {
  auto last = latest_.extract(host.destination());
  const bool under_way = last && !last.mapped()->over();
  if (under_way) last.mapped()->note_drain_due();
  if (under_way && last.mapped()->source() == host.name()) return std::move(last.mapped());
  std::optional<StockOrder> order =
      promising({host.name(), host.destination(), under_way, roll.options().migration()});
  if (!order) return nullptr;
  if (under_way) return std::move(last.mapped());
  return std::make_unique<Stocking>(client_, *std::move(order), log_);
}

std::optional<StockOrder> Stocker::promising(StockOrder order) const {
  if (!fleet_.contains(order.spare)) return std::nullopt;
  for (const api::Template& used : fleet_.at(order.source).templates()) {
    if (const api::Template* const whole = find_held(fleet_, used.name()))
      order.catalogue.try_emplace(used.name(), *whole);
  }
  const api::Census group = estimate_footprint(fleet_.at(order.source));
  if (worth_stocking(order, group, fleet_.at(order.spare)).empty()) return std::nullopt;
  return order;
}

}  // namespace caravan
