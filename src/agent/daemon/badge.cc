#include "agent/daemon/badge.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>

#include "agent/disks/vm_disks.h"
#include "base/own_address.h"
#include "base/random.h"
#include "base/socket.h"
#include "hypervisor/process/orphans.h"
#include "security/x509.h"

namespace caravan {
namespace {

// By name, so that a folder which was another host's gives no claim to that host's guests.
std::filesystem::path badge_file(const AgentOptions& options) {
  return options.state_dir / (options.name + ".token");
}

std::string authority_of(const AgentOptions& options) {
  return options.security ? options.security->credentials()->authority : "";
}

// Containers of unrelated clusters may agree in all else. A guest keeps its network while it lives.
std::string derived_badge(const AgentOptions& options) {
  std::error_code unknown;
  const std::filesystem::path folder =
      (std::filesystem::absolute(options.state_dir, unknown) / "").lexically_normal();
  struct stat network {};
  ::stat("/proc/thread-self/ns/net", &network);
  return fmt::format(
      "{}-{:016x}", options.name,
      hash_text(fmt::format("{}{}{}", authority_of(options), folder.string(), network.st_ino)));
}

}  // namespace

std::string key_of_authority(const AgentOptions& options) {
  const OpenSsl<X509> authority = parse_certificate(authority_of(options));
  if (!authority) return "";
  const ASN1_BIT_STRING* const key = X509_get0_pubkey_bitstr(authority.get());
  return {key->data, key->data + key->length};
}

std::filesystem::path guest_log(const AgentOptions& options) {
  return options.state_dir / "guests.log";
}

std::optional<std::string> remembered_badge(const AgentOptions& options) {
  std::string badge;
  if (std::ifstream(badge_file(options)) >> badge) return badge;
  return std::nullopt;
}

// It need not be durable or atomic: a badge that is lost or cut short finds no process.
void remember_badge(const AgentOptions& options, const std::string& badge) {
  if (remembered_badge(options) == badge) return;
  if (std::ofstream(badge_file(options)) << badge << '\n' << std::flush) return;
  spdlog::warn("cannot write {}, so the next agent will need etcd to find its VMs",
               badge_file(options).string());
}

std::vector<std::string> marks_of(const AgentOptions& options) {
  const std::string host = fmt::format("{}\n{}\n", options.name, key_of_authority(options));
  std::vector<std::string> marks = {host + options.etcd_urls};
  if (options.listen.port() != 0) marks.push_back(host + options.listen.to_string());
  return marks;
}

std::vector<std::string> marks_of_machine(const AgentOptions& options) {
  const std::string fleet = fmt::format("\n{}\n", key_of_authority(options));
  std::vector<std::string> marks;
  if (!options.listen.is_loopback()) marks.push_back(fleet);
  if (options.listen.port() != 0) marks.push_back(fleet + options.listen.to_string());
  return marks;
}

Result<std::string> badge_of_guests(const AgentOptions& options, const Search& search) {
  return recover_badge({options.name, guest_log(options), derived_badge(options)}, search);
}

Result<std::string> recorded_badge(HostRegistry& registry, const AgentOptions& options,
                                   const Search& search) {
  const Result<HostEntry> known = registry.host(options.name);
  if (known.ok()) return known->record.badge();
  if (!absl::IsNotFound(known.status()) && !absl::IsDataLoss(known.status())) return known.status();
  return badge_of_guests(options, search);
}

Status confirm_badge(HostRegistry& registry, const AgentOptions& options, const std::string& badge,
                     const Search& search) {
  ASSIGN_OR_RETURN(const std::string recorded, recorded_badge(registry, options, search));
  if (recorded == badge) return ok();
  ASSIGN_OR_RETURN(const Orphans others, find_orphans(recorded, search));
  if (others.guests.empty()) return ok();
  remember_badge(options, recorded);
  return error(Code::kFailedPrecondition,
               "the state folder was out of date: etcd gives host {} other VMs than those whose "
               "command lines say {}, which are left running; start the agent again",
               options.name, badge);
}

Whereabouts whereabouts_of(Endpoint agent) {
  if (is_of_this_machine(agent)) return Whereabouts::kThisMachine;
  return connect_to(agent, 1s).ok() ? Whereabouts::kAnswersElsewhere
                                    : Whereabouts::kSilentElsewhere;
}

std::string this_network() {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  std::error_code unknown;
  return boot + ' ' + std::filesystem::read_symlink("/proc/thread-self/ns/net", unknown).string();
}

bool last_agent_may_be_gone(HostRegistry& registry, const AgentOptions& options,
                            Duration alive_for) {
  constexpr Duration kLongestGrace = 1min;
  const Result<HostEntry> known = registry.host(options.name);
  const Result<Endpoint> last =
      known.ok() ? Endpoint::parse(known->record.api_address()) : known.status();
  if (!last.ok()) return absl::IsUnavailable(last.status());
  if (known->record.network() != this_network() && alive_for > kLongestGrace) return false;
  return is_of_this_machine(*last) && listen_on(*last).ok();
}

Status confirm_machine(HostRegistry& registry, const AgentOptions& options,
                       const Residents& residents,
                       const std::function<Whereabouts(Endpoint)>& locate) {
  const Result<HostEntry> known = registry.host(options.name);
  if (absl::IsNotFound(known.status()) || absl::IsDataLoss(known.status())) return ok();
  RETURN_IF_ERROR(known.status());
  const Result<Endpoint> last = Endpoint::parse(known->record.api_address());
  const Whereabouts where = last.ok() ? locate(*last) : Whereabouts::kThisMachine;
  if (where == Whereabouts::kThisMachine) return ok();
  if (where == Whereabouts::kAnswersElsewhere) {
    return error(Code::kAlreadyExists,
                 "host '{0}' already has an agent, at {1}; choose another name, or stop that "
                 "agent, or if another host has that address now, run `caravan host delete {0}`",
                 options.name, last->to_string());
  }
  ASSIGN_OR_RETURN(const auto vms, registry.own_vms());
  ASSIGN_OR_RETURN(const auto migrations, registry.open_ids());
  const auto is_here = [&](const records::Vm& vm) {
    const auto resident = residents.find(VmId{vm.uid()});
    return resident != residents.end() && raw(resident->second) == vm.epoch();
  };
  // Only a record that a restore has brought back is behind the host's own guest. That does not
  // show whose machine this is, but it does show that the VM is not on the other one.
  const auto has_come_back = [&](const records::Vm& vm) {
    const auto resident = residents.find(VmId{vm.uid()});
    return resident != residents.end() && raw(resident->second) > vm.epoch();
  };
  if (std::ranges::any_of(vms, is_here) ||
      (migrations.empty() && std::ranges::all_of(vms, has_come_back)))
    return ok();
  // Disks do not show whose machine this is, since a folder can be copied.
  const std::filesystem::path disks = VmDisks::folder_in(options.state_dir, options.name);
  if (std::error_code missing; !is_empty(disks, missing) && !missing) {
    return error(Code::kAlreadyExists,
                 "host '{0}' is another machine, at {1}, where its VMs may be running; if it is "
                 "this machine, give it that address too until the agent has started, since "
                 "deleting the host would delete the disks in {2}",
                 options.name, last->ip(), disks.string());
  }
  // The deletion of the host could end the guests that are here.
  if (!residents.empty()) {
    return error(Code::kAlreadyExists,
                 "host '{0}' is another machine, at {1}, where its VMs may be running: etcd gives "
                 "it none of the guests that are here; if it is this machine, start the agent once "
                 "at that address, since deleting the host could end them",
                 options.name, last->ip());
  }
  return error(
      Code::kAlreadyExists,
      "host '{0}' is another machine, at {1}, where its VMs may be running; choose another "
      "name, or if that machine is gone or is this one, run `caravan host delete --force {0}`",
      options.name, last->ip());
}

}  // namespace caravan
