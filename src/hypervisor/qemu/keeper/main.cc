// caravan-keeper. It runs one of three things:
//
//   --vm       a QEMU guest, for an agent (keeper.h)
//   --bake     the boot that makes a template, for the command line (bake.h)
//   --export   the copying of a VM's disk to a raw image, for an operator (bake.h)

#include <CLI/CLI.hpp>
#include <iostream>

#include "hypervisor/qemu/keeper/bake.h"
#include "hypervisor/qemu/keeper/keeper.h"

namespace caravan::qemu {
namespace {

int run(int argc, char** argv) {
  CLI::App app("Keeps one QEMU guest. An agent starts it: see `caravan vm create`.",
               "caravan-keeper");
  std::string name;
  std::string bridge;
  // These two also tell `ps`, and an agent that has restarted, whose process this is.
  app.add_option("--agent", "The token of its host");
  app.add_option("--vm", name, "Its name");
  app.add_option("--bridge", bridge, "The Linux bridge that it joins");
  std::string disks;
  app.add_option("--disks", disks, "The folder that has its overlay");

  std::vector<std::string> exported;
  app.add_option("--export", exported, "Write a VM's disk to a new file: see docs/disks.md")
      ->expected(3)
      ->type_name("DUMP OVERLAY FILE");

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
  app.add_option("--disk", recipe.disk);
  app.add_option("--append", recipe.append);
  app.add_option("--ready-on", recipe.ready_on);
  try {
    app.parse(argc, argv);
    if (app.count("--vm") + app.count("--bake") + size_t{!exported.empty()} != 1)
      throw CLI::RequiredError("--vm, --bake or --export");
  } catch (const CLI::ParseError& failure) {
    return app.exit(failure) == 0 ? 0 : 2;
  }

  recipe.any_accelerator = !*accelerator;
  const Status status = !name.empty()    ? keep_guest(bridge, disks)
                        : !image.empty() ? bake(recipe, image)
                                         : export_disk(exported[0], exported[1], exported[2]);
  if (status.ok()) return 0;
  std::cerr << fmt::format("{}: {}\n", name.empty() ? "QEMU" : "VM " + name, message_of(status));
  return status.code() == Code::kInvalidArgument ? 2 : 1;
}

}  // namespace
}  // namespace caravan::qemu

int main(int argc, char** argv) { return caravan::qemu::run(argc, argv); }
