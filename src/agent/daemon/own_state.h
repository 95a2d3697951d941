#pragma once

#include <optional>

#include "base/mutex.h"
#include "proto/calls.pb.h"
#include "proto/model.pb.h"

namespace caravan {

// What an agent can say of its host's state, which only the registry knows. Thread-safe.
class OwnState {
 public:
  void hear(const calls::Notices& notices);
  void note_registry(bool answers);

  bool registry_answers() const;
  // Adds the state and the cordon. Without the registry the state is UNKNOWN.
  api::Host add_to(api::Host host) const;

 private:
  mutable Mutex mutex_;
  bool registry_answers_ GUARDED_BY(mutex_) = false;
  std::optional<api::Host> heard_ GUARDED_BY(mutex_);
};

}  // namespace caravan
