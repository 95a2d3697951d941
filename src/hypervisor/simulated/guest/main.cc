// caravan-guest. It runs one of four things:
//
//   --vm               a guest (process.h)
//   --replay           a guest's twin (replay.h)
//   --forward-signals  see signal_forwarder.h
//   --sentinel         see agent/daemon/uptime.h
//
// The last two are here because this program is tiny, and like a guest they outlive their agent.

#include <CLI/CLI.hpp>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <thread>

#include "hypervisor/process/abi/cgroup.h"
#include "hypervisor/simulated/guest/process.h"
#include "hypervisor/simulated/guest/signal_forwarder.h"
#include "hypervisor/simulated/guest/twin.h"

namespace caravan {
namespace {

struct ReplayOptions {
  std::string boot;
  uint64_t steps = 0;
  std::string origin_path;
  uint32_t pages = 0;
  uint64_t template_seed = 0;
  double zero_fraction = 0;
  uint32_t index = 0;
  uint32_t count = 1;
  std::string image_path;
};

CLI::Option* add_replay_options(CLI::App& app, ReplayOptions& options) {
  // This gives the memory of a twin that never moved; the gain was not measured. It is off because
  // no VM then runs. Turn it on to check a VM's pages. No journal entry discusses it.
  CLI::Option* const replay = app.add_flag("--replay");
  replay->description(
      "Work out a VM's memory after some steps, with no agent. Prints two u64 a page: its XXH3, "
      "and the step that first wrote it (0 while preparing, all ones if none did)");
  const auto add = [&](const char* name, auto& value, const char* help) {
    return app.add_option(name, value, help)->needs(replay)->group("Replay");
  };
  add("--boot", options.boot, "The VM's workload, such as \"name=web-0 set=web zipf=0\"");
  add("--steps", options.steps, "The reads and writes to take after preparing");
  add("--origin", options.origin_path, "The raw memory of its template or parent");
  add("--pages", options.pages, "Or: the size of its generated template")
      ->check(CLI::Range(kMinGuestPages, kMaxGuestPages));
  add("--template-seed", options.template_seed, "That template's seed");
  add("--zero-fraction", options.zero_fraction, "That template's share of zero pages");
  add("--index", options.index, "Its place in its set, from 0");
  add("--count", options.count, "The number of VMs in its set");
  add("--image", options.image_path, "Also write its memory to this file");
  return replay;
}

Result<Origin> open_origin(const ReplayOptions& options) {
  if (options.origin_path.empty() == (options.pages == 0)) {
    return invalid("--replay needs one of --origin and --pages");
  }
  if (options.pages == 0) return Origin::from_file(options.origin_path);
  return Origin::generated(options.pages, options.template_seed, options.zero_fraction);
}

Status replay(const ReplayOptions& options) {
  if (options.index >= options.count) return invalid("--index must be below --count");
  ASSIGN_OR_RETURN(const WorkloadSpec spec, parse_boot_string(options.boot));
  ASSIGN_OR_RETURN(Origin origin, open_origin(options));
  Twin twin(spec, std::move(origin), options.steps, options.index, options.count);

  for (uint32_t page = 0; page < twin.pages(); ++page) {
    const ReplayedPage record = twin.describe(PageNumber{page});
    std::cout.write(reinterpret_cast<const char*>(&record), sizeof record);
  }
  if (!std::cout.flush()) return os_error("cannot write to standard output");
  if (options.image_path.empty()) return ok();

  std::ofstream image(options.image_path, std::ios::binary);
  for (uint32_t page = 0; page < twin.pages(); ++page) {
    image.write(reinterpret_cast<const char*>(twin.read(PageNumber{page}).data()), kPageBytes);
  }
  return image.flush() ? ok() : os_error("cannot write {}", options.image_path);
}

// A roll that was cancelled does not end it, so it does not stay for ever.
Status run_sentinel() {
  for (const int signal : {SIGHUP, SIGINT, SIGQUIT}) std::signal(signal, SIG_IGN);
  std::this_thread::sleep_for(std::chrono::hours(24));
  return ok();
}

int run(int argc, char** argv) {
  CLI::App app("One simulated VM. An agent starts it: see `caravan vm create`.", "caravan-guest");
  // These two only tell `ps`, and an agent that has restarted, whose process this is.
  std::string badge;
  app.add_option("--agent", badge, "The badge of its host");
  const CLI::Option* const vm = app.add_option("--vm", "Its name");
  int forwarded = 0;
  // An agent alone gives this, so it is off for a VM. It selects the process's role, and has no
  // gain to measure. See journal/bug-signals-for-the-agent-kill-vms.md.
  app.add_option("--forward-signals", forwarded,
                 "Only pass its group's signals on to so many processes");
  // This tells an agent's crash from a reboot; the gain was not measured. It is off because no VM
  // then runs. An agent turns it on for --expect-restart, unless it runs under systemd. See
  // journal/bug-upgrade-taken-for-reboot.md.
  const CLI::Option* const sentinel =
      app.add_flag("--sentinel")->description("Only sleep, to show that its host is still up");
  ReplayOptions options;
  const CLI::Option* const replaying = add_replay_options(app, options);
  try {
    app.parse(argc, argv);
    if (!*vm && !*replaying && !*sentinel && forwarded == 0)
      throw CLI::RequiredError("--vm or --replay");
  } catch (const CLI::ParseError& failure) {
    return app.exit(failure) == 0 ? 0 : 2;
  }

  leave_agents_cgroup("caravan-guest");
  const Status status = *replaying      ? replay(options)
                        : *sentinel     ? run_sentinel()
                        : forwarded > 0 ? run_signal_forwarder(forwarded)
                                        : run_guest_process(badge);
  if (status.ok()) return 0;
  std::cerr << "caravan-guest: " << status.message() << '\n';
  return status.code() == Code::kInvalidArgument ? 2 : 1;
}

}  // namespace
}  // namespace caravan

int main(int argc, char** argv) { return caravan::run(argc, argv); }
