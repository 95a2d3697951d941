#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "migration/delivery.h"
#include "migration/importer.h"
#include "migration/loan/borrower.h"
#include "migration/loan/pulses.h"
#include "migration/participant.h"

namespace caravan {

// The destination's end of a migration. Its Importer builds the guests and fills their memory, and
// its Borrower sends back what they write on loan. Pulses watches them meanwhile.
//
// It gives way to its residents only until it has leave. From then on its guests may have no other
// copy, so they stay, and a resident that finds no frame waits. While it has no link, it gives way
// to other migrations too.
class Destination final : public Participant, public Reclaimable {
 public:
  // Gives the guests their disks, which a migration then fills like their memory.
  class Disks {
   public:
    virtual ~Disks() = default;
    // Fails if the host has no room for them. It may release the lock.
    virtual Status admit(const wire::Offer& offer) = 0;
    // A guest does not boot until this has been done, in the background.
    virtual void provide(const Group& group) = 0;
    // Whether more of a base has come since the last call.
    virtual bool take_progress() = 0;
  };

  // What the registry says of the migration.
  struct Ticket {
    struct Guest {
      std::string name;
      VmId id;
      Epoch epoch;  // After the commit.
      std::string template_name;
    };

    std::string id;
    std::string source;
    std::string destination;
    std::vector<Guest> guests;  // None for a dry run, which has no record.
    std::string refusal;        // Why this host takes no guests just now.
    uint64_t source_incarnation = 0;
    Duration resume_within{};
    std::shared_ptr<Disks> disks;  // Null if the host keeps none.
  };

  Destination(Hypervisor& host, Ticket ticket, Wake wake);
  ~Destination() override { host().remove_reclaimable(*this); }

  bool work() override;
  std::optional<protocol::Request> registry_request() const override {
    return protocol_.registry_request(look());
  }
  bool finished() const override;
  bool sends_memory() const override { return false; }

  const protocol::DestinationProtocol& rules() const { return protocol_; }
  bool suspended() const { return protocol_.suspended(); }
  void note_registry(bool away) { registry_away_ = away; }  // The source is told.
  bool in_doubt() const;
  bool committed() const;
  std::vector<std::string> moved() const;
  // Why it has given up, or will once the round is over.
  std::string reason() const;
  // For a source that dials again, if it took the offer and has aborted.
  std::optional<protocol::Abort> last_word() const;
  // Every new link begins with these, since the source hangs up if it is told of the end.
  std::vector<wire::Excerpts> last_replies() const;
  void repeat(const std::vector<wire::Excerpts>& last_replies);

  // Once it has finished. The tables grow with the guests, so it releases the lock to free them.
  void free_tables();

 private:
  void step(const protocol::Event& event) override;
  Status handle(Lane lane, const Message& message) override;
  bool produce_more(Lane lane, Message& message) override;
  Landed land_frames(const Message& message) override;
  void hear_lander() override {
    if (importer_) importer_->hear_lander();
  }
  void on_tick(wire::Heartbeat& heartbeat) override;
  void on_new_link() override;
  void guest_signalled(Vm& vm) override;
  void guest_exited(Vm& vm) override;
  bool spare_frames() override { return importer_ && importer_->spare_frames(); }
  bool give_way() override;
  uint64_t idle_frames() const override;
  uint64_t table_entries() const override { return table_entries_; }
  std::optional<Delivery> delivery_of(const TemplateIdentity& identity) const override;

  Status on_offer(const wire::Offer& offer);
  bool consider_offer();
  Status create_guests();
  Status on_handover(const wire::Handover& handover);
  void report_overdue();
  void watch_guests();
  void tally(wire::Tally& tally);

  void carry_out(const protocol::Send& sent);
  void carry_out(protocol::Borrow borrow);
  void carry_out(protocol::SetLease lease);
  void carry_out(protocol::SetExpiry expiry);
  void carry_out(protocol::NoteReceipt receipt) {
    borrower_->note_receipt(receipt.guest, receipt.checkpoint);
  }
  void carry_out(protocol::RepeatCheckpoints repeat) { borrower_->repeat(repeat.guest); }
  void carry_out(protocol::TakeLastCheckpoint take);
  void carry_out(protocol::Pause pause);
  void carry_out(protocol::RollBack roll_back);
  void carry_out(protocol::NoteRound noted);
  void carry_out(protocol::Call call) { pulses_->call(call.guest); }
  void carry_out(protocol::Kill kill);
  void carry_out(protocol::HangUp) { link_up_ = false; }
  void carry_out(protocol::Resume resume);
  void carry_out(protocol::Destroy destroy);
  void carry_out(protocol::Quarantine quarantine);
  void carry_out(const auto& order) { obey(order); }
  void note_given_up(GuestIndex guest);
  void hold_still(GuestIndex guest);
  void let_go(GuestIndex guest);

  const Ticket ticket_;
  protocol::DestinationProtocol protocol_;
  std::optional<Importer> importer_;      // From the offer on.
  std::optional<Deliveries> deliveries_;  // Likewise.
  std::string awaited_template_;
  std::atomic<Lander*> lander_ = nullptr;  // The importer's.
  // These two are there from the admission on, and so for every order about a guest.
  std::optional<Borrower> borrower_;
  std::optional<Pulses> pulses_;
  Instant offered_at_{};
  Status disks_fit_;
  Instant leased_since_{};  // Without a break, and since the last leave.
  uint64_t table_entries_ = 0;
  std::set<GuestIndex> stopping_;              // Paused or destroyed, but perhaps still executing.
  std::map<GuestIndex, Vm::Stop> held_still_;  // From the end of one loan to the next.
  std::optional<wire::Accept> pending_;        // While the offer waits for frames to be freed.
  std::optional<wire::Accept> accept_;
  uint64_t frames_given_up_ = 0;  // Those that were idle when it gave way.
  bool registry_away_ = false;
  bool may_renew_ = true;  // A narrow path has room for no more requests than heartbeats.
};

}  // namespace caravan
