#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/environment.h"
#include "hypervisor/memory/frame_store.h"
#include "hypervisor/template_merger.h"
#include "hypervisor/unprotector.h"
#include "hypervisor/vm.h"

namespace caravan {

// How long a VM's old address answers after it has gone. Clients are promised a minute.
constexpr Duration kRedirectFor = 75s;

// How an inbound migration that brings a template is getting on. Others can link to those frames
// only once it has ended.
struct Delivery {
  uint64_t frames = 0;  // The template's pages that its guests map.
  Duration time_left{};
  Duration stuck_for{};
  uint64_t frames_to_reserve = 0;  // In all, until it is admitted.
};

// An inbound migration, as seen by the residents whose memory it competes for.
class Reclaimable {
 public:
  virtual ~Reclaimable() = default;

  // Gives back frames that it can do without. False if it has none.
  virtual bool spare_frames() = 0;
  // Gives up all that it can. False if that frees nothing at once.
  virtual bool give_way() = 0;
  // How many frames it holds only until somebody else wants them, as one without a link does.
  virtual uint64_t idle_frames() const = 0;
  // How many entries its tables have, with those of the guests that it brings.
  virtual uint64_t table_entries() const { return 0; }
  virtual std::optional<Delivery> delivery_of(const TemplateIdentity&) const { return {}; }
};

// The VMs of one host and the frames under them. It does no I/O of its own.
//
// Call it, and its VMs, only with the host's lock (base/environment.h). The environment and the
// backend must outlive it, and a Reclaimable must remove itself before it is destroyed.
class Hypervisor {
 public:
  Hypervisor(Environment& environment, std::unique_ptr<FrameStore> store, Backend& backend)
      : environment_(environment), store_(std::move(store)), backend_(backend) {}

  Environment& environment() { return environment_; }
  const Backend& backend() const { return backend_; }
  FrameStore& store() { return *store_; }

  // Every copy that is here and not gone, whatever its standing.
  const std::map<std::string, std::shared_ptr<Vm>, std::less<>>& vms() const { return vms_; }
  std::shared_ptr<Vm> find(std::string_view name) const;
  std::vector<std::shared_ptr<Vm>> select(const std::function<bool(const Vm&)>& wanted) const;
  // Every copy that holds frames, which includes those that are gone and not yet dismantled.
  std::vector<std::shared_ptr<Vm>> copies() const;

  // A VM with no process yet, and every page on the zero frame. If it succeeds, it destroys the
  // guest of that name which it has `replaced`.
  Result<std::shared_ptr<Vm>> create(const GuestSpec& spec, Vm* replaced = nullptr);
  // Gives it a process, which stays stopped until Vm::start. It releases the lock meanwhile.
  Status launch(const std::shared_ptr<Vm>& vm);
  // For a backend: takes over a guest that an earlier agent left, whose name must be free.
  std::shared_ptr<Vm> adopt(std::unique_ptr<GuestInstance> instance);
  // Call it after the last `adopt`. Residents run on at once: no other host can have a claim to
  // them. Arriving guests end: without leave, no commit can have been written. Those of a round
  // whose leave was being noted have leave.
  void finish_adoption();

  // Ends a copy. Its frames are freed by `tidy_some`, once its process can no longer touch them.
  void destroy(Vm& vm);
  // The same for a VM that has moved, except that its process lingers to redirect clients.
  void retire(Vm& vm);
  // Whether frames are still to be freed.
  bool dismantling() const { return !gone_.empty(); }

  // Events, of which the backend reports the first two.

  static constexpr Duration kTickInterval = 100ms;

  void guest_signalled(Vm& vm);
  void guest_exited(Vm& vm);  // It may release the lock.
  // Samples rates, retries guests that wait for memory or a process, and ends the VMs whose
  // processes have died, unless they are busy. It may release the lock.
  void tick();
  // Does a slice of housekeeping, and returns whether more can be done right now.
  bool tidy_some();
  // The residents that have been ended since the last call, because their processes had died.
  std::vector<VmId> take_deaths() { return std::exchange(deaths_, {}); }

  // Inbound migrations. Those with idle frames give way first, and otherwise the newest.
  void add_reclaimable(Reclaimable& migration) { reclaimables_.push_front(&migration); }
  void remove_reclaimable(Reclaimable& migration) { reclaimables_.remove(&migration); }
  bool has_reclaimables() const { return !reclaimables_.empty(); }
  uint64_t idle_frames() const;
  // Those of all inbound migrations, and of the page tables of all other VMs.
  uint64_t table_entries() const;
  std::vector<Delivery> deliveries_of(const TemplateIdentity& identity) const;
  // Has one migration give up its idle frames, which are then freed by and by. False if none has
  // any.
  bool reclaim_idle_frames();

 private:
  void finish_noting_leave();
  void serve_faults(Vm& vm);
  void serve_starved();
  void relaunch_if_due(const std::shared_ptr<Vm>& vm);
  bool make_room();

  Environment& environment_;
  std::unique_ptr<FrameStore> store_;
  Backend& backend_;
  std::map<std::string, std::shared_ptr<Vm>, std::less<>> vms_;
  std::vector<std::shared_ptr<Vm>> gone_;
  std::vector<VmId> deaths_;
  std::list<Reclaimable*> reclaimables_;
  TemplateMerger merger_{*store_, environment_};
  Unprotector unprotector_{*store_};
};

}  // namespace caravan
