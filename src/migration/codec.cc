#include "migration/codec.h"

#include "migration/transfer/message.h"

namespace caravan {
namespace {

using Numbers = google::protobuf::RepeatedField<uint32_t>;

void add(const protocol::Guests& guests, Numbers& numbers) {
  for (const GuestIndex guest : guests) numbers.Add(raw(guest));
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

void put(protocol::Renew renew, wire::Header& out) {
  out.mutable_renew()->set_asked_ns(renew.asked_at.time_since_epoch().count());
}

void put(protocol::Grant grant, wire::Header& out) {
  out.mutable_grant()->set_asked_ns(grant.asked_at.time_since_epoch().count());
}

void put(const protocol::Returned& returned, wire::Header& out) {
  out.mutable_returned()->set_guest(raw(returned.guest));
  out.mutable_returned()->set_reason(returned.reason);
}

void put(const protocol::Leave& leave, wire::Header& out) {
  out.mutable_leave()->set_round(leave.round.number);
  add(leave.round.guests, *out.mutable_leave()->mutable_guests());
}

void put(const protocol::Confirmed& confirmed, wire::Header& out) {
  add(confirmed.guests, *out.mutable_confirmed()->mutable_guests());
}

void put(const protocol::Abort& abort, wire::Header& out) {
  out.mutable_abort()->set_reason(abort.reason);
  out.mutable_abort()->set_guests_moved(abort.guests_moved);
}

}  // namespace

void encode(const protocol::PeerMessage& header, wire::Header& encoded) {
  std::visit([&](const auto& each) { put(each, encoded); }, header);
}

Result<std::optional<protocol::Event>> decode(const wire::Header& in, size_t guests) {
  switch (in.kind_case()) {
    case wire::Header::kRenew:
      return protocol::Renew{Instant{Duration(in.renew().asked_ns())}};
    case wire::Header::kGrant:
      return protocol::Grant{Instant{Duration(in.grant().asked_ns())}};
    case wire::Header::kReturned:
      if (in.returned().guest() >= guests) return protocol_error("an unknown VM was returned");
      return protocol::Returned{GuestIndex{in.returned().guest()},
                                tidy_text(in.returned().reason())};
    case wire::Header::kLeave: {
      ASSIGN_OR_RETURN(protocol::Guests listed, check(in.leave().guests(), guests));
      return protocol::Leave{{in.leave().round(), std::move(listed)}};
    }
    case wire::Header::kConfirmed: {
      ASSIGN_OR_RETURN(protocol::Guests listed, check(in.confirmed().guests(), guests));
      return protocol::Confirmed{std::move(listed)};
    }
    case wire::Header::kAbort:
      return protocol::Abort{tidy_text(in.abort().reason()), in.abort().guests_moved()};
    default:
      return std::nullopt;
  }
}

}  // namespace caravan
