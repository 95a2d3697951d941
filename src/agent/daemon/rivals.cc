#include "agent/daemon/rivals.h"

#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <map>
#include <thread>

#include "agent/vms/reconciler.h"
#include "base/threads.h"
#include "registry/records/ownership.h"

namespace caravan {
namespace {

using Claim = wire::Comparison::Claim;

constexpr Duration kPause = 3s;
static_assert(kPause >= 2 * kAliveInterval);
constexpr Duration kPatience = 6s;  // The peer may wait for the registry.
constexpr size_t kMostHearsay = 32;

std::string proof_of(const records::Vm& vm, const std::string& host) {
  const std::string text = fmt::format("{} {}", vm.uid(), host);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  return {digest.begin(), digest.end()};
}

Claim claim_to(const records::Vm& own) {
  Claim claim;
  claim.set_proof(proof_of(own, own.host()));
  claim.set_epoch(own.epoch());
  return claim;
}

// The VMs that two hosts both run, and what the registry says of them.
struct Dispute {
  Dispute(const std::vector<records::Vm>& own, const std::string& peer,
          const wire::Comparison& theirs, HostRegistry& registry) {
    std::map<std::string, Claim> by_proof;
    for (const Claim& claim : theirs.claims()) by_proof[claim.proof()] = claim;
    for (const records::Vm& vm : own) {
      const auto claim = by_proof.find(proof_of(vm, peer));
      if (claim == by_proof.end()) continue;
      vms.push_back(vm);
      claims[vm.name()] = claim->second;
      records::Vm& rival = rivals.emplace_back(vm);
      rival.set_host(peer);
      rival.set_epoch(claim->second.epoch());
    }
    records = registry.locate(vms);
  }

  bool is_recorded(const records::Vm& vm) const {
    return records.ok() && std::ranges::any_of(*records, std::bind_front(same_place, vm));
  }

  std::vector<records::Vm> vms;         // This host's copies.
  std::vector<records::Vm> rivals;      // The peer's.
  std::map<std::string, Claim> claims;  // To those, by name.
  Result<std::vector<records::Vm>> records;
};

Status say(Stream& stream, const wire::Comparison& comparison) {
  RETURN_IF_ERROR(stream.write(comparison));
  return stream.flush();
}

Result<wire::Comparison> hear(Stream& stream) {
  wire::Comparison comparison;
  Payload unused;  // Without one, only a short message would be read.
  RETURN_IF_ERROR(stream.read(comparison, &unused));
  return comparison;
}

bool is_among(const auto& peers, const records::Peer& peer) {
  return std::ranges::any_of(peers, [&](const records::Peer& each) {
    return each.host() == peer.host() && each.address() == peer.address();
  });
}

}  // namespace

void Rivals::keep_watch() {
  ::pthread_setname_np(::pthread_self(), "rivals");
  const Membership& membership = registry_.membership();
  while (true) {
    const uint64_t before = membership.answered_syncs();
    std::this_thread::sleep_for(kPause);
    const bool cut_off = membership.answered_syncs() == before;
    if (!cut_off) {
      const MutexLock lock(mutex_);
      hearsay_.clear();
    }
    std::vector<records::Vm> own = running();
    std::erase_if(own, [&](const auto& vm) { return !cut_off && vm.epoch() < kRevivalLeap; });
    if (own.empty()) continue;
    std::vector<Task> calls;
    for (const records::Peer& peer : known_peers())
      calls.emplace_back([this, peer, &own] { ask(peer, own).IgnoreError(); });
  }
}

Status Rivals::ask(const records::Peer& peer, const std::vector<records::Vm>& own) {
  wire::Hello hello;
  hello.set_source(self_.host());
  hello.set_stream(wire::Hello::COMPARISON);
  ASSIGN_OR_RETURN(const Endpoint address, Endpoint::parse(peer.address()));
  ASSIGN_OR_RETURN(const auto stream, greet({peer.host(), address}, hello, tls_, kPatience));
  wire::Comparison ours;
  *ours.add_peers() = self_;
  for (const records::Vm& vm : own) *ours.add_claims() = claim_to(vm);
  RETURN_IF_ERROR(say(*stream, ours));
  ASSIGN_OR_RETURN(const wire::Comparison theirs, hear(*stream));
  note_peers(theirs);

  const Dispute dispute(own, peer.host(), theirs, registry_);
  const Locked locked(lock_);
  for (const records::Vm& copy : dispute.vms) {
    const Claim& claim = dispute.claims.at(copy.name());
    // Copies that have both moved on can reach the same epoch.
    const bool later = std::pair(claim.epoch(), peer.host()) > std::pair(copy.epoch(), copy.host());
    // A registry that has lost data may yet decide for the later copy, if it can hear of that.
    const bool yields =
        later ? !dispute.is_recorded(copy) : claim.recorded() && !dispute.records.ok();
    const std::shared_ptr<Vm> vm = find_copy(hypervisor_, copy);
    if (yields && vm) {
      stop_copy(*vm, fmt::format("{} runs it too, and {}", peer.host(),
                                 later ? "got it later" : "etcd gives it to that host"));
    }
  }
  return ok();
}

Status Rivals::answer(Caller& caller) {
  ASSIGN_OR_RETURN(const wire::Comparison theirs, hear(*caller.stream));
  const Dispute dispute(running(), caller.hello.source(), theirs, registry_);
  if (!dispute.vms.empty()) note_peers(theirs);
  wire::Comparison ours;
  *ours.mutable_peers() = registry_.membership().memo().peers();
  // The record may be a snapshot's, or rest on this host's having spoken first.
  const Result<std::vector<std::string>> lost =
      dispute.records.ok() ? registry_.prevailing(dispute.rivals) : dispute.records.status();
  for (const records::Vm& copy : dispute.vms) {
    const bool yields = lost.ok() && std::ranges::count(*lost, copy.name()) > 0;
    Claim& claim = *ours.add_claims() = claim_to(copy);
    claim.set_recorded(lost.ok() && !yields && dispute.is_recorded(copy));
    const Locked locked(lock_);
    if (const std::shared_ptr<Vm> vm = find_copy(hypervisor_, copy); yields && vm)
      stop_copy(*vm, fmt::format("{} runs it too, and got it later", caller.hello.source()));
  }
  return say(*caller.stream, ours);
}

std::vector<records::Vm> Rivals::running() const {
  const Locked locked(lock_);
  std::vector<records::Vm> copies;
  for (const auto& [name, vm] : hypervisor_.vms()) {
    if (!runs_as_own(*vm)) continue;
    records::Vm& copy = copies.emplace_back();
    copy.set_name(name);
    copy.set_host(self_.host());
    copy.set_uid(raw(vm->metadata().id));
    copy.set_epoch(raw(vm->metadata().epoch));
  }
  return copies;
}

std::vector<records::Peer> Rivals::known_peers() {
  const records::Memo memo = registry_.membership().memo();
  std::vector<records::Peer> peers(memo.peers().begin(), memo.peers().end());
  const MutexLock lock(mutex_);
  peers.insert(peers.end(), hearsay_.begin(), hearsay_.end());
  return peers;
}

void Rivals::note_peers(const wire::Comparison& heard) {
  const records::Memo memo = registry_.membership().memo();
  const MutexLock lock(mutex_);
  for (const records::Peer& peer : heard.peers()) {
    if (peer.host() == self_.host() || !check_name("host", peer.host()).ok() ||
        !Endpoint::parse(peer.address()).ok() || is_among(memo.peers(), peer) ||
        is_among(hearsay_, peer))
      continue;
    hearsay_.push_back(peer);
    if (hearsay_.size() > kMostHearsay) hearsay_.pop_front();
  }
}

}  // namespace caravan
