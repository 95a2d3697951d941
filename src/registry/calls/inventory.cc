#include "registry/calls/inventory.h"

#include <algorithm>
#include <set>

#include "base/random.h"
#include "registry/calls/judge.h"
#include "registry/records/access.h"
#include "registry/records/keys.h"
#include "registry/records/marks.h"
#include "registry/records/ownership.h"
#include "registry/recovery/generation.h"

namespace caravan {
namespace {

using calls::Copy;
using records::Finding;

constexpr size_t kPartsAtOnce = 1000;

// All that can change a verdict on a host whose copies agree with the records.
std::vector<KeyRange> keys_of(const std::string& host) {
  return {KeyRange::under(keys::vm_on(host)), KeyRange::under(keys::tombstone(host)),
          KeyRange::under(keys::finding_on(host)), KeyRange::under(keys::open(host)),
          KeyRange::only(keys::generation())};
}

uint64_t digest_of(const Snapshot& snapshot) {
  uint64_t digest = 0;
  for (const auto& [key, entry] : snapshot.entries)
    digest = hash_text(entry.value, hash_text(key, digest));
  return digest | 1;
}

bool is_about(const Finding& finding, const records::Vm& record) {
  return finding.has_record() && same_place(finding.record(), record);
}

std::vector<Write> writes_for(const std::string& host, const std::string& name,
                              const Finding& finding) {
  std::optional<std::string> value;
  if (finding.has_record() || finding.has_copy()) value = finding.SerializeAsString();
  return {{keys::finding(name, host), value}, {keys::finding_on(host, name), value}};
}

bool is_passed_over(const Snapshot& marks, const records::Vm& copy, const Hearing& host,
                    bool exists) {
  return is_displaced(marks, copy) ||
         (!host.spoken && is_overruled(marks, copy, host.generation, exists));
}

// One whole inventory.
class Trial {
 public:
  Trial(SyncCall& call, Snapshot own, const Hearing& hearing)
      : call_(call), own_(std::move(own)), hearing_(hearing) {}

  Status run() {
    RETURN_IF_ERROR(gather());
    for (const auto& [name, copy] : copies_) RETURN_IF_ERROR(hear(*copy));
    for (const auto& [name, record] : recorded_) RETURN_IF_ERROR(account_for(record));
    plan_findings();
    plan_tombstones();
    if (!parts_.empty()) return write();
    const bool complete =
        !waiting_ && call_.answer.verdicts().empty() && !call_.answer.wants_inventory();
    if (complete && !hearing_.spoken) return speak();
    if (complete && !depends_on_others_) call_.answer.set_inventory_digest(digest_of(own_));
    return ok();
  }

 private:
  Status gather() {
    for (const std::string& name : names_under(own_, keys::vm_on(host_))) {
      if (auto vm = decode<records::Vm>(own_, keys::vm_on(host_, name)); vm.ok())
        recorded_[name] = *std::move(vm);
    }
    std::vector<records::Vm> differing;
    for (const Copy& copy : inventory_.copies()) {
      if (copies_.emplace(copy.vm().name(), &copy).second && !is_recorded(copy))
        differing.push_back(copy.vm());
    }
    for (const auto some : batches_of<records::Vm>(differing, kMaxGroup / 4)) {
      ASSIGN_OR_RETURN(const Ownership ownership, Ownership::read(store_, own_keys(some)));
      others_.insert(ownership.vms().begin(), ownership.vms().end());
      std::vector<KeyRange> ranges = marks_against(some);
      std::ranges::move(own_keys(some), std::back_inserter(ranges));
      ASSIGN_OR_RETURN(Snapshot found, store_.read_at(ownership.revision(), ranges));
      marks_.entries.merge(found.entries);
    }
    for (const auto& [name, record] : recorded_) {
      if (!copies_.contains(name)) differing.push_back(record);
    }
    ASSIGN_OR_RETURN(findings_, read_findings(store_, differing));
    return ok();
  }

  bool is_recorded(const Copy& copy) const {
    const auto record = recorded_.find(copy.vm().name());
    return record != recorded_.end() && same_place(record->second, copy.vm());
  }

  Finding earlier(const std::string& name) const {
    const std::string key = keys::finding_on(host_, name);
    return own_.has(key) ? decode<Finding>(own_, key).value_or(Finding()) : Finding();
  }

  Result<bool> is_moving(const records::Vm& record) {
    const auto [moving, unread] = moving_.try_emplace(record.host());
    if (unread) {
      ASSIGN_OR_RETURN(const auto open, call_.registry.open_migrations_of(record.host()));
      for (const MigrationEntry& entry : open) {
        for (const records::Vm& vm : entry.record.vms())
          moving->second.emplace(vm.name(), vm.uid());
      }
    }
    return moving->second.contains({record.name(), record.uid()});
  }

  Result<Evidence::Owner> word_on(const records::Vm& record) {
    using enum Evidence::Owner;
    const Finding& said = findings_[record.name()][record.host()];
    if (is_about(said, record) && said.word() == Finding::RUNS) return kRuns;
    if (is_about(said, record) && said.word() == Finding::LACKS)
      return said.has_copy() && said.copy().uid() == record.uid() ? kHasStopped : kLacks;
    if (hearing_.awaited) return kUnheard;  // It would make no difference.
    ASSIGN_OR_RETURN(const Hearing owner, hearing_of(store_, record.host()));
    return owner.given_up ? kGivenUp : kUnheard;
  }

  Result<Evidence> evidence_on(const Copy& copy) {
    const records::Vm& vm = copy.vm();
    const std::string migration = migration_of(copy.migration());
    const bool exists = others_.contains(vm.name()) && others_.at(vm.name()).uid() == vm.uid();
    Evidence evidence{.tombstone = tombstone_in(own_, vm),
                      .passed_over = is_passed_over(marks_, vm, hearing_, exists),
                      .bequeathed = is_bequeathed(marks_, vm),
                      .spoken = hearing_.spoken,
                      .recovering = hearing_.recovering,
                      .forgotten = !hearing_.spoken && !migration.empty() &&
                                   !own_.has(keys::open(host_, migration))};
    if (is_recorded(copy)) {
      evidence.record = recorded_.at(vm.name());
      const Finding asked = earlier(vm.name());
      evidence.forgotten |= is_about(asked, vm) && asked.word() == Finding::OUTRANKED;
    } else if (const auto record = others_.find(vm.name()); record != others_.end()) {
      evidence.record = record->second;
      evidence.made_up = is_guess(marks_, record->second);
      if (copy.state() != Copy::RESIDENT) return evidence;
      ASSIGN_OR_RETURN(evidence.moving, is_moving(record->second));
      ASSIGN_OR_RETURN(evidence.owner, word_on(record->second));
    }
    return evidence;
  }

  Status hear(const Copy& copy) {
    const records::Vm& vm = copy.vm();
    ASSIGN_OR_RETURN(Evidence evidence, evidence_on(copy));
    const Ruling ruling = judge(copy, evidence);
    const auto order = [&](calls::Verdict::Action action) {
      calls::Verdict& verdict = *call_.answer.add_verdicts();
      *verdict.mutable_vm() = vm;
      verdict.set_action(action);
      verdict.set_reason(ruling.reason);
    };
    switch (ruling.action) {
      case Ruling::kRecord:
        record(vm, evidence.record);
        return ok();
      case Ruling::kWait:
        waiting_ = true;
        if (copy.state() == Copy::RESIDENT && evidence.record)
          ask_owner(*evidence.record, hearing_.recovering && !hearing_.spoken);
        break;
      case Ruling::kStop:
        order(calls::Verdict::STOP);
        break;
      case Ruling::kEnd:
        order(calls::Verdict::END);
        return ok();
      case Ruling::kCallOff:
        order(calls::Verdict::CALL_OFF);
        break;
      case Ruling::kKeep:
        break;
    }
    const bool in_place = evidence.record && same_place(*evidence.record, vm);
    if (copy.state() == Copy::STOPPED || (copy.state() == Copy::RESIDENT && !in_place))
      *wanted_[vm.name()].mutable_copy() = vm;
    // A revival may yet fail, and a copy that one has passed over may be busy until it is stopped.
    const Finding before = earlier(vm.name());
    const bool passed_over = !in_place && evidence.passed_over;
    if ((copy.state() == Copy::BUSY && before.has_copy()) || passed_over)
      *wanted_[vm.name()].mutable_copy() = vm;
    if (copy.state() == Copy::RESIDENT && !in_place && ruling.action != Ruling::kStop) {
      depends_on_others_ = true;
      call_.answer.add_unrecorded(vm.name());
    }
    return ok();
  }

  // By the key's very bytes, which may be damaged.
  void record(const records::Vm& vm, const std::optional<records::Vm>& recorded) {
    Transaction& part = parts_.emplace_back(plan_replacement(recorded, vm));
    const std::string key = keys::vm(vm.name());
    if (!recorded && marks_.has(key))
      part.conditions = {Condition::equals(key, marks_.value_of(key))};
    recorded_.erase(vm.name());
    moves_records_ = true;
    call_.answer.add_recorded(vm.name());
  }

  // The owner finds this among its own keys, and answers with its next inventory.
  void ask_owner(const records::Vm& record, bool outranked) {
    Finding finding = findings_[record.name()][record.host()];
    const Finding::Word word = outranked ? Finding::OUTRANKED : Finding::ASKED;
    if (is_about(finding, record) &&
        (!outranked || finding.word() == word || finding.word() == Finding::LACKS))
      return;
    *finding.mutable_record() = record;
    finding.set_word(word);
    const KeyRange key = KeyRange::only(keys::finding_on(record.host(), record.name()));
    parts_.push_back({.conditions = {Condition::not_written_since(key, own_.revision)},
                      .writes = writes_for(record.host(), record.name(), finding)});
    ++questions_;
  }

  // A copy is on its host before its record says so, and one that leaves quarantine gets a new
  // epoch. So a host that lacks the VM of a record lacks it for good.
  Status account_for(const records::Vm& record) {
    const std::string& name = record.name();
    const auto found = copies_.find(name);
    const Copy* const copy = found != copies_.end() && found->second->vm().uid() == record.uid()
                                 ? found->second
                                 : nullptr;
    const Finding before = earlier(name);
    Finding::Word word = is_about(before, record) ? before.word() : Finding::NONE;
    if (copy == nullptr ||
        (copy->state() == Copy::STOPPED && copy->vm().epoch() >= record.epoch())) {
      word = Finding::LACKS;
    } else if (word == Finding::LACKS) {
      word = Finding::NONE;  // Another machine has had the host's name.
    } else if (word != Finding::NONE && copy->state() == Copy::RESIDENT) {
      word = Finding::RUNS;
    }
    if (word == Finding::NONE) return ok();
    *wanted_[name].mutable_record() = record;
    wanted_[name].set_word(word);
    if (copy != nullptr || record.has_disk()) return ok();  // Its folder may only be unmounted.

    ASSIGN_OR_RETURN(const bool moving, is_moving(record));
    const bool elsewhere = std::ranges::any_of(findings_[name], [&](const auto& each) {
      return each.first != host_ && each.second.copy().uid() == record.uid();
    });
    depends_on_others_ |= elsewhere || hearing_.recovering;
    if (!moving && !elsewhere && !hearing_.recovering) *call_.answer.add_lost() = record;
    return ok();
  }

  void plan_findings() {
    for (const std::string& name : names_under(own_, keys::finding_on(host_))) wanted_[name];
    for (const auto& [name, finding] : wanted_) {
      if (own_.value_of(keys::finding_on(host_, name)) == finding.SerializeAsString()) continue;
      parts_.push_back({.writes = writes_for(host_, name, finding)});
      erases_ |= finding.ByteSizeLong() == 0;
    }
  }

  // Any other may be for an earlier machine of this name, which needs it if it ever returns.
  void plan_tombstones() {
    std::set<uint64_t> spent(inventory_.ended().begin(), inventory_.ended().end());
    for (const auto& [name, copy] : copies_) {
      spent.erase(copy->vm().uid());
      if (copy->state() == Copy::RESIDENT && is_recorded(*copy)) spent.insert(copy->vm().uid());
    }
    for (const uint64_t uid : spent) {
      const std::string key = keys::tombstone(host_, std::to_string(uid));
      if (!own_.has(key)) continue;
      parts_.push_back({.writes = {Write::erase(key)}});
      erases_ = true;
    }
  }

  Status write() {
    call_.answer.set_again(parts_.size() > questions_);
    if (call_.answer.again()) call_.answer.clear_lost();
    const Revision taken_after{inventory_.taken_after()};
    if (inventory_.generation() != raw(hearing_.generation) || taken_after <= Revision::kNone ||
        taken_after > own_.revision) {
      call_.answer.clear_recorded();
      return ok();
    }
    Transaction all{.conditions = {is_current(call_.self)}};
    for (const KeyRange& range :
         {KeyRange::under(keys::vm_on(host_)), KeyRange::only(keys::removals(host_)),
          KeyRange::under(keys::claim(host_)), KeyRange::under(keys::finding_on(host_)),
          KeyRange::only(keys::generation())})
      all.conditions.push_back(Condition::not_written_since(range, taken_after));
    // A commit gives a VM away, and an operator passes a copy over, without touching its key.
    for (const std::string& prefix : {keys::moving(), keys::displaced(), keys::overruled()}) {
      if (!moves_records_) break;
      all.conditions.push_back(
          Condition::not_written_since(KeyRange::under(prefix), own_.revision));
    }
    // An erasure goes unnoticed, and an older inventory must not undo it.
    if (erases_) all.writes.push_back({keys::removals(host_), ""});
    if (parts_.size() > kPartsAtOnce) parts_.resize(kPartsAtOnce);
    all.add_parts(std::move(parts_));
    // A full etcd must not cost the host its sign of life.
    const Result<bool> applied = try_write(store_, all);
    if (!applied.value_or(false)) call_.answer.clear_recorded();
    if (!applied.ok()) call_.answer.set_again(false);
    return absl::IsUnavailable(applied.status()) ? applied.status() : ok();
  }

  Status speak() {
    if (call_.request.templates_reported_in() != raw(hearing_.generation)) {
      call_.answer.set_report_templates_in(raw(hearing_.generation));
      call_.answer.set_wants_inventory(true);
      return ok();
    }
    const Status noted = note_spoken(store_, hearing_.generation, host_);
    call_.answer.set_again(noted.ok());
    return absl::IsUnavailable(noted) ? noted : ok();
  }

  SyncCall& call_;
  Store& store_ = call_.store;
  const std::string& host_ = call_.self.host;
  const calls::Inventory& inventory_ = call_.request.inventory();
  const Snapshot own_;
  const Hearing hearing_;

  // Each is by name.
  std::map<std::string, const Copy*> copies_;
  std::map<std::string, records::Vm> recorded_;  // On this host.
  std::map<std::string, records::Vm> others_;    // For the copies that are not among those.
  std::map<std::string, Finding> wanted_;
  Findings findings_;

  Snapshot marks_;
  std::map<std::string, std::set<std::pair<std::string, uint64_t>>> moving_;  // By host.
  std::vector<Transaction> parts_;
  size_t questions_ = 0;  // Of those.
  bool moves_records_ = false;
  bool erases_ = false;
  bool waiting_ = false;
  bool depends_on_others_ = false;  // The answer can change though this host's keys do not.
};

}  // namespace

Status judge_inventory(SyncCall& call) {
  ASSIGN_OR_RETURN(Snapshot own, read_as(call.store, call.self, keys_of(call.self.host)));
  call.answer.set_revision(raw(own.revision));
  call.answer.set_revision_in(generation_in(own).id());
  if (call.request.inventory().has_taken_after()) {
    ASSIGN_OR_RETURN(const Hearing hearing, hearing_of(call.store, call.self.host));
    if (raw(hearing.generation) == call.answer.revision_in())
      RETURN_IF_ERROR(Trial(call, std::move(own), hearing).run());
  } else if (call.request.inventory_digest() == digest_of(own)) {
    call.answer.set_inventory_digest(call.request.inventory_digest());
  }
  if (call.answer.inventory_digest() == 0) call.answer.set_wants_inventory(true);
  return ok();
}

Result<std::vector<std::string>> prevailing(Store& store, std::span<const records::Vm> copies) {
  std::vector<std::string> names;
  for (const auto some : batches_of(copies, kMaxGroup / 4)) {
    const std::string& host = copies.front().host();
    RETURN_IF_ERROR(check_name("host", host));
    RETURN_IF_ERROR(check_group(host, some));
    ASSIGN_OR_RETURN(const auto heard, store.transact({.reads = Hearing::reads(host)}));
    ASSIGN_OR_RETURN(const Ownership ownership, Ownership::read(store, own_keys(some)));
    ASSIGN_OR_RETURN(const auto marks, store.read_at(ownership.revision(), marks_against(some)));
    const Hearing hearing = Hearing::in(heard, host);
    // One that the registry has forgotten is awaited as soon as it rejoins.
    const bool to_rejoin = !hearing.given_up && !heard.has(met_key(host, hearing.generation));
    for (const records::Vm& vm : some) {
      const records::Vm* const record = ownership.find(vm);
      if (record == nullptr) continue;
      Copy copy;
      *copy.mutable_vm() = vm;
      copy.set_state(Copy::RESIDENT);
      const Evidence evidence{.record = *record,
                              .owner = Evidence::Owner::kRuns,
                              .passed_over = is_passed_over(marks, vm, hearing, /*exists=*/true),
                              .spoken = hearing.spoken,
                              .recovering = hearing.recovering || to_rejoin};
      if (judge(copy, evidence).action == Ruling::kRecord) names.push_back(vm.name());
    }
  }
  return names;
}

Result<Findings> read_findings(Store& store, std::span<const records::Vm> named) {
  Findings findings;
  std::map<std::string, bool> exists;  // By host.
  for (const auto some : batches_of(named, kMaxGroup)) {
    std::vector<KeyRange> ranges;
    for (const records::Vm& vm : some) ranges.push_back(KeyRange::under(keys::finding(vm.name())));
    ASSIGN_OR_RETURN(const Snapshot found, store.read(ranges));
    for (const records::Vm& vm : some) {
      for (const std::string& host : names_under(found, keys::finding(vm.name()))) {
        if (!exists.contains(host)) {
          ASSIGN_OR_RETURN(const auto known, store.read({KeyRange::only(keys::host_record(host))}));
          exists[host] = !known.entries.empty();
        }
        Result<Finding> finding = decode<Finding>(found, keys::finding(vm.name(), host));
        if (finding.ok() && exists[host]) findings[vm.name()][host] = *std::move(finding);
      }
    }
  }
  return findings;
}

}  // namespace caravan
