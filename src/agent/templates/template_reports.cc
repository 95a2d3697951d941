#include "agent/templates/template_reports.h"

namespace caravan {

TemplateReports::TemplateReports(Host& host, Templates& templates, SyncLoop& loop)
    : host_(host), templates_(templates), loop_(loop) {
  loop.add({.fill = [this](calls::Sync& sync) { sync.set_templates_reported_in(reported_in_); },
            .hear = [this](auto&, const auto& answer) { hear(answer.report_templates_in()); }});
}

Status TemplateReports::restore() {
  const uint64_t generation = asked_in_;
  RETURN_IF_ERROR(templates_.restore(/*records_may_be_old=*/generation != 0));
  reported_in_ = generation;
  busy_ = false;
  // So that the host is no longer awaited when it takes its first command.
  if (generation != 0) loop_.sync().IgnoreError();
  return ok();
}

// A report may wait for a disk, which a sign of life must not. One that fails is asked for again.
void TemplateReports::hear(uint64_t generation) {
  asked_in_ = generation;
  if (generation == 0 || generation == reported_in_ || busy_.exchange(true)) return;
  host_.platform.spawn("templates", [this, generation] {
    if (templates_.report_all().ok()) {
      reported_in_ = generation;
      loop_.hasten();
    }
    busy_ = false;
  });
}

}  // namespace caravan
