#include "agent/host/host.h"

#include "base/units.h"

namespace caravan {
namespace {

Status agent_is_stopping(const std::string& host) {
  return error(Code::kFailedPrecondition, "the agent on {} is stopping", host);
}

}  // namespace

Status Host::check_not_stopping() const { return stopping ? agent_is_stopping(name()) : ok(); }

void Host::turn_arrivals_away(const std::string& reason) {
  const auto arriving = [](const Vm& vm) { return vm.metadata().standing == Standing::kArriving; };
  for (const auto& vm : hypervisor.select(arriving)) {
    if (vm->observer != nullptr) vm->observer->give_up(reason);
  }
}

Status Host::check_able() const {
  RETURN_IF_ERROR(check_program());
  const Locked locked(lock);
  return told_to_stop || stopping ? agent_is_stopping(name()) : ok();
}

Status Host::check_open() const {
  ASSIGN_OR_RETURN(const HostEntry entry, registry.host(name()));
  if (entry.cordoned) {
    return error(Code::kFailedPrecondition,
                 "host {0} is cordoned and takes no VMs; see `caravan host uncordon {0}`", name());
  }
  RETURN_IF_ERROR(check_able());
  const Locked locked(lock);
  if (drains.empty()) return ok();
  return error(Code::kFailedPrecondition,
               "host {} is being drained by migration {} and takes no VMs", name(),
               *drains.begin());
}

Result<std::shared_ptr<Vm>> Host::owned(const std::string& vm) const {
  const std::shared_ptr<Vm> found = hypervisor.find(vm);
  if (found && found->metadata().standing != Standing::kCreating &&
      (found->whole() || !found->idle()))
    return found;
  return error(Code::kNotFound, "no VM named '{}' is alive on host {}; see `caravan vm list`", vm,
               name());
}

Result<std::shared_ptr<Vm>> Host::idle(const std::string& vm) const {
  ASSIGN_OR_RETURN(const std::shared_ptr<Vm> found, owned(vm));
  if (found->idle() && found->saved)
    return error(Code::kFailedPrecondition, "VM {0} is saved; see `caravan vm resume {0}`", vm);
  if (found->idle()) return found;
  return error(Code::kFailedPrecondition, "VM {} is {}; try again when that is over", vm,
               found->describe_activity());
}

records::Vm Host::record_of(const Vm& vm) const {
  records::Vm record;
  record.set_name(vm.name());
  record.set_host(name());
  record.set_uid(raw(vm.metadata().id));
  record.set_epoch(raw(vm.metadata().epoch));
  record.set_pages(vm.memory().ram_pages());
  record.set_template_name(vm.provenance().template_name.str());
  record.set_has_disk(vm.disk() != nullptr);
  return record;
}

Status Host::out_of_memory(const std::string& what, uint64_t frames, uint64_t taken) const {
  if (store().short_of_disk()) {
    return error(Code::kResourceExhausted,
                 "host {} is too full for {}: make room on the file system of its --store-file",
                 name(), what);
  }
  return error(
      Code::kResourceExhausted,
      "host {} is too full for {}{}: {} of its {} are in use or reserved; delete something, or "
      "choose another host",
      name(), what, frames > 0 ? fmt::format(", which needs {}", format_frames(frames)) : "",
      format_frames(store().cap() - store().available() - taken), format_frames(store().cap()));
}

Status check_bandwidth(uint64_t bits_per_s) {
  constexpr uint64_t kLeast = 1'000'000;
  if (bits_per_s == 0 || bits_per_s >= kLeast) return ok();
  return invalid("the bandwidth must be at least 1mbit");
}

}  // namespace caravan
