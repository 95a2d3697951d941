#pragma once

#include <list>

#include "agent/host/host.h"
#include "hypervisor/disk/base.h"
#include "migration/destination.h"

namespace caravan {

struct BaseOrder {
  std::string fetcher;
  disk::Base base;
  uint64_t offset = 0;
  uint64_t bandwidth_bits_per_s = 0;
};

struct BaseStream {
  uint64_t stored_bytes = 0;  // That all of it takes on the peer, or 0 if that is too busy to say.
  disk::ChunkSource chunks;
};

// Makes the disks of one inbound migration's guests: each gets an empty overlay over its base. A
// base that the host lacks is fetched from the source, by a stream of its own. That comes first,
// unless the guests commit one by one. Then it waits until its guest's own blocks begin to come, so
// that it takes the link from no guest that is more urgent.
class ArrivingDisks final : public Destination::Disks,
                            public std::enable_shared_from_this<ArrivingDisks> {
 public:
  // What all of a host's have in common.
  struct Shared {
    // Of a VM that the peer is sending here.
    std::function<Result<BaseStream>(const Peer&, const BaseOrder&)> fetch_base;
    Mutex admitting;
    std::list<std::weak_ptr<const ArrivingDisks>> admitted GUARDED_BY(admitting);
    std::set<std::string> fetching GUARDED_BY(host_lock);  // By digest.
  };

  ArrivingDisks(Host& host, const Destination::Ticket& ticket, uint64_t bandwidth_bits_per_s);

  Status admit(const wire::Offer& offer) override;
  void provide(const Group& group) override;
  bool take_progress() override { return progress_.exchange(false); }

 private:
  struct Need {
    disk::Base base;
    uint64_t bytes;
  };

  bool has_its_turn(const Vm& vm) REQUIRES(host_lock);
  Status give_base(const std::shared_ptr<Vm>& vm) REQUIRES(host_lock);
  void give_up_unless(const Vm& vm, const Status& made) const;

  // These block.
  Status find_room(const wire::Offer& offer);
  uint64_t bytes_to_come() const;
  Result<BaseStream> open_stream(const disk::Base& base, uint64_t offset) const;
  Status secure_base(const disk::Base& base, const Vm& vm);
  Status fetch(const disk::Base& base, const Vm& vm);
  // Fails once the guest has gone, and follows its migration's limit on the bandwidth.
  Status check_wanted(const Vm& vm) EXCLUDES(host_lock);

  Host& host_;
  const std::string id_;
  const std::string source_;
  const std::vector<Destination::Ticket::Guest> guests_;
  std::atomic<uint64_t> bandwidth_bits_per_s_;
  std::atomic<bool> progress_ = false;
  // These do not change once it has been admitted.
  bool in_turns_ = false;
  std::set<std::string> written_;  // The guests that have blocks to send.
  std::map<std::string, Need> bases_;
  std::vector<uint64_t> overlay_bytes_;  // For each guest.
};

}  // namespace caravan
