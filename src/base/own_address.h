#pragma once

// Which of a machine's addresses its connections leave from. Left to itself, the kernel takes the
// first of an interface, which a firewall that admits the fleet's listed addresses does not know.

#include <optional>

#include "base/endpoint.h"

namespace caravan {

// The addresses by which others know this process. A wildcard leaves the choice to the kernel.
struct OwnAddresses {
  Endpoint calls;
  Endpoint migrations;
};

// Set them before any thread exists.
OwnAddresses& own_addresses();

// Whether an interface here has that IP address. That it can be bound does not show so.
bool is_of_this_machine(Endpoint address);

// `own` with any port, unless a connection from there to `peer` may get no answer: they are of
// different families, `own` is on loopback, the machine is on a network with `peer` that `own`
// is not on, or the route leaves by an interface that does not have `own`.
std::optional<Endpoint> source_towards(Endpoint peer, Endpoint own);

// For a socket that has yet to connect. It may be one of IPv6 that will connect by IPv4.
Status leave_from(int socket, Endpoint source);

}  // namespace caravan
