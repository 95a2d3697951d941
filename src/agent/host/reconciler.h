#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "agent/host/host.h"

namespace caravan {

bool may_have_rival(const Vm& vm);
// It runs here, or on loan from here, and no migration can have given it to another host.
bool runs_as_own(const Vm& vm) REQUIRES(host_lock);
// Stops a guest and puts it in quarantine. Returns false if it is busy, so that this must be tried
// again. A migration that has yet to give leave for it is ended, to make that soon.
bool put_aside(Vm& vm, const std::string& why) REQUIRES(host_lock);

// Keeps this host's guests and the registry's list of them in agreement.
//
// A guest is ended only on the signed tombstone of its deletion, and never for its absence from a
// list: an etcd that has lost its data, or was restored from a backup, must not cost a running
// guest its life. Such a guest is recorded again. One that etcd has given to another host is
// stopped and quarantined, so that no VM runs twice for long, whatever has gone wrong. Call
// everything here without the lock.
class Reconciler {
 public:
  // Anybody may have written a record that gives a guest to another host. This is to find out from
  // that host, without blocking, and to stop the guest if need be. Without one, records are
  // believed.
  using Challenge = std::function<void(std::vector<records::Vm>)>;

  explicit Reconciler(Host& host, Challenge challenge = nullptr)
      : host_(host), challenge_(std::move(challenge)) {}

  // Guests that are busy are left for a later time.
  Status reconcile();
  // Reconciles when that is due. Call it whenever etcd has taken a sign of life.
  void attend();
  // Owners may have changed, so for a while every `attend` compares them. Any thread may call it.
  void alert() { alerted_ = true; }
  // The first half of `reconcile`. It is for an agent without the host's name too. That one cannot
  // act on all that it sees, so its look is partial, and is not noted as the last.
  enum class Look { kFull, kPartial };
  Status end_deleted(Look look = Look::kFull);
  // From then on, tombstones that may be for an earlier machine of this name are left to that.
  Status note_inheritance();

 private:
  Status clear(const std::vector<VmId>& tombstones);
  Status reinstate_forgotten();
  // Those of `records` that the registry does not have on this host, or has with another epoch.
  Result<std::vector<records::Vm>> unlisted(std::vector<records::Vm> records) const;
  Status quarantine_superseded(std::vector<records::Vm>& records,
                               std::vector<records::Vm>& doubtful);
  Status reinstate(const std::vector<records::Vm>& records);
  bool is_migrating() const;

  Host& host_;
  const Challenge challenge_;
  Instant last_call_{};
  Instant next_look_{};
  Instant watchful_until_{};
  size_t revoked_ = 0;  // Entries in the list of revocations.
  std::atomic<bool> alerted_ = false;
  std::map<VmId, Instant> spent_since_;  // Tombstones that there is nothing more to do about.
  std::set<VmId> inherited_;
};

}  // namespace caravan
