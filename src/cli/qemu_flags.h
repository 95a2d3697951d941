#pragma once

// The part of `caravan template create` that boots a real guest.

#include <CLI/CLI.hpp>
#include <string>

#include "control/client/page_file.h"

namespace caravan {

struct QemuFlags {
  bool wanted = false;
  std::string kernel;
  std::string initrd;
  std::string append;
  std::string ready_on;
  std::string accelerator;
  std::string cpu;
  uint32_t cpus = 1;
  std::string disk;
  std::string user_data;
};

// Gives --qemu itself.
CLI::Option* add_qemu_flags(CLI::App& command, QemuFlags& flags);

// The guest boots here, where its files are, and is then imported like any other image.
Result<api::Template> bake(const AgentClient& agent, const std::string& name,
                           const QemuFlags& flags, uint64_t ram_bytes);

}  // namespace caravan
