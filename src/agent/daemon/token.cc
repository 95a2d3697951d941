#include "agent/daemon/token.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "base/random.h"
#include "hypervisor/simulated/orphans.h"

namespace caravan {
namespace {

// By name, so that a folder which was another host's gives no claim to that host's guests.
std::filesystem::path token_file(const AgentOptions& options) {
  return options.state_dir / (options.name + ".token");
}

}  // namespace

std::optional<std::string> remembered_token(const AgentOptions& options) {
  std::string token;
  if (std::ifstream(token_file(options)) >> token) return token;
  return std::nullopt;
}

// It need not be durable or atomic: a token that is lost or cut short finds no process.
void remember_token(const AgentOptions& options, const std::string& token) {
  if (remembered_token(options) == token) return;
  if (std::ofstream(token_file(options)) << token << '\n' << std::flush) return;
  spdlog::warn("cannot write {}, so the next agent will need etcd to find its VMs",
               token_file(options).string());
}

Result<std::string> recorded_token(Registry& registry, const std::string& host) {
  const Result<HostEntry> known = registry.host(host);
  if (known.ok()) return known->record.token();
  if (!absl::IsNotFound(known.status()) && !absl::IsDataLoss(known.status())) return known.status();
  return fmt::format("{}-{:016x}", host, fresh_seed());
}

Status confirm_token(Registry& registry, const AgentOptions& options, const std::string& token) {
  ASSIGN_OR_RETURN(const std::string recorded, recorded_token(registry, options.name));
  if (recorded == token) return ok();
  ASSIGN_OR_RETURN(const Orphans others, find_orphans(recorded));
  if (others.guests.empty()) return ok();
  remember_token(options, recorded);
  return error(Code::kFailedPrecondition,
               "the state folder was out of date: etcd gives host {} other VMs than those whose "
               "command lines say {}, which are left running; start the agent again",
               options.name, token);
}

}  // namespace caravan
