#pragma once

// The beacons of beacons.h over UDP: both ends. A member takes them at the address of its API.

#include <thread>
#include <vector>

#include "base/endpoint.h"
#include "registry/calls/beacons.h"

namespace caravan {

// Each works for as long as its thread is kept.
std::jthread send_beacons(uint64_t host, const std::vector<HostPort>& members);
std::jthread hear_beacons(Fd port, Beacons& beacons);

Result<Fd> open_beacon_port(Endpoint address);

}  // namespace caravan
