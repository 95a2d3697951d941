#pragma once

#include "base/clock.h"
#include "proto/records.pb.h"
#include "registry/records/entries.h"

namespace caravan {

// The blocks that `self` must leave alone. An earlier agent of its host cannot say when it last
// used its own, so their cooldown starts now, and starts again if the host has rebooted since.
records::Ports ports_of_others(const records::Ports& all, const Incarnation& self,
                               Duration cooldown);

}  // namespace caravan
