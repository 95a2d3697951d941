#include "member/guard.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "base/random.h"

namespace caravan::member {
namespace {

using State = Sighting::State;
using Step = Guidance::Step;
using Sightings = std::vector<Sighting>;

template <typename... Args>
Guidance wait(fmt::format_string<Args...> format, Args&&... args) {
  return {Step::kWait, fmt::format(format, std::forward<Args>(args)...)};
}

template <typename Predicate>
Sightings those(Sightings members, Predicate wanted) {
  std::erase_if(members, [&](const Sighting& member) { return !wanted(member); });
  return members;
}

std::string names_of(const Sightings& members) {
  return absl::StrJoin(members, ", ",
                       [](std::string* out, const Sighting& member) { out->append(member.name); });
}

bool is_unformed(const Sighting& member) {
  return member.state == State::kWaiting &&
         (member.disk.holds() == Disk::NOTHING || member.disk.holds() == Disk::PLEDGE);
}

std::string token_of(const Sightings& all) {
  std::map<std::string, uint64_t> nonces;
  for (const Sighting& member : all) nonces[member.name] = member.disk.nonce();
  uint64_t token = 0;
  for (const auto& [name, nonce] : nonces) token = mix(token, nonce);
  return fmt::format("caravan-{:016x}", token);
}

Guidance behind_a_majority(const Disk& disk, const Sightings& working) {
  if (disk.cluster_id() == working.front().disk.cluster_id()) return {Step::kFollow};
  if (disk.holds() == Disk::LOG) {
    return wait(
        "{} work as another cluster than this folder's; if theirs is the one to keep, empty this "
        "folder and start again",
        names_of(working));
  }
  if (!disk.snapshot().empty() && disk.holds() != Disk::RUIN) {
    return wait(
        "a snapshot was restored here, but {} still work; stop them and restore it there too",
        names_of(working));
  }
  return {Step::kRejoin, working.front().url};
}

}  // namespace

Guidance judge(const std::string& name, const Disk& disk, const Sightings& others) {
  Sightings all = others;
  all.push_back({name, State::kWaiting, disk});
  const size_t majority = all.size() / 2 + 1;
  const auto fellows_of = [&](const Disk& one) {
    return those(all, [&](const Sighting& each) {
      return one.cluster_id() != 0 && each.disk.cluster_id() == one.cluster_id();
    });
  };
  const auto in = [](State state) {
    return [state](const Sighting& each) { return each.state == state; };
  };

  for (const Sighting& other : others) {
    const Sightings working = those(fellows_of(other.disk), in(State::kWorking));
    if (working.size() >= majority) return behind_a_majority(disk, working);
  }
  if (const Sightings silent = those(others, in(State::kSilent)); !silent.empty())
    return wait("no answer from {}, which may have writes that this member lacks",
                names_of(silent));

  const Sightings fellows = fellows_of(disk);
  if (std::ranges::all_of(all, is_unformed)) {
    const Sightings unlike = those(
        others, [&](const Sighting& each) { return each.disk.snapshot() != disk.snapshot(); });
    if (!unlike.empty()) {
      return wait("every member must begin with the same snapshot, or none, and {} would not",
                  names_of(unlike));
    }
    if (disk.token() != token_of(all)) return {Step::kPledge, token_of(all)};
    if (fellows.size() < all.size())
      return wait("the members have yet to agree on a new cluster; all need the same --members");
  }

  if (fellows.size() < majority) {
    const auto has_majority = [&](const Sighting& each) {
      return fellows_of(each.disk).size() >= majority;
    };
    if (std::ranges::any_of(others, has_majority))
      return wait("this member lacks the cluster's data, so the others must work first");
    return wait(
        "most members lack the cluster's data, so confirmed writes may be gone; restore a snapshot "
        "on every member with `caravan etcd restore`");
  }
  const Sightings strangers = those(others, [&](const Sighting& each) {
    return (each.state != State::kWaiting || each.disk.holds() == Disk::LOG) &&
           each.disk.cluster_id() != disk.cluster_id();
  });
  if (!strangers.empty()) {
    return wait(
        "the data of {} is another cluster's, and may be the later one; empty the folder of each "
        "member whose disk is from before the last restore",
        names_of(strangers));
  }
  const Sightings waiting = those(fellows, in(State::kWaiting));
  if (fellows.size() - waiting.size() >= majority)
    return wait("the members that run have yet to agree on a leader");
  const Sighting& first = *std::ranges::max_element(waiting, {}, [](const Sighting& each) {
    return std::tuple(each.disk.term(), each.disk.index(), each.name);
  });
  if (first.name == name) return {Step::kLead};
  return wait("{} goes first, since its log is no older", first.name);
}

Result<const Seat*> seat_of(const Peers& peers, const View& cluster) {
  const Seat* own = nullptr;
  for (const Seat& seat : cluster.seats()) {
    const auto sits_there = [&](const Peer& peer) {
      return std::ranges::count(seat.peer_urls(), peer.url()) > 0;
    };
    if (std::ranges::any_of(peers.others, sits_there)) continue;
    if (own != nullptr || !(sits_there(peers.self) || seat.name() == peers.self.name)) {
      return invalid("the cluster has a member '{}' at {}, which --members does not list",
                     seat.name(), absl::StrJoin(seat.peer_urls(), ","));
    }
    own = &seat;
  }
  return own;
}

}  // namespace caravan::member
