#include "agent/daemon/own_state.h"

namespace caravan {

void OwnState::hear(const calls::Notices& notices) {
  const MutexLock lock(mutex_);
  api::Host& host = heard_.emplace();
  host.set_state(notices.cordoned() ? api::Host::CORDONED : api::Host::READY);
  host.set_cordoned_by(notices.cordoned_by());
  host.set_cordon_reason(notices.cordon_reason());
}

void OwnState::note_registry(bool answers) {
  const MutexLock lock(mutex_);
  registry_answers_ = answers;
}

bool OwnState::registry_answers() const {
  const MutexLock lock(mutex_);
  return registry_answers_;
}

api::Host OwnState::add_to(api::Host host) const {
  const MutexLock lock(mutex_);
  if (registry_answers_ && heard_) {
    host.MergeFrom(*heard_);
    if (host.state() == api::Host::READY && !host.closed_because().empty())
      host.set_state(api::Host::CLOSED);
  } else {
    host.set_state(api::Host::UNKNOWN);
  }
  return host;
}

}  // namespace caravan
