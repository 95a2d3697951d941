#pragma once

#include <filesystem>
#include <string>

#include "hypervisor/qemu/abi/machine.h"

namespace caravan::qemu {

struct Recipe {
  Machine machine;
  bool any_accelerator = true;  // KVM where that works, and TCG otherwise.
  std::string kernel;
  std::string initrd;
  std::string append;
  std::string ready_on;

  // In place of a kernel: a raw image, which is changed into the template's base.
  std::string disk;
  std::string user_data;  // A file, or empty.
  std::string scratch;    // A folder with room for what the guest writes.
};

// Boots a guest until it is ready, and writes it to a file as a template.
Status bake(const Recipe& recipe, const std::filesystem::path& image);

// Fails, and says why, if the QEMU of this host cannot be such a machine.
Status probe(const Machine& machine);

}  // namespace caravan::qemu
