#pragma once

#include <atomic>

#include "agent/daemon/template_exchange.h"
#include "agent/host/part.h"
#include "agent/templates/template_reports.h"

namespace caravan {

// Sees to it that no last copy of a template goes with the agent or its machine.
class TemplateKeeper final : public Part {
 public:
  TemplateKeeper(Host& host, Templates& templates, TemplateReports& reports,
                 TemplateExchange& exchange)
      : host_(host), templates_(templates), reports_(reports), exchange_(exchange) {}

  Status recover() override { return reports_.restore(); }
  void start() override;
  // Returns once the agent's end would take no last copy with it. Meanwhile it tries to write their
  // files, and says in the log what it waits for.
  void wind_up() override;
  std::vector<std::string> scrub() override { return templates_.scrub(); }
  void expect_emptying() override;
  void add_kept(api::Emptiness& kept) override;

 private:
  Host& host_;
  Templates& templates_;
  TemplateReports& reports_;
  TemplateExchange& exchange_;
  std::atomic<bool> reading_ahead_ = false;
};

}  // namespace caravan
