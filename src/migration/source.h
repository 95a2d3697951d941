#pragma once

#include <map>
#include <memory>
#include <string>

#include "migration/exporter.h"
#include "migration/loan/forwarder.h"
#include "migration/loan/lender.h"
#include "migration/participant.h"
#include "migration/report.h"
#include "migration/turns.h"

namespace caravan {

// How long a migration with these options waits for a new link.
Duration resume_within(const api::MigrationOptions& options);

// The source's end of a migration. Its Exporter sends the guests' memory, its Forwarder their
// clients' requests, and its Lender takes in their checkpoints and judges the audit.
class Source final : public Participant {
 public:
  struct Order {
    api::Migration status;  // With the id, the hosts and the VMs' names filled in.
    api::MigrationOptions options;
    uint64_t seed = 0;
    uint64_t destination_incarnation = 0;
    policy::PlannerMaker make_planner = policy::make_wave_planner;
  };

  Source(Hypervisor& host, const Order& order, const Group& group, Wake wake);

  bool work() override;
  std::optional<protocol::Request> registry_request() const override {
    return protocol_.registry_request(look());
  }
  bool finished() const override { return finished_; }
  bool sends_memory() const override { return true; }

  const protocol::SourceProtocol& rules() const { return protocol_; }
  // One that is only cut off is replaced too, if the migration would wait out a whole dial.
  bool wants_link(bool cut_off) const {
    if (!link_up()) return protocol_.suspended() || seeks_last_replies();
    return cut_off && terms().resume_within >= kSilenceLimit && !finished();
  }
  // It has ended, but clients wait for replies that a new link would bring.
  bool seeks_last_replies() const;
  bool admitted() const { return exporter_.admitted(); }
  api::Migration::State phase() const { return report_.phase(); }
  api::Migration status() const { return report_.status(); }
  // Puts in the process that executes a guest of the group, if that is not here.
  void locate(const Vm& vm, api::Vm& description) const;

  // On every tick: whether any pages are waiting for the link.
  void note_use_of_link(bool busy) { exporter_.note_use_of_link(busy); }

  // For the operator. A paused migration recalls its guests and sends no pages, but keeps its link
  // and all that has landed. Guests that already have leave still commit.
  void pause(std::string by);
  void resume();
  void set_bandwidth(uint64_t bits_per_s);
  void set_max_stall(Duration max_stall);
  uint64_t bandwidth_bits_per_s() const { return exporter_.bandwidth_bits_per_s(); }

  // These grow with the guests and need no lock, so they are better freed without it. Afterwards
  // the Source can only be destroyed.
  auto take_tables() { return std::pair(exporter_.take_tables(), lender_.take_tables()); }

 private:
  // Enlists the group, which the members below rely on.
  protocol::SourceProtocol begin(const Group& group);

  void step(const protocol::Event& event) override;
  Status handle(Lane lane, const Message& message) override;
  bool produce_more(Lane lane, Message& message) override;
  bool pack_queued(Message& message) override { return exporter_.produce_queued(message); }
  void on_tick(wire::Heartbeat& heartbeat) override;
  // Its dial may have been under way since before the wait for a link ended.
  void on_new_link() override {
    link_up_ = protocol_.suspended() || seeks_last_replies();
    exporter_.drop_queued();
    report_.note_silence();
  }
  bool produce_requests(Message& message) override { return forwarder_.pack(message); }
  Duration longest_grant() const override { return forwarder_.longest_grant(); }
  void guest_signalled(Vm& vm) override;
  void guest_exited(Vm& vm) override { tell(protocol::Died{index_of(vm)}); }

  Status on_accept(const wire::Accept& accept);
  Status on_ready(const wire::Ready& ready);
  Status on_resumed(const wire::Resumed& resumed);
  void hear_of_silent(const wire::Tally& tally);
  protocol::Remaining remaining() const;
  void hear_of_progress(const wire::Heartbeat& heartbeat);
  bool stalled() const;
  void note_wait(GuestIndex guest);
  void note_waits();
  void mourn_those_at_home();
  bool may_stand_together() const;
  bool takes_turn(GuestIndex guest);
  bool is_ready_to_stand(GuestIndex guest);
  void keep_clients_for_last_replies();
  void hand_over_due();
  void send_handover();

  void carry_out(const protocol::Send& sent);
  void carry_out(protocol::HangUp);
  void carry_out(protocol::Pause pause);
  void carry_out(protocol::HandOver handover);
  void carry_out(protocol::Redirect redirect);
  void carry_out(protocol::Resend) { exporter_.take_back(returned_); }
  void carry_out(protocol::ApplyCheckpoint apply);
  void carry_out(protocol::NoteRound noted);
  void carry_out(protocol::HoldClients hold);
  void carry_out(protocol::Resume resume);
  void carry_out(protocol::RunAhead ahead);
  void carry_out(const auto& order) { obey(order); }

  protocol::SourceProtocol protocol_;
  Exporter exporter_;
  Lender lender_;
  Forwarder forwarder_;
  Report report_;
  Turns turns_;
  std::map<GuestIndex, std::unique_ptr<Vm::Stop>> pausing_;
  wire::Handover handover_;     // Guests that pause together go in one message.
  wire::Ready there_;           // The guests' processes on the destination.
  wire::Pages returned_;        // Those of the last Returned.
  uint32_t guests_booted_ = 0;  // On the destination, while it builds.
  bool finished_ = false;       // The protocol has, and the last replies have arrived.
  bool hung_up_ = false;        // The destination has said all that it will.

  // Leases go by the round trip of the empty path, which a slow link never shows again once the
  // copy has begun. So the copy lets the first heartbeat after the Accept go ahead of it.
  enum class Sounding { kDue, kQueued, kSent };
  Sounding sounding_ = Sounding::kDue;
  bool requests_turn_ = true;

  // For guests that stand still without a loan.
  uint64_t peers_sweeps_ = 0;
  Instant advanced_at_{};  // The last handover, landing of pages, or step of either audit.
};

}  // namespace caravan
