#include "registry/calls/judge.h"

namespace caravan {
namespace {

using calls::Copy;
using Owner = Evidence::Owner;

constexpr Ruling kCalledOff{Ruling::kCallOff, "etcd has forgotten the migration"};

// A tombstone is for the epoch that the VM was in. Only a copy that a migration has left unsettled
// can be in an earlier one. And a restored etcd gives a deletion an old epoch, which is too little
// to end the copy, and too much to run it.
bool binds(uint64_t tombstone, const Copy& copy, bool exists) {
  const bool unsettled = copy.state() == Copy::STOPPED && !copy.migration().empty();
  return tombstone == copy.vm().epoch() || (!exists && unsettled && tombstone > copy.vm().epoch());
}

// A host that has got a VM in a move which etcd has forgotten says the same as one that lies. So
// outside a recovery, only the recorded owner's word lets the VM go.
Ruling judge_later_copy(const Evidence& evidence) {
  if (evidence.moving) return {Ruling::kWait};
  if (evidence.recovering && !evidence.spoken) return {Ruling::kRecord};
  if (evidence.owner == Owner::kUnheard) return {Ruling::kWait};
  if (evidence.owner != Owner::kRuns) return {Ruling::kRecord};
  return {Ruling::kStop, "another host runs it too, and etcd gives it to that host"};
}

}  // namespace

Ruling judge(const Copy& copy, const Evidence& evidence) {
  const records::Vm& vm = copy.vm();
  const records::Vm record = evidence.record.value_or(records::Vm());
  const bool exists = evidence.record && record.uid() == vm.uid();
  const bool here = record.host() == vm.host();
  const bool stopped = copy.state() == Copy::STOPPED;
  if (evidence.forgotten && !stopped && copy.state() != Copy::RESIDENT) return kCalledOff;
  if (copy.state() == Copy::BUSY || (exists && here && record.epoch() == vm.epoch())) return {};

  if (evidence.tombstone && binds(*evidence.tombstone, copy, exists))
    return {Ruling::kEnd, "it has been deleted"};
  if (stopped) return {};
  if (evidence.tombstone && !exists)
    return {Ruling::kStop, "it has been deleted, by an order that is out of date"};
  // A VM that runs proves that it has not been deleted. A file proves nothing (P13).
  if (copy.saved() && evidence.spoken && !exists)
    return {Ruling::kStop, "etcd has no record of it, so its files are from an old disk"};

  // The deletion of a host only guesses that its peer has the VM. If the host comes back and runs
  // it, their migration has said otherwise. If it has been deleted since, the peer has the
  // tombstone.
  const bool guessed = exists && evidence.bequeathed && record.epoch() == vm.epoch() + 1;
  // That host may also have moved it elsewhere since, in what a restore has lost.
  const bool no_earlier = record.epoch() >= vm.epoch() + (evidence.made_up ? 1 : 0);
  const bool outranked = exists && !here && no_earlier && !guessed;
  if (outranked || evidence.passed_over || (evidence.bequeathed && !exists))
    return {Ruling::kStop, "etcd has given it to another host"};

  if (copy.state() == Copy::LEAVING) return {Ruling::kWait};
  if (!evidence.record || guessed) return {Ruling::kRecord};
  if (exists && !here) return judge_later_copy(evidence);
  // A host has only one guest of a name.
  const bool outdated =
      exists ? record.epoch() < vm.epoch() : here || evidence.owner == Owner::kLacks;
  return {outdated && !evidence.moving ? Ruling::kRecord : Ruling::kKeep};
}

}  // namespace caravan
