#include "agent/migrations/requests.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "agent/disks/disk_custody.h"
#include "agent/host/fault_points.h"

namespace caravan {
namespace {

using namespace protocol;

class Answerer {
 public:
  Answerer(Host& host, const records::Migration& whole, const Terms& terms)
      : host_(host), whole_(whole), terms_(terms) {}

  Result<Event> operator()(Probe) const {
    return unless_refused(host_.registry.probe(whole_.status().id()), Reachable{});
  }

  // The whole group's record is there already.
  Result<Event> operator()(const Record& record) const {
    return unless_refused(
        record.round.number == 0
            ? host_.registry.record_leave(whole_.status().id(), record.round.attempt)
            : host_.registry.open_migration(record_of(record.round)),
        Recorded{record.round.number});
  }

  // Rounds are found by counting, so even this one needs a record.
  Result<Event> operator()(const Abandon& abandon) const {
    const Status recorded = host_.registry.open_migration(record_of(abandon.round));
    if (!recorded.ok()) return unless_refused(recorded, Reachable{});
    return (*this)(Decide{abandon.round, Outcome::kAbort});
  }

  Result<Event> operator()(CheckPeer check) const {
    const Result<MigrationEntry> found = host_.registry.migration(whole_.status().id());
    if (absl::IsNotFound(found.status()) && !terms_.dry_run && !whole_.vms().empty())
      return Forgotten{};
    ASSIGN_OR_RETURN(const MigrationEntry entry, found);
    if (!entry.open && !entry.record.status().reason().empty())
      return GiveUp{entry.record.status().reason()};
    ASSIGN_OR_RETURN(const HostEntry host, host_.registry.host(peer_));
    if (host.record.incarnation() > terms_.peer_incarnation)
      return GiveUp{fmt::format("the agent on {} restarted", peer_)};
    if (entry.outcome == Outcome::kAbort) return GiveUp{fmt::format("{} has aborted", peer_)};
    ASSIGN_OR_RETURN(const bool alive, host_.registry.is_alive(peer_));
    if (!check.reset || alive) return Reachable{};
    return GiveUp{
        check.verdict == protocol::Conclusion::kRefused
            ? fmt::format("host {} is unreachable, and shows no sign of life in etcd", peer_)
            : fmt::format("lost the link to {}, which shows no sign of life in etcd", peer_),
        check.verdict};
  }

  Result<Event> operator()(const Decide& decide) const {
    const bool committing = decide.proposal == Outcome::kCommit;
    if (committing && host_.name() == terms_.source) {
      ASSIGN_OR_RETURN(const Outcome outcome,
                       host_.registry.concede(id_of(decide.round), decide.round.attempt));
      return Decided{decide.round.number, outcome};
    }
    if (committing) fault_point("proposing");
    const Instant asked_at = host_.lock.now();
    ASSIGN_OR_RETURN(const std::optional<Outcome> outcome, propose(decide));
    spdlog::info("migration={} etcd says {} after {:.1f} ms", id_of(decide.round),
                 !outcome                      ? "retracted"
                 : outcome == Outcome::kCommit ? "commit"
                                               : "abort",
                 to_milliseconds(host_.lock.now() - asked_at));
    if (committing && outcome == Outcome::kCommit) fault_point("won");
    if (!outcome) return Decided{decide.round.number, Outcome::kAbort, /*retracted=*/true};
    return Decided{decide.round.number, *outcome};
  }

  Result<Event> operator()(const List& list) const {
    fault_point(host_.name() == terms_.destination ? "confirming" : "reclaiming");
    ASSIGN_OR_RETURN(const Decision decision,
                     host_.registry.list_arrivals(id_of(list.round), names_of(list.arrivals)));
    if (host_.name() == terms_.destination) fault_point("confirmed");
    return news_of(list.round, decision);
  }

  Result<Event> operator()(const Withdraw& withdraw) const {
    ASSIGN_OR_RETURN(
        const Decision decision,
        host_.registry.withdraw_arrivals(id_of(withdraw.round), names_of(withdraw.round.guests)));
    return news_of(withdraw.round, decision);
  }

  Result<Event> operator()(const Seal& seal) const {
    ASSIGN_OR_RETURN(const Decision decision, host_.registry.seal_arrivals(id_of(seal.round)));
    Event news = news_of(seal.round, decision);
    if (auto* const listed = std::get_if<Listed>(&news)) listed->sealed = true;
    return news;
  }

  Result<Event> operator()(const protocol::Read& read) const {
    ASSIGN_OR_RETURN(const Decision decision, host_.registry.decision(id_of(read.round)));
    return news_of(read.round, decision);
  }

  Result<Event> operator()(const TakeBack& take) const {
    ASSIGN_OR_RETURN(const std::vector<records::Vm> returned,
                     host_.registry.take_back(id_of(take.round), names_of(take.guests),
                                              names_of(take.reclaimed)));
    TakenBack back{take.round.number, take.guests};
    for (const GuestIndex guest : take.guests) {
      const auto vm = std::ranges::find(returned, terms_.name(guest), &records::Vm::name);
      if (vm != returned.end()) back.epochs[guest] = Epoch{vm->epoch()};
    }
    return back;
  }

  Result<Event> operator()(const Vouch& vouch) const {
    RETURN_IF_ERROR(host_.registry.give_word(id_of(vouch.round), names_of(vouch.word.alive),
                                             names_of(vouch.word.refused)));
    return Vouched{vouch.round.number};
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
    const std::set<std::string_view> named(names.begin(), names.end());
    Guests guests = round.guests;
    std::erase_if(guests, [&](GuestIndex guest) { return !named.contains(terms_.name(guest)); });
    return guests;
  }

  // There is no outcome if the leave has been retracted.
  Result<std::optional<Outcome>> propose(const Decide& decide) const {
    const Round& round = decide.round;
    if (decide.retry)
      return host_.registry.settle_attempt(id_of(round), decide.proposal, round.attempt);
    ASSIGN_OR_RETURN(const Outcome outcome,
                     host_.registry.settle_doubt(id_of(round), decide.proposal, round.attempt));
    return outcome;
  }

  Event news_of(const Round& round, const Decision& decision) const {
    if (!decision.outcome) return Reachable{};
    if (!decision.arrivals && !(decision.withdrawn && decision.outcome == Outcome::kCommit))
      return Decided{round.number, *decision.outcome};
    const Guests gone = among(round, decision.gone);
    if (!decision.arrivals) return Withdrawn{round.number, gone};
    Listed listed{round.number, among(round, decision.arrivals->vms()), gone};
    if (const auto word = decision.words.find(peer_); word != decision.words.end()) {
      listed.peers_word = {round.number, among(round, word->second.alive()),
                           among(round, word->second.refused())};
    }
    return listed;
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
  const std::string& peer_ = host_.name() == terms_.source ? terms_.destination : terms_.source;
};

}  // namespace

Result<Event> answer(const Request& request, Host& host, const records::Migration& whole,
                     const Terms& terms) {
  return with_disks_secured(host, request, whole.status().id(), terms,
                            [&] { return std::visit(Answerer(host, whole, terms), request); });
}

}  // namespace caravan
