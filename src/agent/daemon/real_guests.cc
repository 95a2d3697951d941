#include "agent/daemon/real_guests.h"

namespace caravan {

api::Census list_real_guests(const Hypervisor& host) {
  api::Census list;
  for (const auto& [name, vm] : host.vms()) {
    if (!vm->memory().mapped_by_kernel()) continue;
    api::Census::Guest& guest = *list.add_guests();
    guest.set_name(vm->name());
    guest.set_pages(vm->memory().memory_pages());
    guest.set_boot(std::string(vm->execution().boot()));
  }
  return list;
}

api::Census check_guests(Hypervisor& host, const std::string& name, api::Census guests) {
  for (api::Census::Guest& guest : *guests.mutable_guests()) {
    const Arrival arrival{guest.boot(), static_cast<uint32_t>(guest.pages())};
    if (const Status fit = host.backend().check_arrival(host, arrival); !fit.ok())
      (*guest.mutable_refused_by())[name] = message_of(fit);
  }
  return guests;
}

}  // namespace caravan
