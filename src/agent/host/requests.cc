#include "agent/host/requests.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "agent/host/fault_points.h"

namespace caravan {
namespace {

using namespace protocol;

class Answerer {
 public:
  Answerer(Host& host, const records::Migration& whole, const Terms& terms, bool patient)
      : host_(host), whole_(whole), terms_(terms), patient_(patient) {}

  Result<Event> operator()(Probe) const {
    return unless_refused(host_.registry.probe(host_.self, whole_.status().id()), Reachable{});
  }

  // The whole group's record is there already, so it is enough to see that etcd takes writes.
  Result<Event> operator()(const Record& record) const {
    return unless_refused(record.round.number == 0
                              ? host_.registry.probe(host_.self, id_of(record.round))
                              : host_.registry.open_migration(host_.self, record_of(record.round)),
                          Recorded{record.round.number});
  }

  // Rounds are found by counting, so even this one needs a record.
  Result<Event> operator()(const Abandon& abandon) const {
    const Status recorded = host_.registry.open_migration(host_.self, record_of(abandon.round));
    if (!recorded.ok()) return unless_refused(recorded, Reachable{});
    return (*this)(Decide{abandon.round, Outcome::kAbort});
  }

  Result<Event> operator()(CheckPeer check) const {
    const std::string& peer = host_.name() == terms_.source ? terms_.destination : terms_.source;
    ASSIGN_OR_RETURN(const MigrationEntry entry, host_.registry.migration(whole_.status().id()));
    if (!entry.open && !entry.record.status().reason().empty())
      return GiveUp{entry.record.status().reason()};
    ASSIGN_OR_RETURN(const HostEntry host, host_.registry.host(peer));
    if (host.record.incarnation() > terms_.peer_incarnation)
      return GiveUp{fmt::format("the agent on {} restarted", peer)};
    if (entry.outcome == Outcome::kAbort) return GiveUp{fmt::format("{} has aborted", peer)};
    ASSIGN_OR_RETURN(const bool alive, host_.registry.is_alive(peer));
    if (check.reset && !alive)
      return GiveUp{fmt::format("lost the link to {}, which shows no sign of life in etcd", peer)};
    return Reachable{};
  }

  Result<Event> operator()(const Decide& decide) const {
    const bool committing = decide.proposal == Outcome::kCommit;
    if (committing && host_.name() == terms_.source) {
      ASSIGN_OR_RETURN(const Outcome outcome,
                       host_.registry.concede(host_.self, id_of(decide.round)));
      return Decided{decide.round.number, outcome};
    }
    if (committing) fault_point("proposing");
    const Instant asked_at = host_.lock.now();
    ASSIGN_OR_RETURN(const Outcome outcome,
                     host_.registry.settle_doubt(host_.self, id_of(decide.round), decide.proposal));
    spdlog::info("migration={} etcd says {} after {:.1f} ms", id_of(decide.round),
                 outcome == Outcome::kCommit ? "commit" : "abort",
                 to_milliseconds(host_.lock.now() - asked_at));
    if (committing && outcome == Outcome::kCommit) fault_point("won");
    return Decided{decide.round.number, outcome};
  }

  Result<Event> operator()(const Confirm& confirm) const {
    fault_point("confirming");
    ASSIGN_OR_RETURN(const Arrivals arrivals,
                     host_.registry.confirm_arrivals(host_.self, record_of(confirm.round),
                                                     names_of(confirm.alive)));
    fault_point("confirmed");
    return Arrived{confirm.round.number, among(confirm.round, arrivals.listed),
                   among(confirm.round, arrivals.deleted)};
  }

  Result<Event> operator()(const ReadArrivals& read) const {
    ASSIGN_OR_RETURN(const MigrationEntry entry, host_.registry.migration(id_of(read.round)));
    if (!entry.arrivals || !at_risk(read.round, *entry.arrivals).empty()) return Reachable{};
    return Arrived{read.round.number, among(read.round, entry.arrivals->vms())};
  }

  Result<Event> operator()(const TakeBack& take_back) const {
    const Round& round = take_back.round;
    ASSIGN_OR_RETURN(const std::vector<records::Vm> returned,
                     host_.registry.reclaim(host_.self, id_of(round), names_of(round.guests)));
    ASSIGN_OR_RETURN(const MigrationEntry entry, host_.registry.migration(id_of(round)));
    if (!entry.arrivals) return error(Code::kDataLoss, "etcd has forgotten {}", id_of(round));
    TakenBack back{.round = round.number,
                   .arrived = among(round, entry.arrivals->vms()),
                   .at_risk = at_risk(round, *entry.arrivals)};
    // Guests that are to run here again must not wait for the destination.
    const bool may_wait = patient_ && returned.empty() && !entry.arrivals->answered();
    if (!back.at_risk.empty() && may_wait) return Reachable{};
    for (const records::Vm& vm : returned) {
      for (const GuestIndex guest : among(round, std::array{vm.name()}))
        back.epochs[guest] = Epoch{vm.epoch()};
    }
    return back;
  }

 private:
  // Before leave is given, any answer but silence settles the matter.
  static Result<Event> unless_refused(const Status& status, Event done) {
    if (status.code() == Code::kUnavailable) return status;
    return status.ok() ? std::move(done) : GiveUp{message_of(status)};
  }

  std::string id_of(const Round& round) const {
    return round_id(whole_.status().id(), round.number);
  }

  std::vector<std::string> names_of(const Guests& guests) const {
    std::vector<std::string> names;
    for (const GuestIndex guest : guests) names.push_back(terms_.name(guest));
    return names;
  }

  Guests among(const Round& round, const auto& names) const {
    Guests guests = round.guests;
    std::erase_if(guests, [&](GuestIndex guest) {
      return std::ranges::find(names, terms_.name(guest)) == names.end();
    });
    return guests;
  }

  // Those that are the destination's, and that it is not known to have taken over.
  Guests at_risk(const Round& round, const records::Arrivals& arrivals) const {
    return among(round, arrivals.answered() ? arrivals.lost() : arrivals.vms());
  }

  records::Migration record_of(const Round& round) const {
    if (round.number == 0) return whole_;
    records::Migration part;
    api::Migration& status = *part.mutable_status() = whole_.status();
    status.set_id(id_of(round));
    status.set_round_of(whole_.status().id());
    status.clear_vms();
    for (const GuestIndex guest : round.guests) {
      *part.add_vms() = whole_.vms(static_cast<int>(raw(guest)));
      status.add_vms(terms_.name(guest));
    }
    return part;
  }

  Host& host_;
  const records::Migration& whole_;
  const Terms& terms_;
  const bool patient_;
};

}  // namespace

Result<Event> answer(const Request& request, Host& host, const records::Migration& whole,
                     const Terms& terms, bool patient) {
  return std::visit(Answerer(host, whole, terms, patient), request);
}

}  // namespace caravan
