#pragma once

// One step of one host, from when the runner has stored it until there is an ending to store.

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "control/placement/outages.h"
#include "control/roll/host_task.h"
#include "control/roll/runner.h"

namespace caravan {

struct StepEnding {
  api::RollHost::Step step;
  Status result;
  std::vector<api::Host> seen;  // Its host and the other ends of its moves, afterwards.
  std::vector<std::string> hook_output;
  int64_t hook_began_ms = 0;
  int64_t hook_ended_ms = 0;
  bool put_off = false;
  std::string earlier_hook;                   // Why none was run, if one may still be running.
  std::optional<api::RollOptions> judged_by;  // Of a return: the options as they then were.
};

// Thread-safe. Its arguments must outlive it.
class StepWork {
 public:
  StepWork(const OutageCounter& outages, const RunnerOptions& options)
      : outages_(outages), options_(options) {}

  // `emptied` says that the host's own agent has just said so, under its certificate. `fresh` says
  // that this runner has just begun the host, and has not taken it over.
  StepEnding do_step(const HostTask& task, bool emptied, bool fresh) const;

 private:
  StepEnding despite_outages(const HostTask& task, const std::function<StepEnding()>& work) const;
  StepEnding service(const HostTask& task, bool emptied) const;
  StepEnding await_return(const HostTask& task) const;
  StepEnding perform(const HostTask& task) const;

  const OutageCounter& outages_;
  const Client& client_ = outages_.client();
  const RunnerOptions& options_;
};

}  // namespace caravan
