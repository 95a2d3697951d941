#pragma once

#include <atomic>
#include <map>
#include <string>
#include <thread>

#include "control/client/client.h"
#include "control/fleet/roll_log.h"
#include "control/fleet/schedule.h"

namespace caravan {

// For `fleet roll --prepare`: keeps a prepared copy of each host whose drain waits only for the
// roll's window or its limits, on the spare that it will go to. The roll never waits for this, and
// a failure costs only time. One thread uses it.
class RollPreparer {
 public:
  RollPreparer(const Client& client, RollLog& log) : client_(client), log_(log) {}

  void follow(const api::Roll& roll, const Fleet& fleet, const RuleMap& rules);
  // Ends the copies that the roll has not used. It blocks.
  void finish(const api::Roll& roll);

 private:
  using Routes = std::map<std::string, std::string>;  // Destinations, by source.

  void bring_about(const api::Roll& roll, const Routes& wanted, const Routes& draining);

  const Client& client_;
  RollLog& log_;
  Instant due_at_{};
  std::map<std::string, api::Migration> copies_;  // By source. These two are the worker's.
  std::map<std::string, Instant> ordered_at_;
  std::atomic<bool> busy_ = false;
  std::jthread worker_;
};

}  // namespace caravan
