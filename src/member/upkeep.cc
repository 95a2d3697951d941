#include "member/upkeep.h"

#include <spdlog/spdlog.h>

#include "base/units.h"
#include "member/client.h"
#include "member/health.h"

namespace caravan::member {
namespace {

// A read that goes page by page needs its revision for so long.
constexpr Duration kShortHistory = 10s;
// Reads stall during a round, so the pause after one is so many times as long.
constexpr int kRest = 4;
constexpr Duration kLongestRest = 5min;

}  // namespace

Status Upkeep::step() {
  const View own = describe_();
  const Instant began = Clock::now();
  if (!own.leader() || !(own.full() || is_crowded(own)) || began < rested_at_) return ok();
  if (!own.full() && began < rested_at_ + kShortHistory) return ok();
  Status outcome = make_room(own);
  rested_at_ = Clock::now() + std::min((Clock::now() - began) * kRest, kLongestRest);
  return outcome;
}

Status Upkeep::make_room(const View& own) {
  const auto look = [&] { return with_the_rest({describe_()}, security_); };
  const int64_t earlier = std::exchange(last_revision_, own.revision());
  if (const int64_t until = own.full() ? own.revision() : earlier; until > compacted_) {
    RETURN_IF_ERROR(etcd_.compact(until));
    compacted_ = until;
    defragmented_.clear();
  }
  for (const View& member : to_defragment(look())) {
    if (defragmented_.contains(member.name())) continue;
    spdlog::info("defragmenting {}, whose database has {}", member.name(),
                 format_bytes(member.size_bytes()));
    RETURN_IF_ERROR(member.name() == own.name()
                        ? etcd_.defragment()
                        : MemberClient(member.url(), security_).defragment());
    defragmented_.insert(member.name());
  }
  if (!own.full()) return ok();
  if (has_room(look())) {
    spdlog::info("etcd has room again");
    return etcd_.clear_full_alarm();
  }
  return error(Code::kResourceExhausted, "etcd is full; start each member with a larger --quota");
}

}  // namespace caravan::member
