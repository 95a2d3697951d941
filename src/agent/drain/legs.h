#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "agent/migrations/migrations.h"
#include "plan/drain_plan.h"

namespace caravan {

// The migrations that one order has started, the oldest first. One thread uses it, without the
// lock.
class Legs {
 public:
  // Is told of each leg as it starts, and must not block.
  using Listener = std::function<void(const api::Migration&, const api::MigrationOptions&)>;

  struct Started {
    Leg leg;
    std::shared_ptr<Outbound> outbound;  // Null if it was over at once.
    api::Migration last;
    bool answered = false;
    bool over = false;
    std::optional<Instant> committing_since;  // Without another VM confirmed.
    bool overtaken = false;  // Its commit drags on, so the next leg does not wait for it.
  };

  // `order` must outlive it.
  Legs(Host& host, Migrations& migrations, const api::DrainOrder& order, std::string operator_name,
       Listener on_leg)
      : host_(host),
        migrations_(migrations),
        order_(order),
        operator_name_(std::move(operator_name)),
        on_leg_(std::move(on_leg)) {}

  auto begin() { return started_.begin(); }
  auto end() { return started_.end(); }
  auto begin() const { return started_.begin(); }
  auto end() const { return started_.end(); }
  bool empty() const { return started_.empty(); }
  uint32_t offers() const { return offers_; }
  Duration age() const { return host_.lock.now() - ordered_at_; }
  Instant ordered_at() const { return ordered_at_; }

  // A leg that has `all` VMs is a drain of its own, and so takes those that were made since the
  // survey too. It gives the VMs that it has taken.
  Result<VmNames> start(Leg leg, bool all);
  // For a leg that is no migration.
  std::string take_id();
  // A refusal that no destination had to give. It is recorded like any other.
  void refuse(const api::Census& vms, const std::string& reason);
  // A refused leg is kept only for those of its VMs that are not `offered_again`.
  void trim_refused(const std::function<bool(const std::string&)>& offered_again);
  // Those that have been admitted, and have not aborted.
  std::vector<Leg> admitted() const;

 private:
  api::StartMigrationRequest request_for(const Leg& leg, bool all) const;

  Host& host_;
  Migrations& migrations_;
  const api::DrainOrder& order_;
  const std::string operator_name_;
  const Listener on_leg_;
  const Instant ordered_at_ = host_.lock.now();
  std::vector<Started> started_;
  uint32_t offers_ = 0;
};

inline VmNames vms_of(const api::Migration& leg) { return {leg.vms().begin(), leg.vms().end()}; }

}  // namespace caravan
