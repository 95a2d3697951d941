#pragma once

// A roll gives a spare the templates of the drain that it is to take, where that shortens the
// drain. It is only ever a saving: a drain brings whatever its destination lacks.

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "control/client/client.h"
#include "control/roll/roll.h"
#include "control/roll/roll_log.h"

namespace caravan {

struct StockOrder {
  std::string source;
  std::string spare;
  bool spare_waits = false;  // The drain is not due yet, so their link has time to spare.
  api::MigrationOptions options;
  std::map<std::string, api::Template> catalogue;  // A whole copy of each of the source's.
};

// This does no I/O. `group` is the source's survey.
std::vector<std::string> worth_stocking(const StockOrder& order, const api::Census& group,
                                        const api::Host& spare);

// Carries an order out in a thread of its own. Destroying it calls that off.
class Stocking {
 public:
  Stocking(const Client& client, StockOrder order, const RollLog& log);

  const std::string& source() const { return order_.source; }
  bool over() const { return over_; }
  // From now on it begins only the fetches that are worth the drain's waiting.
  void note_drain_due() { drain_due_ = true; }

 private:
  Status stock(const std::stop_token& stop) const;

  const Client& client_;
  const StockOrder order_;
  const RollLog& log_;
  std::atomic<bool> drain_due_ = false;
  std::atomic<bool> over_ = false;
  std::jthread thread_;
};

// A runner's stockings. Its arguments must outlive it, and all that it hands out.
class Stocker {
 public:
  Stocker(const Client& client, const Fleet& fleet, const RollLog& log)
      : client_(client), fleet_(fleet), log_(log) {}

  // Call it whenever the roll has been advanced.
  void stock_waiting_spares(const api::Roll& roll, const RuleMap& rules);
  // What the host's drain should wait for, if anything.
  std::unique_ptr<Stocking> before_drain(const api::Roll& roll, const api::RollHost& host);

 private:
  // Empty if the hosts' figures show that there is nothing to gain, without a survey.
  std::optional<StockOrder> promising(StockOrder order) const;

  const Client& client_;
  const Fleet& fleet_;
  const RollLog& log_;
  std::map<std::string, std::unique_ptr<Stocking>> latest_;  // By spare, until its drain begins.
};

}  // namespace caravan
