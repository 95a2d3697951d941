#include "member/agreement.h"

#include <map>

#include "member/client.h"

namespace caravan::member {

Result<Agreement> compare_data(LocalEtcd& etcd, const View& own, const Security& security) {
  if (own.listed() == 1) return Agreement::kUnchallenged;
  HashRequest request;
  request.set_revision(own.revision());
  const Result<Hash> ours = etcd.hash(request);
  // etcd gives none for the revision of a compaction, beyond which a full one never gets.
  if (absl::IsOutOfRange(ours.status())) return Agreement::kUnchallenged;
  RETURN_IF_ERROR(ours.status());
  std::map<uint32_t, size_t> votes;
  for (const Seat& seat : own.seats()) {
    if (seat.name() == own.name() || seat.client_urls().empty()) continue;
    const Result<Hash> theirs = MemberClient(seat.client_urls(0), security).hash(request);
    if (!theirs.ok() || theirs->compacted() != ours->compacted() ||
        theirs->header().cluster_id() != own.cluster_id())
      continue;
    if (theirs->hash() == ours->hash()) return Agreement::kUnchallenged;
    if (++votes[theirs->hash()] > own.listed() / 2) return Agreement::kOutvoted;
  }
  return votes.empty() ? Agreement::kUnchallenged : Agreement::kDisputed;
}

}  // namespace caravan::member
