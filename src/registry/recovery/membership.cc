#include "registry/recovery/membership.h"

#include <algorithm>

namespace caravan {
namespace {

using calls::Answer;
using calls::Request;

// A small fleet's hosts ask at each Sync. In a large one, each new host would set off all of them.
constexpr int kManyNeighbours = 8;
constexpr int kSyncsBetweenAsking = 20;

Answer overtaken() {
  Answer answer;
  answer.set_overtaken(true);
  return answer;
}

bool of_one_run(const records::Stamp& one, const records::Stamp& other) {
  return one.generation() == other.generation() && one.run() == other.run();
}

// The other end of a migration may get VMs before this host has next asked for its neighbours.
bool note_peer(const Request& request, const Answer& answer, records::Memo& memo) {
  const api::Migration& status = request.has_open_migration()
                                     ? request.open_migration().record().status()
                                     : answer.migration().record().status();
  const std::string& peer =
      status.source() == request.host() ? status.destination() : status.source();
  auto& names = *memo.mutable_neighbours();
  if (peer.empty() || answer.code() != 0 ||
      (answer.has_migration() && !answer.migration().open()) || std::ranges::count(names, peer) > 0)
    return false;
  if (names.size() >= 2 * kManyNeighbours) names.erase(names.begin() + kManyNeighbours);
  memo.add_neighbours(peer);
  return true;
}

// A mere neighbour gives way to the hosts with which this one has had to do.
bool note_address(const records::Peer& peer, bool mere_neighbour, records::Memo& memo) {
  constexpr int kMostPeers = 32;
  auto& peers = *memo.mutable_peers();
  auto known = std::ranges::find(peers, peer.host(), &records::Peer::host);
  if (known == peers.end()) {
    if (peers.size() < kMostPeers) {
      peers.Add();
      std::rotate(peers.begin(), peers.end() - 1, peers.end());
    }
    known = peers.begin();
  }
  const bool is_news = known->SerializeAsString() != peer.SerializeAsString();
  *known = peer;
  if (!mere_neighbour) std::rotate(known, known + 1, peers.end());
  return is_news;
}

bool note_addresses(const Request& request, const Answer& answer, records::Memo& memo) {
  bool changed = false;
  for (const records::Peer& peer : answer.neighbours().peers())
    changed |= note_address(peer, /*mere_neighbour=*/true, memo);
  for (const calls::Host& host : answer.hosts()) {
    if (!request.has_holders_of() && host.record().name() != request.host())
      changed |= note_address(peer_of(host.record()), /*mere_neighbour=*/false, memo);
  }
  return changed;
}

}  // namespace

records::Peer peer_of(const records::Host& host) {
  records::Peer peer;
  peer.set_host(host.name());
  peer.set_address(host.data_address());
  return peer;
}

void Membership::take_over(records::Memo memo, Hooks hooks) {
  hooks_ = std::move(hooks);
  const MutexLock lock(mutex_);
  memo_ = std::move(memo);
}

records::Memo Membership::memo() const {
  const MutexLock lock(mutex_);
  return memo_;
}

uint64_t Membership::losses() const {
  const MutexLock lock(mutex_);
  return losses_;
}

uint64_t Membership::answered_syncs() const {
  const MutexLock lock(mutex_);
  return answered_syncs_;
}

void Membership::note_hook(const std::string& roll, bool running) {
  MutexLock lock(mutex_);
  if (running || roll == memo_.hook()) memo_.set_hook(running ? roll : "");
  lock.unlock();
  hooks_.memo_changed();
}

void Membership::note_lost(const std::set<uint64_t>& uids) {
  MutexLock lock(mutex_);
  memo_.mutable_lost()->Assign(uids.begin(), uids.end());
  lock.unlock();
  hooks_.memo_changed();
}

Result<Answer> Membership::send(Request request, std::optional<int64_t> seen) {
  MutexLock lock(mutex_);
  *request.mutable_stamp() = memo_.stamp();
  request.set_seen(std::min(seen.value_or(seen_), seen_));
  if (request.has_open_migration() ||
      (request.has_sync() && (syncs_to_pass_ == 0 || --syncs_to_pass_ == 0)))
    request.mutable_neighbours()->set_roster(roster_);
  if (request.has_register_host()) {
    request.mutable_register_host()->set_era_unix_ms(
        std::max(memo_.stamp().began_unix_ms(), memo_.registration().era_unix_ms()));
  }
  // Its successor may have been given the same number.
  if (replaced_) request.clear_incarnation();
  lock.unlock();
  ASSIGN_OR_RETURN(Answer answer, channel_(request));
  if (answer.must_rejoin()) return rejoin(request);
  lock.lock();
  // What the registry did in a generation that the host has left may have been lost with it.
  if (request.stamp().generation() != memo_.stamp().generation()) return overtaken();
  const bool changed = take(request, answer);
  lock.unlock();
  if (changed) hooks_.memo_changed();
  return answer;
}

bool Membership::take(const Request& request, const Answer& answer) {
  seen_ = std::max(seen_, answer.revision());
  const bool registered = request.has_register_host() && answer.number() != 0;
  if (registered) {
    record_ = request.register_host();
    record_.set_incarnation(answer.number());
    *memo_.mutable_registration() = record_;
    replaced_ = false;
  }
  if (answer.has_neighbours()) {
    *memo_.mutable_neighbours() = answer.neighbours().names();
    roster_ = answer.neighbours().roster();
    syncs_to_pass_ = memo_.neighbours_size() < kManyNeighbours ? 0 : kSyncsBetweenAsking;
  }
  // A member that answers from memory has worked throughout, so its stamp may be of a later run.
  const bool later = answer.stamp().generation() == memo_.stamp().generation() &&
                     answer.stamp().revision() > memo_.stamp().revision();
  if (later) *memo_.mutable_stamp() = answer.stamp();
  if (answer.has_synced()) ++answered_syncs_;
  const bool moved = note_addresses(request, answer, memo_);
  return note_peer(request, answer, memo_) || registered || moved || later ||
         answer.has_neighbours();
}

// Several threads may do this at once, and the first to be answered counts.
Result<Answer> Membership::rejoin(const Request& refused) {
  Request request;
  request.set_host(refused.host());
  calls::Rejoining& rejoining = *request.mutable_rejoin();
  MutexLock lock(mutex_);
  if (!of_one_run(refused.stamp(), memo_.stamp())) return overtaken();
  *rejoining.mutable_memo() = memo_;
  if (record_.incarnation() != 0) *rejoining.mutable_record() = record_;
  lock.unlock();
  const uint64_t left = refused.stamp().generation();
  rejoining.set_revocations(hooks_.revocations());
  ASSIGN_OR_RETURN(Answer answer, channel_(request));
  if (answer.code() != 0 || answer.overtaken()) return answer;

  lock.lock();
  if (!of_one_run(refused.stamp(), memo_.stamp()) ||
      rejoining.record().incarnation() != record_.incarnation())
    return overtaken();
  *memo_.mutable_stamp() = answer.stamp();
  seen_ = answer.revision();
  replaced_ |= !answer.yes();
  if (left != 0 && left != answer.stamp().generation()) ++losses_;
  lock.unlock();
  hooks_.memo_changed();
  return overtaken();
}

}  // namespace caravan
