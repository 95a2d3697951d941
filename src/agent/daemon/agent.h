#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "base/clock.h"
#include "base/socket.h"
#include "base/status.h"
#include "security/credentials.h"

namespace caravan {

struct AgentOptions {
  std::string name;
  uint64_t memory_bytes = 0;
  bool overcommit = false;                   // The cap may be more than the machine can keep.
  Endpoint listen;                           // Port 0 is any free port.
  std::optional<Endpoint> migration_listen;  // Port 0 is the usual one; see ports.h.
  PortRange guest_ports{16384, 32767};       // Just below those that Linux chooses from.
  std::filesystem::path state_dir;
  std::filesystem::path save_dir;  // Empty is the state folder.
  bool resume_unattended = false;
  Duration shutdown_deadline{};  // If it is not 0, a shutdown moves the VMs that it can by then.
  std::map<std::string, std::string> labels;
  std::optional<Endpoint> http;
  std::string etcd_urls;
  Security security;
  std::filesystem::path certs;                      // The folder that `security` came from, if any.
  std::optional<std::filesystem::path> store_file;  // Keeps the arena there, and not in memory.
  std::string bridge;          // The Linux bridge that QEMU guests join, if any.
  Duration history = 7 * 24h;  // How long the registry keeps a migration that has ended.
};

// Runs a host's agent, and returns only if it cannot start. Call it before any thread exists.
//
// On SIGTERM or SIGINT it cancels its migrations and ends the process. Its guests run on, for the
// next agent to adopt, exactly as if it had crashed. SIGPWR says that the host is going down, so it
// first saves them, or moves them.
Status run_agent(const AgentOptions& options);

}  // namespace caravan
