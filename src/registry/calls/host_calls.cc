#include "registry/calls/host_calls.h"

#include <algorithm>

#include "registry/calls/authorize.h"
#include "registry/calls/call_codec.h"
#include "registry/calls/inventory.h"
#include "registry/calls/sync.h"
#include "registry/records/access.h"
#include "registry/records/events.h"
#include "registry/records/keys.h"
#include "registry/records/listing.h"
#include "registry/records/ports.h"
#include "registry/records/rules.h"
#include "registry/records/saves.h"
#include "registry/recovery/stamps.h"
#include "registry/store/guarded_store.h"

namespace caravan {
namespace {

using calls::Answer;
using calls::Request;

// Carries out a request that has been authorized by `records`.
class Call {
 public:
  Call(Registry registry, Store& store, const Incarnation& self, const Snapshot& records,
       Answer& answer)
      : registry_(std::move(registry)),
        store_(store),
        self_(self),
        records_(records),
        answer_(answer) {}

  Status run(const Request& request, const std::string& keeper) {
    const std::string& host = self_.host;
    switch (request.call_case()) {
      case Request::kRejoin:
        return rejoin(store_, host, request.rejoin(), answer_);
      case Request::kRegisterHost:
        return give(registry_.register_host(request.register_host()));
      case Request::kSync: {
        SyncCall call{registry_, store_, self_, request.sync(), *answer_.mutable_synced(), keeper};
        return answer_sync(call);
      }
      case Request::kSignOff:
        return registry_.sign_off(self_);
      case Request::kPublishRoster:
        return registry_.publish_roster(self_, request.publish_roster());
      case Request::kFindHost:
        return give(registry_.host(request.find_host()));
      case Request::kFindSite:
        return give_site();
      case Request::kIsAlive:
        return give(registry_.is_alive(request.is_alive()));
      case Request::kCordon:
        return registry_.cordon(host, request.cordon());
      case Request::kRecordEvents:
        return record_events(store_, vector_of(request.record_events().events()));
      case Request::kExpireEvents:
        return expire_events(store_, host, kEventsKeptFor);
      case Request::kReadPorts:
        RETURN_IF_ERROR(give(registry_.ports(request.read_ports())));
        return give(unheard_among(store_, answer_.ports(), host));
      case Request::kHoldPorts:
        return registry_.hold_ports(self_, request.hold_ports().ip(), request.hold_ports().own());

      case Request::kHoldTemplate:
        return registry_.hold_template(self_, request.hold_template().record());
      case Request::kReportTemplate:
        return give(registry_.report_template(self_, request.report_template()));
      case Request::kDropTemplateUnlessLast: {
        const calls::Template& drop = request.drop_template_unless_last();
        return registry_.drop_template_unless_last(
            self_, drop.record(),
            [&](const auto& other, auto&) { return other == drop.witness(); });
      }
      case Request::kFindTemplateForVm:
        return give(registry_.find_template(request.find_template_for_vm(), TemplateUse::kNewVm));
      case Request::kFindTemplate:
        return give(registry_.find_template(request.find_template()));
      case Request::kHoldersOf:
        return give(registry_.holders_of(request.holders_of()));
      case Request::kOwnTemplates:
        return give(registry_.templates_held_by(host));

      case Request::kAddVms:
        return registry_.add_vms(self_, vector_of(request.add_vms().vms()));
      case Request::kCheckNamesFree:
        return registry_.check_names_free(vector_of(request.check_names_free().vms()));
      case Request::kRemoveVms:
        return registry_.remove_vms(vector_of(request.remove_vms().vms()));
      case Request::kTombstoneVms:
        return registry_.tombstone_vms(vector_of(request.tombstone_vms().vms()));
      case Request::kTombstoneUnlessMoved:  // The host lacks some, which an awaited one may have.
        RETURN_IF_ERROR(check_nobody_awaited(store_, "delete a VM that its host lacks", host));
        return give(registry_.tombstone_unless_moving(
            vector_of(request.tombstone_unless_moved().vms()), {}, {}));
      case Request::kOwnVms:
        return give(registry_.vms_on(host));
      case Request::kFindBound: {
        RETURN_IF_ERROR(give(read_edition(store_)));  // First, so that any later change voids it.
        ASSIGN_OR_RETURN(const std::vector<records::Vm> vms, registry_.vms_on(host));
        return give(find_bound(store_, vms));
      }
      case Request::kLocate: {
        const std::vector<records::Vm> vms = vector_of(request.locate().vms());
        // First, since a host has its VMs recorded before it ceases to be awaited.
        ASSIGN_OR_RETURN(const bool complete, have_all_spoken(vms.empty() ? host : vms[0].host()));
        add(complete);
        ASSIGN_OR_RETURN(const std::vector<records::Vm> found, registry_.locate(vms));
        ASSIGN_OR_RETURN(Findings findings, read_findings(store_, found));
        for (const records::Vm& vm : found) {
          add(vm);
          if (findings[vm.name()].contains(vm.host())) add(vm.name());
        }
        return ok();
      }
      case Request::kPrevailing:
        return give(prevailing(store_, vector_of(request.prevailing().vms())));
      case Request::kTombstones:
        return give(registry_.tombstoned_on(host));
      case Request::kSpendSaves:
        return give(spend_saves(store_, self_, vector_of(request.spend_saves().vms())));
      case Request::kReviveVm: {
        const calls::Revival& revival = request.revive_vm();
        return registry_.revive_vm(self_, revival.vm(), Epoch{revival.recorded_epoch()},
                                   revival.round());
      }

      case Request::kOpenMigration: {
        const auto& provisos = request.open_migration().provisos();
        return registry_.open_migration(self_, request.open_migration().record(),
                                        {provisos.begin(), provisos.end()});
      }
      case Request::kProbe:
        return registry_.probe(self_, request.probe().id());
      case Request::kRecordLeave:
        return registry_.record_leave(self_, move(request), request.record_leave().attempt());
      case Request::kCommit:
        return give(registry_.commit(self_, move(request), request.commit().attempt()));
      case Request::kAbort:
        return give(registry_.abort(self_, request.abort().id()));
      case Request::kRetract:
        return give(registry_.retract(self_, move(request), request.retract().attempt()));
      case Request::kListArrivals:
        return give(registry_.list_arrivals(self_, move(request),
                                            vector_of(request.list_arrivals().vms()),
                                            request.list_arrivals().after_withdrawal()));
      case Request::kWithdrawArrivals:
        return give(registry_.withdraw_arrivals(self_, move(request),
                                                vector_of(request.withdraw_arrivals().vms())));
      case Request::kSealArrivals:
        return give(registry_.seal_arrivals(self_, move(request)));
      case Request::kDecision:
        return give(registry_.decision(self_, move(request)));
      case Request::kTakeBack:
        return give(registry_.take_back(self_, move(request), vector_of(request.take_back().vms()),
                                        vector_of(request.take_back().refused())));
      case Request::kGiveWord: {
        records::Word word;
        *word.mutable_alive() = request.give_word().vms();
        *word.mutable_refused() = request.give_word().refused();
        return registry_.give_word(self_, request.give_word().id(), word);
      }
      case Request::kRecordKept:
        return registry_.record_kept(self_, request.record_kept().id(),
                                     vector_of(request.record_kept().vms()));
      case Request::kRecordEnding:
        return registry_.record_ending(self_, request.record_ending().status());
      case Request::kCloseMigration:
        return registry_.close_migration(request.close_migration().status(),
                                         request.close_migration().overwrite());
      case Request::kFindMigration:
        RETURN_IF_ERROR(give(registry_.migration(request.find_migration())));
        return add_source();
      case Request::kOpenIds:
        return give(registry_.open_ids_of(host));
      case Request::kExpireMigrations: {
        const calls::Expiry& expiry = request.expire_migrations();
        return registry_.expire_migrations(self_, expiry.ended_before_unix_ms(), [&](auto& id) {
          return std::ranges::any_of(expiry.attended(),
                                     [&](auto& each) { return migration_of(each) == id; });
        });
      }

      case Request::CALL_NOT_SET:
        break;
    }
    return invalid("the request names no call");
  }

 private:
  // What a step acts on is the registry's own record, and never the caller's idea of it.
  records::Migration move(const Request& request) const {
    return decode<records::Migration>(records_, keys::migration_record(migration_named(request)))
        .value_or(records::Migration());
  }

  // For the destination's memo.
  Status add_source() {
    const std::string& source = answer_.migration().record().status().source();
    if (source == self_.host) return ok();
    ASSIGN_OR_RETURN(const Snapshot found,
                     store_.glance({KeyRange::only(keys::host_record(source))}));
    give(host_in(found, source)).IgnoreError();
    return ok();
  }

  template <typename Value>
  Status give(const Result<Value>& result) {
    if (result.ok()) add(*result);
    return result.status();
  }

  void add(bool yes) { answer_.set_yes(yes); }
  void add(uint64_t number) { answer_.set_number(number); }
  void add(const Incarnation& self) { answer_.set_number(self.number); }
  void add(const std::string& name) { answer_.add_names(name); }
  void add(const records::Vm& vm) { *answer_.add_vms() = vm; }
  void add(const records::Ports& ports) { *answer_.mutable_ports() = ports; }
  void add(const records::Template& record) { *answer_.add_templates() = record; }
  void add(const TemplateVerdict& verdict) {
    *answer_.mutable_templates() = verdict.holding.copies();
    answer_.set_yes(verdict.conflicted);
  }
  void add(const Decision& decision) { *answer_.mutable_migration() = to_message(decision); }
  void add(const MigrationEntry& entry) { *answer_.mutable_migration() = to_message(entry); }
  void add(const Registry::AfterProposal& verdict) {
    answer_.set_outcome(to_message(verdict.outcome));
    answer_.set_yes(verdict.retracted);
  }
  Status give_site() {
    ASSIGN_OR_RETURN(const std::vector<HostEntry> neighbours,
                     roomiest_neighbours(store_, self_.host));
    for (const HostEntry& entry : neighbours) {
      add(entry);
      *answer_.mutable_hosts()->rbegin()->mutable_figures() = entry.figures;
    }
    return ok();
  }
  void add(const HostEntry& entry) {
    calls::Host& host = *answer_.add_hosts();
    *host.mutable_record() = entry.record;
    if (entry.record.name() != self_.host) host.mutable_record()->clear_badge();
    host.set_alive(entry.alive);
    host.set_cordoned(entry.cordoned);
    host.set_cordoned_by(entry.cordoned_by);
    host.set_cordon_reason(entry.cordon_reason);
    host.set_held(entry.held);
  }
  template <typename Item>
  void add(const std::vector<Item>& items) {
    for (const Item& item : items) add(item);
  }

  // One that has only been given up may return with its VMs, unless it has been deleted too.
  Result<bool> have_all_spoken(const std::string& including) {
    const std::string& host = check_name("host", including).ok() ? including : self_.host;
    ASSIGN_OR_RETURN(const Hearing hearing, hearing_of(store_, host));
    if (hearing.recovering || !hearing.given_up) return !hearing.recovering;
    ASSIGN_OR_RETURN(const Snapshot found, store_.read({KeyRange::only(keys::host_record(host))}));
    return found.entries.empty();
  }

  Registry registry_;
  Store& store_;
  const Incarnation& self_;
  const Snapshot& records_;
  Answer& answer_;
};

// Gives the records by which the request is allowed. A plain read spares the commit a write to
// etcd's log, but may be stale. That is safe for a write, which is guarded, and not for a refusal.
Result<Snapshot> admit(Store& store, const std::string& caller, const Request& request,
                       const Grounds& grounds, bool may_glance) {
  std::vector<KeyRange> ranges = grounds.records;
  ranges.insert(ranges.end(), grounds.advice.begin(), grounds.advice.end());
  if (request.has_stamp()) std::ranges::move(stamp_keys(), std::back_inserter(ranges));
  if (may_glance) {
    ASSIGN_OR_RETURN(Snapshot records, store.glance(ranges));
    if (!must_rejoin(request, records) && authorize(caller, request, records).ok()) return records;
  }
  ASSIGN_OR_RETURN(Snapshot records, store.read(ranges));
  if (!must_rejoin(request, records)) RETURN_IF_ERROR(authorize(caller, request, records));
  return records;
}

Answer answer_of(const Status& status) {
  Answer answer;
  answer.set_code(static_cast<int>(status.code()));
  answer.set_error(printable(message_of(status)));
  return answer;
}

}  // namespace

Result<Answer> HostCalls::answer(const std::string& caller, Request request) {
  request.DiscardUnknownFields();  // Records are compared by their bytes.
  if (const Status sound = sanitize(request); !sound.ok()) return answer_of(sound);
  const Grounds grounds = grounds_of(caller, request);
  Answer answer;
  // Only its caller can say whether it still wants a call that may have been fenced off.
  RETURN_IF_ERROR(until_applied([&, first = true]() mutable -> Result<bool> {
    ASSIGN_OR_RETURN(answer, attempt(caller, request, grounds, std::exchange(first, false)));
    return !answer.overtaken() || !grounds.fences.empty();
  }));
  return answer;
}

Result<Answer> HostCalls::attempt(const std::string& caller, const Request& request,
                                  const Grounds& grounds, bool first) {
  const auto store = std::make_shared<GuardedStore>(*store_);
  // No revision is so high, and a condition adds one to it.
  const Revision seen{std::clamp<int64_t>(request.seen(), 0, int64_t{1} << 62)};
  const Incarnation self{caller, request.incarnation()};
  Answer answer;
  const bool may_glance = first && grounds.fences.empty();
  const Status status = [&] {
    ASSIGN_OR_RETURN(const Snapshot records, admit(*store, caller, request, grounds, may_glance));
    if (request.has_stamp()) {
      RETURN_IF_ERROR(stamp_answer(*store, caller, request, records, answer));
      if (answer.must_rejoin()) return ok();
      store->guard({KeyRange::only(keys::generation())}, records.revision);
    }
    store->guard(grounds.records, records.revision);
    store->guard(grounds.fences, seen);
    return Call(Registry(store), *store, self, records, answer).run(request, keeper_);
  }();
  // An agent quits at ABORTED, and a stale read may have hidden that it need only rejoin.
  if (store->overtaken() || (may_glance && absl::IsAborted(status))) {
    answer.set_overtaken(true);
  } else if (absl::IsUnavailable(status) || absl::IsResourceExhausted(status)) {
    return status;
  } else if (!status.ok()) {
    answer = answer_of(status);
  }
  answer.set_revision(raw(store->revision()));
  return answer;
}

}  // namespace caravan
