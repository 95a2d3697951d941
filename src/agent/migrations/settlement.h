#pragma once

#include <optional>

#include "agent/host/host.h"
#include "migration/protocol/protocol.h"

namespace caravan {

// For a new agent, which may have to wait for etcd. A lent guest that had no leave can commit
// nowhere, so it runs here again once its lease is surely over, unless it has been taken up by
// then.
void resume_guests_without_leave(Platform& platform, HostLock& lock, Hypervisor& hypervisor);

// Runs one end's protocol without a link and without moving a page, until it has nothing more to
// ask of etcd. It is what remains of a migration that has ended, or that an earlier agent left.
//
// One thread calls `advance`, without the lock. The rest needs the lock.
template <typename Protocol>
class Settlement final : GuestObserver {
 public:
  // Goes on from where a migration has finished.
  Settlement(Host& host, records::Migration record, const Protocol& finished) REQUIRES(host_lock);
  // Takes up a migration, or one of its rounds, from what is noted beside this host's copies.
  Settlement(Host& host, const Decision& decision) REQUIRES(host_lock);

  // Does the next thing, or waits a moment. Returns false once there is nothing left to do.
  bool advance();

  void tell(const protocol::Event& event) REQUIRES(host_lock);
  // The migration has ended, with no copy left here, so the peer's news is of no more use.
  void stop_reading() REQUIRES(host_lock) { reads_ = false; }
  const Protocol& rules() const { return protocol_; }
  bool holds_copies() const REQUIRES(host_lock);  // Not counting those in quarantine.
  // The VMs whose quarantine the peer's word has ended.
  const std::vector<std::string>& discarded() const { return discarded_; }

 private:
  Protocol recover(bool leave) REQUIRES(host_lock);
  std::shared_ptr<Vm> copy_of(GuestIndex guest) const REQUIRES(host_lock);
  protocol::Holding look(GuestIndex guest) const REQUIRES(host_lock);
  void let_go_of_copies() REQUIRES(host_lock);
  void keep_time() REQUIRES(host_lock);
  template <typename Order>
  void carry_out(const Order& order) REQUIRES(host_lock);

  void guest_signalled(Vm&) override {}
  void guest_exited(Vm&) override {}

  Host& host_;
  const records::Migration record_;
  const protocol::Terms terms_;
  Protocol protocol_;
  std::vector<std::string> discarded_;
  std::optional<size_t> last_request_;  // Its kind.
  bool hopeless_ = false;
  bool reads_ = true;
  std::optional<Thread> clock_;  // It ends once the protocol has finished.
};

// The copies that a migration or any of its rounds has left waiting on this host, or in quarantine.
std::vector<std::shared_ptr<Vm>> copies_left_by(const Host& host, const std::string& id)
    REQUIRES(host_lock);
bool awaits_outcome(const Vm& vm);
bool is_lent_without_leave(const Vm& vm);
// Whether this record of the migration that the copy waits for agrees with all that the copy has
// noted of it. One that does not can settle nothing of that copy.
bool is_record_of(const Host& host, const records::Migration& record, const Vm& vm);
// Quarantines the copies that wait for that migration or round, and that nothing is settling.
void quarantine_unsettled(const Host& host, const std::string& id) REQUIRES(host_lock);

}  // namespace caravan
