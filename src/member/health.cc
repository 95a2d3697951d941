#include "member/health.h"

#include <algorithm>

#include "agent/web/scrape.h"
#include "base/units.h"

namespace caravan::member {
namespace {

bool works(const View& view) { return view.state() == View::WORKING; }

bool all_work(const std::vector<View>& views) {
  return std::ranges::all_of(views, [&](const View& view) {
    return works(view) && !view.slow() && view.seats_size() <= std::ssize(views);
  });
}

bool is_near_quota(const View& view) { return view.size_bytes() * 10 > view.quota_bytes() * 9; }

// etcd reuses free pages, so they matter only to a file that nears the quota.
bool is_bloated(const View& view) {
  return view.size_bytes() * 4 > view.quota_bytes() * 3 &&
         view.used_bytes() * 2 < view.size_bytes();
}

}  // namespace

Health health_of(const std::vector<View>& views) {
  if (std::ranges::none_of(views, works)) return Health::kNoLeader;
  if (std::ranges::any_of(views, [](const View& view) { return works(view) && view.full(); }))
    return Health::kFull;
  if (std::ranges::any_of(views, &View::awaits_upgrade)) return Health::kAwaitsUpgrade;
  return all_work(views) ? Health::kHealthy : Health::kDegraded;
}

void add_causes(std::vector<View>& views, int64_t now_unix_ms) {
  constexpr Duration kWrongClock = 1min;
  const bool has_leader = std::ranges::any_of(views, &View::leader);
  for (View& view : views) {
    const auto add = [&](const std::string& cause) {
      view.set_detail(view.detail().empty() ? cause : view.detail() + "; " + cause);
    };
    if (view.state() == View::NO_LEADER && has_leader && !view.detail().starts_with("its disk")) {
      add("it does not keep up with the leader, so it may be parted from the other members or "
          "have a certificate that they refuse");
    }
    const Duration ahead = (view.unix_ms() - now_unix_ms) * 1ms;
    if (view.unix_ms() == 0 || abs(ahead) < kWrongClock) continue;
    add(fmt::format("its clock is {} {} this machine's", format_duration(abs(ahead)),
                    ahead > 0s ? "ahead of" : "behind"));
  }
}

Status check_may_upgrade(const std::vector<View>& views) {
  const auto is_open = [](const View& view) { return works(view) && !view.awaits_upgrade(); };
  if (std::ranges::any_of(views, is_open)) return ok();
  for (const View& view : views) {
    if (view.state() != View::UNREACHABLE) continue;
    return error(Code::kFailedPrecondition,
                 "every member must first run under `caravan etcd serve`, and {} does not answer "
                 "as one: {}",
                 view.url(), view.detail());
  }
  if (std::ranges::any_of(views, works)) return ok();
  return error(Code::kUnavailable, "no member of etcd works yet; see `caravan etcd status`");
}

bool is_crowded(const View& view) { return view.size_bytes() * 2 > view.quota_bytes(); }

std::vector<View> to_defragment(const std::vector<View>& views) {
  const Health health = health_of(views);
  std::vector<View> chosen;
  for (const View& view : views) {
    // etcd counts freed pages only at its next write, so one that is full cannot say what it uses.
    if (health == Health::kFull ? works(view) && is_near_quota(view)
                                : health == Health::kHealthy && is_bloated(view)) {
      chosen.push_back(view);
    }
  }
  std::ranges::stable_sort(chosen, {}, &View::leader);
  return chosen;
}

bool has_room(const std::vector<View>& views) {
  return health_of(views) == Health::kFull && std::ranges::none_of(views, is_near_quota);
}

std::string metrics_of(const View& view, const Counts& counts) {
  Scrape scrape;
  scrape.gauge("member_has_leader", "Whether this member can read through a majority.",
               works(view));
  scrape.gauge("member_is_leader", "Whether this member leads.", view.leader());
  scrape.gauge("member_slow", "Whether this member is far slower than the others.", view.slow());
  scrape.gauge("member_full", "Whether etcd is full, and refuses writes.", view.full());
  scrape.gauge("member_awaited_hosts", "The hosts that a recovery has yet to hear from.",
               view.awaited_hosts());
  scrape.gauge("member_size_bytes", "The size of its database.", view.size_bytes());
  scrape.gauge("member_used_bytes", "The part of that which is in use.", view.used_bytes());
  scrape.gauge("member_quota_bytes", "The size at which etcd is full.", view.quota_bytes());
  scrape.counter("member_calls_total", "Calls that have needed its etcd.", counts.calls);
  scrape.counter("member_memory_reads_total", "Reads that it has answered from memory.",
                 counts.reads_from_memory);
  scrape.counter("member_transactions_total", "Transactions that it has sent to its etcd.",
                 counts.transactions);
  scrape.counter("member_log_entries_total", "Those of them that went through etcd's log.",
                 counts.log_entries);
  return scrape.text();
}

}  // namespace caravan::member
