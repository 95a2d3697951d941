#include "member/agreement.h"

#include <algorithm>
#include <map>
#include <optional>

#include "member/client.h"

namespace caravan::member {
namespace {

// Hashes depend on how far the history has been compacted. The first answer sets `compacted`.
Result<Testimony> ask(const Seat& seat, const View& cluster, std::optional<int64_t>& compacted,
                      const Security& security) {
  if (seat.client_urls().empty()) return error(Code::kUnavailable, "it has yet to start");
  MemberClient other(seat.client_urls(0), security);
  // A frozen member must not be waited for as long as a large database.
  ASSIGN_OR_RETURN(const View view, other.view());
  HashRequest request;
  request.set_revision(cluster.revision());
  ASSIGN_OR_RETURN(const Hash hash, other.hash(request));
  if (hash.header().cluster_id() != cluster.cluster_id() ||
      hash.compacted() != compacted.value_or(hash.compacted()))
    return error(Code::kUnavailable, "its hash is of another history");
  compacted = hash.compacted();
  return Testimony{hash.hash(), view.copied(), view.disputed()};
}

bool are_alike(const std::vector<Testimony>& heard) {
  return std::ranges::adjacent_find(heard, std::not_equal_to(), &Testimony::hash) == heard.end();
}

}  // namespace

bool Comparison::is_unanimous() const { return heard.size() >= members && are_alike(heard); }

Agreement Comparison::verdict(Agreement before) const {
  if (is_unanimous()) return Agreement::kConfirmed;
  std::map<uint32_t, size_t> votes;
  for (const Testimony& each : heard) {
    if (!each.copied && ++votes[each.hash] > members / 2)
      return each.hash == heard.front().hash ? Agreement::kConfirmed : Agreement::kOutvoted;
  }
  if (before == Agreement::kDisputed || !are_alike(heard) ||
      std::ranges::any_of(heard, &Testimony::disputed))
    return Agreement::kDisputed;
  return heard.size() > 1 ? Agreement::kConfirmed : before;
}

Result<Comparison> compare_data(LocalEtcd& etcd, const View& own, const Security& security) {
  if (own.listed() == 1) return Comparison{1, {Testimony()}};
  HashRequest request;
  request.set_revision(own.revision());
  ASSIGN_OR_RETURN(const Hash ours, etcd.hash(request));
  std::optional<int64_t> compacted = ours.compacted();
  Comparison comparison{own.listed(), {{ours.hash(), own.copied()}}};
  size_t for_ours = 1;
  for (const Seat& seat : own.seats()) {
    if (seat.name() == own.name()) continue;
    Result<Testimony> theirs = ask(seat, own, compacted, security);
    // Beside a bare etcd of release 0.1.0, the data awaits its upgrade, and is shown to nobody.
    if (absl::IsUnimplemented(theirs.status())) theirs = Testimony{ours.hash(), /*copied=*/true};
    if (!theirs.ok()) continue;
    comparison.heard.push_back(*theirs);
    if (!own.copied() && !theirs->copied && theirs->hash == ours.hash() &&
        ++for_ours > own.listed() / 2)
      break;
  }
  return comparison;
}

Status check_others_agree(const std::string& name, const View& cluster, const Security& security) {
  std::vector<Testimony> heard;
  std::optional<int64_t> compacted;
  for (const Seat& seat : cluster.seats()) {
    if (seat.name() == name) continue;
    if (const Result<Testimony> theirs = ask(seat, cluster, compacted, security); theirs.ok())
      heard.push_back(*theirs);
  }
  if (!are_alike(heard)) {
    return error(Code::kDataLoss,
                 "the other members' data differs, and this one could only copy either; restore a "
                 "snapshot on every member with `caravan etcd restore`");
  }
  if (heard.size() > cluster.listed() / 2) return ok();
  return error(Code::kUnavailable, "the other members have yet to show that their data agrees");
}

}  // namespace caravan::member
