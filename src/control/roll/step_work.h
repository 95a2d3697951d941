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
  std::optional<AgentClient> agent;           // Keeps the connection open for the host's next step.
};

// What the runner knows of a step as it begins.
struct StepStart {
  bool fresh = false;    // It has just begun the host, and has not taken it over.
  bool emptied = false;  // The host's own agent has just said so, under its certificate.
  std::optional<AgentClient> agent;  // From the ending of its last step.
};

// Thread-safe. Its arguments must outlive it.
class StepWork {
 public:
  StepWork(const OutageCounter& outages, const RunnerOptions& options)
      : outages_(outages), options_(options) {}

  StepEnding do_step(const HostTask& task, StepStart start) const;

 private:
  StepEnding despite_outages(const HostTask& task, const std::function<StepEnding()>& work) const;
  StepEnding service(const HostTask& task, StepStart start) const;
  StepEnding await_return(const HostTask& task) const;
  StepEnding check_return(const HostTask& task) const;
  StepEnding move(const HostTask& task) const;

  const OutageCounter& outages_;
  const Client& client_ = outages_.client();
  const RunnerOptions& options_;
};

}  // namespace caravan
