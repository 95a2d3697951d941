#include "migration/codec.h"

#include <algorithm>

#include "migration/transfer/message.h"

namespace caravan {
namespace {

using Numbers = google::protobuf::RepeatedField<uint32_t>;

void add(const protocol::Guests& guests, Numbers& numbers) {
  for (const GuestIndex guest : guests) numbers.Add(raw(guest));
}

Result<GuestIndex> check(uint32_t number, size_t group_size) {
  if (number >= group_size) return protocol_error("there is no VM {}", number);
  return GuestIndex{number};
}

Result<protocol::Guests> check(const Numbers& numbers, size_t group_size) {
  protocol::Guests guests;
  for (const uint32_t number : numbers) {
    if (number >= group_size || (!guests.empty() && number <= raw(guests.back())))
      return protocol_error("VM {} is out of place", number);
    guests.push_back(GuestIndex{number});
  }
  return guests;
}

int64_t to_ns(Instant instant) { return instant.time_since_epoch().count(); }

// Far beyond any clock, and with room to add a lease.
Instant from_ns(int64_t ns) { return Instant{Duration(std::clamp<int64_t>(ns, 0, 1LL << 62))}; }

void put(protocol::Renew renew, wire::Header& out) {
  out.mutable_renew()->set_asked_ns(to_ns(renew.asked_at));
  out.mutable_renew()->set_length_ns(renew.length.count());
  if (renew.holds) out.mutable_renew()->set_holds_ns(to_ns(*renew.holds));
}

void put(protocol::Grant grant, wire::Header& out) {
  out.mutable_grant()->set_until_ns(to_ns(grant.until));
  out.mutable_grant()->set_asked_ns(to_ns(grant.asked_at));
}

void put(protocol::Running running, wire::Header& out) {
  out.mutable_running()->set_guest(raw(running.guest));
}

void put(protocol::Recall recall, wire::Header& out) {
  out.mutable_recall()->set_guest(raw(recall.guest));
  out.mutable_recall()->set_loan(recall.loan);
  out.mutable_recall()->set_gently(recall.gently);
}

void put(protocol::Returned returned, wire::Header& out) {
  out.mutable_returned()->mutable_written()->set_guest(raw(returned.guest));
  out.mutable_returned()->set_loan(returned.loan);
}

void put(protocol::Declined declined, wire::Header& out) {
  out.mutable_declined()->set_round(declined.round);
  out.mutable_declined()->set_attempt(declined.attempt);
}

void put(const protocol::Failing& failing, wire::Header& out) {
  out.mutable_failing()->set_reason(failing.reason);
  add(failing.dead, *out.mutable_failing()->mutable_dead());
}

void put(const protocol::Leave& leave, wire::Header& out) {
  out.mutable_leave()->set_round(leave.round.number);
  out.mutable_leave()->set_attempt(leave.round.attempt);
  add(leave.round.guests, *out.mutable_leave()->mutable_guests());
}

void put(const protocol::Word& word, wire::Header& out) {
  out.mutable_word()->set_round(word.round);
  add(word.alive, *out.mutable_word()->mutable_alive());
  add(word.refused, *out.mutable_word()->mutable_refused());
}

void put(const protocol::Abort& abort, wire::Header& out) {
  out.mutable_abort()->set_reason(abort.reason);
  if (abort.won) out.mutable_abort()->set_won(*abort.won);
  out.mutable_abort()->set_repeated(abort.repeated);
  add(abort.dead, *out.mutable_abort()->mutable_dead());
}

}  // namespace

void encode(const protocol::PeerMessage& header, wire::Header& encoded) {
  std::visit([&](const auto& each) { put(each, encoded); }, header);
}

Result<std::optional<protocol::Event>> decode(const wire::Header& in, size_t guests) {
  switch (in.kind_case()) {
    case wire::Header::kRenew:
      return protocol::Renew{
          from_ns(in.renew().asked_ns()), Duration(in.renew().length_ns()),
          in.renew().has_holds_ns() ? std::optional(from_ns(in.renew().holds_ns())) : std::nullopt};
    case wire::Header::kGrant:
      return protocol::Grant{from_ns(in.grant().until_ns()), from_ns(in.grant().asked_ns())};
    case wire::Header::kRunning: {
      ASSIGN_OR_RETURN(const GuestIndex guest, check(in.running().guest(), guests));
      return protocol::Running{guest};
    }
    case wire::Header::kRecall: {
      ASSIGN_OR_RETURN(const GuestIndex guest, check(in.recall().guest(), guests));
      return protocol::Recall{guest, in.recall().loan(), in.recall().gently()};
    }
    case wire::Header::kReturned: {
      ASSIGN_OR_RETURN(const GuestIndex guest, check(in.returned().written().guest(), guests));
      return protocol::Returned{guest, in.returned().loan()};
    }
    case wire::Header::kDeclined:
      return protocol::Declined{in.declined().round(),
                                static_cast<uint16_t>(in.declined().attempt())};
    case wire::Header::kFailing: {
      ASSIGN_OR_RETURN(protocol::Guests dead, check(in.failing().dead(), guests));
      return protocol::Failing{tidy_text(in.failing().reason()), std::move(dead)};
    }
    case wire::Header::kLeave: {
      ASSIGN_OR_RETURN(protocol::Guests listed, check(in.leave().guests(), guests));
      return protocol::Leave{
          {in.leave().round(), std::move(listed), static_cast<uint16_t>(in.leave().attempt())}};
    }
    case wire::Header::kWord: {
      ASSIGN_OR_RETURN(protocol::Guests alive, check(in.word().alive(), guests));
      ASSIGN_OR_RETURN(protocol::Guests refused, check(in.word().refused(), guests));
      return protocol::Word{in.word().round(), std::move(alive), std::move(refused)};
    }
    case wire::Header::kAbort: {
      ASSIGN_OR_RETURN(protocol::Guests dead, check(in.abort().dead(), guests));
      return protocol::Abort{tidy_text(in.abort().reason()),
                             in.abort().has_won() ? std::optional(in.abort().won()) : std::nullopt,
                             in.abort().repeated(), std::move(dead)};
    }
    default:
      return std::nullopt;
  }
}

}  // namespace caravan
