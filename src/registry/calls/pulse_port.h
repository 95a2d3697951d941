#pragma once

// The pulses of pulses.h over UDP: both ends. A member takes them at the address of its API.

#include <thread>
#include <vector>

#include "base/endpoint.h"
#include "registry/calls/pulses.h"

namespace caravan {

// Each works for as long as its thread is kept.
std::jthread send_pulses(uint64_t host, const std::vector<HostPort>& members);
std::jthread hear_pulses(Fd port, Pulses& pulses);

Result<Fd> open_pulse_port(Endpoint address);

}  // namespace caravan
