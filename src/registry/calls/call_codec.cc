// A struct is taken apart by a structured binding, so that a new field cannot be left behind.

#include "registry/calls/call_codec.h"

namespace caravan {
namespace {

void assign(google::protobuf::RepeatedPtrField<std::string>* field,
            const std::vector<std::string>& names) {
  field->Assign(names.begin(), names.end());
}

calls::Account to_message(const Account& account) {
  const auto& [state, confirmed, unconfirmed, left_out, at_risk, keeper, awaits_source, last_round,
               undecided_round] = account;
  calls::Account message;
  if (state) message.set_state(*state);
  assign(message.mutable_confirmed(), confirmed);
  assign(message.mutable_unconfirmed(), unconfirmed);
  assign(message.mutable_left_out(), left_out);
  assign(message.mutable_at_risk(), at_risk);
  message.set_keeper(keeper);
  message.set_awaits_source(awaits_source);
  message.set_last_round(last_round.value_or(""));
  message.set_undecided_round(undecided_round);
  return message;
}

Account from_message(const calls::Account& message) {
  Account account{.confirmed = vector_of(message.confirmed()),
                  .unconfirmed = vector_of(message.unconfirmed()),
                  .left_out = vector_of(message.left_out()),
                  .at_risk = vector_of(message.at_risk()),
                  .keeper = message.keeper(),
                  .awaits_source = message.awaits_source(),
                  .undecided_round = message.undecided_round()};
  if (message.has_state()) account.state = message.state();
  if (!message.last_round().empty()) account.last_round = message.last_round();
  return account;
}

}  // namespace

calls::Outcome to_message(std::optional<Outcome> outcome) {
  if (!outcome) return calls::UNDECIDED;
  return outcome == Outcome::kCommit ? calls::COMMIT : calls::ABORT;
}

std::optional<Outcome> from_message(calls::Outcome outcome) {
  if (outcome == calls::COMMIT) return Outcome::kCommit;
  if (outcome == calls::ABORT) return Outcome::kAbort;
  return std::nullopt;
}

calls::Migration to_message(const Decision& decision) {
  const auto& [record, leave, outcome, arrivals, words, gone, withdrawn, reclaimed] = decision;
  calls::Migration message;
  *message.mutable_record() = record;
  message.set_leave(leave);
  message.set_outcome(to_message(outcome));
  if (arrivals) *message.mutable_arrivals() = *arrivals;
  message.mutable_words()->insert(words.begin(), words.end());
  assign(message.mutable_gone(), gone);
  message.set_withdrawn(withdrawn);
  assign(message.mutable_reclaimed(), reclaimed);
  return message;
}

calls::Migration to_message(const MigrationEntry& entry) {
  calls::Migration message = to_message(static_cast<const Decision&>(entry));
  message.set_open(entry.open);
  *message.mutable_account() = to_message(entry.account);
  if (entry.ending) *message.mutable_ending() = *entry.ending;
  if (entry.kept) assign(message.mutable_kept()->mutable_names(), *entry.kept);
  message.set_source_deleted(entry.source_deleted);
  return message;
}

MigrationEntry from_message(const calls::Migration& message) {
  MigrationEntry entry{{.record = message.record(),
                        .leave = message.leave(),
                        .outcome = from_message(message.outcome()),
                        .words = {message.words().begin(), message.words().end()},
                        .gone = vector_of(message.gone()),
                        .withdrawn = message.withdrawn(),
                        .reclaimed = vector_of(message.reclaimed())},
                       message.open(),
                       from_message(message.account())};
  if (message.has_arrivals()) entry.arrivals = message.arrivals();
  if (message.has_ending()) entry.ending = message.ending();
  if (message.has_kept()) entry.kept = vector_of(message.kept().names());
  entry.source_deleted = message.source_deleted();
  return entry;
}

}  // namespace caravan
