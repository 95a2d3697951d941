#include "control/roll/step_work.h"

#include <algorithm>

#include "base/threads.h"
#include "control/client/hosts.h"
#include "control/client/parallel.h"
#include "control/placement/polling.h"
#include "control/roll/hook.h"
#include "control/roll/roll_store.h"
#include "control/roll/window.h"
#include "registry/records/keys.h"
#include "registry/records/template_tag.h"

namespace caravan {
namespace {

using api::RollHost;

// The hook may reboot the host, and what was `seen` of it is what its return is held against.
Status check_ready_for_hook(const std::string& name, const std::vector<api::Host>& seen) {
  const auto host = std::ranges::find(seen, name, &api::Host::name);
  if (host == seen.end() || host->state() == api::Host::UNREACHABLE)
    return error(Code::kUnavailable, "it is unreachable");
  for (const api::Template& image : host->templates()) {
    if (image.held() && !image.on_disk())
      return error(Code::kFailedPrecondition, "template {}: {}", image.name(), image.problem());
  }
  return ok();
}

// An agent does not know which names are conflicted.
Status mark_conflicts(const Client& client, std::vector<api::Host>& seen) {
  ASSIGN_OR_RETURN(const auto conflicted, client.registry().conflicted_templates());
  for (api::Host& host : seen) {
    for (api::Template& image : *host.mutable_templates())
      image.set_conflicted(std::ranges::count(conflicted, image.name()) > 0);
  }
  return ok();
}

bool is_open_now(const std::string& window) {
  const Result<Window> parsed = Window::parse(window);
  const int64_t now_ms = unix_ms();
  return parsed.ok() && parsed->opens_at(now_ms) == now_ms;
}

}  // namespace

StepEnding StepWork::do_step(const HostTask& task, StepStart start) const {
  // The write that began the host may have been held up for any length of time.
  if (start.fresh && !is_open_now(task.options().window()))
    return {.step = task.host.step(), .put_off = true};
  if (task.host.step() == RollHost::SERVICING) return service(task, std::move(start));
  if (is_moving(task.host)) return despite_outages(task, [&] { return move(task); });
  return await_return(task);
}

// A failure for which a silent registry may be to blame is not the host's, so the work is done
// again once that answers. How a migration has ended is known in any case.
StepEnding StepWork::despite_outages(const HostTask& task,
                                     const std::function<StepEnding()>& work) const {
  while (true) {
    const uint64_t silences = outages_.silences();
    StepEnding ending = work();
    if (ending.result.ok() || absl::IsAborted(ending.result) || absl::IsDataLoss(ending.result))
      return ending;
    for (Poll poll; task.directive == Directive::kGoOn; poll.pause()) {
      if (!absl::IsUnavailable(read_roll_head(client_.store(), options_.roll.id()).status())) break;
    }
    if (outages_.silences() == silences || task.directive != Directive::kGoOn) return ending;
  }
}

// etcd's word is not enough for a hook, which may reboot its host.
StepEnding StepWork::service(const HostTask& task, StepStart start) const {
  const std::string& host = task.host.name();
  constexpr RollHost::Step kStep = RollHost::SERVICING;
  if (!options_.hook) return {kStep, error(Code::kCancelled, "the roll was cancelled")};
  if (!start.emptied) {
    return {kStep, error(Code::kDataLoss,
                         "etcd says that it is drained, but this runner did not drain it")};
  }
  Result<std::string> earlier;
  const StepEnding cleared = despite_outages(task, [&] {
    earlier = task.clear_for_hook();
    return StepEnding{RollHost::DRAINING, earlier.status()};
  });
  if (!earlier.ok()) return cleared;
  if (!earlier->empty()) return {.step = kStep, .earlier_hook = *earlier};
  start.agent.reset();  // A hook that cuts the power leaves a connection that only seems open.
  const int64_t began_ms = unix_ms();
  auto [result, lines] = run_hook(
      *options_.hook, host, [&] { return hook_timeout(task.options()); },
      [&](const std::string& line) { options_.log.quote_hook(host, line); });
  const int64_t ended_ms = unix_ms();
  // A reboot that it has ordered is a part of it, so the host then notes its end on its return.
  const bool goes_on =
      result.ok() ? task.options().expect_restart() : absl::IsDeadlineExceeded(result);
  StepEnding ending{kStep, std::move(result), {}, std::move(lines), began_ms, ended_ms};
  if (goes_on) return ending;
  if (Result<AgentClient> agent = client_.agent(host); agent.ok()) ending.agent = *std::move(agent);
  task.end_hook(ending.agent);
  return ending;
}

StepEnding StepWork::await_return(const HostTask& task) const {
  // Kept so that all of the task's calls share a connection.
  const Result<AgentClient> agent = client_.agent(task.host.name());
  StepEnding ending = check_return(task);
  if (Result<api::Host> seen = await_figures(client_, client_, task.host.name()); seen.ok())
    ending.seen.push_back(*std::move(seen));
  return ending;
}

// An operator who has accepted a host has checked it.
StepEnding StepWork::check_return(const HostTask& task) const {
  StepEnding ending{RollHost::RETURNING};
  HostTask noting = task;
  noting.options = [&] { return ending.judged_by.emplace(task.options()); };
  ending.result = noting.await_return();
  if (!ending.result.ok() || task.options().check().empty() || task.host.hook_ended_unix_ms() == 0)
    return ending;
  if (options_.check.empty())
    return {ending.step, error(Code::kCancelled, "its check was not run")};
  const std::string& host = task.host.name();
  auto [result, lines] = run_hook(
      options_.check, host, [&] { return hook_timeout(task.options()); },
      [&](const std::string& line) { options_.log.quote_hook(host, line); });
  if (result.ok()) return ending;
  ending.result = error(Code::kFailedPrecondition, "it is back, but has failed its check: {}",
                        message_of(result));
  ending.hook_output = std::move(lines);
  return ending;
}

StepEnding StepWork::move(const HostTask& task) const {
  const RollHost& host = task.host;
  const bool draining = host.step() == RollHost::DRAINING;
  const std::string& other_end = draining ? host.destination() : host.refill_source();
  // Kept so that all of the task's calls share connections. The other end's comes up meanwhile.
  const Result<AgentClient> agent = client_.agent(host.name());
  Result<AgentClient> other;
  const Task dialling([&] {
    if (!other_end.empty()) other = client_.agent(other_end);
    if (other.ok()) other->get_host().IgnoreError();
  });

  StepEnding ending{host.step(), draining ? task.empty_host() : task.refill()};
  if (draining && ending.result.ok() && task.options().expect_restart())
    ending.result = agent.ok() ? agent->expect_restart(true) : agent.status();

  std::vector involved = {host.name()};
  if (!other_end.empty()) {
    involved.push_back(other_end);
  } else {  // Placement has chosen them.
    std::ranges::remove_copy(task.moves.destinations(), std::back_inserter(involved),
                             std::string());
  }
  std::vector ranges = {KeyRange::under(keys::template_tag())};
  for (const std::string& name : involved) ranges.push_back(KeyRange::under(keys::host(name)));
  const Client ahead = client_.reading_ahead(std::move(ranges));
  const auto show = [&](const std::string& name) { return await_figures(client_, ahead, name); };
  for (Result<api::Host>& seen : map_in_parallel(involved, show)) {
    if (seen.ok()) ending.seen.push_back(*std::move(seen));
  }
  if (draining && ending.result.ok() && !task.options().exec().empty()) {
    ending.result = check_ready_for_hook(host.name(), ending.seen);
    ending.result.Update(mark_conflicts(ahead, ending.seen));
  }
  if (draining && ending.result.ok() && agent.ok()) ending.agent = *agent;
  return ending;
}

}  // namespace caravan
