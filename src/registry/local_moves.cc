#include "registry/local_moves.h"

#include <algorithm>

#include "base/ids.h"
#include "registry/keys.h"
#include "registry/marks.h"
#include "security/notary.h"

namespace caravan {
namespace {

std::string text_of(const calls::Deed& deed) {
  std::string text = fmt::format("caravan deed from {} to {}", deed.source(), deed.destination());
  for (const records::Vm& vm : deed.vms())
    text += fmt::format("\n{} {} {}", vm.name(), vm.uid(), vm.epoch());
  return text;
}

}  // namespace

void sign(calls::Deed& deed, const Security& security) {
  if (security) deed.set_signature(Notary(*security).sign(text_of(deed)));
}

void mark_forged_deeds(calls::Inventory& inventory, const Security& security) {
  if (!security) return;
  Notary notary(*security);
  for (calls::Deed& deed : *inventory.mutable_deeds()) {
    const Result<Certificate> signer = notary.past_signer_of(text_of(deed), deed.signature());
    deed.set_disproved(!signer.ok() ||
                       signer->holder != Principal{Principal::Role::kHost, deed.source()});
  }
}

Deeds::Deeds(const calls::Inventory& inventory, Store& store) : store_(store) {
  constexpr uint64_t kTooHigh = uint64_t{1} << 62;
  for (const calls::Deed& deed : inventory.deeds()) {
    if (!check_name("host", deed.source()).ok() || !check_name("host", deed.destination()).ok() ||
        deed.source() == deed.destination())
      continue;
    for (records::Vm vm : deed.vms()) {
      vm.set_host(deed.source());
      if (vm.epoch() < kTooHigh)
        moves_.emplace(vm.uid(), Move{{vm, !deed.disproved()}, deed.destination()});
    }
  }
}

std::vector<Deeds::Move> Deeds::moves_of(const records::Vm& vm) const {
  std::vector<Move> found;
  for (auto [each, end] = moves_.equal_range(vm.uid()); each != end; ++each) {
    if (each->second.from.place.name() == vm.name()) found.push_back(each->second);
  }
  std::ranges::stable_sort(found, {}, [](const Move& move) { return move.from.place.epoch(); });
  return found;
}

// A VM's epoch can also rise while it stays, as when it is taken back.
std::vector<Deeds::Origin> Deeds::origins_of(const records::Vm& copy) const {
  std::vector<Origin> origins;
  Origin at{copy, true};
  const std::vector<Move> moves = moves_of(copy);
  for (auto move = moves.rbegin(); move != moves.rend(); ++move) {
    if (move->to != at.place.host() || move->from.place.epoch() >= at.place.epoch()) continue;
    at = {move->from.place, at.proven && move->from.proven};
    origins.push_back(at);
  }
  return origins;
}

Status Deeds::read_peer(const std::string& host) {
  if (peers_.contains(host)) return ok();
  ASSIGN_OR_RETURN(peers_[host], store_.read({KeyRange::only(keys::alive(host)),
                                              KeyRange::only(keys::host_record(host)),
                                              KeyRange::under(keys::tombstone(host))}));
  return ok();
}

// A source that is alive can speak for itself. The deletion of a host was not meant for the VMs
// that it had sent away, so its tombstones count as out of date.
Status Deeds::weigh(const records::Vm& copy, Evidence& evidence) {
  const bool exists = evidence.record && evidence.record->uid() == copy.uid();
  for (const auto& [place, proven] : origins_of(copy)) {
    const std::string& source = place.host();
    RETURN_IF_ERROR(read_peer(source));
    const Snapshot& there = peers_.at(source);
    const std::optional<uint64_t> tombstone = tombstone_in(there, place);
    if (tombstone && !exists && !evidence.tombstone) {
      const bool meant = *tombstone == place.epoch() && there.has(keys::host_record(source));
      evidence.tombstone = meant ? copy.epoch() : 0;
    }
    if (exists && proven && evidence.owner == Evidence::Owner::kUnheard &&
        evidence.record->host() == source && evidence.record->epoch() <= place.epoch() &&
        !there.has(keys::alive(source)))
      evidence.owner = Evidence::Owner::kCeded;
  }
  return ok();
}

Result<std::optional<records::Vm>> Deeds::successor_of(const records::Vm& record) {
  std::optional<records::Vm> next;
  for (const auto& [from, to] : moves_of(record)) {
    if (!from.proven || from.place.host() != record.host() || from.place.epoch() < record.epoch())
      continue;
    next = record;
    next->set_host(to);
    next->set_epoch(from.place.epoch() + 1);
  }
  if (!next) return next;
  RETURN_IF_ERROR(read_peer(next->host()));
  if (!peers_.at(next->host()).has(keys::host_record(next->host()))) next.reset();
  return next;
}

}  // namespace caravan
