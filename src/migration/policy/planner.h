#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "migration/policy/page_order.h"
#include "migration/policy/situation.h"
#include "proto/model.pb.h"

namespace caravan::policy {

using Mode = api::MigrationOptions::Mode;

// Decides which guests are copied next, when they are handed over, and when they are slowed.
// Nothing here can break a promise. It only decides how long a migration takes, and how much the
// guests notice.
class Planner {
 public:
  virtual ~Planner() = default;

  // Call after each harvest. It gives the guests to recall.
  virtual Guests review(const Situation& now) = 0;
  // The guests to hand over now. It names them until they have left home.
  virtual Guests due(const Situation& now) = 0;
  // If not, they stand still from their handover until the commit.
  virtual bool lends(const Situation& now) const = 0;
  // For the next bulk message, which has room for this many pages.
  virtual PageSources next_pages(const Situation& now, size_t room) = 0;
  virtual size_t messages_ahead(double proven_pages_per_s) const {
    return policy::messages_ahead(proven_pages_per_s);
  }
  // How many pages a second the guests on the source may add to the backlog, if there is a limit.
  virtual std::optional<double> ration(const Situation& now) const = 0;

  virtual Mode mode() const = 0;
  // The guests whose wave has not begun.
  virtual Guests waiting(const Situation& now) const = 0;
  // For the operator. Both are empty until there has been a harvest.
  virtual std::string strategy(const Situation& now) const = 0;
  virtual Duration time_left(const Situation& now) const = 0;
  // What keeps it from ending, and what would help.
  virtual std::string obstacle(const Situation& now) const = 0;
  // For guests that cannot be lent: fails if the audit alone would stop them for too long.
  virtual Status check_stop(const Situation& now, std::string_view why_not_lent) const = 0;
};

// Each migration has a planner of its own.
using PlannerMaker = std::unique_ptr<Planner> (*)(Mode mode, bool commit_each);
std::unique_ptr<Planner> make_wave_planner(Mode mode, bool commit_each);

}  // namespace caravan::policy
