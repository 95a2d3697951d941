#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "hypervisor/qemu/abi/machine.h"

namespace caravan::qemu {

struct Recipe {
  Machine machine;
  bool any_accelerator = true;  // KVM where that works, and TCG otherwise.
  std::string kernel;
  std::string initrd;
  std::string disk;  // A raw image, if it has one. The file is only read.
  std::string append;
  std::string ready_on;
};

// Boots a guest until its console says that it is ready, and writes it to a file as a template.
Status bake(const Recipe& recipe, const std::filesystem::path& image);

// Writes a VM's disk to a new file, as a raw image. `dump` is the memory of any VM of the same
// template, or the template as it was baked.
Status export_disk(const std::filesystem::path& dump, const std::filesystem::path& overlay,
                   const std::filesystem::path& to);

}  // namespace caravan::qemu
