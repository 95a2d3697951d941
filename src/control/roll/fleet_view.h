#pragma once

// What a roll's runner knows of the fleet. It is only for planning, since each move is
// checked again. One thread uses it.
//
// Hosts are read and surveyed in other threads. A small fleet's runner waits for them. A large
// one's goes on with what it knows, so that no site waits for the whole fleet's figures, or for the
// agents of another site.

#include <future>
#include <list>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/threads.h"
#include "control/client/client.h"
#include "control/roll/roll.h"

namespace caravan {

class FleetView {
 public:
  static constexpr size_t kLargeFleet = 256;

  explicit FleetView(const Client& client) : client_(client) {}

  // Reads again whatever is due.
  Status refresh(const api::Roll& roll);
  void doubt_rules() { next_rules_ = {}; }
  // From the host's own agent, after a task that may have changed its VMs.
  void note_seen(const api::Host& host);
  // Says whether `surveys` has them already. Otherwise a later `refresh` brings them.
  bool survey(const std::vector<std::string>& names);

  Fleet fleet;
  RuleMap rules;
  Surveys surveys;
  std::set<std::string> deleted;  // Hosts of the roll that the fleet no longer has.

 private:
  template <typename Value>
  class Errand {
   public:
    explicit Errand(std::function<Value()> work)
        : work_(std::move(work)), value_(work_.get_future()), task_([this] { work_(); }) {}

    bool is_done() const { return value_.wait_for(0s) == std::future_status::ready; }
    Value take() { return value_.get(); }

   private:
    std::packaged_task<Value()> work_;
    std::future<Value> value_;
    const Task task_;
  };
  struct Reading {
    Result<Fleet> published;
    Instant began;
    Duration took;
    std::set<std::string> behind;  // Hosts whose entries are not the registry's, which lags.
  };
  struct Surveyed {
    Fleet hosts;
    Surveys surveys;
  };

  static Reading read_hosts(const Client& client, const Fleet& seen, Instant began);
  Status refresh_hosts(const api::Roll& roll);
  void take_hosts(const api::Roll& roll, Reading reading);
  void take_surveys(Errand<Surveyed>& errand);
  void forget_stale_surveys();

  struct Size {
    uint32_t vms;
    uint64_t frames;
  };

  const Client& client_;
  Instant hosts_read_at_{};
  Instant next_hosts_{};
  Instant next_rules_{};
  std::map<std::string, Instant> seen_until_;  // Kept until the registry has caught up.
  std::map<std::string, Size> when_surveyed_;
  std::optional<Errand<Reading>> reading_;
  std::list<Errand<Surveyed>> surveying_;
  std::map<std::string, const Errand<Surveyed>*> awaited_;  // Until a task has seen the host.
};

}  // namespace caravan
