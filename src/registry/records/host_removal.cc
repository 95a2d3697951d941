#include "registry/records/host_removal.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/number.h"
#include "registry/records/access.h"
#include "registry/records/keys.h"
#include "registry/records/marks.h"
#include "registry/records/ownership.h"
#include "registry/recovery/generation.h"
#include "registry/store/doubt.h"

namespace caravan {
namespace {

// Whatever machine comes back under the name takes no VMs until an operator says so. The cordon has
// a reason, so no roll lifts it.
std::string cordon_of_deleted(std::string earlier, const std::string& by) {
  constexpr const char* kReason = "it was deleted";
  if (!earlier.starts_with(keys::kBy)) earlier = keys::kBy + by;
  if (earlier.ends_with(kReason)) return earlier;
  return earlier + (earlier.find('\n') == std::string::npos ? "\n" : "; ") + kReason;
}

// A deletion would end the heir's copy too. The record goes where a commit, or a return after one,
// would have put it, and the heir's next agent settles the rest.
Transaction plan_bequest(const records::Vm& vm, const std::string& heir) {
  records::Vm inherited = vm;
  inherited.set_host(heir);
  inherited.set_epoch(vm.epoch() + 1);
  Transaction bequest = plan_replacement(vm, inherited);
  bequest.writes.push_back(
      {keys::bequest(vm.host(), std::to_string(vm.uid())), std::to_string(vm.epoch())});
  bequest.writes.push_back(guess_of(inherited));
  return bequest;
}

class Remover {
 public:
  Remover(Store& store, const HostRemoval& removal) : store_(store), removal_(removal) {}

  Result<Revision> run() {
    const Status status = until_applied([&] { return attempt(); });
    if (status.ok()) return removed_at_;
    if (!in_doubt_ && deleted_.empty()) return status;
    return error(status.code(),
                 "{}; host {} may have been deleted{}{}, all the same; see `caravan host list`",
                 message_without_doubt(status), host_,
                 deleted_.empty() ? "" : ", and with it the VMs ", fmt::join(deleted_, ", "));
  }

 private:
  Result<bool> attempt() {
    ASSIGN_OR_RETURN(const Ownership ownership, Ownership::read_host(store_, host_));
    std::vector<records::Vm> owned;
    for (const auto& [name, vm] : ownership.vms()) {
      if (vm.host() == host_) owned.push_back(vm);
    }
    ASSIGN_OR_RETURN(
        const Snapshot now,
        store_.read({KeyRange::under(keys::host(host_)), KeyRange::under(keys::finding_on(host_)),
                     KeyRange::under(keys::heard(host_)), KeyRange::only(keys::awaited(host_)),
                     KeyRange::only(keys::generation())}));
    Transaction write{.conditions = unchanged(now), .ordered = true};
    ASSIGN_OR_RETURN(const bool as_seen, try_write(store_, write));
    if (!as_seen || generation_in(now).id() != removal_.generation ||
        !std::ranges::equal(owned, left_, same_place)) {
      return error(Code::kFailedPrecondition,
                   "host {0} has returned or changed meanwhile, or another holder of its templates "
                   "has; see `caravan host show {0}`",
                   host_);
    }
    RETURN_IF_ERROR(ownership.settle(store_, left_));
    // A commit can give a host VMs without touching its index.
    for (const std::string& prefix : {keys::vm_on(host_), keys::moving()}) {
      write.conditions.push_back(
          Condition::not_written_since(KeyRange::under(prefix), ownership.revision()));
    }

    const auto vms = left_.first(std::min(left_.size(), kMaxGroup));
    const size_t deleted_before = deleted_.size();
    std::vector<Transaction> parts;
    for (const records::Vm& vm : vms) parts.push_back(plan_end(vm, now));
    for (const std::string& name : names_under(now, keys::template_on(host_))) {
      parts.push_back({.writes = {Write::erase(keys::template_holder(name, host_)),
                                  Write::erase(keys::template_on(host_, name))}});
    }
    for (const records::Vm& copy : removal_.unrecorded) {
      if (!tombstone_in(now, copy)) parts.push_back({.writes = marks_of_deletion(copy, {}, false)});
    }
    const bool last = vms.size() == left_.size() && parts.size() <= kMaxGroup;
    parts.resize(std::min(parts.size(), kMaxGroup));
    write.add_parts(std::move(parts));
    if (last) write.writes = forgetting(now);
    write.reads = {{KeyRange::only(keys::incarnation(host_))}};

    const Result<Store::Reply> after = store_.transact(write);
    in_doubt_ = absl::IsUnavailable(after.status());
    const bool applied = after.ok() && after->applied;
    if (!applied && !in_doubt_) deleted_.resize(deleted_before);
    RETURN_IF_ERROR(after.status());
    if (!applied) return false;
    left_ = left_.subspan(vms.size());
    // The host may have come back between two runs of the write.
    const bool back = !after->has(keys::incarnation(host_), next_incarnation(now));
    removed_at_ = back ? now.revision : after->revision;
    return last;
  }

  std::vector<Condition> unchanged(const Snapshot& now) const {
    std::vector all = {same_generation(now), Condition::absent(KeyRange::only(keys::alive(host_)))};
    for (const KeyRange& range :
         {KeyRange::only(keys::incarnation(host_)), KeyRange::under(keys::template_on(host_)),
          KeyRange::under(keys::finding_on(host_)), KeyRange::under(keys::claim(host_))})
      all.push_back(Condition::not_written_since(range, removal_.since));
    all.insert(all.end(), removal_.grounds.begin(), removal_.grounds.end());
    return all;
  }

  Transaction plan_end(const records::Vm& vm, const Snapshot& now) {
    if (removal_.heirs.contains(vm.name())) return plan_bequest(vm, removal_.heirs.at(vm.name()));
    deleted_.push_back(vm.name());
    Transaction deletion = plan_erasure(vm);
    const bool disputed = now.has(keys::finding_on(host_, vm.name()));
    std::ranges::move(marks_of_deletion(vm, Hearing::in(now, host_), disputed),
                      std::back_inserter(deletion.writes));
    deletion.writes.push_back(giving_up_of(vm));
    return deletion;
  }

  std::string next_incarnation(const Snapshot& now) const {
    return std::to_string(
        parse_number<uint64_t>(now.value_of(keys::incarnation(host_))).value_or(0) + 1);
  }

  std::vector<Write> forgetting(const Snapshot& now) const {
    std::vector<Write> writes = farewell_to(host_, now);
    writes.push_back({keys::incarnation(host_), next_incarnation(now)});
    writes.push_back({keys::cordoned(host_),
                      cordon_of_deleted(now.value_of(keys::cordoned(host_)), removal_.by)});
    for (const auto key :
         {keys::host_record, keys::figures, keys::roster, keys::removals, keys::probed})
      writes.push_back(Write::erase(key(host_)));
    return writes;
  }

  Store& store_;
  const HostRemoval& removal_;
  const std::string& host_ = removal_.host;
  std::span<const records::Vm> left_ = removal_.vms;
  std::vector<std::string> deleted_;  // Or perhaps so.
  bool in_doubt_ = false;
  Revision removed_at_ = Revision::kNone;
};

}  // namespace

Result<Revision> remove_host(Store& store, const HostRemoval& removal) {
  return Remover(store, removal).run();
}

}  // namespace caravan
