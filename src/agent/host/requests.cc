#include "agent/host/requests.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "agent/host/fault_points.h"
#include "migration/custody.h"
#include "registry/signatures.h"

namespace caravan {
namespace {

using namespace protocol;

class Answerer {
 public:
  Answerer(Host& host, const records::Migration& whole, const Terms& terms)
      : host_(host), whole_(whole), terms_(terms) {}

  Result<Event> operator()(Probe) const {
    return unless_refused(host_.registry.probe(host_.self, whole_.status().id()), Reachable{});
  }

  // The whole group's record is there already.
  Result<Event> operator()(const Record& record) const {
    return unless_refused(
        record.round.number == 0
            ? host_.registry.record_leave(host_.self, whole_, record.round.attempt)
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
    ASSIGN_OR_RETURN(const MigrationEntry entry, host_.registry.migration(whole_.status().id()));
    if (!entry.open && !entry.record.status().reason().empty())
      return GiveUp{entry.record.status().reason()};
    ASSIGN_OR_RETURN(const HostEntry host, host_.registry.host(peer_));
    if (host.record.incarnation() > terms_.peer_incarnation)
      return GiveUp{fmt::format("the agent on {} restarted", peer_)};
    if (entry.outcome == Outcome::kAbort) return GiveUp{fmt::format("{} has aborted", peer_)};
    ASSIGN_OR_RETURN(const bool alive, host_.registry.is_alive(peer_));
    if (check.reset && !alive)
      return GiveUp{fmt::format("lost the link to {}, which shows no sign of life in etcd", peer_),
                    check.verdict};
    return Reachable{};
  }

  Result<Event> operator()(const Decide& decide) const {
    const bool committing = decide.proposal == Outcome::kCommit;
    if (committing && host_.name() == terms_.source) {
      ASSIGN_OR_RETURN(
          const Outcome outcome,
          host_.registry.concede(host_.self, id_of(decide.round), decide.round.attempt));
      return checked(decide.round, outcome);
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
    if (!outcome) return Decided{decide.round.number, Outcome::kAbort, false, /*retracted=*/true};
    if (committing) return checked(decide.round, *outcome);
    return Decided{decide.round.number, *outcome};
  }

  Result<Event> operator()(const List& list) const {
    if (host_.name() == terms_.destination) fault_point("confirming");
    ASSIGN_OR_RETURN(
        const Decision decision,
        host_.registry.list_arrivals(host_.self, record_of(list.round), names_of(list.arrivals)));
    if (host_.name() == terms_.destination) fault_point("confirmed");
    return news_of(list.round, decision);
  }

  Result<Event> operator()(const Withdraw& withdraw) const {
    ASSIGN_OR_RETURN(const Decision decision,
                     host_.registry.withdraw_arrivals(host_.self, record_of(withdraw.round),
                                                      names_of(withdraw.round.guests)));
    return news_of(withdraw.round, decision);
  }

  Result<Event> operator()(const Seal& seal) const {
    ASSIGN_OR_RETURN(const Decision decision,
                     host_.registry.seal_arrivals(host_.self, record_of(seal.round)));
    ASSIGN_OR_RETURN(Event news, news_of(seal.round, decision));
    if (auto* const listed = std::get_if<Listed>(&news)) listed->sealed = true;
    return news;
  }

  Result<Event> operator()(const protocol::Read& read) const {
    ASSIGN_OR_RETURN(const Decision decision,
                     host_.registry.decision(host_.self, record_of(read.round)));
    return news_of(read.round, decision);
  }

  Result<Event> operator()(const TakeBack& take) const {
    ASSIGN_OR_RETURN(const std::vector<records::Vm> returned,
                     host_.registry.take_back(host_.self, record_of(take.round),
                                              names_of(take.guests), names_of(take.reclaimed)));
    TakenBack back{take.round.number, take.guests};
    Guests gone;
    for (const GuestIndex guest : take.guests) {
      const auto vm = std::ranges::find(returned, terms_.name(guest), &records::Vm::name);
      if (vm == returned.end()) gone.push_back(guest);
      if (vm != returned.end()) back.epochs[guest] = Epoch{vm->epoch()};
    }
    ASSIGN_OR_RETURN(back.missing, without_proof(take.round, gone));
    return back;
  }

  Result<Event> operator()(const Vouch& vouch) const {
    records::Word word;
    for (const std::string& name : names_of(vouch.word.alive)) word.add_alive(name);
    for (const std::string& name : names_of(vouch.word.refused)) word.add_refused(name);
    word = Signatures(host_.security).sign(record_of(vouch.round), word);
    RETURN_IF_ERROR(host_.registry.give_word(host_.self, id_of(vouch.round), word));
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
    Guests guests = round.guests;
    std::erase_if(guests, [&](GuestIndex guest) {
      return std::ranges::find(names, terms_.name(guest)) == names.end();
    });
    return guests;
  }

  // There is no outcome if the leave has been retracted.
  Result<std::optional<Outcome>> propose(const Decide& decide) const {
    const Round& round = decide.round;
    const std::string signature =
        decide.proposal == Outcome::kAbort ? signature_of_abort(decide) : "";
    if (decide.retry)
      return host_.registry.settle_attempt(host_.self, whole_, decide.proposal, signature,
                                           round.attempt);
    ASSIGN_OR_RETURN(const Outcome outcome,
                     host_.registry.settle_doubt(host_.self, id_of(round), decide.proposal,
                                                 signature, round.attempt));
    return outcome;
  }

  // It lets the destination end its copies, so only a source that has its own gives one.
  std::string signature_of_abort(const Decide& decide) const {
    if (!host_.security || host_.name() != terms_.source) return "";
    const records::Migration move = record_of(decide.round);
    Locked locked(host_.lock);
    for (const records::Vm& record : move.vms()) {
      const std::shared_ptr<Vm> vm = host_.hypervisor.find(record.name());
      if (!vm || raw(vm->metadata().id) != record.uid() || holding_of(*vm) != Holding::kRunnable)
        return "";
    }
    locked.unlock();
    Signatures signatures(host_.security);
    return decide.retry ? signatures.retraction(move, decide.round.attempt)
                        : signatures.abort(move);
  }

  // They are not asked for only where the copies that wait were left by an agent that knew of none,
  // and so was its peer.
  bool needs_signatures(const Round& round) const {
    if (!host_.security) return false;
    const Locked locked(host_.lock);
    bool any_old = false;
    for (const GuestIndex guest : round.guests) {
      const std::shared_ptr<Vm> vm = host_.hypervisor.find(terms_.name(guest));
      if (!vm || migration_of(vm->metadata().migration.str()) != migration_of(id_of(round)))
        continue;
      if (vm->metadata().route != 0) return true;
      any_old = true;
    }
    return !any_old;
  }

  // For a host that has not asked for an `abort`.
  Result<Event> checked(const Round& round, Outcome outcome) const {
    if (outcome != Outcome::kAbort || !needs_signatures(round))
      return Decided{round.number, outcome};
    ASSIGN_OR_RETURN(const bool genuine,
                     host_.registry.is_abort_signed(record_of(round), round.attempt));
    return Decided{round.number, outcome, /*suspect=*/!genuine};
  }

  // Those of the guests that seem to be gone for which there is no signed tombstone or revival.
  Result<Guests> without_proof(const Round& round, Guests gone) const {
    if (gone.empty() || !needs_signatures(round)) return Guests{};
    std::vector<records::Vm> vms;
    for (const GuestIndex guest : gone) vms.push_back(whole_.vms(static_cast<int>(raw(guest))));
    for (const std::string& host : {terms_.source, terms_.destination}) {
      ASSIGN_OR_RETURN(const auto deleted, host_.registry.deleted_on(host, vms));
      gone = without(gone, among(round, deleted | std::views::transform(&records::Vm::name)));
    }
    ASSIGN_OR_RETURN(const auto revived, host_.registry.revived_on(peer_, id_of(round), vms));
    return without(gone, among(round, revived | std::views::transform(&records::Vm::name)));
  }

  // A word that the peer has not signed says nothing of any guest, though it ends the wait.
  Word peers_word(const Round& round, const records::Word& word) const {
    if (!Signatures(host_.security).is_word_of(peer_, record_of(round), word) &&
        needs_signatures(round))
      return {round.number};
    return {round.number, among(round, word.alive()), among(round, word.refused())};
  }

  Result<Event> news_of(const Round& round, const Decision& decision) const {
    if (!decision.outcome) return Reachable{};
    if (!decision.arrivals && !(decision.withdrawn && decision.outcome == Outcome::kCommit))
      return checked(round, *decision.outcome);
    Listed listed{round.number};
    const Guests gone = among(round, decision.gone);
    ASSIGN_OR_RETURN(listed.missing, without_proof(round, gone));
    listed.gone = without(gone, listed.missing);
    if (!decision.arrivals) return Withdrawn{round.number, listed.gone};
    listed.arrivals = among(round, decision.arrivals->vms());
    if (const auto word = decision.words.find(peer_); word != decision.words.end())
      listed.peers_word = peers_word(round, word->second);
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
  return std::visit(Answerer(host, whole, terms), request);
}

}  // namespace caravan
