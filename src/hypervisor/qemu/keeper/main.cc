// caravan-keeper. It runs one of three things:
//
//   --vm       a QEMU guest, for an agent (keeper.h)
//   --bake     the boot that makes a template, for the command line (bake.h)
//   --probe    a trial of this host's QEMU, for an agent that is offered a guest (bake.h)

#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>
#include <iostream>

#include "hypervisor/process/abi/cgroup.h"
#include "hypervisor/qemu/keeper/bake.h"
#include "hypervisor/qemu/keeper/keeper.h"

namespace caravan::qemu {
namespace {

int run(int argc, char** argv) {
  CLI::App app("Keeps one QEMU guest. An agent starts it: see `caravan vm create`.",
               "caravan-keeper");
  std::string badge;
  std::string name;
  std::string bridge;
  // These two also tell `ps`, and an agent that has restarted, whose process this is.
  app.add_option("--agent", badge, "The badge of its host");
  app.add_option("--vm", name, "Its name");
  app.add_option("--bridge", bridge, "The Linux bridge that it joins");
  std::string probed;
  app.add_option("--probe", probed, "See whether QEMU can run a guest with this `boot`");

  std::string image;
  Recipe recipe;
  app.add_option("--bake", image, "Boot a guest, and write it to this file as a template");
  app.add_option("--pages", recipe.machine.ram_pages);
  app.add_option("--cpus", recipe.machine.cpus);
  const std::map<std::string, Accelerator> accelerators = {{"tcg", Accelerator::kTcg},
                                                           {"kvm", Accelerator::kKvm}};
  const CLI::Option* const accelerator = app.add_option("--accel", recipe.machine.accelerator)
                                             ->transform(CLI::CheckedTransformer(accelerators));
  app.add_option("--kernel", recipe.kernel);
  app.add_option("--initrd", recipe.initrd);
  std::string cpu = Machine::kDefaultCpu;
  app.add_option("--cpu", cpu);
  app.add_option("--append", recipe.append);
  app.add_option("--ready-on", recipe.ready_on);
  app.add_option("--disk", recipe.disk);
  app.add_option("--user-data", recipe.user_data);
  app.add_option("--scratch", recipe.scratch);
  try {
    app.parse(argc, argv);
    if (app.count("--vm") + app.count("--bake") + app.count("--probe") != 1)
      throw CLI::RequiredError("--vm, --bake or --probe");
  } catch (const CLI::ParseError& failure) {
    return app.exit(failure) == 0 ? 0 : 2;
  }

  recipe.any_accelerator = !*accelerator;
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGCHLD, SIG_IGN);  // Children are watched through pidfds.
  // No memory goes into a core file, of this process or of QEMU, which inherits that.
  std::ofstream("/proc/self/coredump_filter") << "0";
  const Status status = [&]() -> Status {
    if (!name.empty()) {
      leave_agents_cgroup("caravan-keeper");
      return keep_guest(badge, bridge);
    }
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);  // Only a guest outlives whoever asked for it.
    if (!probed.empty()) {
      ASSIGN_OR_RETURN(const Boot boot, Boot::parse(probed));
      return probe(boot.machine);
    }
    RETURN_IF_ERROR(recipe.machine.set_cpu(cpu));
    return bake(recipe, image);
  }();
  if (status.ok()) return 0;
  std::cerr << fmt::format("{}{}\n", name.empty() ? "" : "VM " + name + ": ", message_of(status));
  return status.code() == Code::kInvalidArgument ? 2 : 1;
}

}  // namespace
}  // namespace caravan::qemu

int main(int argc, char** argv) { return caravan::qemu::run(argc, argv); }
