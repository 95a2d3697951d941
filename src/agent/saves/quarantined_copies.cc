#include "agent/saves/quarantined_copies.h"

#include "agent/vms/quarantine.h"

namespace caravan {

bool is_stranded(const Vm& vm) {
  using namespace copy_state;
  if (!vm.is<Lent, Ahead, InDoubt, Quarantined>() || !vm.alive() || vm.disk() != nullptr)
    return false;
  const bool comes_home = vm.is<Lent>() && vm.metadata().before_leave;
  const bool unattended =
      vm.observer == nullptr && (vm.idle() || vm.activity == Activity::kMigrating);
  return is_quarantined(vm) || (unattended && !comes_home);
}

saved::Roster::Quarantine quarantine_of(const Vm& vm) {
  const auto state = std::get<copy_state::Quarantined>(vm.state());
  saved::Roster::Quarantine quarantine;
  quarantine.set_migration(vm.metadata().migration.str());
  quarantine.set_attempt(vm.metadata().attempt);
  quarantine.set_route(vm.metadata().route);
  quarantine.set_arrived(state.arrived);
  quarantine.set_ran_ahead(state.ran_ahead);
  quarantine.set_committed(state.committed);
  return quarantine;
}

void restore_quarantine(Vm& vm, const saved::Roster::Quarantine& quarantine) {
  vm.metadata().migration = quarantine.migration();
  vm.metadata().attempt = static_cast<uint16_t>(quarantine.attempt());
  vm.metadata().route = quarantine.route();
  vm.become(copy_state::Quarantined{.arrived = quarantine.arrived(),
                                    .ran_ahead = quarantine.ran_ahead(),
                                    .committed = quarantine.committed()});
  vm.activity = Activity::kQuarantined;
}

}  // namespace caravan
