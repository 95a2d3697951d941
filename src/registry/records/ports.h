#pragma once

#include "base/clock.h"
#include "proto/records.pb.h"
#include "registry/records/entries.h"
#include "registry/store/store.h"

namespace caravan {

// The blocks that `self` must leave alone. An earlier agent of its host cannot say when it last
// used its own, so their cooldown starts now, and starts again if the host has rebooted since.
records::Ports ports_of_others(const records::Ports& all, const Incarnation& self,
                               Duration cooldown);

// The other hosts in `ports` whose latest blocks etcd may have lost, while those could still be
// resting. Such a host may have had any block.
Result<std::vector<std::string>> unheard_among(Store& store, const records::Ports& ports,
                                               const std::string& asker);

}  // namespace caravan
